package localcluster

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const restartTimeout = 2 * time.Minute

// RestartNode stops a node that runs on this host, starts it with executable, and waits until it is ready.
// The new process outlives the caller; `cluster up` stops it. It does nothing for a node that does not run here.
func RestartNode(ctx context.Context, restarted manifest.Node, executable string) (wasRunning bool, err error) {
	restarted.Command = slices.Concat([]string{executable}, restarted.Command[min(1, len(restarted.Command)):])
	p := &process{Node: &restarted}
	if p.findRunning() == nil {
		return false, nil
	}
	command, log, err := p.newCommand(context.WithoutCancel(ctx), p.Command)
	if err != nil {
		return true, err
	}
	defer log.Close()
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	p.stop()
	if err := command.Start(); err != nil {
		return true, err
	}
	ctx, cancel := context.WithTimeout(ctx, restartTimeout)
	defer cancel()
	go func() {
		_ = command.Wait() // the log says why the node exited
		cancel()
	}()
	for ; ; time.Sleep(pollInterval) {
		if err := node.ProbeReadiness(ctx, http.DefaultClient, p.AdminURL); err == nil {
			return true, nil
		} else if ctx.Err() != nil {
			return true, p.addLogTail(fmt.Errorf("not ready after the restart: %w", err))
		}
	}
}
