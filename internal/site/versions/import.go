package versions

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime/debug"
	"time"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// maxRemovedPercent is the share of patients that a refresh may remove without confirmation.
const maxRemovedPercent = 10

// LifeTableNetworkVersion is the network version from which an import stores cohort.Course.EventTime.
// The preceding release could not repeat a rebuild of such evidence, because its guard ignores the life tables.
const LifeTableNetworkVersion = 6

// Errors of Import that an ImportOptions field overrides.
var (
	ErrMassRemoval   = errors.New("the export removes many patients")
	ErrRekeyedIDs    = errors.New("the export's patient ids seem to have been re-keyed")
	ErrUndeclaredIDs = errors.New("the export does not say what became of some patients")
	ErrHistoryLost   = errors.New("the differencing guard's history is lost")
)

// ErrUnregistered means that Import stored a version that a running site does not serve, or of which the network lacks the bounds.
var ErrUnregistered = errors.New("the import is not in effect yet")

// HistoryLostAdvice completes the message of DescribeLostVersion.
const HistoryLostAdvice = "restore a current backup, or run `oncopool site import --discard-guard-history` while the site runs"

// ImportOptions is the argument of Import.
type ImportOptions struct {
	Path string
	// Reader configures the importer. Import sets its Definition.
	Reader importer.Options
	// IsDryRun computes the report and stores nothing.
	IsDryRun            bool
	ConfirmRemovals     bool
	ConfirmChanges      bool
	ConfirmDuplicates   bool
	ConfirmRekeyedIDs   bool
	DiscardGuardHistory bool
	// IsUnattended adds the checks of ErrTruncated, because nobody reads the report.
	IsUnattended bool
	// OnExportRead, if set, receives the export and its definition before any check. Its error aborts Import.
	OnExportRead func(*importer.Result, *definition.Definition) error
	// ConfirmationFlags names the flags that override a check, for the audit export.
	ConfirmationFlags []string
	// OnStage, if set, receives the name of each of ImportStageCount stages as it begins. A further attempt begins with FirstImportStage.
	OnStage func(name string)
	// OnGuardRun, if set, is called by each run of the guard before it decides anything. The run that prunes the
	// history comes first. If the site sends a new packet, Import cancels its ctx, and starts one that does not.
	OnGuardRun func(ctx context.Context, isPruning bool)
	// RegisterBounds, if set, runs if a site that has published a version did not register the one that was stored.
	RegisterBounds func(context.Context) error
	// ReadStoredSettings, if set, runs before the build unless a running site has read the settings.
	ReadStoredSettings SettingsReader
}

const (
	// ImportStageCount is the number of stages of a complete Import.
	ImportStageCount = 4
	// FirstImportStage is the name of the first one.
	FirstImportStage = "reading the export"
)

// ImportReport describes the version that Import built.
type ImportReport struct {
	EvidenceVersion uint64 `json:"evidence_version"`
	PatientCount    int    `json:"patient_count"`
	CourseCount     int    `json:"course_count"`
	// WithdrawnCount is the number of patients in the export that stay excluded.
	WithdrawnCount int            `json:"withdrawn_count"`
	Changes        cohort.Changes `json:"changes"`
	IsStored       bool           `json:"is_stored"`
	// PendingReason says why a stored version is not being served yet.
	PendingReason string `json:"pending_reason,omitempty"`
	// Dropped and Notes are those of importer.Result, with a note if the export holds no new data.
	Dropped []importer.Remark `json:"dropped,omitempty"`
	Notes   []importer.Remark `json:"notes,omitempty"`

	// lastChangeNumber is disclosure.Version.GetLastChangeNumber.
	lastChangeNumber uint64
	// isKnownToStore is the result of checkImportParent.
	isKnownToStore bool
}

