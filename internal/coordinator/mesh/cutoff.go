package mesh

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/store/liveness"
)

// cutOffCheckCount checks of a request span 0.5 s, in which the store nodes must respond. A pause of this process skips checks, and so proves nothing.
const cutOffCheckCount = 6

// maxTakeoverTime exceeds the time from the last status of failed entries to the first of their successors.
const maxTakeoverTime = idleStatusInterval + 3*time.Second

// cutOffCheck tells a coordinator that is cut off from one whose entries have failed, and which must wait for their successors.
type cutOffCheck struct {
	// heardAt is the time of the last message of any entry.
	heardAt time.Duration
	// storeReports holds the responses of the store nodes, which were last called at askedAt.
	storeReports liveness.Tally
	askedAt      time.Duration
}

// checkCutOff reports whether neither an entry nor a majority of the store has responded during the last checks of request,
// or whether no entry has the request, and none has been heard for maxTakeoverTime.
// It calls the store only while the entries are silent. The caller holds the mutex.
func (n *Node) checkCutOff(request *forwardedRequest) bool {
	table, now := &n.entries, n.GetTime()
	// An entry without a request of this coordinator sends its status less often.
	isAwaitingIdleEntry := len(request.attempts) == 0 && slices.ContainsFunc(table.conns, func(conn *entryConn) bool { return conn.isResponding(now) })
	if isAwaitingIdleEntry || now-max(table.heardAt, request.startedAt+request.Age) <= busyStatusInterval {
		request.silentCheckCount = 0
		return false
	}
	if len(request.attempts) == 0 && now-table.heardAt > maxTakeoverTime {
		return true
	}
	if now >= table.askedAt+checkInterval {
		table.askedAt = now
		n.Witnesses.AskWitnesses(nil, func(report liveness.Report) {
			table.mutex.Lock()
			defer table.mutex.Unlock()
			table.storeReports.Add(report, now)
		})
	}
	request.silentCheckCount++
	return request.silentCheckCount >= cutOffCheckCount && !table.storeReports.HasQuorum(now)
}
