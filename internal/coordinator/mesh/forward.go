package mesh

import (
	"errors"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// checkInterval is the time between a forwarded request's checks for a silent entry.
	checkInterval = 100 * time.Millisecond
	// maxAttemptCount bounds the load that one request can cause.
	maxAttemptCount = 4
)

var (
	// ErrNoResponse is the result of a request to which no entry has responded, and on which none still works.
	ErrNoResponse = errors.New("no entry responded to this coordinator in time")
	// ErrAbandoned is the result of a request on which an entry may still work, until the timeout.
	ErrAbandoned = errors.New("this coordinator is cut off: neither a quorum of store nodes nor any entry responds to it")
)

// Request is an idempotent request for an entry.
type Request struct {
	Payload []byte
	// Affinity sends the requests that share it to the same entry.
	Affinity string
	// Timeout began Age ago. No entry may work on the request after it.
	Timeout, Age time.Duration
}

// forwardedRequest is the state of one Forward. entryTable.mutex guards it.
type forwardedRequest struct {
	Request
	id        uint64
	startedAt time.Duration
	// onResult is nil once the request has ended.
	onResult func(Response, error)
	// attempts holds each connection on which the request was sent.
	attempts []*entryConn
	// failure is the last retryable response, or nil.
	failure *Response
	// silentCheckCount counts the consecutive checks that have found the entries silent.
	silentCheckCount int
}

// Forward sends request to an entry, and to another if that one falls silent, reports a fault or fails it early. Unless cancel is called,
// onResult runs once, by the end of the timeout. It must not block or call the node.
//
// A failure is reported only when no entry can still be working on the request. An entry without a response may be, until the timeout.
// The exception is ErrAbandoned, with which a coordinator that is cut off leaves its client the time to try another.
func (n *Node) Forward(request Request, onResult func(Response, error)) (cancel func()) {
	table := &n.entries
	table.mutex.Lock()
	defer table.mutex.Unlock()
	table.lastRequestID++
	forwarded := &forwardedRequest{Request: request, id: table.lastRequestID, startedAt: n.GetTime() - request.Age, onResult: onResult}
	n.runChecks(forwarded)
	return func() {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		forwarded.end()
	}
}

// runChecks advances request now, and at intervals until it ends. The caller holds the mutex.
func (n *Node) runChecks(request *forwardedRequest) {
	n.advanceRequest(request)
	if request.onResult != nil && n.checkCutOff(request) {
		request.abandon()
	}
	if request.onResult == nil {
		return
	}
	n.RunAfter(min(checkInterval, request.startedAt+request.Timeout-n.GetTime()), func() {
		n.entries.mutex.Lock()
		defer n.entries.mutex.Unlock()
		n.runChecks(request)
	})
}

// advanceRequest starts an attempt unless a responding entry has the request, or ends the request.
// An entry that reports a fault of its own keeps its attempt, and one in good health gets another.
func (n *Node) advanceRequest(request *forwardedRequest) {
	now := n.GetTime()
	isOpenAt := func(conn *entryConn) bool { return conn.open[request.id] != nil }
	isRunningAt := func(conn *entryConn) bool { return isOpenAt(conn) && conn.isResponding(now) }
	switch {
	case request.onResult == nil:
		return
	case now >= request.startedAt+request.Timeout:
		request.fail()
		return
	case slices.ContainsFunc(request.attempts, func(conn *entryConn) bool { return isRunningAt(conn) && !conn.status.IsRecovering }):
		return
	}
	isRunning := slices.ContainsFunc(request.attempts, isRunningAt)
	candidates := slices.DeleteFunc(n.entries.listUsable(n.topology.Load(), now), func(conn *entryConn) bool {
		return !request.mayTry(conn, now) || isRunning && conn.getCondition() > 0
	})
	if len(candidates) > 0 {
		chooseEntry(candidates, request.Affinity).sendRequest(request, now)
	} else if request.failure != nil && !slices.ContainsFunc(request.attempts, isOpenAt) {
		request.fail()
	}
}

// mayTry waits for a ready entry in the first half of the timeout. In that half it allows one retry of a failure, at an entry in good health.
func (r *forwardedRequest) mayTry(conn *entryConn, now time.Duration) bool {
	if len(r.attempts) >= maxAttemptCount || slices.Contains(r.attempts, conn) {
		return false
	}
	isEarly := now < r.startedAt+r.Timeout/2
	if r.failure == nil {
		return conn.status.IsReady || !isEarly
	}
	return isEarly && len(r.attempts) == 1 && conn.getCondition() == 0
}

func (c *entryConn) sendRequest(request *forwardedRequest, now time.Duration) {
	c.open[request.id], request.attempts = request, append(request.attempts, c)
	c.dueAt = min(c.dueAt, now+c.getSilenceTimeout())
	wire.SendOrClose(c, kindRequest, wire.Marshal(requestMessage{request.id, request.startedAt + c.clockOffset, request.Payload}))
}

func (n *Node) receiveResponse(source *entryConn, payload []byte) error {
	var response responseMessage
	if err := wire.Unmarshal(payload, &response); err != nil {
		return err
	}
	n.entries.mutex.Lock()
	defer n.entries.mutex.Unlock()
	request := source.open[response.ID]
	if request == nil {
		return nil
	}
	delete(source.open, response.ID)
	n.entries.recordMessage(source, n.GetTime())
	if response.IsRetryable {
		request.failure = &response.Response
		n.advanceRequest(request)
	} else if request.onResult != nil {
		request.onResult(response.Response, nil)
		request.end()
	}
	return nil
}

// removeEntryConn leaves the requests of closed open there, because the entry may not have seen the close.
func (n *Node) removeEntryConn(closed *entryConn) {
	closed.isClosed = true
	n.entries.conns = slices.DeleteFunc(n.entries.conns, func(other *entryConn) bool { return other == closed })
	for _, id := range slices.Sorted(maps.Keys(closed.open)) {
		n.advanceRequest(closed.open[id])
	}
}

func (r *forwardedRequest) fail() {
	if r.failure != nil {
		r.onResult(*r.failure, nil)
	} else {
		r.onResult(Response{}, ErrNoResponse)
	}
	r.end()
}

// abandon ends the request without waiting for its open attempts.
func (r *forwardedRequest) abandon() {
	if !slices.ContainsFunc(r.attempts, func(conn *entryConn) bool { return conn.open[r.id] != nil }) {
		r.fail()
		return
	}
	r.onResult(Response{}, ErrAbandoned)
	r.end()
}

// end cancels the open attempts, whose entries still respond.
func (r *forwardedRequest) end() {
	for _, conn := range r.attempts {
		if conn.open[r.id] != nil && !conn.isClosed {
			wire.SendOrClose(conn, kindCancel, wire.Marshal(requestMessage{ID: r.id}))
		}
	}
	r.onResult, r.attempts = nil, nil
}
