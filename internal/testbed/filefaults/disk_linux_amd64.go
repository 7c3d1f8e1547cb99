package filefaults

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// inode is the durable state of a file or directory.
type inode struct {
	// descriptor keeps the file system from reusing the inode's number.
	descriptor            int
	isDirectory, isSynced bool
	content               []byte
	entries               map[string]*inode
}

// disk is the supervisor's state of one Volume.
type disk struct {
	root   *inode
	inodes map[uint64]*inode
	// remainingCount is the number of operations before the one that fails, or negative.
	remainingCount  int
	failedOperation string
}

func newDisk(root string) (*disk, error) {
	d := &disk{inodes: map[uint64]*inode{}, remainingCount: -1}
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error { return errors.Join(err, d.recordSync(path)) })
	if err == nil {
		d.root, err = d.findInode(root)
	}
	return d, err
}

// findInode returns nil for a path that is absent, or neither a regular file nor a directory.
func (d *disk) findInode(path string) (*inode, error) {
	descriptor, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	var status unix.Stat_t
	err = unix.Fstat(descriptor, &status)
	kind := status.Mode & unix.S_IFMT
	if known := d.inodes[status.Ino]; err != nil || known != nil || kind != unix.S_IFDIR && kind != unix.S_IFREG {
		return known, errors.Join(err, syscall.Close(descriptor))
	}
	d.inodes[status.Ino] = &inode{descriptor: descriptor, isDirectory: kind == unix.S_IFDIR}
	return d.inodes[status.Ino], nil
}

// recordSync makes the present content of path durable.
func (d *disk) recordSync(path string) error {
	synced, err := d.findInode(path)
	if synced == nil {
		return err
	}
	if synced.isSynced = true; !synced.isDirectory {
		synced.content, err = os.ReadFile(path)
		return err
	}
	entries, err := os.ReadDir(path)
	synced.entries = map[string]*inode{}
	for _, entry := range entries {
		child, childErr := d.findInode(path + "/" + entry.Name())
		if err = errors.Join(err, childErr); child != nil {
			synced.entries[entry.Name()] = child
		}
	}
	return err
}

// writeImage creates path with the durable content of n.
func (n *inode) writeImage(path string) error {
	if !n.isDirectory && !n.isSynced {
		return nil
	} else if !n.isDirectory {
		return os.WriteFile(path, n.content, 0o600)
	}
	err := os.Mkdir(path, 0o700)
	for name, child := range n.entries {
		err = errors.Join(err, child.writeImage(filepath.Join(path, name)))
	}
	return err
}

func (d *disk) close() (err error) {
	for _, n := range d.inodes {
		err = errors.Join(err, syscall.Close(n.descriptor))
	}
	return err
}
