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

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/transport"
)

const (
	maxCommandSize     = 4 << 20
	commandReadTimeout = 10 * time.Second
)

// ErrNotRunning reports that no site process uses the configured data_dir.
var ErrNotRunning = errors.New("the site is not running")

type commandResult struct {
	Status Status
	Error  string
}

// SendCommand has the running site carry out command. If it returns nil, the
// change is durable and in effect. Repeating a command is safe.
func SendCommand(ctx context.Context, cfg *config.Site, command Command) (Status, error) {
	conn, err := dialForCommands(ctx, cfg.DataDir)
	if err != nil {
		return Status{}, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	command.Actor = GetActor()
	var result commandResult
	if err = json.NewEncoder(conn).Encode(command); err == nil {
		err = json.NewDecoder(conn).Decode(&result)
	}
	if err != nil {
		return Status{}, fmt.Errorf("the site did not confirm the command: %w", err)
	}
	if result.Error != "" {
		return result.Status, errors.New(result.Error)
	}
	return result.Status, nil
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
	var result commandResult
	if result.Status, err = handle(ctx, &command); err != nil {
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