// Import stores an export as the site's next evidence version. A running site
// registers and serves it before Import returns, and a stopped one when it
// starts. After an error the previous version stays in use, after ErrUnregistered until the site reaches the store. The report is not
// nil for that error, or if only a confirmation is missing. configured applies until the site has read a definition from the store.
// It starts again if the site rebuilds its evidence meanwhile.
func Import(ctx context.Context, cfg *config.Site, configured *definition.Definition, options ImportOptions) (report *ImportReport, _ error) {
	if options.OnStage == nil {
		options.OnStage = func(string) {}
	}
	attempt := func() (err error) {
		report, err = attemptImport(ctx, cfg, configured, options)
		return err
	}
	var err error
	if info, statErr := os.Stat(options.Path); statErr == nil && !info.Mode().IsRegular() && !info.IsDir() { // A pipe cannot be read again.
		err = attempt()
	} else {
		err = RepeatAfterRebuild(ctx, attempt)
	}
	return report, err
}

func attemptImport(ctx context.Context, cfg *config.Site, configured *definition.Definition, options ImportOptions) (*ImportReport, error) {
	set, err := readDefinitions(cfg, configured)
	if err == nil && !set.State.Next.IsZero() && !options.IsDryRun {
		// The network may have switched before a relay has told the site. A stopped site leaves the copy as it is.
		_, _ = control.SendCommand(ctx, cfg, control.Command{})
		set, err = readDefinitions(cfg, configured)
	}
	if err != nil {
		return nil, err
	}
	versions, err := NewStore(cfg, set.Active.Definition)
	if err != nil {
		return nil, err
	}
	options.OnStage(FirstImportStage)
	options.Reader.Definition = set.Active.Definition
	export, err := importer.Read(options.Path, options.Reader)
	if err != nil {
		return nil, invalidExportError{err}
	}
	if options.OnExportRead != nil {
		if err := options.OnExportRead(export, set.Active.Definition); err != nil {
			return nil, err
		}
	}
	if err := export.CheckImportable(); err != nil {
		return nil, describeInvalidExport(err, export, &options)
	}
	report, err := buildVersion(ctx, versions, export, &options, set.Other == nil)
	if err != nil || !report.IsStored {
		return report, err
	}
	options.OnStage("publishing")
	if report.PatientCount >= minLargePatientCount {
		debug.FreeOSMemory() // The site may load the version next.
	}
	err = publishImport(ctx, cfg, report, options.RegisterBounds)
	if archiveErr := versions.archiveSuperseded(ctx); archiveErr != nil {
		report.Notes = append(report.Notes, importer.Remark{Location: "earlier evidence versions", Reason: "the next import retries to shrink them: " + archiveErr.Error()})
	}
	return report, err
}

// publishImport returns nil only if no later packet counts a course that the version of report has changed, and
// the store has either that version or its name and bounds. Only a stopped or paused site leaves it unpublished.
func publishImport(ctx context.Context, cfg *config.Site, report *ImportReport, registerBounds func(context.Context) error) error {
	status, publishErr := control.SendCommand(ctx, cfg, control.Command{})
	if publishErr == nil {
		if status.EvidenceVersion < report.EvidenceVersion {
			report.PendingReason = status.Problem
		}
		return nil
	}
	report.PendingReason = publishErr.Error()
	current, err := control.ReadLocalSettings(cfg)
	if err != nil || registerBounds == nil || current.Published.Number == 0 && !report.isKnownToStore && readRegisteredNumber(cfg) == 0 {
		return err
	}
	// The store has just responded, so a running site that could not reach it may succeed now.
	if err = registerBounds(ctx); err == nil && !errors.Is(publishErr, control.ErrNotRunning) {
		if status, err = control.SendCommand(ctx, cfg, control.Command{}); err == nil {
			report.PendingReason = status.Problem
		} else if errors.Is(err, control.ErrNotRunning) {
			err = nil
		}
	}
	// The settings name a version as published before its catalog's upload, so they do not show that it is served.
	if err != nil && report.lastChangeNumber > min(readRegisteredNumber(cfg), current.Published.Number) {
		return fmt.Errorf("%w: evidence version %d is stored, and takes effect when the running site reaches the store. Until then answers can describe an earlier version: %w",
			ErrUnregistered, report.EvidenceVersion, err)
	}
	return nil
}

