package node

import (
	"encoding/json"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func TestStalledLogOutputBlocksNoCaller(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const recordCount = 200
		reader, writer := io.Pipe()
		logger, startedAt := NewLogger(writer, slog.LevelInfo), time.Now()
		for index := range recordCount {
			logger.Info(strings.Repeat("x", 100<<10), "index", index)
		}
		if elapsed := time.Since(startedAt); elapsed > logWriteTimeout {
			t.Errorf("logging took %v, expected at most %v", elapsed, logWriteTimeout)
		}
		decoder := json.NewDecoder(reader)
		for index := 0; ; index++ {
			var record struct {
				Index        int `json:"index"`
				DroppedCount int `json:"record_count"`
			}
			if err := decoder.Decode(&record); err != nil {
				t.Fatal(err)
			}
			if record.DroppedCount > 0 {
				if index < 160 || index+record.DroppedCount != recordCount {
					t.Errorf("%d records were written and %d dropped, expected 16 MB and %d in all", index, record.DroppedCount, recordCount)
				}
				return
			}
			if record.Index != index {
				t.Fatalf("record %d has the index %d", index, record.Index)
			}
		}
	})
}
