package simulation

import (
	"errors"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/platform/transport"
)

// The timers of package transport.
const (
	heartbeatInterval    = 2 * time.Second
	maxSilentIntervals   = 5
	livenessPollInterval = 250 * time.Millisecond
	maxSilentPolls       = 12
	dialTimeout          = 2 * time.Second
	maxRedialDelay       = time.Second
)

// The assumed processor time of a read or write with TLS, and of handling one message.
const (
	systemCallCost = 15 * time.Microsecond
	messageCost    = 2 * time.Microsecond
)

var errClosed = errors.New("the connection is closed")

// frame is an encoded message, or else a function that runs at the receiver.
type frame struct {
	kind    transport.Kind
	payload []byte
	deliver func(receiver *conn)
}

// conn is one end of a connection. It models transport.Conn, without its limit on queued bytes.
type conn struct {
	*process
	peer     *conn
	handler  transport.Handler
	isClosed bool
	// service is what serves the peer's calls, or a site's streamRecorder.
	service any
	// callers are the tasks that wait for the peer.
	callers []*task

	pacing             transport.Pacing
	pacer              transport.Pacer
	nextWriteAt        time.Duration
	outgoing, incoming []frame
	tcpSender

	roundTrips                           []time.Duration
	silentIntervalCount, silentPollCount int
	expectsResponse                      bool
}

// Send implements wire.Sender.
func (c *conn) Send(kind transport.Kind, parts ...[]byte) error {
	if c.isClosed {
		return errClosed
	}
	payload := slices.Concat(parts...)
	c.traceBytes(payload)
	c.byteCount += len(payload)
	c.messageCount += countMessages(kind, payload)
	c.sendFrame(frame{kind: kind, payload: payload})
	return nil
}

// SetPacing implements wire.Sender.
func (c *conn) SetPacing(pacing transport.Pacing) { c.pacing = pacing }

// Close implements wire.Sender.
func (c *conn) Close(cause error) {
	if c.isClosed {
		return
	}
	c.isClosed, c.outgoing, c.incoming, c.segments = true, nil, nil, nil
	c.conns = slices.DeleteFunc(c.conns, func(other *conn) bool { return other == c })
	for _, caller := range c.callers {
		caller.wake()
	}
	c.enqueue(func() {
		if c.handler.OnClose != nil {
			c.handler.OnClose(cause)
		}
	})
	c.sendReset()
}

func (c *conn) sendFrame(sent frame) {
	if c.isClosed {
		return
	}
	c.outgoing, c.expectsResponse = append(c.outgoing, sent), true
	if len(c.outgoing) == 1 {
		c.runAfter(c.nextWriteAt-c.now, c.writeFrames)
	}
}

func (c *conn) writeFrames() {
	if !c.isClosed {
		c.spendTime(systemCallCost + c.extraSystemCallCost)
		c.writeCount++
		c.sendSegment(c.outgoing)
		c.outgoing, c.nextWriteAt = nil, c.pacer.RecordWrite(c.pacing, c.now)
	}
}

func (c *conn) receiveFrames(frames []frame) {
	switch {
	case c.isClosed:
		c.sendReset()
	case c.incoming == nil:
		c.incoming = frames
		c.enqueue(c.readFrames)
	default:
		c.incoming = append(c.incoming, frames...)
	}
}

func (c *conn) readFrames() {
	frames := c.incoming
	c.incoming, c.silentIntervalCount, c.silentPollCount = nil, 0, 0
	messageCount := 0
	for index := range frames {
		messageCount += countMessages(frames[index].kind, frames[index].payload)
	}
	c.spendTime(systemCallCost + c.extraSystemCallCost + time.Duration(messageCount)*(messageCost+c.extraMessageCost))
	for _, received := range frames {
		switch {
		case c.isClosed:
			return
		case received.deliver != nil:
			received.deliver(c)
		default:
			// Every peer is correct, so none may be rejected.
			if err := c.handler.OnMessage(received.kind, received.payload); err != nil {
				c.reportViolation("protocol", "%s rejected a message of %s: %v", c.Name, c.peer.Name, err)
			}
		}
	}
	c.expectsResponse = false
	if c.handler.OnDrained != nil {
		c.handler.OnDrained()
	}
}

