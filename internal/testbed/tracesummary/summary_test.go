package tracesummary

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"tolvera.example/oncopool/internal/platform/querytrace"
	"tolvera.example/oncopool/internal/testbed/require"
)

const ms = time.Millisecond

// writeFile ends the file with an incomplete record.
func writeFile(t *testing.T, name, host string, records ...querytrace.Record) string {
	var content []byte
	for _, record := range slices.Insert(records, 0, querytrace.Record{Process: &querytrace.Process{Name: name, Host: host}}) {
		content = append(append(content, require.Value(json.Marshal(record))...), '\n')
	}
	path := filepath.Join(t.TempDir(), name+".jsonl")
	require.NoError(t, os.WriteFile(path, append(content, `{"Key":1,"Si`...), 0o600))
	return path
}

// writeFiles traces one answered query, whose last site needed a retransmission and a sync. That site's file is the last.
func writeFiles(t *testing.T) []string {
	newResponse := func(site string, relayTime, arrivedAt time.Duration) querytrace.Response {
		return querytrace.Response{Relay: "relay", ScatterID: 5, SentAt: 3 * ms, ArrivedAt: arrivedAt, RelayTime: relayTime, RoundTrip: 40 * ms, Sites: []string{site}}
	}
	return []string{
		writeFile(t, "load", "host-a",
			querytrace.Record{Key: 1, Call: &querytrace.Call{Lag: 1 * ms, Latency: 200 * ms}},
			querytrace.Record{Key: 2, Call: &querytrace.Call{Latency: 3000 * ms, HasFailed: true}},
			querytrace.Record{Key: 3, Call: &querytrace.Call{Latency: 300 * ms}}),
		writeFile(t, "entry", "host-a",
			querytrace.Record{Key: 1, Query: &querytrace.Query{SavedAt: 198 * ms, HasFailed: true}},
			querytrace.Record{Key: 1, Query: &querytrace.Query{SavedAt: 900 * ms}},
			querytrace.Record{Key: 1, Query: &querytrace.Query{
				ParsedAt: 1 * ms, AdmittedAt: 3 * ms, StartedAt: 3 * ms, PreparedAt: 43 * ms, HalfHeardAt: 75 * ms, MostHeardAt: 140 * ms, LastHeardAt: 140 * ms,
				WaitingAt: 142 * ms, ClosedAt: 142 * ms, RenderedAt: 145 * ms, SavedAt: 195 * ms,
				Responses: []querytrace.Response{newResponse("near", 31*ms, 75*ms), newResponse("late", 95*ms, 140*ms)},
			}}),
		writeFile(t, "relay", "host-a",
			querytrace.Record{Key: 1, RelayReply: &querytrace.RelayReply{Site: "near", ScatterID: 5, RequestID: 7, RoundWait: 10 * ms, Latency: 21 * ms}},
			querytrace.Record{Key: 1, RelayReply: &querytrace.RelayReply{Site: "late", ScatterID: 5, RequestID: 8, RoundWait: 10 * ms, Retransmission: 50 * ms, Latency: 32 * ms}},
			querytrace.Record{Key: 1, RelayReply: &querytrace.RelayReply{Site: "late", ScatterID: 5, RequestID: 7, RoundWait: 10 * ms, Latency: 5000 * ms}},
			querytrace.Record{Key: 9, RelayReply: &querytrace.RelayReply{Site: "late", ScatterID: 6, RequestID: 9, Latency: 20 * ms}}),
		writeFile(t, "near", "host-a", querytrace.Record{Key: 1, SiteReply: &querytrace.SiteReply{Relay: "relay", RequestID: 7, Compute: 1 * ms}}),
		writeFile(t, "late", "host-b",
			querytrace.Record{Key: 1, SiteReply: &querytrace.SiteReply{Relay: "relay", RequestID: 8, Compute: 1 * ms, CommitWait: 2 * ms, Sync: 4 * ms}},
			querytrace.Record{Key: 1, SiteReply: &querytrace.SiteReply{Relay: "backup", RequestID: 8, Compute: 9 * ms}},
			querytrace.Record{Key: 9, SiteReply: &querytrace.SiteReply{Relay: "relay", RequestID: 9}}),
	}
}

func checkSummary(t *testing.T, paths []string, expectedLines ...string) {
	t.Helper()
	var summary strings.Builder
	require.NoError(t, require.Value(ReadFiles(paths)).WriteSummary(&summary))
	var lines []string
	for line := range strings.Lines(summary.String()) {
		lines = append(lines, strings.Join(strings.Fields(line), " "))
	}
	for _, expected := range expectedLines {
		if !slices.Contains(lines, expected) {
			t.Errorf("the summary lacks the line %q:\n%s", expected, &summary)
		}
	}
}

