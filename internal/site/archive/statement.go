package archive

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/identity/attestation"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/versions"
)

// maxClockOffset is what certificates allow between the clocks of two nodes.
const maxClockOffset = 24 * time.Hour

// StatementSource is the data of a running site.
type StatementSource struct {
	DataDirectory string
	Versions      *versions.Store
	// FindServed, if set, returns the evidence version with number if the site has it in memory, or nil.
	FindServed func(number uint64) *disclosure.Version
	// IsAuditCurrent is that of control.Status.
	IsAuditCurrent bool
}

// loggedPart identifies a row of a packet.
type loggedPart struct {
	ID      evidence.ReleaseID
	Section string
}

// loggedSends is the rows of one query under one evidence version.
type loggedSends struct {
	EvidenceVersion uint64
	ProfileKey      string
	// TimesByTotal is keyed by the row of the totals, which are the profile's packet or an earlier, paid state of it.
	TimesByTotal map[loggedPart][]int64
	CountsByPart map[loggedPart]int
}

// BuildStatement reads the whole audit log. The caller sets ReceivedAt.
func (s StatementSource) BuildStatement(ctx context.Context, request wire.AttestationRequest) (*attestation.Statement, error) {
	if _, err := profile.ParseKey(request.ProfileKey); err != nil {
		return nil, err
	}
	statement, sendsByVersion := &attestation.Statement{Request: request}, map[uint64]*loggedSends{}
	createdAt := time.Unix(request.CreatedAt, 0)
	period := AuditFilter{Since: createdAt.Add(-maxClockOffset), Until: createdAt.Add(maxClockOffset)}
	_, err := readAuditEvents(s.DataDirectory, s.IsAuditCurrent, func(event *audit.Event) error {
		switch {
		case event.Kind == audit.KindGap && period.overlapsPeriod(event.MissingSince, event.Time):
			statement.Gaps = append(statement.Gaps, attestation.Period{Start: event.MissingSince.Unix(), End: event.Time.Unix()})
		case event.Kind == audit.KindSwitch && period.overlapsPeriod(event.Time, event.Time):
			statement.SwitchTimes = append(statement.SwitchTimes, event.Time.Unix())
		case event.Kind == audit.KindRefusal && event.QueryHash == request.QueryHash:
			statement.RefusalTimes = append(statement.RefusalTimes, event.Time.Unix())
		}
		if event.QueryHash != request.QueryHash || event.Profile != request.ProfileKey {
			return ctx.Err()
		}
		if sendsByVersion[event.EvidenceVersion] == nil {
			sendsByVersion[event.EvidenceVersion] = &loggedSends{
				event.EvidenceVersion, request.ProfileKey, map[loggedPart][]int64{}, map[loggedPart]int{},
			}
		}
		sends := sendsByVersion[event.EvidenceVersion]
		part := loggedPart{event.ID, event.Section}
		sends.CountsByPart[part]++
		if event.Section == "" || event.Section == disclosure.LifeTablePartName {
			sends.TimesByTotal[part] = append(sends.TimesByTotal[part], event.Time.Unix())
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if len(sendsByVersion) == 0 { // They only explain a packet that the answer lacks.
		statement.SwitchTimes, statement.RefusalTimes = nil, nil
	}
	for _, number := range slices.Sorted(maps.Keys(sendsByVersion)) {
		packets, err := s.recomputePackets(ctx, sendsByVersion[number])
		if err != nil {
			return nil, err
		}
		statement.Packets = append(statement.Packets, packets...)
	}
	return statement, nil
}

var packetsTask = versions.NewTask("recompute the packets of an earlier evidence version",
	func(_ context.Context, store *versions.Store, sends *loggedSends) ([]attestation.SentPacket, error) {
		version, err := store.OpenWithAnyDefinition(sends.EvidenceVersion)
		if err != nil && !disclosure.IsLost(err) {
			return nil, err
		}
		return sends.listPackets(version)
	})

func (s StatementSource) recomputePackets(ctx context.Context, sends *loggedSends) ([]attestation.SentPacket, error) {
	if s.FindServed != nil {
		if served := s.FindServed(sends.EvidenceVersion); served != nil {
			return sends.listPackets(served)
		}
	}
	return packetsTask.Run(ctx, s.Versions, sends)
}

// listPackets returns the result of describeSends for each release, sorted by id.
func (l *loggedSends) listPackets(version *disclosure.Version) (packets []attestation.SentPacket, _ error) {
	asked, err := profile.ParseKey(l.ProfileKey)
	if err != nil {
		return nil, err
	}
	compareParts := func(a, b loggedPart) int {
		return cmp.Or(bytes.Compare(a.ID[:], b.ID[:]), cmp.Compare(a.Section, b.Section))
	}
	for _, total := range slices.SortedFunc(maps.Keys(l.TimesByTotal), compareParts) {
		packets = append(packets, describeSends(version, asked, total, l))
	}
	return packets, nil
}

// describeSends recomputes the packet, because the log holds only its release ids. version is nil if it is lost.
func describeSends(
	version *disclosure.Version, asked profile.Profile, total loggedPart, sends *loggedSends,
) attestation.SentPacket {
	sendCount := len(sends.TimesByTotal[total])
	sent := attestation.SentPacket{SendTimes: slices.Compact(sends.TimesByTotal[total])}
	if version == nil {
		return sent
	}
	scratch := &disclosure.Scratch{}
	computeReply := version.ComputeReply
	computePaidReply := version.ComputePaidReply
	if total.Section == disclosure.LifeTablePartName {
		computeReply = version.ComputeLifeTableReply
		computePaidReply = version.ComputePaidLifeTableReply
	}
	reply := computeReply(asked, scratch)
	version.RenumberReply(&reply)
	current := reply.Packet
	if current.ReleaseID != total.ID {
		reply, _ = computePaidReply(asked, func(other evidence.ReleaseID) bool { return other == total.ID }, scratch)
	}
	if reply.State != evidence.Included {
		return sent
	}
	// A section was sent as often as each of its parts.
	earlierCount, blocksCount := sendCount, sendCount
	for _, part := range scratch.ListParts() {
		count := sends.CountsByPart[loggedPart{part.ID, string(part.AppendName(nil))}]
		if part.Kind == disclosure.PartEarlier {
			earlierCount = min(earlierCount, count)
		} else {
			blocksCount = min(blocksCount, count)
		}
	}
	sent.TotalsDigest = attestation.ComputeTotalsDigest(&reply.Packet)
	for _, has := range []struct{ earlier, blocks bool }{{true, true}, {true, false}, {false, true}, {false, false}} {
		variant := reply.Packet
		if !has.earlier {
			variant.Earlier = nil
		}
		if !has.blocks {
			variant.Blocks = nil
		}
		hasUnsentSection := has.earlier && earlierCount == 0 || has.blocks && blocksCount == 0
		isReduced := !has.earlier && earlierCount == sendCount || !has.blocks && blocksCount == sendCount
		switch digest := attestation.ComputeDigest(&variant); {
		case hasUnsentSection || slices.Contains(sent.Digests, digest):
		case isReduced:
			sent.ReducedDigests = append(sent.ReducedDigests, digest)
		default:
			sent.Digests = append(sent.Digests, digest)
		}
	}
	// Before network version 5 the bound of an outdated packet covered only further patients, and saved answers have that one.
	addedBound := max(disclosure.ComputeAddedBound(&current, &reply.Packet), 1)
	if addedBound < reply.Packet.UnsentBound && total.Section == "" {
		reply.Packet.UnsentBound = addedBound
		sent.Digests = append(sent.Digests, attestation.ComputeDigest(&reply.Packet))
	}
	return sent
}
