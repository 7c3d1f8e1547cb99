package load

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"sync"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	minPauseDuration = 200 * time.Millisecond
	maxPauseDuration = 10 * time.Second
	// pauseLeadTime is how long the pauses run before the first query, which then finds the relays in their steady state.
	pauseLeadTime = 3 * time.Second
	// awaitableDuration is the longest rest of a pause that a query can wait for: the gather's deadline less a round trip.
	awaitableDuration = 1800 * time.Millisecond
)

// Timing holds the options that every host of a run must share.
type Timing struct {
	Duration time.Duration
	Seed     uint64
	// PauseShare is the share of the time for which each site is stopped.
	PauseShare float64
	// StartAt is the Unix time of the first query, in seconds. Zero starts as soon as possible.
	StartAt int64
}

// listPauses returns the pauses of site, relative to the first query, until the last query has timed out.
// They depend only on the seed and the name, so every host computes the same ones.
func (t *Timing) listPauses(site string) (pauses []history.Outage) {
	// Gaps are memoryless, so the process is stationary a few of the longest pauses after its beginning.
	const burnInDuration = 10 * maxPauseDuration
	if t.PauseShare == 0 {
		return nil
	}
	random := rand.New(rand.NewPCG(t.Seed, xxhash.Sum64String(site)))
	logRatio := math.Log(float64(maxPauseDuration) / float64(minPauseDuration))
	meanGap := float64(maxPauseDuration-minPauseDuration) / logRatio * (1 - t.PauseShare) / t.PauseShare
	for end := -float64(burnInDuration); ; {
		start := end + meanGap*random.ExpFloat64()
		if start >= float64(t.Duration+client.MaxTimeout) {
			return pauses
		}
		end = start + float64(minPauseDuration)*math.Exp(logRatio*random.Float64())
		if end > -float64(pauseLeadTime) {
			pauses = append(pauses, history.Outage{Site: site, Start: max(time.Duration(start), -pauseLeadTime), End: time.Duration(end)})
		}
	}
}

// chooseStartTime returns the time of the first query.
func (t *Timing) chooseStartTime() (time.Time, error) {
	earliest := time.Now()
	if !(t.PauseShare >= 0 && t.PauseShare < 1) {
		return earliest, fmt.Errorf("--pause-share %v must be at least 0 and below 1", t.PauseShare)
	} else if t.PauseShare > 0 {
		earliest = earliest.Add(pauseLeadTime)
	}
	if t.StartAt == 0 {
		return earliest, nil
	}
	if delay := time.Unix(t.StartAt, 0).Sub(earliest); delay >= 0 {
		return earliest.Add(delay), nil
	}
	return earliest, fmt.Errorf("--start-at %d is too early; this host was ready for %d", t.StartAt, earliest.Unix()+1)
}

// startPauses stops and continues the processes of this host's sites. The returned function continues them all.
func (t *Timing) startPauses(ctx context.Context, nodes []manifest.Node, start time.Time) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	for _, node := range nodes {
		if node.Role != manifest.RoleSite || node.PID == 0 {
			continue
		}
		group.Go(func() {
			// The handle outlives the pid, so no later process gets a signal. An error means that the site has exited.
			process, _ := os.FindProcess(node.PID)
			defer process.Release() //nolint:errcheck // Release cannot fail on Unix.
			for _, pause := range t.listPauses(node.Name) {
				if !waitForDelay(ctx, time.Until(start.Add(pause.Start)), nil) {
					return
				}
				_ = process.Signal(syscall.SIGSTOP)
				waitForDelay(ctx, time.Until(start.Add(pause.End)), nil)
				_ = process.Signal(syscall.SIGCONT)
			}
		})
	}
	return func() {
		cancel()
		group.Wait()
	}
}

// RunPauses applies the pauses of a run to the sites of a host on which the generator does not run.
func (t *Timing) RunPauses(ctx context.Context, nodes []manifest.Node) error {
	start, err := t.chooseStartTime()
	if err != nil {
		return err
	}
	defer t.startPauses(ctx, nodes, start)()
	waitForDelay(ctx, time.Until(start.Add(t.Duration+client.MaxTimeout)), nil)
	return ctx.Err()
}

// listDowntimes returns the periods, on the recorder's clock, in which a query cannot wait for a paused site.
func (r *Run) listDowntimes() (downtimes []history.Outage) {
	for _, node := range r.Options.Nodes {
		if node.Role != manifest.RoleSite {
			continue
		}
		for _, pause := range r.Options.listPauses(node.Name) {
			if end := pause.End - awaitableDuration; end > pause.Start {
				downtimes = append(downtimes, history.Outage{Site: node.Name, Start: r.Start + pause.Start, End: r.Start + end})
			}
		}
	}
	return downtimes
}