// readRegisteredNumber returns the content of datadir.RegisteredFileName, or 0 if that is absent or unreadable.
func readRegisteredNumber(cfg *config.Site) uint64 {
	number, _ := datadir.ReadStateFile[uint64](filepath.Join(cfg.DataDir, datadir.RegisteredFileName))
	return number
}

func buildVersion(ctx context.Context, versions *Store, export *importer.Result, options *ImportOptions, hasOneDefinition bool) (report *ImportReport, _ error) {
	// A pruned version holds the site's first releases until it is served, so the site must be able to
	// publish without a second build. The command precedes the lock because it can start a rebuild.
	status, statusErr := control.SendCommand(ctx, versions.cfg, control.Command{IsReadOnly: options.IsDryRun})
	if errors.Is(statusErr, control.ErrUnreachable) && !options.IsDryRun {
		return nil, statusErr
	}
	if isRunning := statusErr == nil || status.Mode != ""; isRunning && status.EvidenceFormat < disclosure.FileFormat && !options.IsDryRun {
		return nil, errors.New("the running site is an earlier release, which cannot read this one's evidence; restart it, and then import")
	}
	err := RunLocked(ctx, versions.cfg, func(snapshot *HeadSnapshot) (err error) {
		canPrune := statusErr == nil && status.Problem == "" && hasOneDefinition
		report, err = buildSuccessor(ctx, versions, snapshot, export, options, status.HasReadStore(), canPrune)
		return err
	})
	return report, err
}

