package main

import (
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"
)

const (
	duplicateInterval  = 1000 // one id in this many is sent duplicateCount times at once
	duplicateCount     = 100
	probeInterval      = 499 // one id in this many has the profile of probeQuery
	rereadWorkerCount  = 400
	rereadAttemptCount = 10
	rereadDelay        = 100 * time.Millisecond
)

type workloadOptions struct {
	tracePath string
	duration  time.Duration
	rate      float64
	seed      uint64
}

func readTrace(path string) ([]query, error) {
	var queries []query
	err := readLines(path, func(line []byte) error {
		var entry struct{ Profile json.RawMessage }
		var profile tumorProfile
		if err := json.Unmarshal(line, &entry); err != nil {
			return err
		}
		err := json.Unmarshal(entry.Profile, &profile)
		queries = append(queries, query{profile: entry.Profile, key: profile.formatKey()})
		return err
	})
	if err == nil && len(queries) == 0 {
		err = fmt.Errorf("%s holds no query", path)
	}
	return queries, err
}

// runWorkload submits at Poisson times, whether or not earlier calls have returned.
func (r *recorder) runWorkload(options workloadOptions) error {
	trace, err := readTrace(options.tracePath)
	if err != nil {
		return err
	}
	generator := rand.New(rand.NewPCG(options.seed, 0))
	traceOffset, stop, start := generator.IntN(len(trace)), make(chan struct{}), time.Now()
	r.pollBudgets(stop)
	var sent []query
	for scheduled := start; scheduled.Sub(start) < options.duration; {
		scheduled = scheduled.Add(time.Duration(generator.ExpFloat64() / options.rate * float64(time.Second)))
		time.Sleep(time.Until(scheduled))
		q, rival := trace[(traceOffset+len(sent))%len(trace)], trace[generator.IntN(len(trace))]
		if (len(sent)+1)%probeInterval == 0 {
			q = probeQuery
		}
		q.id = fmt.Sprintf("%x-%d", start.Unix(), len(sent))
		rival.id = q.id
		sent = append(sent, q)
		r.startNewQuery(q, rival, len(sent), scheduled)
		r.startRevisit(sent[generator.IntN(len(sent))], rival, generator.Float64())
	}
	close(stop)
	r.pending.Wait()
	return nil
}

// startNewQuery submits q, with reads and duplicates that race with it. rival has the same id and usually another profile.
func (r *recorder) startNewQuery(q, rival query, sequence int, scheduled time.Time) {
	read := request{Operation: operationRead, QueryID: q.id}
	r.pending.Go(func() {
		r.submitWithRetries(q, scheduled)
		r.sendRequest(r.pickAnyCoordinator(), read, nil)
	})
	if sequence%2 == 0 {
		r.pending.Go(func() {
			time.Sleep(rand.N(400 * time.Millisecond))
			r.sendRequest(r.pickAnyCoordinator(), read, nil)
		})
	}
	switch {
	case sequence%duplicateInterval == 0:
		for index := range duplicateCount {
			duplicate := q
			if index%10 == 0 {
				duplicate = rival
			}
			r.pending.Go(func() { r.submitOnce(r.pickAnyCoordinator(), duplicate, callTimeout) })
		}
	case sequence%50 == 0:
		r.pending.Go(func() { r.submitOnce(r.pickAnyCoordinator(), rival, callTimeout) })
	case sequence%50 == 1:
		r.pending.Go(func() { r.submitOnce(r.pickAnyCoordinator(), q, callTimeout) })
	}
}

// startRevisit sends one request about an earlier id, whose call may have failed. draw selects the operation.
func (r *recorder) startRevisit(earlier, rival query, draw float64) {
	rival.id = earlier.id
	r.pending.Go(func() {
		target := r.pickAnyCoordinator()
		switch {
		case draw < 0.05:
			r.submitOnce(target, earlier, callTimeout)
		case draw < 0.07:
			r.submitOnce(target, rival, callTimeout)
		case draw < 0.12:
			r.sendRequest(target, request{Operation: operationVerify, QueryID: earlier.id}, nil)
		case draw < 0.3:
			r.sendRequest(target, request{Operation: operationReadPackets, QueryID: earlier.id}, nil)
		case draw < 0.31:
			r.sendRequest(target, request{Operation: operationReadPacketsAsClinician, QueryID: earlier.id}, nil)
		case draw < 0.36 && r.network.Tokens.Issued != "":
			r.sendRequest(target, request{Operation: operationReadWithIssuedToken, QueryID: earlier.id}, nil)
		default:
			r.sendRequest(target, request{Operation: operationRead, QueryID: earlier.id}, nil)
		}
	})
}

// rereadAll reads every id of the histories once more, and then every budget. It needs a network without faults.
func (r *recorder) rereadAll(historyPaths []string) error {
	ids := make(chan string)
	var workers sync.WaitGroup
	for range rereadWorkerCount {
		workers.Go(func() {
			for id := range ids {
				for range rereadAttemptCount {
					status := r.sendRequest(r.selectCoordinator(nil), request{Operation: operationRead, QueryID: id, IsFinalRead: true}, nil).status
					if status == http.StatusOK || status == http.StatusNotFound {
						break
					}
					time.Sleep(rereadDelay)
				}
			}
		})
	}
	var err error
	for index := 0; index < len(historyPaths) && err == nil; index++ {
		err = readJSONLines(historyPaths[index], func(e *event) {
			if e.Request != nil && e.Request.Digest != "" {
				r.summarized.Store(e.Request.QueryID+e.Request.Digest, true)
			}
			if e.Call != nil {
				ids <- e.Call.QueryID
			}
		})
	}
	close(ids)
	workers.Wait()
	stop := make(chan struct{})
	close(stop)
	r.pollBudgets(stop)
	r.pending.Wait()
	return err
}
