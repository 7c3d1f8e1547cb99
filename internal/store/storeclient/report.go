package storeclient

import (
	"slices"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// maxRoundGap is the longest time between two rounds of a client that polls the directory. A round times out after 2 s.
const maxRoundGap = 3 * time.Second

// restoreEntryKey names the entry of encodeOwnWrite whose round is the version of kv.RestoreKey.
var restoreEntryKey = protocol.NewKey(protocol.SpaceDirectory, kv.RestoreKey)

// reporter keeps a client's protocol.ClientReport. It is safe for concurrent use.
type reporter struct {
	mutex sync.Mutex
	// getTime is time.Now, unless SetReportClock has replaced it.
	getTime func() time.Time
	reportState
}

type reportState struct {
	restoreVersion uint64
	// ownWrite is zero, or the latest write that this process or, without hasWritten, the previous run has seen confirmed.
	ownWrite   protocol.Entry
	hasWritten bool
	// nodeWrites holds the latest protocol.Reply.LatestChosen of each node in a complete round.
	nodeWrites [protocol.MaxNodeCount][]byte
	// The latest round began at roundStartedAt. Rounds have followed each other within maxRoundGap since pollingSince.
	roundStartedAt, pollingSince time.Time
	// isContinuous is set if one of the rounds since pollingSince was complete.
	isContinuous bool
}

func (r *reporter) recordOwnWrite(write protocol.Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.ownWrite, r.hasWritten = write, true
}

// recordRoundStart returns the argument of recordCompleteRound.
func (r *reporter) recordRoundStart() (startedAt time.Time) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	now := r.getTime()
	if now.Sub(r.roundStartedAt) > maxRoundGap {
		r.pollingSince, r.isContinuous = now, false
	}
	r.roundStartedAt = now
	return now
}

// recordCompleteRound takes the version of kv.RestoreKey after a round, and what its nodes reported.
func (r *reporter) recordCompleteRound(startedAt time.Time, restoreVersion uint64, nodeWrites *[protocol.MaxNodeCount][]byte) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if restoreVersion > r.restoreVersion {
		r.restoreVersion, r.ownWrite, r.hasWritten = restoreVersion, protocol.Entry{}, false
		clear(r.nodeWrites[:])
	}
	for nodeIndex, write := range nodeWrites {
		if len(write) > 0 {
			r.nodeWrites[nodeIndex] = write
		}
	}
	r.isContinuous = r.isContinuous || !startedAt.Before(r.pollingSince)
}

func (r *reporter) newReport() protocol.ClientReport {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	report := protocol.ClientReport{
		ConfirmedWrites: slices.Concat(r.nodeWrites[:]...), RestoreVersion: r.restoreVersion,
		IsContinuous: r.isContinuous && r.hasWritten && r.getTime().Sub(r.roundStartedAt) <= maxRoundGap,
	}
	if r.ownWrite.Key != "" {
		report.ConfirmedWrites = protocol.AppendEntry(report.ConfirmedWrites, r.ownWrite)
	}
	return report
}

// encodeOwnWrite returns the argument of the next run's loadOwnWrite, or nil if there is no write.
func (r *reporter) encodeOwnWrite() []byte {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.ownWrite.Key == "" {
		return nil
	}
	return protocol.AppendEntry(protocol.AppendEntry(nil, r.ownWrite), protocol.Entry{Key: restoreEntryKey, Ballot: protocol.Ballot{Round: r.restoreVersion}})
}

// loadOwnWrite takes the write of the previous run, unless the reporter has one. restoreVersion applies to a file of network version 4, which lacks it.
func (r *reporter) loadOwnWrite(encoded []byte, restoreVersion uint64) {
	entries, err := protocol.ParseEntries(encoded)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if err != nil || len(entries) == 0 || r.ownWrite.Key != "" {
		return
	}
	if len(entries) > 1 {
		restoreVersion = entries[1].Ballot.Round
	}
	if restoreVersion >= r.restoreVersion {
		r.ownWrite, r.restoreVersion = entries[0], restoreVersion
	}
}

// SetReportClock replaces the clock on which the client detects its own pauses. It is for tests, and must precede the client's first use.
func (c *Client) SetReportClock(getTime func() time.Time) {
	c.reporter.mutex.Lock()
	defer c.reporter.mutex.Unlock()
	c.reporter.getTime = getTime
}

// ContinueFrom makes the client report what previous, an ended client of the same process, knew. It must precede the client's first use.
func (c *Client) ContinueFrom(previous *Client) {
	previous.reporter.mutex.Lock()
	state := previous.reporter.reportState
	previous.reporter.mutex.Unlock()
	c.reporter.mutex.Lock()
	defer c.reporter.mutex.Unlock()
	c.reporter.reportState = state
}
