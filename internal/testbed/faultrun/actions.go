package faultrun

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/config"
	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/history"
	"tolvera.example/oncopool/internal/testbed/manifest"
	"tolvera.example/oncopool/internal/testbed/synth"
)

const (
	readyTimeout = time.Minute
	pollInterval = 25 * time.Millisecond
	// stopDelay covers the time in which SIGSTOP reaches every thread of a process.
	stopDelay = 100 * time.Millisecond
)

// The methods of this file are the steps of a fault. After the first error, which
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
	r.sleep(stopDelay)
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

func (r *runner) newScratchPath() string {
	r.scratchCount++
	return filepath.Join(r.options.ScratchDirectory, strconv.Itoa(r.scratchCount))
}

// takeSnapshot copies the data directory of a running node, as a file system snapshot would.
func (r *runner) takeSnapshot(target manifest.Node) (snapshotPath string) {
	r.pause(target)
	snapshotPath = r.copyData(target)
	r.resume(target)
	return snapshotPath
}

// copyData copies the data directory of a node that is not running.
func (r *runner) copyData(target manifest.Node) (copyPath string) {
	if copyPath = r.newScratchPath(); r.err == nil {
		r.err = copyDirectory(target.DataDir, copyPath)
	}
	return copyPath
}

// wipe empties the disk of a node that is not running.
func (r *runner) wipe(target manifest.Node) {
	if r.isDiskReplaced[target.Name] = true; r.err == nil {
		r.err = os.RemoveAll(target.DataDir)
	}
}

// restore replaces the disk of a node that is not running, and consumes the snapshot.
func (r *runner) restore(target manifest.Node, snapshotPath string) {
	if r.wipe(target); r.err == nil {
		r.err = errors.Join(copyDirectory(snapshotPath, target.DataDir), os.RemoveAll(snapshotPath))
	}
}

// copyDirectory skips sockets, which os.CopyFS refuses.
func copyDirectory(source, destination string) error {
	return filepath.WalkDir(source, func(path string, entry fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		copyPath := filepath.Join(destination, path[len(source):])
		if entry.IsDir() {
			return os.MkdirAll(copyPath, 0o700)
		}
		if !entry.Type().IsRegular() {
			return nil
		}
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		return os.WriteFile(copyPath, content, 0o600)
	})
}

// addClone returns a stopped node with the identity of site and a snapshot of its disk.
func (r *runner) addClone(site manifest.Node) manifest.Node {
	clone := site
	clone.DataDir, clone.ConfigFile = r.takeSnapshot(site), r.newScratchPath()
	clone.Name, clone.LogFile = site.Name+"-clone-"+filepath.Base(clone.DataDir), r.newScratchPath()
	clone.Command = slices.Clone(site.Command)
	clone.Command[slices.Index(clone.Command, site.ConfigFile)] = clone.ConfigFile
	r.isDiskReplaced[site.Name] = true
	r.forEach([]manifest.Node{site}, func(manifest.Node) error {
		settings, err := config.LoadSite(site.ConfigFile)
		if err != nil {
			return err
		}
		settings.DataDir, settings.AdminAddress = clone.DataDir, "127.0.0.1:0"
		r.cluster.AddNode(clone)
		return config.WriteFile(clone.ConfigFile, settings)
	})
	clone.Role = "" // A clone has no outages or budget readings of its own.
	return clone
}

// importNextMonth publishes a site's next monthly export as its next evidence version.
func (r *runner) importNextMonth(site manifest.Node) {
	r.forEach([]manifest.Node{site}, func(manifest.Node) error {
		if r.cluster.Manifest.Synthetic == nil {
			return errors.New("a new evidence version needs a synthetic cluster")
		}
		network, err := synth.NewNetwork(synth.Options(*r.cluster.Manifest.Synthetic))
		if err != nil {
			return err
		}
		sites, err := network.SelectSites([]string{site.Name})
		if err != nil {
			return err
		}
		directory, month := r.newScratchPath(), len(r.check.CaseFiles[site.Name])
		if err := synth.WriteCaseFiles(directory, sites, month); err != nil {
			return err
		}
		r.check.CaseFiles[site.Name] = append(r.check.CaseFiles[site.Name], sites[0].GetCasePath(directory))
		return r.cluster.ImportCases(r.ctx, site.Name, sites[0].GetCasePath(directory))
	})
}
