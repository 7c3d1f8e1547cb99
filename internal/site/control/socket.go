package control

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"tolvera.example/oncopool/internal/node"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	maxCommandSize     = 4 << 20
	commandReadTimeout = 10 * time.Second
	// connectTimeout covers the time in which a starting or stopping site holds the lock without listening.
	connectTimeout = 5 * time.Second
)

// ErrNotRunning reports that no site process uses the configured data_dir.
var ErrNotRunning = errors.New("the site is not running")

// ErrUnreachable reports a process that holds the lock of data_dir, and accepts no command from this one.
var ErrUnreachable = errors.New("a process uses data_dir but accepts no command; " +
	"run site commands in the site's own container or network namespace")

type commandResult struct {
	Status Status
	Error  string
	// Task is set in a message that precedes the result. The sender responds with taskMessages.
	Task []byte `json:",omitempty"`
}

// SendCommand has the running site carry out command. If it returns nil, the
// change is durable and in effect. Repeating a command is safe.
func SendCommand(ctx context.Context, cfg *config.Site, command Command) (Status, error) {
	conn, err := connectToSite(ctx, cfg.DataDir)
	if err != nil {
		return Status{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	command.Actor = selectActor(ctx)
	result, err := exchangeCommand(ctx, conn, command)
	if err != nil {
		return Status{}, fmt.Errorf("the site did not confirm the command: %w", err)
	}
	if result.Error != "" {
		return result.Status, errors.New(result.Error)
	}
	if budget := result.Status.Budget; command.hasFieldsUnknownToEarlierRelease() && (budget == nil || budget.Growth == nil) {
		return result.Status, errors.New("the running site is an earlier release, which ignores allowances and denials; restart it and repeat the command")
	}
	return result.Status, nil
}

// connectToSite returns ErrNotRunning only if dataDirectory is unlocked. Unlike the socket, the lock is visible in every namespace.
func connectToSite(ctx context.Context, dataDirectory string) (net.Conn, error) {
	retryContext, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	backoff := transport.Backoff{MaxDelay: 100 * time.Millisecond}
	for {
		conn, err := dialForCommands(ctx, dataDirectory)
		if !errors.Is(err, ErrNotRunning) || node.FindLockHolder(dataDirectory, node.LockFileName) == 0 {
			return conn, err
		}
		if !backoff.Wait(retryContext.Done()) {
			return nil, ErrUnreachable
		}
	}
}

// Handler carries out a command. Its status is valid also with an error.
type Handler func(context.Context, *Command) (Status, error)

// ServeCommands calls handle for each command until ctx is done.
func ServeCommands(ctx context.Context, listener *net.UnixListener, logger *slog.Logger, handle Handler) {
	context.AfterFunc(ctx, func() { listener.Close() })
	var handlers sync.WaitGroup
	defer handlers.Wait()
	backoff := transport.Backoff{MaxDelay: time.Second}
	for {
		conn, err := listener.AcceptUnix()
		if err == nil {
			handlers.Go(func() { serveConnection(ctx, conn, logger, handle) })
		} else if !backoff.Wait(ctx.Done()) {
			return
		}
	}
}

func serveConnection(ctx context.Context, conn *net.UnixConn, logger *slog.Logger, handle Handler) {
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	var command Command
	err := checkPeerUser(conn)
	if err == nil {
		_ = conn.SetReadDeadline(time.Now().Add(commandReadTimeout))
		err = json.NewDecoder(io.LimitReader(conn, maxCommandSize)).Decode(&command)
	}
	if err != nil {
		logger.Warn("command rejected", "error", err)
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	var result commandResult
	if result.Status, err = handle(withSenderRunner(ctx, conn, &command), &command); err != nil {
		result.Error = err.Error()
	}
	_ = json.NewEncoder(conn).Encode(result)
}

func translateDialError(err error) error {
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ECONNREFUSED) {
		return ErrNotRunning
	}
	return err
}
