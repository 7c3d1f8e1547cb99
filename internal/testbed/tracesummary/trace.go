// Package tracesummary joins the files of package querytrace, and reports where the queries' time went.
package tracesummary

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"time"

	"tolvera.example/oncopool/internal/platform/querytrace"
)

// link is the stream between a relay and a site.
type link struct{ relay, site string }

// replyKey identifies a relay's record by its scatter id, and a site's by its request id.
type replyKey struct {
	link
	query querytrace.Key
	id    uint64
}

type call struct {
	querytrace.Call
	key querytrace.Key
}

// Trace holds the records of several processes.
type Trace struct {
	calls        []call
	attempts     map[querytrace.Key][]*querytrace.Query
	relayReplies map[replyKey]*querytrace.RelayReply
	siteReplies  map[replyKey]*querytrace.SiteReply
	// roundTrips has the least time that any reply spent on each link.
	roundTrips   map[link]time.Duration
	hostsByNode  map[string]string
	usagesByHost map[string][]*querytrace.Usage
}

// ReadFiles skips an incomplete last record, which a running or killed node leaves.
func ReadFiles(paths []string) (*Trace, error) {
	t := &Trace{
		attempts: map[querytrace.Key][]*querytrace.Query{}, relayReplies: map[replyKey]*querytrace.RelayReply{}, siteReplies: map[replyKey]*querytrace.SiteReply{},
		roundTrips: map[link]time.Duration{}, hostsByNode: map[string]string{}, usagesByHost: map[string][]*querytrace.Usage{},
	}
	for _, path := range paths {
		if err := t.readFile(path); err != nil {
			return nil, fmt.Errorf("read %s: %w", path, err)
		}
	}
	for key, relayReply := range t.relayReplies {
		if siteReply := t.findSiteReply(key, relayReply); siteReply != nil {
			transit := computeTransit(relayReply, siteReply)
			if least, isKnown := t.roundTrips[key.link]; !isKnown || transit < least {
				t.roundTrips[key.link] = transit
			}
		}
	}
	return t, nil
}

func (t *Trace) readFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	var process *querytrace.Process
	for decoder := json.NewDecoder(file); ; {
		var record querytrace.Record
		switch err := decoder.Decode(&record); {
		case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
			return nil
		case err != nil:
			return err
		case record.Process != nil:
			process = record.Process
			t.hostsByNode[process.Name] = process.Host
		case process == nil:
			return errors.New("the first record has no Process")
		default:
			t.addRecord(process, &record)
		}
	}
}

func (t *Trace) addRecord(process *querytrace.Process, record *querytrace.Record) {
	switch {
	case record.Call != nil:
		t.calls = append(t.calls, call{*record.Call, record.Key})
	case record.Query != nil:
		t.attempts[record.Key] = append(t.attempts[record.Key], record.Query)
	case record.RelayReply != nil:
		// The relay forwards only a site's first reply to a scatter.
		if key := (replyKey{link{process.Name, record.RelayReply.Site}, record.Key, record.RelayReply.ScatterID}); t.relayReplies[key] == nil {
			t.relayReplies[key] = record.RelayReply
		}
	case record.SiteReply != nil:
		t.siteReplies[replyKey{link{record.SiteReply.Relay, process.Name}, record.Key, record.SiteReply.RequestID}] = record.SiteReply
	case record.Usage != nil:
		t.usagesByHost[process.Host] = append(t.usagesByHost[process.Host], record.Usage)
	}
}

// findSiteReply returns the site's record of relayReply, whose key is relayKey, or nil.
func (t *Trace) findSiteReply(relayKey replyKey, relayReply *querytrace.RelayReply) *querytrace.SiteReply {
	return t.siteReplies[replyKey{relayKey.link, relayKey.query, relayReply.RequestID}]
}

// computeTransit returns the time of a request and its reply between the relay and the site.
func computeTransit(relayReply *querytrace.RelayReply, siteReply *querytrace.SiteReply) time.Duration {
	return relayReply.Latency - siteReply.Compute - siteReply.CommitWait - siteReply.Sync
}
