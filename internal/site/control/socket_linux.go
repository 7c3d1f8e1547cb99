package control

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// On Linux the command socket is abstract, so data_dir holds only regular files
// and its path can have any length. Both ends check each other's user id.
const socketFileName = "command-socket"

// ListenForCommands opens the command socket of dataDirectory.
func ListenForCommands(dataDirectory string) (*net.UnixListener, error) {
	token := rand.Text()
	name, err := formatSocketName(dataDirectory, token)
	if err != nil {
		return nil, err
	}
	// Overwriting in place needs no free block, so a site can start on a full disk.
	file, err := os.OpenFile(filepath.Join(dataDirectory, socketFileName), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	_, err = file.WriteString(token)
	if err := errors.Join(err, file.Close()); err != nil {
		return nil, err
	}
	return net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: name})
}

// formatSocketName includes the directory's inode, so that a command for a copy
// of data_dir does not reach the process that runs on the original.
func formatSocketName(dataDirectory, token string) (string, error) {
	var info syscall.Stat_t
	if err := syscall.Stat(dataDirectory, &info); err != nil {
		return "", fmt.Errorf("data_dir %s: %w", dataDirectory, err)
	}
	return fmt.Sprintf("@oncopool-site-%d-%s", info.Ino, token), nil
}

func dialForCommands(ctx context.Context, dataDirectory string) (net.Conn, error) {
	token, err := os.ReadFile(filepath.Join(dataDirectory, socketFileName))
	if err != nil {
		return nil, translateDialError(err)
	}
	name, err := formatSocketName(dataDirectory, string(token))
	if err != nil {
		return nil, err
	}
	conn, err := new(net.Dialer).DialUnix(ctx, "unix", nil, &net.UnixAddr{Net: "unix", Name: name})
	if err != nil {
		return nil, translateDialError(err)
	}
	if err := checkPeerUser(conn); err != nil {
		return nil, errors.Join(err, conn.Close())
	}
	return conn, nil
}

func checkPeerUser(conn *net.UnixConn) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	var peer *syscall.Ucred
	controlErr := raw.Control(func(descriptor uintptr) {
		peer, err = syscall.GetsockoptUcred(int(descriptor), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	})
	if err := errors.Join(controlErr, err); err != nil {
		return err
	}
	if int(peer.Uid) != os.Geteuid() {
		return fmt.Errorf("the command socket's peer has user id %d and this process has %d; run site commands as the site's user", peer.Uid, os.Geteuid())
	}
	return nil
}
