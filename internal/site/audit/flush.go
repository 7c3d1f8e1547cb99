package audit

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"time"
)

// See journal/audit-log.md for the measurements behind these values.
const (
	// A frame is synced at most syncDelayFactor times the previous sync's duration after its first
	// record, within minSyncDelay and maxSyncDelay. That delay bounds what a power loss drops.
	// The factor lets 400 sites that share a disk have about one sync in flight between them.
	syncDelayFactor = 500
	minSyncDelay    = 100 * time.Millisecond
	maxSyncDelay    = time.Second
	// timerSlack is how late a timer may fire under deploy/systemd/oncopool-site.service.
	timerSlack = 10 * time.Millisecond
	// flushTimeout is the duration of a Flush after which GetError reports it.
	flushTimeout = 2500 * time.Millisecond
	// maxSegmentSize also bounds the dictionaries, which restart with each segment.
	maxSegmentSize = 16 << 20
)

var (
	errNotOpen      = errors.New("the audit log is not open")
	errFlushTimeout = fmt.Errorf("a write of the audit log has been blocked for over %v", flushTimeout)
)

// segmentWriter is the part of segment.Writer that a Log uses.
type segmentWriter interface {
	Append(payload []byte) error
	Sync() error
	Rotate() error
	Close() error
}

// scheduleFlush subtracts a jitter, which spreads the sites that share a disk.
func (l *Log) scheduleFlush() {
	l.timer.Reset(l.syncDelay - timerSlack - rand.N(l.syncDelay/4-timerSlack))
}

// Flush makes the buffered records durable. Replays continue into the next frame
// meanwhile. After an error it keeps the records and retries on a timer.
func (l *Log) Flush() error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	if l.writer == nil {
		return errNotOpen
	}
	// Without an open staging file no replay is accepted, so syncBuffer leaves none that only the old staging file holds.
	l.mutex.Lock()
	isClosed := l.staging == nil
	l.flushStart = time.Now()
	l.mutex.Unlock()
	var created *staging
	err := l.syncBuffer()
	if err == nil && isClosed {
		created, err = createStaging(l.stagingPath)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushStart = time.Time{}
	if created != nil {
		l.staging, l.stagingErr = created, nil
	}
	l.writeErr = err
	if err != nil || l.staging == nil {
		l.scheduleFlush()
	}
	return err
}

// syncBuffer ends the current frame only after the previous one is durable, because the next reuses its slot.
func (l *Log) syncBuffer() error {
	if err := l.syncFrames(); err != nil || !l.endFrame() {
		return err
	}
	start := time.Now()
	err := l.syncFrames()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.syncDelay = min(max(syncDelayFactor*time.Since(start), minSyncDelay), maxSyncDelay)
	return err
}

// endFrame moves the buffer to unsynced, and returns false if it is empty.
func (l *Log) endFrame() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.buffer) == 0 {
		return false
	}
	l.segmentSize += len(l.buffer)
	if l.segmentSize >= maxSegmentSize {
		l.segmentSize, l.isRotateDue = 0, true
	}
	l.sequence++
	l.unsynced = append(l.unsynced, l.buffer)
	l.buffer, l.spareBuffer = l.spareBuffer[:0], l.buffer
	return true
}

func (l *Log) syncFrames() error {
	for ; len(l.unsynced) > 0; l.unsynced = l.unsynced[1:] {
		if err := l.writer.Append(l.unsynced[0]); err != nil {
			return err
		}
		if err := l.writer.Sync(); err != nil {
			return err
		}
	}
	if l.isRotateDue {
		if err := l.writer.Rotate(); err != nil {
			return err
		}
		l.isRotateDue = false
	}
	return nil
}

// Close rejects further records, makes the earlier ones durable, and records that none is missing.
func (l *Log) Close() error {
	l.flushMutex.Lock()
	defer l.flushMutex.Unlock()
	l.mutex.Lock()
	l.addRecordLocked(time.Now(), []byte{tagClose})
	l.closeStaging(errNotOpen)
	l.timer.Stop()
	l.mutex.Unlock()
	err := l.syncBuffer()
	if err == nil {
		err = os.RemoveAll(l.stagingPath)
	}
	err = errors.Join(err, l.writer.Close())
	l.writer = nil
	return err
}
