package site

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/datadir"
)

// localPause is a pause that the settings in the store do not hold yet. It takes effect in
// memory, without the disk or the store, and an empty marker file carries it through a restart.
type localPause struct {
	path string
	// requestCount counts the pauses, and savedCount those that the store has confirmed.
	requestCount, savedCount atomic.Uint64
	// fileMutex orders the marker's creation and removal. It is held across fsync.
	fileMutex sync.Mutex
}

// loadLocalPause takes a marker that cannot be examined for one that exists.
func loadLocalPause(dataDirectory string) *localPause {
	pause := &localPause{path: filepath.Join(dataDirectory, datadir.PauseFileName)}
	if _, err := os.Stat(pause.path); !errors.Is(err, fs.ErrNotExist) {
		pause.requestCount.Store(1)
	}
	return pause
}

func (p *localPause) isPending() bool { return p.savedCount.Load() < p.requestCount.Load() }

// syncMarker makes the marker file exist exactly if a pause is pending.
func (p *localPause) syncMarker() error {
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	var err error
	if p.isPending() {
		// No rename: the file must outlive the process even if the fsync never returns.
		err = os.WriteFile(p.path, nil, 0o600)
	} else {
		err = os.RemoveAll(p.path)
	}
	return errors.Join(err, durable.SyncPath(filepath.Dir(p.path)))
}
