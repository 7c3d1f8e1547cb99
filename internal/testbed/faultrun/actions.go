package faultrun

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	readyTimeout = time.Minute
	pollInterval = 25 * time.Millisecond
)

// The methods of this file and of disk.go are the steps of a fault. After the first error, which
// they keep in runner.err, they do nothing.

func (r *runner) forEach(nodes []manifest.Node, action func(manifest.Node) error) {
	for _, target := range nodes {
		if r.err == nil {
			r.err = action(target)
		}
	}
}

func (r *runner) sleep(duration time.Duration) {
	if r.err != nil {
		return
	}
	select {
	case <-r.ctx.Done():
		r.err = r.ctx.Err()
	case <-time.After(duration):
	}
}

func (r *runner) holdFault() { r.sleep(r.options.HoldDuration) }

func (r *runner) signal(signal syscall.Signal, nodes []manifest.Node) {
	r.forEach(nodes, func(target manifest.Node) error { return r.cluster.SignalNode(r.ctx, target.Name, signal) })
}

func (r *runner) beginOutage(nodes []manifest.Node) {
	for _, target := range nodes {
		if target.Role == manifest.RoleSite {
			r.check.Outages = append(r.check.Outages, history.Outage{Site: target.Name, Start: r.recorder.GetTime()})
			r.affectedSites = append(r.affectedSites, target.Name)
		}
	}
}

func (r *runner) endOutage(nodes []manifest.Node) {
	for index := range r.check.Outages {
		outage := &r.check.Outages[index]
		if outage.End == 0 && slices.ContainsFunc(nodes, func(target manifest.Node) bool { return target.Name == outage.Site }) {
			outage.End = r.recorder.GetTime()
		}
	}
}

// kill stops every node before it kills any, so that they fail at the same moment.
func (r *runner) kill(nodes ...manifest.Node) {
	r.budgets.readSites(r.ctx, nodes)
	r.signal(syscall.SIGSTOP, nodes)
	r.signal(syscall.SIGKILL, nodes)
	r.beginOutage(nodes)
}

func (r *runner) terminate(nodes ...manifest.Node) {
	r.signal(syscall.SIGTERM, nodes)
	r.beginOutage(nodes)
}

func (r *runner) pause(nodes ...manifest.Node) {
	r.signal(syscall.SIGSTOP, nodes)
	r.beginOutage(nodes)
}

func (r *runner) resume(nodes ...manifest.Node) {
	r.endOutage(nodes)
	r.signal(syscall.SIGCONT, nodes)
}

// start runs nodes that are expected to serve again.
func (r *runner) start(nodes ...manifest.Node) {
	r.endOutage(nodes)
	r.startUnusable(nodes...)
}

// startUnusable runs sites that must not answer, so their outage goes on.
func (r *runner) startUnusable(nodes ...manifest.Node) {
	r.forEach(nodes, func(target manifest.Node) error { return r.cluster.StartNode(target.Name) })
}

// waitUntilReady also reads each site's budget, before new charges can hide a decrease.
func (r *runner) waitUntilReady(nodes ...manifest.Node) {
	r.forEach(nodes, func(target manifest.Node) error {
		if target.Offline {
			return nil
		}
		return WaitUntilReady(r.ctx, target)
	})
	r.budgets.readSites(r.ctx, nodes)
}

// WaitUntilReady polls a node's /readyz for at most a minute.
func WaitUntilReady(ctx context.Context, target manifest.Node) error {
	deadline := time.Now().Add(readyTimeout)
	for {
		err := node.ProbeReadiness(ctx, adminClient, target.AdminURL)
		if err == nil {
			return nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return fmt.Errorf("%s is not ready after %v (log: %s): %w", target.Name, readyTimeout, target.LogFile, err)
		}
		time.Sleep(pollInterval)
	}
}

var adminClient = &http.Client{Timeout: time.Second}
