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

	"tolvera.example/oncopool/internal/ingest/bulkdata"
	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/platform/config"
)

const (
	// minFileAge is how long a file must be unmodified before its writer is assumed to have finished.
	minFileAge = time.Minute
	// outputCloseTimeout is how long the children of a command may keep its output open after it has exited.
	outputCloseTimeout = 10 * time.Second
)

// export is a file or directory that the importer can read.
type export struct {
	path string
	// modifiedAt is set if another program owns path, and can rewrite it during the import.
	modifiedAt time.Time
}

// fetchExport writes only to outputDirectory, which exists and is empty.
func fetchExport(ctx context.Context, settings *config.Refresh, outputDirectory string) (export, error) {
	timeout := time.Duration(settings.Timeout)
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("the source exceeded the timeout of %s", timeout))
	defer cancel()
	switch {
	case settings.FHIR != nil:
		return export{path: outputDirectory}, bulkdata.Download(ctx, settings.FHIR, outputDirectory, importer.MaxExportSize)
	case settings.File != "":
		return waitUntilUnmodified(ctx, settings.File)
	}
	path := filepath.Join(outputDirectory, "output.csv")
	if strings.EqualFold(settings.Format, importer.FormatFHIR) {
		path = filepath.Join(outputDirectory, "output.ndjson")
	}
	if err := runCommand(ctx, settings, path); err != nil {
		return export{}, fmt.Errorf("command %s: %w", settings.Command[0], cmp.Or(context.Cause(ctx), err))
	}
	return export{path: path}, nil
}

func runCommand(ctx context.Context, settings *config.Refresh, outputPath string) error {
	output, err := os.OpenFile(outputPath, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	limited := &limitedWriter{output: output, remainingSize: importer.MaxExportSize}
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
		w.err = importer.ErrExportTooLarge
	} else {
		byteCount, w.err = w.output.Write(data)
	}
	return byteCount, w.err
}

func waitUntilUnmodified(ctx context.Context, path string) (export, error) {
	for {
		modifiedAt, err := readModificationTime(path)
		if err != nil {
			return export{}, err
		}
		age := max(time.Since(modifiedAt), 0) // The clock of a file server can be ahead.
		select {
		case <-time.After(minFileAge - age):
		case <-ctx.Done():
			return export{}, fmt.Errorf("wait until %s is unmodified for %s: %w", path, minFileAge, context.Cause(ctx))
		}
		source := export{path, modifiedAt}
		if source.checkUnmodified() == nil {
			return source, nil
		}
	}
}

func (e export) checkUnmodified() error {
	if e.modifiedAt.IsZero() {
		return nil
	}
	modifiedAt, err := readModificationTime(e.path)
	if err == nil && !modifiedAt.Equal(e.modifiedAt) {
		return fmt.Errorf("%s was modified while it was read", e.path)
	}
	return err
}

// readModificationTime returns the latest modification time of root and the entries below it.
func readModificationTime(root string) (latest time.Time, err error) {
	root, err = filepath.EvalSymlinks(root)
	if err != nil {
		return latest, err
	}
	err = filepath.Walk(root, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.ModTime().After(latest) {
			latest = info.ModTime()
		}
		return err
	})
	return latest, err
}