func TestSummaryJoinsTheFilesOfAllNodes(t *testing.T) {
	checkSummary(t, writeFiles(t), "3 calls, 1 failed, 1 untraced; answered: p50 200, p99 300 ms",
		"to_entry 2 2", "admission 2 2", "to_50% 72 72", "50_to_90% 65 65", "margin 2 2", "render 3 3", "save 50 50", "return_retries 4 4", "total 200 200",
		"relay_wire 40 40 40 40 40 40 40", "site_wire 20 20 20 20 20 20 20", "relay_queue 1 2 2 1 2 1 2", "retransmit 0 50 50 0 50 0 50",
		"site_queue 0 5 5 0 5 0 5", "compute 1 1 1 1 1 1 1", "commit_wait 0 2 2 0 2 0 2", "sync 0 4 4 0 4 0 4", "batching 0 3 3 0 3 0 3",
		"last site's largest delay: retransmit 100%; slowest: retransmit 100%", "last site's host: host-b 100%; its relay's: host-a 100%")
}

func TestMissingFileIsReportedAndNotZero(t *testing.T) {
	paths := writeFiles(t)
	checkSummary(t, paths[:len(paths)-1], "sync - - - - - - -", "sampled: 0 typical, 0 slowest; 2 of 4 replies lack a record")
	if err := require.Value(ReadFiles(paths[1:])).WriteSummary(t.Output()); err == nil {
		t.Error("got a summary without the load's file, expected an error")
	}
}

func TestPhasesAddUpToTheLatency(t *testing.T) {
	for name, test := range map[string]struct {
		query    querytrace.Query
		expected []time.Duration
	}{
		"second request and late site": {
			querytrace.Query{PreparedAt: 4, HalfHeardAt: 8, MostHeardAt: 10, LastHeardAt: 70, SecondRequestAt: 15, WaitingAt: 25, ClosedAt: 71, RenderedAt: 72, SavedAt: 80},
			[]time.Duration{0, 0, 8, 2, 5, 0, 0, 10, 46, 1, 8, 20},
		},
		"slow store": {
			querytrace.Query{PreparedAt: 50, HalfHeardAt: 8, MostHeardAt: 10, LastHeardAt: 12, WaitingAt: 51, ClosedAt: 51, RenderedAt: 52, SavedAt: 100},
			[]time.Duration{0, 0, 8, 2, 2, 38, 1, 0, 0, 1, 48, 0},
		},
		"90% are never heard": {
			querytrace.Query{PreparedAt: 4, HalfHeardAt: 8, LastHeardAt: 9, WaitingAt: 20, ClosedAt: 90, RenderedAt: 90, SavedAt: 100},
			[]time.Duration{0, 0, 8, 12, 0, 0, 0, 0, 70, 0, 10, 0},
		},
	} {
		if phases := (answer{call{Call: querytrace.Call{Latency: 100}}, &test.query}).splitPhases(); !slices.Equal(phases, test.expected) {
			t.Errorf("%s: got %v, expected %v", name, phases, test.expected)
		}
	}
}

func TestUsageCountsNewThreadsAndNotExitedOnes(t *testing.T) {
	before := &counters{cpu: procfs.CPUStat{User: 10, Nice: 1}, network: procfs.NetDevLine{TxPackets: 5}, threads: map[thread]procfs.ProcSchedstat{
		{"site", 1}: {RunningNanoseconds: 1e9, WaitingNanoseconds: 2e9}, {"site", 2}: {RunningNanoseconds: 9e9},
	}}
	after := &counters{cpu: procfs.CPUStat{User: 14, Nice: 2}, network: procfs.NetDevLine{TxPackets: 12}, threads: map[thread]procfs.ProcSchedstat{
		{"site", 1}: {RunningNanoseconds: 3e9, WaitingNanoseconds: 8e9}, {"site", 3}: {RunningNanoseconds: 1e9},
	}}
	if usage := computeUsage(before, after); usage.CoreSeconds["user"] != 5 || usage.RunSeconds["site"] != 3 || usage.RunQueueSeconds["site"] != 6 || usage.SentPacketCount != 7 {
		t.Errorf("got %+v, expected 5 s in user mode, 3 s running, 6 s runnable and 7 packets", usage)
	}
}
