package archive

import (
	"encoding/binary"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/datadir"
	"tolvera.example/oncopool/internal/testbed/require"
)

func BenchmarkBuildStatement(b *testing.B) {
	const batchCount, batchSize = 10_000, 1000
	source := StatementSource{DataDirectory: b.TempDir()}
	log := require.Value(audit.OpenLog(filepath.Join(source.DataDirectory, datadir.AuditDirectoryName)))
	replays := make([]audit.Replay, batchSize)
	for index := range replays {
		replays[index] = audit.Replay{Requester: fmt.Append(nil, "north/", index), Reference: &audit.Reference{}}
	}
	getRelease := func(index int) audit.Release {
		return audit.Release{PatientCount: uint64(index), Profile: "LUAD||||response"}
	}
	for batch := range batchCount {
		for index := range replays {
			binary.BigEndian.PutUint64(replays[index].QueryHash[:], uint64(batch*batchSize+index))
		}
		if count := log.RecordReplays(time.Now(), replays, getRelease); count != batchSize {
			b.Fatalf("the log took %d of %d replays", count, batchSize)
		}
		require.NoError(b, log.Flush())
	}
	require.NoError(b, log.Close())
	request := wire.AttestationRequest{QueryHash: wire.NewQueryHash("q"), ProfileKey: "LUAD||||alive_12m"}
	for b.Loop() {
		require.Value(source.BuildStatement(b.Context(), request))
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*batchCount*batchSize), "ns/row")
}
