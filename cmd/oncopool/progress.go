package main

import (
	"context"
	"os"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"

	"tolvera.example/oncopool/internal/ingest/importer"
)

// newProgressBar returns a bar on stderr that is visible only on a terminal.
func newProgressBar(stepCount int, description string) *progressbar.ProgressBar {
	return progressbar.NewOptions(stepCount, progressbar.OptionSetWriter(os.Stderr), progressbar.OptionClearOnFinish(),
		progressbar.OptionSetDescription(description), progressbar.OptionSetPredictTime(false),
		progressbar.OptionThrottle(100*time.Millisecond), progressbar.OptionSetVisibility(term.IsTerminal(int(os.Stderr.Fd()))))
}

// newImportProgressBar returns a bar of 100 steps, of which reading the export
// takes readStepCount. Canceling ctx aborts the read.
func newImportProgressBar(ctx context.Context, options *importer.Options, readStepCount int64) *progressbar.ProgressBar {
	bar := newProgressBar(100, "reading the export")
	var lastStep int64
	options.OnProgress = func(readByteCount, totalByteCount int64) error {
		if step := min(readStepCount*readByteCount/max(totalByteCount, 1), readStepCount); step != lastStep {
			lastStep = step
			_ = bar.Set64(step)
		}
		return ctx.Err()
	}
	return bar
}
