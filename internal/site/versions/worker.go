package versions

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// DefaultMinWorkerFileBytes is the evidence of about 1,000 patients, whose rebuild takes about 10 MiB. A worker takes 15 MiB for itself.
	DefaultMinWorkerFileBytes = 1 << 20
	// After a failure, a task gets no worker for a time that doubles between these limits.
	minWorkerRetryDelay, maxWorkerRetryDelay = 5 * time.Second, 5 * time.Minute
)

// ErrWorkerFailed means that a worker process could not start or ended without a result, as when it runs out of memory.
var ErrWorkerFailed = errors.New("the site's worker process failed")

// WorkerOptions describes the processes that run a site's tasks.
type WorkerOptions struct {
	// Arguments make this program call RunWorker.
	Arguments []string
	// MinFileBytes is the size of an evidence file from which tasks leave the site's process.
	MinFileBytes int64
}

// ownDefinition is the source of the definition that a site has while the store holds none.
type ownDefinition struct {
	Files           config.DefinitionFiles
	DefaultEndpoint profile.Endpoint
}

type workerInput struct {
	DataDirectory   string
	Secret, Request []byte
}

type workerFailure struct {
	err     error
	delay   time.Duration
	retryAt time.Time
}

// workers starts one process for each task.
type workers struct {
	arguments     []string
	minFileBytes  int64
	ownDefinition ownDefinition
	// wrapStart calls its argument on the thread whose priority the process inherits.
	wrapStart func(start func())
	// failures maps the name of a task to the workerFailure of its last process.
	failures sync.Map
}

// UseWorkers makes v run each Task in another process. network is the one that v has its definition from.
func (v *Store) UseWorkers(options WorkerOptions, network *config.Network, wrapStart func(start func())) error {
	files, err := network.ReadDefinitionFiles()
	v.workers = &workers{arguments: options.Arguments, minFileBytes: options.MinFileBytes, ownDefinition: ownDefinition{files, network.DefaultEndpoint}, wrapStart: wrapStart}
	return err
}

func (w *workers) runTask(ctx context.Context, name string, input workerInput) ([]byte, error) {
	value, _ := w.failures.Load(name)
	failure, _ := value.(workerFailure)
	if time.Now().Before(failure.retryAt) {
		return nil, failure.err
	}
	output, err := w.runProcess(ctx, input)
	if err == nil || ctx.Err() != nil {
		w.failures.Delete(name)
		return output, ctx.Err()
	}
	failure.err = fmt.Errorf("cannot %s: %w (%w); if it lacks memory, raise the site's limit to that of an import", name, ErrWorkerFailed, err)
	failure.delay = min(max(2*failure.delay, minWorkerRetryDelay), maxWorkerRetryDelay)
	failure.retryAt = time.Now().Add(failure.delay)
	w.failures.Store(name, failure)
	return nil, failure.err
}

func (w *workers) runProcess(ctx context.Context, input workerInput) ([]byte, error) {
	executable, err := getOwnExecutable()
	if err != nil {
		return nil, err
	}
	command := exec.CommandContext(ctx, executable, w.arguments...)
	var output, errorOutput bytes.Buffer
	command.Args[0], command.Stdout, command.Stderr = os.Args[0], &output, &errorOutput
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	// The pipe stays open until the worker or the site has ended.
	inputPipe, err := command.StdinPipe()
	if err == nil {
		w.wrapStart(func() { err = command.Start() })
	}
	if err != nil {
		return nil, err
	}
	_, writeErr := inputPipe.Write(wire.Marshal(input))
	if err := cmp.Or(command.Wait(), writeErr); err != nil {
		if firstLine, _, _ := strings.Cut(errorOutput.String(), "\n"); firstLine != "" {
			err = fmt.Errorf("%w: %s", err, firstLine)
		}
		return nil, err
	}
	return output.Bytes(), nil
}

// RunWorker runs the task that a site writes to input, and writes the result to output. When input ends, it
// returns at once and the caller must exit, so that the worker of a killed site does not keep its memory.
func RunWorker(ctx context.Context, input io.Reader, output io.Writer) error {
	volunteerForOOMKill()
	var task workerInput
	if err := taskDecoder.NewDecoder(input).Decode(&task); err != nil {
		return fmt.Errorf("read the site's task: %w", err)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		_, _ = io.Copy(io.Discard, input)
		cancel()
	}()
	store := &Store{cfg: &config.Site{Node: config.Node{DataDir: task.DataDirectory}}, Secret: task.Secret}
	response, err := runUntilCancelled(ctx, func() (*[]byte, error) {
		response, err := store.executeTask(ctx, task.Request)
		return &response, err
	})
	if err == nil {
		_, err = output.Write(*response)
	}
	return err
}
