package localcluster

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	stopTimeout   = 10 * time.Second
	pollInterval  = 25 * time.Millisecond
	logTailBytes  = 2048
	logTailLength = 8
)

// process is one node of this host.
type process struct {
	*manifest.Node
	caseFile string
	// cores is empty if the node may run on any.
	cores []int
	// child is nil until start succeeds. exitError is valid after exited is closed.
	child     *os.Process
	exited    chan struct{}
	exitError error
}

// newCommand returns a command whose output goes to the node's log. The caller closes the log.
func (p *process) newCommand(ctx context.Context, arguments []string) (*exec.Cmd, io.Closer, error) {
	log, err := os.OpenFile(p.LogFile, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, nil, err
	}
	command := exec.CommandContext(ctx, arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr, command.SysProcAttr = log, log, newChildAttributes()
	return command, log, nil
}

// runSubcommand runs `oncopool ROLE SUBCOMMAND --config FILE ARGUMENTS` to its end, with GOMAXPROCS set to procCount.
func (p *process) runSubcommand(ctx context.Context, procCount int, subcommand string, arguments ...string) error {
	command, log, err := p.newCommand(ctx, append([]string{p.Command[0], p.Role, subcommand, "--config", p.ConfigFile}, arguments...))
	if err != nil {
		return err
	}
	defer log.Close()
	command.Env = append(command.Environ(), fmt.Sprint("GOMAXPROCS=", procCount))
	if err := command.Run(); err != nil {
		return p.addLogTail(fmt.Errorf("%s %s failed: %w", p.Role, subcommand, err))
	}
	return nil
}

// getTimerSlack returns the TimerSlackNSec of the role's unit in deploy/systemd. The Go runtime's monitor thread polls at that
// interval while a node is awake, and moves the node to another thread during a system call that spans two polls.
// A site's slack exceeds a commit, and no request waits for its timers. See journal/site-round.md.
func getTimerSlack(role string) time.Duration {
	if role == manifest.RoleSite {
		return 10 * time.Millisecond
	}
	return time.Millisecond
}

func (p *process) start() error {
	command, log, err := p.newCommand(context.Background(), p.Command)
	if err != nil {
		return err
	}
	defer log.Close()
	if err := startChild(command, p.cores, getTimerSlack(p.Role)); err != nil {
		return fmt.Errorf("start %s: %w", p.Name, err)
	}
	p.child, p.PID, p.exited = command.Process, command.Process.Pid, make(chan struct{})
	go func() {
		waitForExit(p.child.Pid)
		p.exitError = command.Wait()
		close(p.exited)
	}()
	return nil
}

func (p *process) hasExited() bool {
	select {
	case <-p.exited:
		return true
	default:
		return false
	}
}

// findRunning returns the child, or else the process that was started by hand
// and holds the lock on the node's data directory, or nil.
func (p *process) findRunning() *os.Process {
	if p.child != nil && !p.hasExited() {
		return p.child
	}
	if pid := node.FindLockHolder(p.DataDir, node.LockFileName); pid != 0 {
		running, _ := os.FindProcess(pid) // FindProcess cannot fail on Unix.
		return running
	}
	return nil
}

// stop sends SIGTERM, and SIGKILL after stopTimeout.
func (p *process) stop() {
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
		running := p.findRunning()
		if running == nil {
			return
		}
		// An error means that the process has exited. SIGCONT resumes a paused one.
		_ = running.Signal(signal)
		_ = running.Signal(syscall.SIGCONT)
		for deadline := time.Now().Add(stopTimeout); p.findRunning() != nil && time.Now().Before(deadline); {
			time.Sleep(pollInterval)
		}
	}
}

func stopProcesses(processes []*process) {
	var group sync.WaitGroup
	for _, p := range processes {
		group.Go(p.stop)
	}
	group.Wait()
}

// addLogTail prefixes err with the node's name and appends the end of its log.
func (p *process) addLogTail(err error) error {
	content, _ := os.ReadFile(p.LogFile)
	lines := strings.Split(strings.TrimSpace(string(content[max(len(content)-logTailBytes, 0):])), "\n")
	tail := strings.Join(lines[max(len(lines)-logTailLength, 0):], "\n    ")
	return fmt.Errorf("%s: %w\n  end of %s:\n    %s", p.Name, err, p.LogFile, tail)
}
