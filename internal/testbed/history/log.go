package history

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
)

// logVersion is the format of a history file. tools/promisecheck has its own reader.
const logVersion = 4

// Event is one JSON line of a history file. Exactly one field is set. All times are Unix milliseconds.
type Event struct {
	Version int            `json:"version,omitempty"`
	Call    *loggedCall    `json:"call,omitempty"`
	Request *loggedRequest `json:"request,omitempty"`
	Budget  *BudgetSample  `json:"budget,omitempty"`
	Fault   *FaultPeriod   `json:"fault,omitempty"`

	SiteResponse *SiteResponse `json:"site_response,omitempty"`
}

// SiteResponse holds the header and body of a response of any status from a site's admin port.
type SiteResponse struct {
	Site string `json:"site"`
	Text string `json:"text"`
}

// exchange is what a call and each of its HTTP requests have in common. Status is 0 without a complete response.
type exchange struct {
	Kind    Kind            `json:"op"`
	QueryID string          `json:"id"`
	Profile profile.Profile `json:"profile,omitzero"`
	Start   int64           `json:"start"`
	End     int64           `json:"end"`
	Status  int             `json:"status"`
}

// loggedCall is an Operation.
type loggedCall struct {
	exchange
	Digest   uint64 `json:"digest,string,omitempty"`
	IsRacing bool   `json:"racing,omitempty"`
}

type loggedRequest struct {
	exchange
	Coordinator string `json:"to"`
	// SHA256 is that of the response's body. Header and Body are left out for an answer or packets document that the file already holds.
	SHA256 string `json:"sha256,omitempty"`
	Header string `json:"header,omitempty"`
	Body   string `json:"body,omitempty"`
}

// BudgetSample is a site's response to a request for its budget that began at Start.
type BudgetSample struct {
	Budget
	Site  string `json:"site"`
	Start int64  `json:"start"`
}

// FaultPeriod is a fault with its Name, or a period in which the node Down was dead or paused throughout.
type FaultPeriod struct {
	Name    string `json:"name,omitempty"`
	Down    string `json:"down,omitempty"`
	MayFail bool   `json:"may_fail,omitempty"`
	Start   int64  `json:"start"`
	End     int64  `json:"end"`
}

// Log appends to a history file, which holds gzip members of Event lines. It is safe for concurrent use.
type Log struct {
	// requests counts the HTTP requests that have yet to write their event.
	requests sync.WaitGroup
	// loggedBodies has a key for each query id and body that the file holds.
	loggedBodies sync.Map

	mutex      sync.Mutex
	file       *os.File
	compressor *gzip.Writer
	err        error
}

// OpenLog opens or creates the history file at path. Only its owner can read it, because it holds packets.
func OpenLog(path string) (*Log, error) {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	log := &Log{file: file}
	log.compressor, _ = gzip.NewWriterLevel(file, gzip.BestSpeed) // The level is valid.
	log.WriteEvent(Event{Version: logVersion})
	return log, nil
}

// WriteEvent keeps the first error for Close.
func (l *Log) WriteEvent(event Event) {
	line, err := json.Marshal(event)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err == nil {
		_, err = l.compressor.Write(append(line, '\n'))
	}
	if l.err == nil {
		l.err = err
	}
}

// Close waits for the requests that have outlived their calls.
func (l *Log) Close() error {
	l.requests.Wait()
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return errors.Join(l.err, l.compressor.Close(), l.file.Close())
}

// Calls holds the operations of a history file.
type Calls []*loggedCall

// ReadCalls returns the calls in the history file at path.
func ReadCalls(path string) (calls Calls, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	lines, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	for decoder := json.NewDecoder(lines); ; {
		var event struct {
			Version int
			Call    *loggedCall
		}
		switch err := decoder.Decode(&event); {
		case errors.Is(err, io.EOF) && len(calls) > 0:
			return calls, nil
		case err != nil:
			return nil, fmt.Errorf("%s: after %d calls: %w", path, len(calls), err)
		case event.Version != 0 && event.Version != logVersion:
			return nil, fmt.Errorf("%s: the history has version %d, expected %d", path, event.Version, logVersion)
		case event.Call != nil:
			calls = append(calls, event.Call)
		}
	}
}
