package site

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/datadir"
)

// localPause is a pause that the settings in the store do not hold yet. It takes effect in
// memory, without the disk or the store, and marker files carry it through a restart.
type localPause struct {
	// paths has a marker in credentials_dir too, which survives the loss or rollback of data_dir.
	paths []string
	// requestCount counts the pauses, and savedCount those that the store has confirmed.
	requestCount, savedCount atomic.Uint64
	// stamp is that of the last pause that this process has requested, received or found in data_dir.
	stamp atomic.Int64
	// relayedMutex guards relayedStamp, the highest one that a coordinator has reported.
	relayedMutex sync.Mutex
	relayedStamp int64
	// fileMutex orders the marker's creation and removal. It is held across fsync.
	fileMutex sync.Mutex
	// unloggedAction is nil, or a pause whose audit row data_dir could not take. The markers then hold it, and are otherwise empty.
	unloggedAction atomic.Pointer[control.UnloggedAction]
}

func loadLocalPause(cfg *config.Site) (*localPause, error) {
	pause := &localPause{}
	pause.stamp.Store(readRecordedStamp(cfg))
	for _, directory := range []string{cfg.CredentialsDir, cfg.DataDir} {
		if directory == "" {
			continue
		}
		path := filepath.Join(directory, datadir.PauseFileName)
		if isPaused, err := durable.FileExists(path); err != nil {
			return nil, err
		} else if isPaused {
			pause.requestCount.Store(1)
			// An empty marker fails to decode, and the pause holds also if its row is unreadable.
			if action, err := datadir.ReadStateFile[control.UnloggedAction](path); err == nil {
				pause.unloggedAction.Store(&action)
			}
		}
		pause.paths = append(pause.paths, path)
	}
	return pause, nil
}

func (p *localPause) isPending() bool { return p.savedCount.Load() < p.requestCount.Load() }

// raiseStamp makes p.stamp at least stamp, and returns it.
func (p *localPause) raiseStamp(stamp int64) int64 {
	for {
		if previous := p.stamp.Load(); previous >= stamp || p.stamp.CompareAndSwap(previous, stamp) {
			return max(previous, stamp)
		}
	}
}

// applyTo pauses the site in current.
func (p *localPause) applyTo(current *control.Settings) {
	if current.Mode != control.ModeLeft {
		current.Mode = control.ModePaused
	}
	current.PauseStamp = max(current.PauseStamp+1, p.stamp.Load(), time.Now().UnixMicro()) // A marker has no stamp.
	_ = current.AddUnloggedAction(p.unloggedAction.Load())                                 // A pause needs no room for its row.
}

// syncMarker makes the marker files exist exactly if a pause is pending.
func (p *localPause) syncMarker() error {
	p.fileMutex.Lock()
	defer p.fileMutex.Unlock()
	updateMarker := durable.RemoveMarker
	if p.isPending() {
		updateMarker = durable.CreateMarker
		if action := p.unloggedAction.Load(); action != nil {
			updateMarker = func(path string) error {
				return errors.Join(durable.CreateMarker(path), datadir.WriteStateFile(path, *action))
			}
		}
	}
	// A directory whose disk is blocked must not delay the other one.
	results := make([]error, len(p.paths))
	var updates sync.WaitGroup
	for index, path := range p.paths {
		updates.Go(func() { results[index] = updateMarker(path) })
	}
	updates.Wait()
	return errors.Join(results...)
}
