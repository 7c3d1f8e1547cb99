package transport

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// Kind identifies a message or a call. Each protocol numbers its own from 0 up
// to, and not including, 250.
type Kind byte

// The frame kinds of the transport itself.
const (
	kindHeartbeat Kind = 250 + iota
	kindPing
	kindCall
	kindResult
	kindFailure
	kindRejection
)

const (
	// MaxPayloadBytes is the size limit of one message, call or result.
	MaxPayloadBytes = 32 << 20
	// defaultQueueLimit bounds the bytes that wait for one connection's writer.
	defaultQueueLimit = 4 << 20
)

var (
	// ErrClosed is the cause of a connection that was closed on purpose.
	ErrClosed = errors.New("connection is closed")
	// ErrQueueFull reports that the peer reads more slowly than frames are sent.
	ErrQueueFull = errors.New("send queue is full")
)

// Handler receives one connection's frames. Its functions run one at a time on
// the reading goroutine, so they must not block. A payload is valid only until
// the function returns. Each function may be nil.
type Handler struct {
	// OnMessage receives what the peer passed to Send. It skips a kind that it does not know. An error closes the connection.
	OnMessage func(kind Kind, payload []byte) error
	// OnCall receives a call. Any goroutine may respond to it later.
	OnCall func(call Call, payload []byte)
	// OnDrained runs when every complete frame that was read has been handled, before the next read.
	OnDrained func()
	// OnClose runs once, after the last frame.
	OnClose func(cause error)
}

// Conn is an authenticated connection. It is safe for concurrent use.
type Conn struct {
	// stream carries the plaintext, and socket is the connection under TLS.
	stream, socket net.Conn
	peer           Identity
	certificate    *x509.Certificate
	protocol       string
	wakeWriter     chan struct{}
	done           chan struct{}
	heartbeat      heartbeat
	calls          pendingCalls
	// receivedParts belongs to the reading goroutine.
	receivedParts dictionary

	mutex      sync.Mutex
	queue      []byte
	queueLimit int
	pacing     Pacing
	cause      error
	sentParts  dictionary
	// lastBatchBytes is the size of the last write.
	lastBatchBytes int
}

func newConn(stream *tls.Conn, peer Identity, certificate *x509.Certificate) *Conn {
	return &Conn{
		stream: stream, socket: stream.NetConn(), peer: peer, certificate: certificate, protocol: stream.ConnectionState().NegotiatedProtocol,
		queueLimit: defaultQueueLimit,
		wakeWriter: make(chan struct{}, 1), done: make(chan struct{}),
		heartbeat: heartbeat{openedAt: time.Now()},
	}
}

// Peer returns the identity in the peer's certificate.
func (c *Conn) Peer() Identity { return c.peer }

// Certificate returns the peer's verified certificate.
func (c *Conn) Certificate() *x509.Certificate { return c.certificate }

// Protocol returns the newest protocol version that both sides have.
func (c *Conn) Protocol() string { return c.protocol }

// Done is closed when the connection is closed.
func (c *Conn) Done() <-chan struct{} { return c.done }

// Err returns the cause of the close, or nil while the connection is open.
func (c *Conn) Err() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.cause
}

// SetQueueLimit sets how many queued bytes make Send return ErrQueueFull.
func (c *Conn) SetQueueLimit(byteCount int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.queueLimit = byteCount
}

// SetPacing replaces the default, which is to write as soon as the previous write has returned.
func (c *Conn) SetPacing(pacing Pacing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.pacing = pacing
}

// Send queues one message whose payload is the concatenation of parts, and never
// blocks. Queued messages arrive in order unless the connection closes.
func (c *Conn) Send(kind Kind, parts ...[]byte) error {
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	if length > MaxPayloadBytes {
		return fmt.Errorf("payload of %d bytes exceeds the limit of %d", length, MaxPayloadBytes)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cause != nil {
		return c.cause
	}
	if len(c.queue) >= c.queueLimit {
		return ErrQueueFull
	}
	if len(c.queue) == 0 {
		c.signalWriter()
	}
	c.heartbeat.expectsResponse = true
	isSmallBatch := len(c.queue)+length < maxDictionaryQueueBytes && c.lastBatchBytes < largeBatchBytes
	if isSmallBatch && len(parts) > 1 && len(parts) <= maxPartCount && kind < kindHeartbeat {
		c.queue = c.sentParts.appendFrame(c.queue, kind, parts)
		return nil
	}
	c.queue = appendHeader(c.queue, kind, length)
	for _, part := range parts {
		c.queue = append(c.queue, part...)
	}
	return nil
}

func (c *Conn) signalWriter() {
	select {
	case c.wakeWriter <- struct{}{}:
	default:
	}
}

// Close closes the connection with cause, and discards the queued frames. It does not block.
func (c *Conn) Close(cause error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.cause != nil {
		return
	}
	if cause == nil {
		cause = ErrClosed
	}
	c.cause, c.queue = cause, nil
	close(c.done)
	c.signalWriter()
	// The socket goes first: the TLS layer writes an alert, which blocks on a peer that does not read.
	_ = c.socket.Close()
	_ = c.stream.Close()
}

// reject tells the peer why it is not accepted. The writer must not have started.
func (c *Conn) reject(cause error) {
	_ = c.stream.SetDeadline(time.Now().Add(time.Second))
	_, _ = c.stream.Write(append(appendHeader(nil, kindRejection, len(cause.Error())), cause.Error()...))
	// Closing with unread input would reset the connection before the peer reads the cause.
	_, _ = io.CopyN(io.Discard, c.stream, readBufferBytes)
	c.Close(cause)
	c.calls.failAll(cause)
}

func (c *Conn) run(handler Handler) {
	go c.writeFrames()
	c.sendPing()
	time.AfterFunc(c.heartbeat.alignDelay(heartbeatInterval), c.endHeartbeatInterval)
	c.Close(c.readFrames(handler))
	c.calls.failAll(c.Err())
	if handler.OnClose != nil {
		handler.OnClose(c.Err())
	}
}

func (c *Conn) writeFrames() {
	var batch []byte
	var pacer Pacer
	var usage bufferUsage
	for range c.wakeWriter {
		c.mutex.Lock()
		batch, c.queue = c.heartbeat.appendDueFrame(c.queue), batch[:0]
		pacing, isClosed := c.pacing, c.cause != nil
		c.lastBatchBytes = len(batch)
		c.mutex.Unlock()
		if isClosed {
			return
		}
		if len(batch) == 0 {
			continue
		}
		if _, err := c.stream.Write(batch); err != nil {
			c.Close(err)
			return
		}
		if usage.recordUse(batch, c.heartbeat.intervalCount.Load()) {
			batch = nil
		}
		if pacing.Interval > 0 {
			now := time.Since(c.heartbeat.openedAt)
			time.Sleep(pacer.RecordWrite(pacing, now) - now)
		}
	}
}
