package archive

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/site/versions"
)

// AuditFilter selects the events that meet every field that is set. A gap is selected
// whenever it overlaps the period, because a missing row could meet the other fields.
type AuditFilter struct {
	// Requester is "HOSPITAL/SUBJECT", or "HOSPITAL" for all of its requesters.
	Requester string
	// Since is inclusive and Until exclusive.
	Since, Until time.Time
	QueryID      string
	// PatientID selects the packets that counted the patient.
	PatientID string
}

func (f *AuditFilter) overlapsPeriod(first, last time.Time) bool {
	return !last.Before(f.Since) && (f.Until.IsZero() || first.Before(f.Until))
}

// ExportAudit calls visit for the selected events, in order of time. It works with
// the site running or stopped, and returns the paths of log files with a damaged end.
func ExportAudit(ctx context.Context, cfg *config.Site, filter AuditFilter, visit func(*audit.Event) error) (damagedPaths []string, err error) {
	versionStore, err := versions.NewStore(cfg, nil)
	if err != nil {
		return nil, err
	}
	// A running site writes its buffered replays when it handles a command.
	status, err := control.SendCommand(ctx, cfg, control.Command{IsReadOnly: true})
	if err != nil && !errors.Is(err, control.ErrNotRunning) {
		return nil, err
	}
	queryDigest := sha256.Sum256([]byte(filter.QueryID))
	patient := patientFilter{versions: versionStore, patientID: versions.NormalizePatientID(filter.PatientID), lostVersionGaps: map[uint64]*audit.Event{}}
	var uncertainNumber uint64
	if filter.PatientID != "" {
		if patient.pseudonyms, uncertainNumber, err = versionStore.ListPatientPseudonyms(patient.patientID); err != nil {
			return nil, err
		}
	}
	head, err := versionStore.ReadHead()
	// The other rows are exported even if the head is damaged.
	imports, headErr := head.ListImportEvents(), err
	if uncertainNumber != 0 {
		cause := fmt.Sprintf("the import of evidence version %d may have changed the patient's id without a link; only the packets under the other id are missing", uncertainNumber)
		imports = append(imports, &audit.Event{Kind: audit.KindGap, Request: audit.Request{Time: time.Now()}, Action: cause})
	}
	visitIfSelected := func(event *audit.Event) error {
		switch {
		case event.Kind == audit.KindGap:
			if !filter.overlapsPeriod(event.MissingSince, event.Time) {
				return ctx.Err()
			}
		case !event.Kind.IsExported(), !filter.overlapsPeriod(event.Time, event.Time),
			filter.Requester != "" && !auth.MatchesRequester(event.Requester, auth.FoldRequester(filter.Requester)),
			filter.QueryID != "" && event.QueryHash != [16]byte(queryDigest[:]):
			return ctx.Err()
		case filter.PatientID != "":
			if isIncluded, err := patient.isIncluded(event); !isIncluded {
				return err
			}
		}
		return errors.Join(visit(event), ctx.Err())
	}
	visitImports := func(limit int64) (err error) {
		for ; err == nil && len(imports) > 0 && imports[0].Time.UnixMilli() <= limit; imports = imports[1:] {
			err = visitIfSelected(imports[0])
		}
		return err
	}
	damagedPaths, err = readAuditEvents(cfg.DataDir, status.IsAuditCurrent, func(event *audit.Event) error {
		if err := visitImports(event.Time.UnixMilli()); err != nil {
			return err
		}
		return visitIfSelected(event)
	})
	if err == nil {
		for _, number := range slices.Sorted(maps.Keys(patient.lostVersionGaps)) {
			imports = append(imports, patient.lostVersionGaps[number])
		}
		err = errors.Join(visitImports(math.MaxInt64), headErr)
	}
	if err == nil && filter.PatientID != "" && !patient.hasMatched {
		err = patient.checkKnown()
	}
	return damagedPaths, err
}

