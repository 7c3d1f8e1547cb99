//go:build !linux

package control

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
)

// The command socket is a file in data_dir, which only its owner can enter.
const socketFileName = "command.sock"

// ListenForCommands opens the command socket of dataDirectory.
func ListenForCommands(dataDirectory string) (*net.UnixListener, error) {
	if err := os.Chmod(dataDirectory, 0o700); err != nil {
		return nil, err
	}
	path := filepath.Join(dataDirectory, socketFileName)
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: path})
}

func dialForCommands(ctx context.Context, dataDirectory string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, "unix", filepath.Join(dataDirectory, socketFileName))
	return conn, translateDialError(err)
}

// checkPeerUser accepts every peer: the permissions of data_dir have checked it.
func checkPeerUser(*net.UnixConn) error { return nil }