func (p *process) startHeartbeats() {
	p.runPeriodically(heartbeatInterval, func() {
		for _, c := range slices.Clone(p.conns) {
			c.silentIntervalCount++
			if c.silentIntervalCount > maxSilentIntervals {
				c.Close(errTimeout)
			}
			c.sendPing()
		}
	})
}

func (c *conn) sendPing() {
	sentAt := c.now
	c.sendFrame(frame{deliver: func(receiver *conn) {
		receiver.sendFrame(frame{deliver: func(*conn) {
			c.roundTrips = append(c.roundTrips[max(len(c.roundTrips)-3, 0):], c.now-sentAt)
		}})
	}})
}

// SetQueueLimit implements mesh.Conn. The model has no limit.
func (*conn) SetQueueLimit(int) {}

// RoundTrip implements mesh.Conn.
func (c *conn) RoundTrip() time.Duration {
	if len(c.roundTrips) == 0 {
		return 0
	}
	return slices.Min(c.roundTrips)
}

// CheckLiveness implements mesh.Conn.
func (c *conn) CheckLiveness() transport.Liveness {
	if c.expectsResponse {
		c.silentPollCount++
	}
	return transport.Liveness{RoundTrip: c.RoundTrip(), IsSilent: c.silentPollCount > maxSilentPolls}
}

// sendCall runs serve at the peer. It runs onResult if the peer responds before the connection closes.
func sendCall[Result any](c *conn, serve func(server *conn, respond func(Result)), onResult func(Result)) {
	c.messageCount++
	c.sendFrame(frame{deliver: func(server *conn) {
		serve(server, func(result Result) {
			server.messageCount++
			server.sendFrame(frame{deliver: func(*conn) { onResult(result) }})
		})
	}})
}

// awaitCall is sendCall for a task.
func awaitCall[Result any](t *task, c *conn, deadline time.Duration, serve func(server *conn, respond func(Result))) (result Result, err error) {
	err = errTimeout
	sendCall(c, serve, func(received Result) {
		result, err = received, nil
		t.wake()
	})
	t.waitOnConn(c, deadline, func() bool { return err == nil })
	return result, err
}

// waitOnConn is waitUntil that also ends when c closes.
func (t *task) waitOnConn(c *conn, deadline time.Duration, condition func() bool) {
	c.callers = append(c.callers, t)
	t.waitUntil(deadline, func() bool { return c.isClosed || condition() })
	c.callers = slices.DeleteFunc(c.callers, func(other *task) bool { return other == t })
}

// link models transport.Link.
type link struct {
	conn      *conn
	isStopped bool
}

func (l *link) stop() {
	l.isStopped = true
	if l.isOpen() {
		l.conn.Close(errClosed)
	}
}

func (l *link) isOpen() bool { return l.conn != nil && !l.conn.isClosed }

// startLink keeps a connection to target, and passes each new one to onOpen.
func (p *process) startLink(target *host, onOpen func(*conn)) *link {
	started := &link{}
	p.startTask(func(t *task) {
		for !t.isDead && !started.isStopped {
			t.retryUntilDone(maxRedialDelay, func() bool {
				started.conn = t.dialHost(target)
				return started.conn != nil || started.isStopped
			})
			if started.isStopped {
				started.stop()
			} else if started.isOpen() {
				onOpen(started.conn)
				t.waitOnConn(started.conn, never, func() bool { return false })
				t.sleep(t.drawBackoff(0, maxRedialDelay))
			}
		}
	})
	return started
}

// dialHost returns nil if it fails.
func (t *task) dialHost(target *host) *conn {
	if t.drawLoss(target) {
		t.sleep(dialTimeout)
		return nil
	}
	t.sleep(4 * t.getDelay(target))
	if t.isDead || target.process == nil || target.process.isPaused {
		return nil
	}
	local, remote := &conn{process: t.process}, &conn{process: target.process}
	local.peer, remote.peer = remote, local
	for _, end := range [...]*conn{local, remote} {
		end.conns = append(end.conns, end)
		end.sendPing()
	}
	remote.accept(remote)
	return local
}
