package load

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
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

// monitor samples /proc. It finds a node by its command line, so that it also
// follows a node that was restarted. Without /proc it reports nothing.
type monitor struct {
	nodesByCommand map[string]*manifest.Node
	processes      map[int]*processUsage
	isDown         map[string]bool // seen stopped or absent at least once
}

// startMonitor samples until the returned function is called.
func startMonitor(nodes []manifest.Node) (stop func() *monitor) {
	m := &monitor{
		nodesByCommand: map[string]*manifest.Node{}, isDown: map[string]bool{},
		processes: map[int]*processUsage{os.Getpid(): {node: &manifest.Node{Role: roleLoad}}},
	}
	for index, node := range nodes {
		if node.Offline {
			m.isDown[node.Name] = true
		} else if node.PID != 0 {
			m.nodesByCommand[strings.Join(node.Command, "\x00")] = &nodes[index]
		}
	}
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
	processes, err := procfs.AllProcs()
	if err != nil {
		return
	}
	isRunning := map[string]bool{}
	for _, process := range processes {
		usage := m.processes[process.PID]
		if usage == nil {
			command, err := process.CmdLine()
			if err != nil {
				continue
			}
			usage = &processUsage{node: m.nodesByCommand[strings.Join(command, "\x00")]}
			m.processes[process.PID] = usage
		}
		if usage.node == nil {
			continue
		}
		if stat, err := process.Stat(); err == nil && stat.State != "Z" {
			usage.lastCPU, usage.peak = stat.CPUTime(), max(usage.peak, float64(stat.ResidentMemory()))
			isRunning[usage.node.Name] = isRunning[usage.node.Name] || stat.State != "T"
		}
	}
	for _, node := range m.nodesByCommand {
		if !isRunning[node.Name] {
			m.isDown[node.Name] = true
		}
	}
}

func (m *monitor) listDownNodes() []string { return slices.Sorted(maps.Keys(m.isDown)) }

func (m *monitor) summarizeUsage(queryCount int) map[string]RoleUsage {
	const bytesPerMB = 1e6
	roles := map[string]RoleUsage{}
	for _, usage := range m.processes {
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
