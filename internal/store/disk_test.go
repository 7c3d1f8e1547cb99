package store

import (
	"errors"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// crashableDisk is an in-memory disk that can lose its unsynced writes. Each Sync of a crashable vfs.MemFS copies the whole file,
// which takes quadratic time for a write-ahead log. So a log here buffers its unsynced writes, and is synced only in cloneSynced.
type crashableDisk struct {
	*vfs.MemFS
	// mutex guards openLogs and their files.
	mutex    sync.Mutex
	openLogs map[*bufferedLog]struct{}
}

type bufferedLog struct {
	vfs.File
	disk     *crashableDisk
	unsynced []byte
}

func newCrashableDisk() *crashableDisk {
	return &crashableDisk{MemFS: vfs.NewCrashableMem(), openLogs: map[*bufferedLog]struct{}{}}
}

// cloneSynced returns the disk that a power loss would leave now.
func (d *crashableDisk) cloneSynced() *crashableDisk {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for log := range d.openLogs {
		_ = log.File.Sync() // It cannot fail in memory.
	}
	return &crashableDisk{MemFS: d.CrashClone(vfs.CrashCloneCfg{}), openLogs: map[*bufferedLog]struct{}{}}
}

func (d *crashableDisk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.Create(name, category)
	return d.bufferLog(name, file), err
}

func (d *crashableDisk) ReuseForWrite(oldName, newName string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.MemFS.ReuseForWrite(oldName, newName, category)
	return d.bufferLog(newName, file), err
}

func (d *crashableDisk) bufferLog(name string, file vfs.File) vfs.File {
	if file == nil || !strings.HasSuffix(name, ".log") {
		return file
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	log := &bufferedLog{File: file, disk: d}
	d.openLogs[log] = struct{}{}
	return log
}

func (l *bufferedLog) Write(data []byte) (int, error) {
	l.disk.mutex.Lock()
	defer l.disk.mutex.Unlock()
	l.unsynced = append(l.unsynced, data...)
	return len(data), nil
}

func (l *bufferedLog) Sync() error {
	l.disk.mutex.Lock()
	defer l.disk.mutex.Unlock()
	_, err := l.File.Write(l.unsynced)
	l.unsynced = l.unsynced[:0]
	return err
}

func (l *bufferedLog) SyncData() error { return l.Sync() }

func (l *bufferedLog) Close() error {
	l.disk.mutex.Lock()
	defer l.disk.mutex.Unlock()
	delete(l.disk.openLogs, l)
	syncErr := l.File.Sync()
	_, writeErr := l.File.Write(l.unsynced)
	return errors.Join(syncErr, writeErr, l.File.Close())
}
