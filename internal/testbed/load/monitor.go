package load

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tolvera.example/oncopool/internal/testbed/manifest"
)

const (
	monitorInterval = 500 * time.Millisecond
	roleLoad        = "load"
)

// RoleUsage is the resource use of the processes of one role during the timed phase.
type RoleUsage struct {
	ProcessCount      int     `json:"process_count"`
	CPUMillisPerQuery float64 `json:"cpu_ms_per_query"`
	// MeanRSSMB and MaxRSSMB summarize each process's peak resident set size.
	MeanRSSMB float64 `json:"mean_rss_mb"`
	MaxRSSMB  float64 `json:"max_rss_mb"`
}

type processUsage struct {
	node                    *manifest.Node // nil for a process outside the cluster
	firstCPU, lastCPU, peak float64        // seconds, seconds and bytes
}

// monitor samples /proc. It finds a node by the manifest's pid, which survives the exec
// of a wrapper script, and by its arguments, which survive a restart. A node that is down
// excuses escalations, so a failed read never marks one. Without /proc it reports nothing.
type monitor struct {
	procDirectory    string
	nodesByPID       map[int]*manifest.Node
	nodesByArguments map[string]*manifest.Node
	processes        map[int]*processUsage
	isDown           map[string]bool // seen stopped or absent at least once
	// hasPauses is set if the run stops sites on purpose. A stopped site is then not down.
	hasPauses bool
}

func newMonitor(procDirectory string, nodes []manifest.Node) *monitor {
	m := &monitor{
		procDirectory: procDirectory, isDown: map[string]bool{},
		nodesByPID: map[int]*manifest.Node{}, nodesByArguments: map[string]*manifest.Node{},
		processes: map[int]*processUsage{os.Getpid(): {node: &manifest.Node{Role: roleLoad}}},
	}
	for index, node := range nodes {
		if node.Offline {
			m.isDown[node.Name] = true
		} else if node.PID != 0 {
			m.nodesByPID[node.PID], m.nodesByArguments[joinArguments(node.Command)] = &nodes[index], &nodes[index]
		}
	}
	delete(m.nodesByArguments, "")
	return m
}

// joinArguments omits the executable, which a wrapper script replaces.
func joinArguments(command []string) string {
	return strings.Join(command[min(1, len(command)):], "\x00")
}

// startMonitor samples until the returned function is called.
func startMonitor(nodes []manifest.Node, hasPauses bool) (stop func() *monitor) {
	m := newMonitor(procfs.DefaultMountPoint, nodes)
	m.hasPauses = hasPauses
	m.sampleProcesses()
	for _, usage := range m.processes {
		usage.firstCPU = usage.lastCPU
	}
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		for ctx.Err() == nil {
			select {
			case <-ctx.Done():
			case <-time.After(monitorInterval):
			}
			m.sampleProcesses()
		}
	}()
	return func() *monitor {
		cancel()
		<-done
		return m
	}
}

func (m *monitor) sampleProcesses() {
	filesystem, err := procfs.NewFS(m.procDirectory)
	if err != nil {
		return
	}
	processes, err := filesystem.AllProcs()
	if err != nil {
		return
	}
	mayBeRunning, isStopped, hasUnidentifiedProcess := map[string]bool{}, map[string]bool{}, false
	for _, process := range processes {
		usage, err := m.identifyProcess(process)
		if err != nil {
			isOtherUser := errors.Is(err, fs.ErrPermission) && m.nodesByPID[process.PID] == nil
			if !isProcessGone(err) && !isOtherUser {
				hasUnidentifiedProcess = true // It may be any node that was restarted.
			}
			continue
		}
		if usage.node == nil {
			continue
		}
		switch stat, err := process.Stat(); {
		case isProcessGone(err) || err == nil && (stat.State == "Z" || stat.State == "X"):
		case err != nil:
			mayBeRunning[usage.node.Name] = true
		default:
			usage.lastCPU, usage.peak = stat.CPUTime(), max(usage.peak, float64(stat.ResidentMemory()))
			if stat.State == "T" && (!m.hasPauses || usage.node.Role != manifest.RoleSite) {
				isStopped[usage.node.Name] = true
			} else {
				mayBeRunning[usage.node.Name] = true
			}
		}
	}
	for _, node := range m.nodesByPID {
		if !mayBeRunning[node.Name] && (isStopped[node.Name] || !hasUnidentifiedProcess) {
			m.isDown[node.Name] = true
		}
	}
}

// identifyProcess returns the record of process, and creates it on the first call.
func (m *monitor) identifyProcess(process procfs.Proc) (*processUsage, error) {
	if usage := m.processes[process.PID]; usage != nil {
		return usage, nil
	}
	command, err := process.CmdLine()
	if err != nil {
		return nil, err
	}
	usage := &processUsage{node: cmp.Or(m.nodesByArguments[joinArguments(command)], m.nodesByPID[process.PID])}
	m.processes[process.PID] = usage
	return usage, nil
}

func isProcessGone(err error) bool {
	return errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ESRCH)
}

func (m *monitor) listDownNodes() []string { return slices.Sorted(maps.Keys(m.isDown)) }

// summarizeUsage covers the monitor's processes and those of remoteUsage.
func (m *monitor) summarizeUsage(queryCount int, remoteUsage ...*processUsage) map[string]RoleUsage {
	const bytesPerMB = 1e6
	roles := map[string]RoleUsage{}
	for _, usage := range slices.AppendSeq(remoteUsage, maps.Values(m.processes)) {
		if usage.node == nil || usage.peak == 0 {
			continue
		}
		role := roles[usage.node.Role]
		role.ProcessCount++
		role.CPUMillisPerQuery += 1000 * (usage.lastCPU - usage.firstCPU) / float64(queryCount)
		role.MeanRSSMB += (usage.peak/bytesPerMB - role.MeanRSSMB) / float64(role.ProcessCount)
		role.MaxRSSMB = max(role.MaxRSSMB, usage.peak/bytesPerMB)
		roles[usage.node.Role] = role
	}
	return roles
}
