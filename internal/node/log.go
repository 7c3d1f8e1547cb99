package node

import (
	"io"
	"log/slog"
	"sync"
	"time"
)

const (
	// logWriteTimeout is how long a record waits for the output. Below it, a kill loses no record.
	logWriteTimeout   = 50 * time.Millisecond
	maxQueuedLogBytes = 16 << 20
)

// NewLogger returns a JSON logger that a stalled output does not block.
func NewLogger(output io.Writer, level slog.Leveler) *slog.Logger {
	return slog.New(slog.NewJSONHandler(&logQueue{output: output}, &slog.HandlerOptions{Level: level}))
}

// logQueue queues the records that arrive during a stalled write, and counts those that exceed maxQueuedLogBytes.
type logQueue struct {
	output io.Writer

	mutex        sync.Mutex
	queued       []byte
	droppedCount int
	isWriting    bool
}

// Write takes one record. The handler serializes its calls, so isWriting is true on entry only after a timeout.
func (q *logQueue) Write(record []byte) (int, error) {
	q.mutex.Lock()
	if len(q.queued) < maxQueuedLogBytes {
		q.queued = append(q.queued, record...)
	} else {
		q.droppedCount++
	}
	isStalled := q.isWriting
	q.isWriting = true
	q.mutex.Unlock()
	if !isStalled {
		done := make(chan struct{})
		go q.flushQueue(done)
		select {
		case <-done:
		case <-time.After(logWriteTimeout):
		}
	}
	return len(record), nil
}

func (q *logQueue) flushQueue(done chan<- struct{}) {
	defer close(done)
	for {
		q.mutex.Lock()
		records, droppedCount := q.queued, q.droppedCount
		q.queued, q.droppedCount, q.isWriting = nil, 0, len(records) > 0
		q.mutex.Unlock()
		if len(records) == 0 {
			return
		}
		_, _ = q.output.Write(records) // A Logger ignores its handler's errors too.
		if droppedCount > 0 {
			slog.New(slog.NewJSONHandler(q.output, nil)).Error("log records were dropped while the output was stalled", "record_count", droppedCount)
		}
	}
}