// readAuditEvents merges the ledger's first releases into the audit log's events.
func readAuditEvents(dataDirectory string, isCurrent bool, visit func(*audit.Event) error) (damagedPaths []string, err error) {
	ledgerIndex, err := ledger.ReadIndex(filepath.Join(dataDirectory, datadir.LedgerDirectoryName), func([16]byte) {})
	if err != nil {
		return nil, err
	}
	var damagedLedgerPaths []string
	var ledgerErr error
	nextRelease, stop := iter.Pull(func(yield func(*audit.Event) bool) {
		damagedLedgerPaths, ledgerErr = ledger.ReadEvents(filepath.Join(dataDirectory, datadir.LedgerDirectoryName), func(event *audit.Event) error {
			if !yield(event) {
				return context.Canceled
			}
			return nil
		})
	})
	defer stop()
	release, hasRelease := nextRelease()
	visitReleases := func(limit *audit.Event) error {
		for ; hasRelease && (limit == nil || !release.Time.After(limit.Time)); release, hasRelease = nextRelease() {
			if err := visit(release); err != nil {
				return err
			}
		}
		return ledgerErr
	}
	damagedPaths, err = audit.ReadLog(filepath.Join(dataDirectory, datadir.AuditDirectoryName), isCurrent, ledgerIndex, func(event *audit.Event) error {
		if err := visitReleases(event); err != nil {
			return err
		}
		return visit(event)
	})
	if err == nil {
		err = visitReleases(nil)
	}
	return append(damagedPaths, damagedLedgerPaths...), err
}

// patientFilter recomputes whether a packet counted one patient, from the
// evidence version that served it. The log itself names no patient.
type patientFilter struct {
	versions   *versions.Store
	patientID  string
	pseudonyms []uint64
	hasMatched bool
	// lostVersionGaps spans the events of each evidence version whose file is absent or corrupt.
	lostVersionGaps map[uint64]*audit.Event

	// The open version: events arrive in order of version, except around a switch.
	number     uint64
	membership *disclosure.Membership
	byRelease  map[evidence.ReleaseID]bool
}

func (f *patientFilter) isIncluded(event *audit.Event) (bool, error) {
	if event.Kind == audit.KindAction {
		return false, nil
	}
	if gap := f.lostVersionGaps[event.EvidenceVersion]; gap != nil {
		gap.Time = event.Time
		return false, nil
	}
	if event.EvidenceVersion != f.number {
		version, err := f.versions.OpenWithAnyDefinition(event.EvidenceVersion)
		if disclosure.IsLost(err) {
			cause := fmt.Sprintf("evidence version %d is lost, so its packets are not listed; they may have counted the patient", event.EvidenceVersion)
			f.lostVersionGaps[event.EvidenceVersion] = &audit.Event{Kind: audit.KindGap, Request: audit.Request{Time: event.Time}, MissingSince: event.Time, Action: cause}
			return false, nil
		} else if err != nil {
			return false, fmt.Errorf("the export by patient needs evidence version %d: %w", event.EvidenceVersion, err)
		}
		f.number, f.membership, f.byRelease = event.EvidenceVersion, version.NewPatientMembership(f.patientID, f.pseudonyms), map[evidence.ReleaseID]bool{}
	}
	isIncluded, isKnown := f.byRelease[event.ID]
	if !isKnown {
		asked, err := profile.ParseKey(event.Profile)
		if err != nil {
			return false, err
		}
		isIncluded = len(f.membership.ListIncludedInRelease(asked, event.Section, event.ID)) > 0
		f.byRelease[event.ID] = isIncluded
	}
	f.hasMatched = f.hasMatched || isIncluded
	return isIncluded, nil
}

// checkKnown keeps a mistyped id from reading as "never released".
func (f *patientFilter) checkKnown() error {
	unknownIndexes, err := f.versions.FindUnknownPatients([]string{f.patientID})
	if err == nil && len(unknownIndexes) > 0 {
		err = fmt.Errorf("%w: no evidence version holds the patient id", versions.ErrUnknownPatient)
	}
	return err
}