func buildSuccessor(ctx context.Context, versions *Store, snapshot *HeadSnapshot, export *importer.Result, options *ImportOptions, hasReadStore, canPrune bool) (*ImportReport, error) {
	options.OnStage("building the version")
	current, err := ReadSettings(versions.cfg)
	if err != nil {
		return nil, err
	}
	isKnownToStore := false
	if !hasReadStore && !options.IsDryRun {
		if isKnownToStore, err = versions.checkImportParent(ctx, current, options.ReadStoredSettings); err != nil {
			return nil, err
		}
	}
	head, previous, isHeadLost, err := openPrevious(versions, &current, options.DiscardGuardHistory)
	if err != nil {
		return nil, err
	}
	if previous != nil {
		previous.DropTallies()
	}
	isImportLost := !head.IsDescendantOf(current.Imported)
	if isImportLost { // That version has sent no packet, so the guard loses nothing when this import replaces it.
		head.Lineage = append(head.Lineage, current.Imported)
	}
	input := versions.newBuildInput(&head, previous, current.ComputeRules(versions.cfg), current.Withdrawn)
	if !options.DiscardGuardHistory {
		input.OpenEarlier = versions.openRequired
	}
	input.Courses, input.MergedIDs = export.Courses, export.MergedPatientIDs
	input.DefinitionDependentRowCount, input.DependentTerms = export.DefinitionDependentRowCount, export.DependentTerms
	input.Declarations = disclosure.Declarations{DeletedIDs: export.DeletedPatientIDs, UncountedIDs: export.UncountedPatientIDs, AreRemovalsConfirmed: options.ConfirmRemovals}
	networkVersion := config.GetNetworkVersion()
	if networkVersion < LifeTableNetworkVersion {
		for index := range input.Courses {
			input.Courses[index].EventTime = cohort.EventTimeUnknown
		}
	}
	draft, err := runUntilCancelled(ctx, func() (*disclosure.Draft, error) { return disclosure.NewDraft(input) })
	if err != nil {
		return nil, err
	}
	// These two checks are the last to need the courses, which take several times the draft's memory.
	report := &ImportReport{Dropped: export.Dropped, Notes: export.Notes, isKnownToStore: isKnownToStore}
	previousUsage := head.ColumnUsage
	respelledIndex, refreshErr := draft.FindRespelledID(input.Courses), versions.checkRefresh(&head, export.ColumnUsage, &input, draft, options, report)
	input.Courses, export.Courses = nil, nil
	defer lowerGCPercent()()
	summary, err := runUntilCancelled(ctx, draft.Summarize)
	if err != nil {
		return nil, err
	}
	report.EvidenceVersion, report.PatientCount, report.CourseCount = summary.Number, summary.PatientCount, summary.CourseCount
	report.WithdrawnCount, report.Changes = export.PatientCount-summary.PatientCount, summary.Changes
	if respelledIndex >= 0 && !options.ConfirmRekeyedIDs {
		return report, fmt.Errorf("%w: the id of course %d differs from a withdrawn or removed one only in leading zeros or letter case, as after saving in a spreadsheet. "+
			"Export with the earlier ids, or pass --confirm-rekeyed-ids if it is another patient", ErrRekeyedIDs, respelledIndex+1)
	}
	if err := checkWithdrawnIdentities(draft.Identities); err != nil && !options.ConfirmRekeyedIDs {
		return report, err
	}
	if (isHeadLost || isImportLost || previous == nil) && report.WithdrawnCount < current.ExportedWithdrawnCount && !options.ConfirmRekeyedIDs {
		return report, fmt.Errorf("%w: the last export had %d withdrawn patients and this one has %d, and the site has lost the records by which it would recognize the others. "+
			"Run `oncopool site withdraw --allow-unknown` for their new ids; pass --confirm-rekeyed-ids if they have left the export",
			ErrRekeyedIDs, current.ExportedWithdrawnCount, report.WithdrawnCount)
	}
	changesErr := checkChanges(report.Changes, options)
	if changesErr == nil && !options.ConfirmRekeyedIDs {
		changesErr = versions.checkUndeclared(previous, draft.Identities.Undeclared, report)
	}
	if changesErr == nil && options.IsUnattended && !options.ConfirmRemovals {
		changesErr = checkTruncation(previousUsage, export.ColumnUsage, report.Changes.Removed, draft.Identities.AbsentCount)
	}
	if err := errors.Join(changesErr, refreshErr); err != nil || options.IsDryRun {
		return report, err
	}
	var sent *SentReleases
	if canPrune {
		sent = readPrunableReleases(ctx, versions.cfg, previous)
	}
	version, err := runGuard(ctx, draft, sent, options.OnGuardRun)
	if errors.Is(err, errNewRelease) {
		sent = nil
		version, err = runGuard(ctx, draft, nil, options.OnGuardRun)
	}
	if err != nil {
		return nil, err
	}
	head.PairedNumber, head.RebuildLog, head.EarlierRebuildLogs = 0, RebuildLog{}, nil
	head.MappingFile, head.HasMappingEntries = options.Reader.MappingFile, export.HasMappingEntries
	head.Imports = append(head.Imports, ImportRecord{
		version.Number(), time.Now().UnixMilli(), control.GetActor(), options.ConfirmationFlags, isHeadLost, networkVersion, true,
	})
	// The site adds the further ids of withdrawn patients to its settings before it serves the version.
	current.Withdrawn = version.ListWithdrawn()
	lastChangeNumber := version.GetLastChangeNumber()
	commit := importCommit{versions, snapshot, head, current.ComputeRules(versions.cfg), func() { options.OnStage("writing the version") }}
	if sent != nil {
		err = commit.storePruned(ctx, version, sent)
		if version = nil; errors.Is(err, errHoldRefused) { // Without a later use, its memory is free while the site preloads the file.
			sent = nil
			version, err = runGuard(ctx, draft, nil, options.OnGuardRun)
		}
	}
	if err == nil && sent == nil {
		err = commit.store(ctx, version)
	}
	if err != nil {
		return nil, err
	}
	report.IsStored, report.lastChangeNumber = true, lastChangeNumber
	return report, nil
}

