package unattended

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/ingest/bulkdata"
	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/platform/config"
)

// outputCloseTimeout is how long the children of a command may keep its output open after it has exited.
const outputCloseTimeout = 10 * time.Second

// export is a file or directory that the importer can read.
type export struct {
	path string
	// fingerprint is the result of computeFingerprint if another program owns path, and can rewrite it during the import.
	fingerprint uint64
}

// fetchExport writes only to outputDirectory, which exists and is empty, and to the statePath of bulkdata.Download.
func fetchExport(ctx context.Context, settings *config.Refresh, outputDirectory, statePath string) (export, error) {
	timeout := time.Duration(settings.Timeout)
	if settings.File != "" { // Even a finished file takes this long.
		timeout += time.Duration(settings.SettleTime)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the source exceeded the timeout of %s", timeout))
	defer cancel()
	if settings.File != "" {
		return waitUntilUnmodified(ctx, settings.File, time.Duration(settings.SettleTime))
	}
	var disk syscall.Statfs_t
	if err := syscall.Statfs(outputDirectory, &disk); err != nil {
		return export{}, fmt.Errorf("read the free space of %s: %w", outputDirectory, err)
	}
	maxSize := computeSizeLimit(float64(disk.Bavail) * float64(disk.Bsize))
	if settings.FHIR != nil {
		return export{path: outputDirectory}, bulkdata.Download(ctx, settings.FHIR, outputDirectory, statePath, maxSize)
	}
	path := filepath.Join(outputDirectory, "output.csv")
	if strings.EqualFold(settings.Format, importer.FormatFHIR) {
		path = filepath.Join(outputDirectory, "output.ndjson")
	}
	if err := runCommand(ctx, settings, path, maxSize); err != nil {
		return export{}, fmt.Errorf("command %s: %w", settings.Command[0], cmp.Or(context.Cause(ctx), err))
	}
	return export{path: path}, nil
}

// computeSizeLimit leaves a part of data_dir's freeSize bytes to the running site, which stops releasing if it cannot write its ledger.
func computeSizeLimit(freeSize float64) int64 {
	const maxReservedSize = 1 << 30
	return int64(min(freeSize-min(freeSize/4, maxReservedSize), importer.MaxExportSize))
}

func runCommand(ctx context.Context, settings *config.Refresh, outputPath string, maxSize int64) error {
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	limited := &limitedWriter{output: output, remainingSize: maxSize}
	command := exec.CommandContext(ctx, settings.Command[0], settings.Command[1:]...)
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = settings.WorkingDirectory, limited, os.Stderr, outputCloseTimeout
	// The process group includes the children of a script.
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	err = command.Run()
	return errors.Join(cmp.Or(limited.err, err), output.Close())
}

// limitedWriter keeps its error, which exec.Cmd.Run would replace with the command's SIGPIPE.
type limitedWriter struct {
	output        io.Writer
	remainingSize int64
	err           error
}

func (w *limitedWriter) Write(data []byte) (byteCount int, _ error) {
	w.remainingSize -= int64(len(data))
	if w.remainingSize < 0 {
		w.err = fmt.Errorf("%w, or the free space of data_dir", importer.ErrExportTooLarge)
	} else {
		byteCount, w.err = w.output.Write(data)
	}
	return byteCount, w.err
}

// waitUntilUnmodified observes path for the whole settleTime. A file's age says nothing, because a file server has its own clock.
func waitUntilUnmodified(ctx context.Context, path string, settleTime time.Duration) (export, error) {
	for {
		fingerprint, err := computeFingerprint(path)
		if err != nil {
			return export{}, err
		}
		select {
		case <-time.After(settleTime):
		case <-ctx.Done():
			return export{}, fmt.Errorf("wait until %s is unmodified for %s: %w", path, settleTime, context.Cause(ctx))
		}
		source := export{path, fingerprint}
		if source.checkUnmodified() == nil {
			return source, nil
		}
	}
}

func (e export) checkUnmodified() error {
	if e.fingerprint == 0 {
		return nil
	}
	fingerprint, err := computeFingerprint(e.path)
	if err == nil && fingerprint != e.fingerprint {
		return fmt.Errorf("%s was modified while it was read", e.path)
	}
	return err
}

// computeFingerprint hashes the name, size and modification time of root, or of each file below it. The result is not 0.
func computeFingerprint(root string) (uint64, error) {
	info, err := os.Stat(root)
	if err != nil {
		return 0, err
	}
	digest := xxhash.New()
	addFile := func(name string, info fs.FileInfo) {
		fmt.Fprintln(digest, name, info.Size(), info.ModTime().UnixNano())
	}
	if !info.IsDir() {
		addFile(root, info)
		return digest.Sum64() | 1, nil
	}
	err = importer.WalkExport(root, func(name string, _ fs.DirEntry) error {
		// A writer can rename its temporary file during the walk, and the importer reports a file that it cannot open.
		if info, err := os.Stat(filepath.Join(root, name)); err == nil && !info.IsDir() {
			addFile(name, info)
		}
		return nil
	})
	return digest.Sum64() | 1, err
}
