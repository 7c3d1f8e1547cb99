package control

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/node"
)

// TaskRunner returns the encoded result of an encoded task (versions.Task). Its error means that there is no result.
type TaskRunner func(ctx context.Context, task []byte) ([]byte, error)

const (
	heartbeatInterval = 500 * time.Millisecond
	// maxMissedHeartbeatCount detects a stopped sender. It counts the site's ticks, so a stall of the whole machine adds only one.
	maxMissedHeartbeatCount = 10
	// senderTaskTimeout bounds the wait for a sender that is slow, or blocked in its task.
	senderTaskTimeout = 10 * time.Minute
)

var (
	errTaskRefused = errors.New("the process could not run the task")
	// ErrTaskTimeout means that a process has exceeded its TaskTimeouts.
	ErrTaskTimeout = errors.New("the process that runs the task is stopped or too slow")
)

// TaskTimeouts bounds the wait for another process's task.
type TaskTimeouts struct {
	// Silence is the time without a heartbeat, and Total that of the whole task.
	Silence, Total time.Duration
}

// taskMessage is what a process writes after it has received a task. Its zero value is a heartbeat.
type taskMessage struct {
	IsDone bool `json:",omitempty"`
	// Output is nil if the TaskRunner returned an error.
	Output []byte `json:",omitempty"`
}

type (
	offeredRunnerKey struct{}
	senderRunnerKey  struct{}
	minTimeoutKey    struct{}
)

// WithMinTaskTimeout returns a context in which TaskTimeouts.Total is at least timeout.
func WithMinTaskTimeout(ctx context.Context, timeout time.Duration) context.Context {
	return context.WithValue(ctx, minTimeoutKey{}, timeout)
}

// OfferRunner returns a context in which SendCommand runs the tasks that its command causes. The command's
// process then takes their memory, as that of an import does, and the memory limit of the site need not allow for them.
func OfferRunner(ctx context.Context, run TaskRunner) context.Context {
	return context.WithValue(ctx, offeredRunnerKey{}, run)
}

// GetSenderRunner returns the runner that the sender offers, if ctx is that of a Handler, or nil.
func GetSenderRunner(ctx context.Context) TaskRunner {
	run, _ := ctx.Value(senderRunnerKey{}).(TaskRunner)
	return run
}

// exchangeCommand sends command, and runs the site's tasks until the result arrives.
func exchangeCommand(ctx context.Context, conn net.Conn, command Command) (commandResult, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	run, _ := ctx.Value(offeredRunnerKey{}).(TaskRunner)
	if run != nil {
		command.RunnerVersion = node.GetVersion()
	}
	if err := json.NewEncoder(conn).Encode(command); err != nil {
		return commandResult{}, err
	}
	for decoder := json.NewDecoder(conn); ; {
		var result commandResult
		if err := decoder.Decode(&result); err != nil || result.Task == nil || run == nil {
			return result, err
		}
		go AnswerTask(ctx, conn, run, result.Task) // A pause has its result before its tasks end.
	}
}

// AnswerTask writes heartbeats to conn while run executes task, and then its output. After a failed write the site runs the task itself.
func AnswerTask(ctx context.Context, conn io.Writer, run TaskRunner, task []byte) {
	outputs := make(chan []byte, 1)
	go func() {
		output, err := run(ctx, task)
		if err != nil {
			output = nil
		}
		outputs <- output
	}()
	for message := (taskMessage{}); !message.IsDone; {
		select {
		case message.Output = <-outputs:
			message.IsDone = true
		case <-time.After(heartbeatInterval):
		}
		if json.NewEncoder(conn).Encode(message) != nil {
			return
		}
	}
}

// withSenderRunner returns the context for the handler of command, which arrived on conn. The encoding of a task belongs to one release.
func withSenderRunner(ctx context.Context, conn net.Conn, command *Command) context.Context {
	if command.RunnerVersion != node.GetVersion() {
		return ctx
	}
	sender := &senderRunner{conn: conn, decoder: json.NewDecoder(conn)}
	return context.WithValue(ctx, senderRunnerKey{}, TaskRunner(sender.runTask))
}

// senderRunner is the site's end of the connection to a command's sender.
type senderRunner struct {
	conn    net.Conn
	decoder *json.Decoder
	mutex   sync.Mutex
	// err is the first failure. The sender then gets no further task, because a late output would pass for the result of that one.
	err error
}

func (s *senderRunner) runTask(ctx context.Context, task []byte) (output []byte, _ error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err == nil {
		sendTask := func() error { return json.NewEncoder(s.conn).Encode(commandResult{Task: task}) }
		output, s.err = AwaitTaskOutput(ctx, TaskTimeouts{maxMissedHeartbeatCount * heartbeatInterval, senderTaskTimeout}, sendTask, s.decoder)
	}
	return output, s.err
}

// AwaitTaskOutput calls sendTask, and returns the output that AnswerTask writes to the input of decoder. After an error the caller must close that input.
func AwaitTaskOutput(ctx context.Context, timeouts TaskTimeouts, sendTask func() error, decoder *json.Decoder) ([]byte, error) {
	minTimeout, _ := ctx.Value(minTimeoutKey{}).(time.Duration)
	ctx, cancel := context.WithTimeoutCause(ctx, max(timeouts.Total, minTimeout), ErrTaskTimeout)
	defer cancel()
	var missedCount atomic.Int32
	var message taskMessage
	result := make(chan error, 1)
	go func() { // The write too can block on a stopped process.
		err := sendTask()
		for err == nil && !message.IsDone {
			err = decoder.Decode(&message)
			missedCount.Store(0)
		}
		result <- err
	}()
	for ; time.Duration(missedCount.Load())*heartbeatInterval < timeouts.Silence; missedCount.Add(1) {
		select {
		case err := <-result:
			if err != nil || message.Output == nil {
				return nil, cmp.Or(err, errTaskRefused)
			}
			return message.Output, nil
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		case <-time.After(heartbeatInterval):
		}
	}
	return nil, ErrTaskTimeout
}