// runUntilCancelled returns the result of build, which must write no file. When ctx is done it returns at once, and build runs to its end.
func runUntilCancelled[Result any](ctx context.Context, build func() (*Result, error)) (*Result, error) {
	var result *Result
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = build()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// runGuard builds the version of draft. Unless sent is nil, it drops the other releases from the guard's history. The site keeps
// sending new packets meanwhile, so that version is valid only if HoldReleases then succeeds. It returns errNewRelease as soon as that cannot.
func runGuard(ctx context.Context, draft *disclosure.Draft, sent *SentReleases, onRun func(ctx context.Context, isPruning bool)) (*disclosure.Version, error) {
	buildCtx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	var isUnsent func(evidence.ReleaseID, uint64) bool
	if sent != nil {
		isUnsent = sent.IsUnsent
		go func() { cancel(sent.waitForNewRelease(buildCtx)) }()
	}
	return runUntilCancelled(ctx, func() (*disclosure.Version, error) {
		if onRun != nil {
			onRun(buildCtx, sent != nil)
		}
		return draft.BuildVersion(buildCtx, isUnsent)
	})
}

// readPrunableReleases returns nil unless the running site can prove which packets of previous it has sent.
func readPrunableReleases(ctx context.Context, cfg *config.Site, previous *disclosure.Version) *SentReleases {
	if previous == nil {
		return nil
	}
	sent, err := ReadSentReleases(ctx, cfg)
	if err != nil || sent.CompleteSince > previous.Number() {
		return nil
	}
	return sent
}

// openPrevious returns the version that holds the guard's history, or nil for a first import. current comes from data_dir,
// where a running site copies it from the store; the site repeats these checks before it serves a version.
func openPrevious(versions *Store, current *control.Settings, canDiscardHistory bool) (head Head, previous *disclosure.Version, isHeadLost bool, err error) {
	head, err = versions.ReadHead()
	isHeadLost = err != nil
	number := head.GetName().Number
	if head.CheckPruning(current) != nil { // nothing after the published version has served
		number, head.Pruned = current.Published.Number, control.VersionName{}
	}
	if number > 0 {
		previous, err = versions.OpenWithAnyDefinition(number)
	}
	if durable.IsSystemError(err) {
		return head, nil, false, err
	}
	if !head.IsDescendantOf(current.Published) {
		err, isHeadLost = errors.Join(err, DescribeLostVersion(&head, current.Published)), true
		head.Lineage, head.Pruned = append(head.Lineage, current.Published), control.VersionName{}
	}
	if err != nil && !canDiscardHistory {
		return head, nil, isHeadLost, fmt.Errorf("%w: %w; if the site has not run since a restore, start the site and import again; otherwise %s", ErrHistoryLost, err, HistoryLostAdvice)
	}
	return head, previous, isHeadLost, nil
}

// openRequired is the disclosure.BuildInput.OpenEarlier of an import that may not discard the guard's history.
func (v *Store) openRequired(number uint64) (*disclosure.Version, error) {
	version, err := v.OpenWithAnyDefinition(number)
	if disclosure.IsLost(err) {
		err = fmt.Errorf("%w: %w; %s", ErrHistoryLost, err, HistoryLostAdvice)
	}
	return version, err
}

// DescribeLostVersion returns the error for a head that does not descend from published.
func DescribeLostVersion(head *Head, published control.VersionName) error {
	if number := head.GetName().Number; number > 0 {
		return fmt.Errorf("the site published evidence version %d, and version %d on this disk was not built on it", published.Number, number)
	}
	return fmt.Errorf("the site published evidence version %d, and this disk holds no version", published.Number)
}

func checkChanges(changes cohort.Changes, options *ImportOptions) error {
	previousCount := changes.Removed + changes.Unchanged + changes.Extended + changes.Corrected
	isEmptied := changes.Removed > 0 && changes.Removed == previousCount && changes.Added == 0
	if !isEmptied && (changes.Removed < config.MinFloor || 100*changes.Removed <= maxRemovedPercent*previousCount) {
		return nil
	}
	if isRekeyed := 2*changes.Added >= changes.Removed; isRekeyed && !options.ConfirmRekeyedIDs {
		return fmt.Errorf("%w: %d of %d ids are gone and %d are new. Withdrawals and the differencing guard follow the id, "+
			"so export with the earlier ids, give each new id in [patients] of the mapping file, or pass --confirm-rekeyed-ids", ErrRekeyedIDs, changes.Removed, previousCount, changes.Added)
	} else if !isRekeyed && !options.ConfirmRemovals {
		return fmt.Errorf("%w: %d of %d are gone, more than %d%%. An export must be complete, not an increment; "+
			"pass --confirm-removals if this is intended", ErrMassRemoval, changes.Removed, previousCount, maxRemovedPercent)
	}
	return nil
}
