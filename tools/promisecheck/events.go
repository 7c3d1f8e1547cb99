package main

import (
	"encoding/json"
	"fmt"
	"net/http"
	"runtime"

	"golang.org/x/sync/errgroup"
)

// statusMalformed replaces the status 200 of a response whose body cannot be parsed.
const statusMalformed = -1

// readHistories parses the files concurrently. The result equals that of adding their events in the order of paths.
func (in *checkInput) readHistories(paths []string) error {
	parts := make([]checkInput, len(paths))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, path := range paths {
		parts[index].sites = in.sites
		group.Go(func() error { return readJSONLines(path, parts[index].add) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range parts {
		in.mergeEvents(&parts[index])
	}
	return nil
}

// mergeEvents adds what add has kept in part, except the bodies and releases that in already has.
func (in *checkInput) mergeEvents(part *checkInput) {
	in.requests, in.calls = append(in.requests, part.requests...), append(in.calls, part.calls...)
	in.budgets, in.faults = append(in.budgets, part.budgets...), append(in.faults, part.faults...)
	in.scans = append(in.scans, part.scans...)
	for _, answer := range part.answers {
		if in.isFirstSeen(answer.QueryID + answer.Digest) {
			in.answers = append(in.answers, answer)
		}
	}
	for _, packets := range part.packets {
		if in.isFirstSeen(packets.QueryID + packets.Digest) {
			in.packets = append(in.packets, packets)
		}
	}
	for _, r := range part.releases {
		in.addRelease(r)
	}
}

func (in *checkInput) addRelease(r *release) {
	if in.isFirstSeen(r.Site + r.ID + r.CountsDigest) {
		in.releases = append(in.releases, r)
	}
}

// add keeps what the checks need of one event. The recorder stores bodies as they came, so all parsing happens here.
func (in *checkInput) add(e *event) {
	switch {
	case e.Request != nil:
		in.addRequest(e.Request)
	case e.Call != nil && (e.Call.Operation == operationSubmit || e.Call.Operation == operationRead):
		in.calls = append(in.calls, e.Call)
	case e.Budget != nil:
		in.budgets = append(in.budgets, e.Budget)
	case e.SiteResponse != nil && containsMarker([]byte(e.SiteResponse.Text)):
		in.scans = append(in.scans, &scanResult{Source: "a budget response of " + e.SiteResponse.Site, HasMarker: true})
	case e.Fault != nil:
		in.faults = append(in.faults, *e.Fault)
	case e.Scan != nil:
		in.scans = append(in.scans, e.Scan)
	}
}

func (in *checkInput) addRequest(logged *loggedRequest) {
	r, body := new(logged.request), []byte(logged.Body)
	in.requests = append(in.requests, r)
	if containsMarker(body) || containsMarker([]byte(logged.Header)) {
		in.scans = append(in.scans, &scanResult{Source: fmt.Sprintf("the response to the %s of %s", r.Operation, r.QueryID), HasMarker: true})
	}
	if r.Operation == operationSubmit {
		r.Profile = logged.TumorProfile.formatKey()
	}
	r.IsFinalRead = r.Operation == operationFinalRead
	if r.IsFinalRead {
		r.Operation = operationRead
	}
	if r.Status != http.StatusOK {
		var problem struct{ Detail string }
		_ = json.Unmarshal(body, &problem) // A response that is no problem document has no detail.
		r.Detail = problem.Detail
	} else if err := in.addBody(r, body, logged.SHA256); err != nil {
		r.Status, r.Detail = statusMalformed, err.Error()
	}
}

func (in *checkInput) isFirstSeen(key string) bool {
	if in.seenKeys == nil {
		in.seenKeys = map[string]bool{}
	}
	defer func() { in.seenKeys[key] = true }()
	return !in.seenKeys[key]
}

func (in *checkInput) addBody(r *request, body []byte, fullDigest string) error {
	switch r.Operation {
	case operationVerify:
		var verification struct{ Verified bool }
		err := json.Unmarshal(body, &verification)
		r.Detail = fmt.Sprint(verification.Verified)
		return err
	case operationReadPacketsAsClinician:
		return nil
	}
	// The recorder leaves out a body that another request of the id holds.
	r.Digest = fmt.Sprintf("%.*s", digestLength, fullDigest)
	if isOmitted := computeDigest(body) != r.Digest; isOmitted && len(body) > 0 {
		return fmt.Errorf("the recorded body does not have the digest %s", r.Digest)
	} else if isOmitted || !in.isFirstSeen(r.QueryID+r.Digest) {
		return nil
	}
	if r.Operation != operationReadPackets {
		summary, err := summarizeAnswer(r.QueryID, body, in.sites)
		if err == nil {
			in.answers = append(in.answers, summary)
		}
		return err
	}
	summary, releases, err := summarizePackets(r.QueryID, body, in.sites)
	if err == nil {
		in.packets = append(in.packets, summary)
	}
	for _, packet := range releases {
		if computeCost(packet.PatientCount) > 0 {
			packet.Time = r.End
			in.addRelease(&packet)
		}
	}
	return err
}
