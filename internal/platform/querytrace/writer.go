// Package querytrace writes where each query's time went, as one file of JSON lines for each process. tools/querytrace joins the files.
//
// Nothing is sent for the trace: every node selects the same queries by their hash, and records durations on its own clock.
// A record holds no query id, profile, requester or content of a reply.
package querytrace

import (
	"bufio"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"sync"
	"time"
)

const (
	// DirectoryVariable names the environment variable that enables the trace, which divides a query's latency among the entry,
	// the links, the relays' rounds and the sites. It is off by default because its files grow without limit, it costs CPU, and a site's
	// sync shows that it released a packet. Set it for a benchmark, before choosing what to speed up. See journal/where-the-time-goes.md.
	DirectoryVariable = "ONCOPOOL_TRACE_DIRECTORY"
	// IntervalVariable names the environment variable with the number of queries for each one whose replies are traced.
	// All nodes need the same value.
	IntervalVariable = "ONCOPOOL_TRACE_INTERVAL"

	defaultInterval = "8"
	flushInterval   = time.Second
	bufferBytes     = 256 << 10
)

// Key identifies a query in the files of all processes.
type Key uint64

// ComputeKey returns the key of queryID.
func ComputeKey(queryID string) Key {
	digest := sha256.Sum256([]byte(queryID))
	return ReadKey(digest[:])
}

// ReadKey returns the key of the query whose wire.QueryHash starts queryHash.
func ReadKey(queryHash []byte) Key { return Key(binary.BigEndian.Uint64(queryHash)) }

// Writer appends records to the file of one process. It is safe for concurrent use. A nil Writer means that the trace is off.
type Writer struct {
	sampleInterval uint64

	mutex  sync.Mutex
	file   *os.File
	buffer *bufio.Writer
}

// Open creates the file of this process, which is called name. It returns nil unless DirectoryVariable is set.
func Open(name string) (*Writer, error) {
	directory := os.Getenv(DirectoryVariable)
	if directory == "" {
		return nil, nil
	}
	intervalText := cmp.Or(os.Getenv(IntervalVariable), defaultInterval)
	sampleInterval, err := strconv.ParseUint(intervalText, 10, 64)
	if err != nil || sampleInterval == 0 {
		return nil, fmt.Errorf("%s is %q, expected a positive integer", IntervalVariable, intervalText)
	}
	host, err := os.Hostname()
	if err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(directory, filepath.Base(name)+"-*.jsonl")
	if err != nil {
		return nil, fmt.Errorf("create a file in %s: %w", DirectoryVariable, err)
	}
	w := &Writer{sampleInterval: sampleInterval, file: file, buffer: bufio.NewWriterSize(file, bufferBytes)}
	w.Write(Record{Process: &Process{Name: name, Host: host}})
	return w, nil
}

// IsSampled reports whether the replies to the query with key are traced.
func (w *Writer) IsSampled(key Key) bool { return w != nil && uint64(key)%w.sampleInterval == 0 }

// Write adds record to the file within a second. After a failed write it drops every record, and Close returns the error.
func (w *Writer) Write(record Record) {
	line, _ := json.Marshal(record) // A Record has only types that encode.
	w.mutex.Lock()
	defer w.mutex.Unlock()
	wasEmpty := w.buffer.Buffered() == 0
	if _, err := w.buffer.Write(append(line, '\n')); err == nil && wasEmpty {
		time.AfterFunc(flushInterval, func() { _ = w.flush() })
	}
}

func (w *Writer) flush() error {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.buffer.Flush()
}

// Close writes the buffered records. It does nothing if w is nil.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	return errors.Join(w.flush(), w.file.Close())
}
