package main

import (
	"bufio"
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
)

// historyVersion is the format in the first line of a history file.
const historyVersion = 4

// An event is one line of a history. Exactly one field is set. All times are Unix milliseconds of the recorder's clock.
type event struct {
	Version int            `json:"version,omitempty"`
	Request *loggedRequest `json:"request,omitempty"`
	Call    *call          `json:"call,omitempty"`
	Fault   *fault         `json:"fault,omitempty"`
	Budget  *budgetSample  `json:"budget,omitempty"`
	Scan    *scanResult    `json:"scan,omitempty"`

	SiteResponse *struct{ Site, Text string } `json:"site_response,omitempty"`
}

const (
	operationSubmit      = "submit"
	operationRead        = "read"
	operationReadPackets = "packets"
	operationVerify      = "verify"

	operationFinalRead              = "final-read"
	operationReadPacketsAsClinician = "clinician-packets"
	operationReadWithIssuedToken    = "issued-token-read"
)

// A request is one HTTP exchange. Status is 0 without a complete response.
type request struct {
	Operation   string `json:"op"`
	QueryID     string `json:"id"`
	Coordinator string `json:"to"`
	Start       int64  `json:"start"`
	End         int64  `json:"end"`
	Status      int    `json:"status"`

	// addRequest derives these.
	Profile, Digest, Detail string `json:"-"`
	IsFinalRead             bool   `json:"-"`
}

// A loggedRequest is a request as the history holds it.
type loggedRequest struct {
	request
	TumorProfile         tumorProfile `json:"profile"`
	SHA256, Header, Body string
}

// A call is one operation with its retries. Status is that of the last response.
type call struct {
	Operation string `json:"op"`
	QueryID   string `json:"id"`
	Start     int64  `json:"start"`
	End       int64  `json:"end"`
	Status    int    `json:"status"`
}

// A release is a packet, with the time when it was first read.
type release struct {
	Site, ID, CountsDigest    string
	Therapies                 []string
	Responders, NonResponders []int
	PatientCount              int
	Time                      int64
}

// contradicts compares the therapies that both releases list, because a definition change can add, retire and reorder them.
func (r *release) contradicts(other *release) bool {
	for index, therapy := range r.Therapies {
		if otherIndex := slices.Index(other.Therapies, therapy); otherIndex >= 0 &&
			(r.Responders[index] != other.Responders[otherIndex] || r.NonResponders[index] != other.NonResponders[otherIndex]) {
			return true
		}
	}
	return r.PatientCount != other.PatientCount
}

// addTherapies takes the counts of the therapies that only replay lists, so that later replays must repeat them.
func (r *release) addTherapies(replay *release) {
	for index, therapy := range replay.Therapies {
		if !slices.Contains(r.Therapies, therapy) {
			r.Therapies = append(slices.Clip(r.Therapies), therapy)
			r.Responders, r.NonResponders = append(slices.Clip(r.Responders), replay.Responders[index]), append(slices.Clip(r.NonResponders), replay.NonResponders[index])
		}
	}
}

type budgetSample struct {
	Site  string `json:"site"`
	Start int64  `json:"start"`
	Limit int64  `json:"limit"`
	Spent int64  `json:"spent"`
}

// A fault is an interval that the fault injector reports.
type fault struct {
	Name        string `json:"name"` // groups the latency statistics
	Down        string `json:"down"` // a node that was dead or paused throughout
	MayFail     bool   `json:"may_fail"`
	MustRespond bool   `json:"must_respond"` // the recorder reached every coordinator
	MaySuspend  bool   `json:"may_suspend"`
	MustSuspend bool   `json:"must_suspend"`
	IsRevoked   bool   `json:"revoked"`   // the issued token was revoked or deleted
	IsRedefined bool   `json:"redefined"` // the network switched to another definition
	ResumeTime  int64  `json:"resumed"`   // a rollback may have lost the saves of the interval, and `token resume` started at this time
	Start       int64  `json:"start"`
	End         int64  `json:"end"`
}

type manifest struct {
	Nodes []struct {
		Name, Role string
		Offline    bool
	}
}

func readManifest(path string) (*manifest, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var network manifest
	if err := json.Unmarshal(content, &network); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return &network, nil
}

func (m *manifest) listNames(role string) []string {
	var names []string
	for _, node := range m.Nodes {
		if node.Role == role {
			names = append(names, node.Name)
		}
	}
	slices.Sort(names)
	return names
}

type historyWriter struct {
	file       *os.File
	compressor *gzip.Writer
	err        error
}

func createHistory(path string) (*historyWriter, error) {
	file, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	writer := &historyWriter{file: file, compressor: gzip.NewWriter(file)}
	writer.writeEvent(event{Version: historyVersion})
	return writer, nil
}

// writeEvent keeps the first error for Close.
func (w *historyWriter) writeEvent(e event) {
	if w.err == nil {
		w.err = json.NewEncoder(w.compressor).Encode(e)
	}
}

func (w *historyWriter) Close() error {
	return errors.Join(w.err, w.compressor.Close(), w.file.Close())
}

// readLines decompresses a path that ends in ".gz".
func readLines(path string, visit func([]byte) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var reader io.Reader = file
	if strings.HasSuffix(path, ".gz") {
		if reader, err = gzip.NewReader(file); err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
	}
	scanner := bufio.NewScanner(reader)
	scanner.Buffer(nil, 1<<26)
	for lineNumber := 1; scanner.Scan(); lineNumber++ {
		if err := visit(scanner.Bytes()); err != nil {
			return fmt.Errorf("%s:%d: %w", path, lineNumber, err)
		}
	}
	return scanner.Err()
}

func readJSONLines[T any](path string, visit func(*T)) error {
	return readLines(path, func(line []byte) error {
		value := new(T)
		if err := json.Unmarshal(line, value); err != nil {
			return err
		}
		if e, isEvent := any(value).(*event); isEvent && e.Version != 0 && e.Version != historyVersion {
			return fmt.Errorf("history version is %d, expected %d", e.Version, historyVersion)
		}
		visit(value)
		return nil
	})
}

// readReleaseTrace reads lines of the form "SITE RELEASE_ID PATIENT_COUNT".
func readReleaseTrace(path string) ([]*release, error) {
	var releases []*release
	err := readLines(path, func(line []byte) error {
		r := new(release)
		releases = append(releases, r)
		_, err := fmt.Sscan(string(line), &r.Site, &r.ID, &r.PatientCount)
		return err
	})
	return releases, err
}
