package acceptor

import (
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/store/protocol"
)

// A restart and an old copy of a disk look the same to a node, so a recovery from restarted disks needs evidence from a process
// that has kept its memory. A continuous client is such a process. Any client that knows of a write which the disks lack refutes them.

// clientReport is a parsed protocol.ClientReport.
type clientReport struct {
	confirmedWrites []protocol.Entry
	restoreVersion  uint64
	// isContinuous is cleared when a peer starts another session, since the report says nothing about the disk that it now has.
	isContinuous bool
}

// SetConfirmedWrite records the latest write that the client called clientName has seen confirmed.
// Until the node holds that write, its recovery waits for the silent nodes.
func (a *Acceptor) SetConfirmedWrite(clientName string, write protocol.Entry) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.confirmedWrites[clientName] = write
}

// SetClientReport updates what the current recovery knows from the client called clientName.
func (a *Acceptor) SetClientReport(clientName string, report protocol.ClientReport) error {
	writes, err := protocol.ParseEntries(report.ConfirmedWrites)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if err == nil && !a.recovery.isComplete {
		// A pause of the client after its report changes nothing about the disks that it has confirmed.
		previous := a.recovery.reports[clientName]
		wasContinuous := previous.isContinuous && previous.restoreVersion == report.RestoreVersion
		if wasContinuous && !report.IsContinuous {
			writes = slices.Concat(previous.confirmedWrites, slices.DeleteFunc(writes, func(write protocol.Entry) bool { return slices.Contains(previous.confirmedWrites, write) }))
		}
		a.recovery.reports[clientName] = clientReport{writes, report.RestoreVersion, report.IsContinuous || wasContinuous}
	}
	return err
}

// observePeerSession makes the clients report again once a peer has another session.
func (r *recovery) observePeerSession(peerIndex int, sessionID uint64) {
	if r.peerSessionIDs[peerIndex] == sessionID {
		return
	}
	r.peerSessionIDs[peerIndex] = sessionID
	for clientName, report := range r.reports {
		report.isContinuous = false
		r.reports[clientName] = report
	}
}

// lacksWrite reports whether the disk holds neither write nor a later record of its key.
func (a *Acceptor) lacksWrite(write protocol.Entry) bool {
	return a.loadHeader(write.Key).isReplacedBy(write.Key, write.Ballot)
}

// isRefutedBy reports whether the node lacks a write of report whose loss has not raised kv.RestoreKey. The caller holds the mutex.
func (a *Acceptor) isRefutedBy(report clientReport) bool {
	return report.restoreVersion >= a.directory.restoreVersion && slices.ContainsFunc(report.confirmedWrites, a.lacksWrite)
}

// findRefutingClient returns the first client whose confirmed write the node lacks, or "". The caller holds the mutex.
func (a *Acceptor) findRefutingClient() (clientName string) {
	for _, clientName := range slices.Sorted(maps.Keys(a.recovery.reports)) {
		if a.isRefutedBy(a.recovery.reports[clientName]) {
			return clientName
		}
	}
	for _, clientName := range slices.Sorted(maps.Keys(a.confirmedWrites)) {
		if a.lacksWrite(a.confirmedWrites[clientName]) {
			return clientName
		}
	}
	return ""
}

// isConfirmedByClient reports whether a continuous client finds its writes on the disks, and no client misses one. The caller holds the mutex.
func (a *Acceptor) isConfirmedByClient() bool {
	for _, report := range a.recovery.reports {
		if report.isContinuous && report.restoreVersion >= a.directory.restoreVersion {
			return a.recovery.refutingClient == ""
		}
	}
	return false
}

// getReportedLossVersion returns the version of kv.RestoreKey for the writes that clients miss at the end of a cold start, or 0.
// The caller holds the mutex.
func (a *Acceptor) getReportedLossVersion() (version uint64) {
	for _, report := range a.recovery.seenReports {
		if a.isRefutedBy(report) {
			version = max(version, report.restoreVersion+1)
		}
	}
	return version
}
