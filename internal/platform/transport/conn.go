package transport

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"time"
)

// Kind identifies a message or a call. Each protocol numbers its own from 0 up
// to, and not including, 249.
type Kind byte

// The frame kinds of the transport itself.
const (
	kindReferences Kind = 249 + iota
	kindPing
	kindPong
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
	// maxRetainedBufferBytes is the largest buffer that is kept for reuse.
	maxRetainedBufferBytes = 1 << 20
	readBufferBytes        = 16 << 10
	// A frame header is the payload length (4 bytes, big-endian) and the kind.
	headerBytes = 5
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
	dictionary     dictionary

	mutex      sync.Mutex
	queue      []byte
	queueLimit int
	pacing     Pacing
	cause      error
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
		select {
		case c.wakeWriter <- struct{}{}:
		default:
		}
	}
	c.heartbeat.expectsResponse = c.heartbeat.expectsResponse || kind != kindPong
	if len(parts) > 1 && kind < kindReferences && len(c.queue) < maxDictionaryQueueBytes {
		c.queue = c.dictionary.appendFrame(c.queue, kind, parts)
		return nil
	}
	c.queue = appendHeader(c.queue, kind, length)
	for _, part := range parts {
		c.queue = append(c.queue, part...)
	}
	return nil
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

func appendHeader(buffer []byte, kind Kind, length int) []byte {
	return append(binary.BigEndian.AppendUint32(buffer, uint32(length)), byte(kind))
}

func (c *Conn) run(handler Handler) {
	go c.writeFrames()
	c.sendHeartbeat()
	c.Close(c.readFrames(handler))
	c.calls.failAll(c.Err())
	if handler.OnClose != nil {
		handler.OnClose(c.Err())
	}
}

func (c *Conn) writeFrames() {
	var batch []byte
	var pacer Pacer
	for {
		select {
		case <-c.wakeWriter:
		case <-c.done:
			return
		}
		c.mutex.Lock()
		batch, c.queue = c.queue, batch[:0]
		pacing := c.pacing
		c.mutex.Unlock()
		if _, err := c.stream.Write(batch); err != nil {
			c.Close(err)
			return
		}
		if cap(batch) > maxRetainedBufferBytes {
			batch = nil
		}
		if pacing.Interval > 0 {
			now := time.Since(c.heartbeat.openedAt)
			time.Sleep(pacer.RecordWrite(pacing, now) - now)
		}
	}
}

// notifyingReader calls beforeRead, unless it is nil, before each Read.
type notifyingReader struct {
	reader     io.Reader
	beforeRead func()
}

func (r notifyingReader) Read(buffer []byte) (int, error) {
	if r.beforeRead != nil {
		r.beforeRead()
	}
	return r.reader.Read(buffer)
}

func (c *Conn) readFrames(handler Handler) error {
	reader := bufio.NewReaderSize(notifyingReader{c.stream, handler.OnDrained}, readBufferBytes)
	var header [headerBytes]byte
	var payload []byte
	for {
		if _, err := io.ReadFull(reader, header[:]); err != nil {
			return err
		}
		length := int(binary.BigEndian.Uint32(header[:]))
		if length > MaxPayloadBytes {
			return fmt.Errorf("frame of %d bytes exceeds the limit of %d", length, MaxPayloadBytes)
		}
		if cap(payload) > maxRetainedBufferBytes {
			payload = nil
		}
		for payload = payload[:0]; len(payload) < length; {
			start, end := len(payload), min(len(payload)+readBufferBytes, length)
			if cap(payload) < end {
				// The buffer follows the bytes that have arrived, not the length that the header claims.
				payload = append(make([]byte, 0, max(min(4*end, length), 1024)), payload...)
			}
			payload = payload[:end]
			// Each part counts, so that a long frame on a slow link is not taken for silence.
			c.heartbeat.readCount.Add(1)
			if _, err := io.ReadFull(reader, payload[start:]); err != nil {
				return err
			}
		}
		c.heartbeat.readCount.Add(1)
		if err := c.dispatch(handler, Kind(header[4]), payload); err != nil {
			return err
		}
	}
}

func (c *Conn) dispatch(handler Handler, kind Kind, payload []byte) error {
	switch kind {
	case kindReferences:
		kind, payload, err := c.dictionary.expand(payload)
		if err != nil {
			return err
		}
		return c.dispatch(handler, kind, payload)
	case kindPing:
		_ = c.Send(kindPong, payload)
		return nil
	case kindPong:
		return c.heartbeat.recordPong(payload)
	case kindCall:
		return c.dispatchCall(handler, payload)
	case kindResult, kindFailure:
		return c.calls.complete(kind, payload)
	case kindRejection:
		return fmt.Errorf("%s rejected the connection: %s", c.peer.Name, payload)
	}
	if handler.OnMessage == nil {
		return nil
	}
	return handler.OnMessage(kind, payload)
}
