package tracesummary

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/testbed/manifest"
)

type thread struct {
	role string
	id   int
}

// counters holds a host's totals since its start.
type counters struct {
	readAt  time.Time
	cpu     procfs.CPUStat
	network procfs.NetDevLine
	threads map[thread]procfs.ProcSchedstat
}

// RecordUsage waits for duration, and adds to the trace what this host and its nodes of the cluster in clusterDirectory used meanwhile.
// A node that is killed meanwhile counts only for the host.
func RecordUsage(clusterDirectory string, duration time.Duration) (err error) {
	cluster, err := manifest.Read(clusterDirectory)
	if err != nil {
		return err
	}
	trace, err := querytrace.Open("usage")
	if err != nil {
		return err
	}
	if trace == nil {
		return fmt.Errorf("%s is not set", querytrace.DirectoryVariable)
	}
	defer func() { err = errors.Join(err, trace.Close()) }()
	before, err := readCounters(cluster.Nodes)
	if err != nil {
		return err
	}
	time.Sleep(time.Until(before.readAt.Add(duration)))
	after, err := readCounters(cluster.Nodes)
	if err != nil {
		return err
	}
	trace.Write(querytrace.Record{Usage: computeUsage(before, after)})
	return nil
}

func readCounters(nodes []manifest.Node) (*counters, error) {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	stat, statError := filesystem.Stat()
	interfaces, networkError := filesystem.NetDev()
	if err := errors.Join(statError, networkError); err != nil {
		return nil, err
	}
	read := &counters{readAt: time.Now(), cpu: stat.CPUTotal, network: interfaces.Total(), threads: map[thread]procfs.ProcSchedstat{}}
	for _, node := range nodes {
		if node.PID == 0 {
			continue
		}
		if err := read.addThreads(filesystem, node); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ESRCH) {
			return nil, fmt.Errorf("read the threads of %s: %w", node.Name, err)
		}
	}
	return read, nil
}

func (c *counters) addThreads(filesystem procfs.FS, node manifest.Node) error {
	tasks, err := filesystem.AllThreads(node.PID)
	if err != nil {
		return err
	}
	for _, task := range tasks {
		schedstat, err := task.Schedstat()
		if err != nil {
			return err
		}
		c.threads[thread{node.Role, task.PID}] = schedstat
	}
	return nil
}

func computeUsage(before, after *counters) *querytrace.Usage {
	listStates := func(cpu procfs.CPUStat) map[string]float64 {
		return map[string]float64{"user": cpu.User + cpu.Nice, "kernel": cpu.System, "interrupt": cpu.IRQ + cpu.SoftIRQ, "iowait": cpu.Iowait, "steal": cpu.Steal, "idle": cpu.Idle}
	}
	usage := &querytrace.Usage{
		Duration: after.readAt.Sub(before.readAt), CoreSeconds: listStates(after.cpu), RunSeconds: map[string]float64{}, RunQueueSeconds: map[string]float64{},
		SentPacketCount: after.network.TxPackets - before.network.TxPackets, SentByteCount: after.network.TxBytes - before.network.TxBytes,
	}
	for state, seconds := range listStates(before.cpu) {
		usage.CoreSeconds[state] -= seconds
	}
	for key, last := range after.threads {
		first := before.threads[key] // zero for a new thread
		usage.RunSeconds[key.role] += time.Duration(last.RunningNanoseconds - first.RunningNanoseconds).Seconds()
		usage.RunQueueSeconds[key.role] += time.Duration(last.WaitingNanoseconds - first.WaitingNanoseconds).Seconds()
	}
	return usage
}
