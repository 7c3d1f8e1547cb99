package versions

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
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
	"tolvera.example/oncopool/internal/site/control"
)

const (
	// DefaultMinWorkerFileBytes is the evidence of about 1,000 patients, whose rebuild takes about 10 MiB. A worker takes 15 MiB for itself.
	DefaultMinWorkerFileBytes = 1 << 20
	// After a failure, a task gets no worker for a time that doubles between these limits.
	minWorkerRetryDelay, maxWorkerRetryDelay = 5 * time.Second, 5 * time.Minute
	// The timeouts of a worker double each time that its task exceeds one, so that a large site on a slow machine still finishes.
	defaultSilenceTimeout, workerTaskTimeout = 30 * time.Second, 20 * time.Minute
	maxTimeoutDoublingCount                  = 6
	// workerExitTimeout bounds the wait for a worker that has ended its task. One that is blocked on the disk does not exit.
	workerExitTimeout = 5 * time.Second
)

// ErrWorkerFailed means that a worker process could not start or ended without a result, as when it runs out of memory.
var ErrWorkerFailed = errors.New("the site's worker process failed")

// WorkerOptions describes the processes that run a site's tasks.
type WorkerOptions struct {
	// Arguments make this program call RunWorker.
	Arguments []string
	// MinFileBytes is the size of an evidence file from which tasks leave the site's process.
	MinFileBytes int64
	// SilenceTimeout, if not 0, replaces defaultSilenceTimeout.
	SilenceTimeout time.Duration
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
	// timeoutCount is how often the timeouts of the next process are doubled.
	timeoutCount int
}

// workers starts one process for each task.
type workers struct {
	arguments      []string
	minFileBytes   int64
	silenceTimeout time.Duration
	ownDefinition  ownDefinition
	// wrapStart calls its argument on the thread whose priority the process inherits.
	wrapStart func(start func())
	// failures maps the name of a task to the workerFailure of its last process.
	failures sync.Map
}

// UseWorkers makes v run each Task in another process. network is the one that v has its definition from.
func (v *Store) UseWorkers(options WorkerOptions, network *config.Network, wrapStart func(start func())) error {
	files, err := network.ReadDefinitionFiles()
	v.workers = &workers{
		arguments: options.Arguments, minFileBytes: options.MinFileBytes, silenceTimeout: cmp.Or(options.SilenceTimeout, defaultSilenceTimeout),
		ownDefinition: ownDefinition{files, network.DefaultEndpoint}, wrapStart: wrapStart,
	}
	return err
}

func (w *workers) runTask(ctx context.Context, name string, input workerInput) (taskResponse, error) {
	value, _ := w.failures.Load(name)
	failure, _ := value.(workerFailure)
	if time.Now().Before(failure.retryAt) {
		return taskResponse{}, failure.err
	}
	timeouts := control.TaskTimeouts{Silence: w.silenceTimeout << failure.timeoutCount, Total: workerTaskTimeout << failure.timeoutCount}
	response, err := decodeResponse(w.runProcess(ctx, input, timeouts))
	switch {
	case ctx.Err() != nil || err == nil && (!response.IsSystemError || response.ErrorIndex >= 0):
		w.failures.Delete(name)
		return response, ctx.Err()
	case err == nil: // On a full disk, each further build would fill it again.
		failure.err = taskError{message: response.Error}
	default:
		failure.err = fmt.Errorf("cannot %s: %w (%w); if it lacks memory, raise the site's limit to that of an import", name, ErrWorkerFailed, err)
	}
	if errors.Is(err, control.ErrTaskTimeout) {
		failure.timeoutCount = min(failure.timeoutCount+1, maxTimeoutDoublingCount)
	}
	failure.delay = min(max(2*failure.delay, minWorkerRetryDelay), maxWorkerRetryDelay)
	failure.retryAt = time.Now().Add(failure.delay)
	w.failures.Store(name, failure)
	return taskResponse{}, failure.err
}

func (w *workers) runProcess(ctx context.Context, input workerInput, timeouts control.TaskTimeouts) ([]byte, error) {
	executable, err := getOwnExecutable()
	if err != nil {
		return nil, err
	}
	ctx, kill := context.WithCancel(ctx)
	defer kill()
	command := exec.CommandContext(ctx, executable, w.arguments...)
	var errorOutput bytes.Buffer
	command.Args[0], command.Stderr = os.Args[0], &errorOutput
	command.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", runtime.GOMAXPROCS(0)))
	// The pipe stays open until the worker or the site has ended.
	inputPipe, err := command.StdinPipe()
	if err != nil {
		return nil, err
	}
	outputPipe, err := command.StdoutPipe()
	if err == nil {
		w.wrapStart(func() { err = command.Start() })
	}
	if err != nil {
		return nil, err
	}
	sendTask := func() error {
		_, err := inputPipe.Write(wire.Marshal(input))
		return err
	}
	output, err := control.AwaitTaskOutput(ctx, timeouts, sendTask, json.NewDecoder(outputPipe))
	if errors.Is(err, control.ErrTaskTimeout) {
		kill()
	}
	exited := make(chan error, 1)
	go func() { exited <- command.Wait() }()
	select { // The site needs the worker's memory for its next step.
	case exitErr := <-exited:
		if err != nil && exitErr != nil {
			err = fmt.Errorf("%w; %w", err, exitErr)
		}
		if firstLine, _, _ := strings.Cut(errorOutput.String(), "\n"); err != nil && firstLine != "" {
			err = fmt.Errorf("%w: %s", err, firstLine)
		}
	case <-time.After(workerExitTimeout):
	}
	return output, err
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
	taskErr := make(chan error, 1)
	control.AnswerTask(ctx, output, func(ctx context.Context, request []byte) ([]byte, error) {
		response, err := runUntilCancelled(ctx, func() (*[]byte, error) {
			response, err := store.executeTask(ctx, request)
			return &response, err
		})
		if taskErr <- err; err != nil {
			return nil, err
		}
		return *response, nil
	}, task.Request)
	cancel() // A failed write ends the task.
	return <-taskErr
}
