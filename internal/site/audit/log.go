package audit

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/varint"
)

const (
	// flushDelay bounds the replay records that a killed process loses.
	flushDelay = 250 * time.Millisecond
	// A written record is synced after syncDelay plus a random part of maxSyncJitter, which
	// bounds what a power loss drops. The jitter spreads the sites that share a disk.
	syncDelay     = 10 * time.Second
	maxSyncJitter = 3 * time.Second
	// maxBufferSize bounds the records that wait for a slow or failed disk.
	maxBufferSize = 4 << 20
	// maxSegmentSize also bounds the dictionaries, which restart with each segment.
	maxSegmentSize = 16 << 20
)

// Record tags. A replay refers by index to a requester and a release that were
// defined since the last tagReset, and takes the time of the last tagTime. It is
// about 20 bytes long, of which 16 are the query hash.
const (
	tagReset = iota
	tagTime
	tagRequester
	tagRelease
	tagReplay
	tagAction
)

// Reference is where a caller keeps a release's index in one Log's dictionary, and the
// dictionary's generation. It saves a lookup per replay. The zero value refers to nothing.
type Reference [8]byte

// Writer is the part of segment.Writer that a Log uses.
type Writer interface {
	Append(payload []byte) error
	SyncWithoutRewind() error
	Rotate() error
	Close() error
}

// Log buffers replay records and writes them behind the replies.
type Log struct {
	flushMutex  sync.Mutex // guards the next four fields; taken before mutex
	writer      Writer
	unwritten   []byte
	isRotateDue bool
	syncTimer   *time.Timer // nil while no sync is due

	mutex        sync.Mutex
	buffer       []byte
	segmentSize  int
	generation   uint32
	releaseCount uint32
	requesters   map[string]uint64
	lastMillis   int64
	timer        *time.Timer
	isTimerArmed bool
	err          error
}

// NewLog returns a Log that owns writer.
func NewLog(writer Writer) *Log {
	log := &Log{writer: writer}
	log.mutex.Lock() // the timer may fire before NewLog returns
	defer log.mutex.Unlock()
	log.timer = time.AfterFunc(flushDelay, func() { _ = log.Flush() }) // GetError reports the failure
	log.isTimerArmed = true
	log.resetDictionaries()
	return log
}

func (l *Log) resetDictionaries() {
	l.generation++
	l.segmentSize, l.releaseCount, l.lastMillis = 0, 0, -1
	l.requesters = map[string]uint64{}
	l.buffer = append(l.buffer, tagReset)
}

// RecordReplay buffers a replay record. It returns false if the log cannot be
// written; the packet must then not be sent. It calls getRelease if reference is outdated.
func (l *Log) RecordReplay(now time.Time, queryHash *[16]byte, requester []byte, reference *Reference, getRelease func() Release) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err != nil || len(l.buffer) >= maxBufferSize {
		return false
	}
	l.beginRecord(now)
	buffer := l.buffer
	requesterIndex, isDefined := l.requesters[string(requester)]
	if !isDefined {
		requesterIndex = uint64(len(l.requesters))
		l.requesters[string(requester)] = requesterIndex
		buffer = varint.AppendBytes(append(buffer, tagRequester), requester)
	}
	generation, index := reference[:4], reference[4:]
	if binary.LittleEndian.Uint32(generation) != l.generation {
		binary.LittleEndian.PutUint32(generation, l.generation)
		binary.LittleEndian.PutUint32(index, l.releaseCount)
		l.releaseCount++
		release := getRelease()
		buffer = appendRelease(append(buffer, tagRelease), &release)
	}
	buffer = binary.AppendUvarint(append(buffer, tagReplay), requesterIndex)
	buffer = binary.AppendUvarint(buffer, uint64(binary.LittleEndian.Uint32(index)))
	buffer = append(buffer, queryHash[:]...)
	l.buffer = buffer
	return true
}

// RecordAction durably records an action of the privacy officer.
func (l *Log) RecordAction(now time.Time, action string) error {
	l.mutex.Lock()
	l.beginRecord(now)
	l.buffer = varint.AppendBytes(append(l.buffer, tagAction), action)
	l.mutex.Unlock()
	return l.flush(true)
}

func (l *Log) beginRecord(now time.Time) {
	l.armTimer()
	if millis := now.UnixMilli(); millis != l.lastMillis {
		l.lastMillis = millis
		l.buffer = binary.AppendVarint(append(l.buffer, tagTime), millis)
	}
}

func (l *Log) armTimer() {
	if !l.isTimerArmed {
		l.isTimerArmed = true
		l.timer.Reset(flushDelay)
	}
}

// Flush writes the buffered records, without an fsync. After an error it keeps
// them and retries on a timer.
func (l *Log) Flush() error { return l.flush(false) }

func (l *Log) flush(shouldRotate bool) error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if l.writer == nil {
		return errClosed
	}
	err := l.writeUnwritten()
	if err == nil {
		l.mutex.Lock()
		l.isTimerArmed = false
		l.unwritten, l.buffer = l.buffer, l.unwritten
		l.segmentSize += len(l.unwritten)
		if hasRecords := len(l.unwritten) > 0 && l.lastMillis >= 0; hasRecords && l.syncTimer == nil {
			l.syncTimer = time.AfterFunc(syncDelay+rand.N(maxSyncJitter), l.syncSegment)
		}
		if shouldRotate || l.segmentSize >= maxSegmentSize {
			l.isRotateDue = true
			l.resetDictionaries()
		}
		l.mutex.Unlock()
		err = l.writeUnwritten()
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.err = err; err != nil {
		l.isTimerArmed = false
		l.armTimer()
	}
	return err
}

// syncSegment makes the written records durable. Replays continue into the buffer meanwhile.
func (l *Log) syncSegment() {
	l.flushMutex.Lock()
	l.syncTimer = nil
	hasFailed := l.writer != nil && l.writer.SyncWithoutRewind() != nil
	l.flushMutex.Unlock()
	if hasFailed {
		// The kernel may have dropped pages, so later records go to a new segment. GetError reports a further failure.
		_ = l.flush(true)
	}
}

func (l *Log) writeUnwritten() error {
	if len(l.unwritten) > 0 {
		if err := l.writer.Append(l.unwritten); err != nil {
			return err
		}
		l.unwritten = l.unwritten[:0]
	}
	if l.isRotateDue {
		if err := l.writer.Rotate(); err != nil {
			return err
		}
		l.isRotateDue = false
	}
	return nil
}

// GetError returns the write error that currently blocks the log, or nil.
func (l *Log) GetError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.err
}

var errClosed = errors.New("the audit log is closed")

// Close rejects further records and makes the earlier ones durable.
func (l *Log) Close() error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.timer.Stop()
	if l.syncTimer != nil {
		l.syncTimer.Stop()
	}
	l.err = errClosed
	l.unwritten = append(l.unwritten, l.buffer...)
	err := errors.Join(l.writeUnwritten(), l.writer.Close())
	l.writer = nil
	return err
}
