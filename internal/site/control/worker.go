package control

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"sync"

	"tolvera.example/oncopool/internal/node"
)

// TaskRunner returns the encoded result of an encoded task (versions.Task). Its error means that there is no result.
type TaskRunner func(ctx context.Context, task []byte) ([]byte, error)

var errTaskRefused = errors.New("the command's sender could not run the task")

type (
	offeredRunnerKey struct{}
	senderRunnerKey  struct{}
)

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
		// A pause has its result before its tasks end.
		go func() {
			output, _ := run(ctx, result.Task) // Without an output, the site runs the task itself.
			_ = json.NewEncoder(conn).Encode(output)
		}()
	}
}

// withSenderRunner returns the context for the handler of command, which arrived on conn. The encoding of a task belongs to one release.
func withSenderRunner(ctx context.Context, conn net.Conn, command *Command) context.Context {
	if command.RunnerVersion != node.GetVersion() {
		return ctx
	}
	var mutex sync.Mutex
	decoder := json.NewDecoder(conn)
	return context.WithValue(ctx, senderRunnerKey{}, TaskRunner(func(_ context.Context, task []byte) (output []byte, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		if err = json.NewEncoder(conn).Encode(commandResult{Task: task}); err == nil {
			err = decoder.Decode(&output)
		}
		if err == nil && output == nil {
			err = errTaskRefused
		}
		return output, err
	}))
}
