package storeclient

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"tolvera.example/oncopool/internal/platform/durable"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// WatermarkFileName is the name of the file of KeepWatermark.
const WatermarkFileName = "store-watermark.json"

const (
	watermarkFormatVersion = 1
	// chosenFileSuffix names a file beside the watermark with the result of reporter.encodeOwnWrite. It is separate, because
	// each budget reservation through a relay changes it, and the watermark has a register for each site.
	chosenFileSuffix = ".chosen"
	// watermarkInterval is how far the file can lag. It also bounds the waits for the store and for the disk at the end.
	watermarkInterval = time.Second
	watchTimeout      = 5 * time.Second
)

// watermark is what the rollbackGuard knows, on disk. It shows a rollback of every store node that occurs while the client is stopped.
type watermark struct {
	Version        int    `json:"version"`
	RestoreVersion uint64 `json:"restore_version"`
	// LatestKey is empty if the client has saved no value.
	LatestKey    []byte                              `json:"latest_key,omitempty"`
	LatestDigest []byte                              `json:"latest_digest,omitempty"`
	Registers    map[string]proposer.RegisterVersion `json:"registers"`
	Witness      witness                             `json:"witness"`
}

func computeDigest(value kv.Value) []byte {
	hash := sha256.New()
	hash.Write(value.Body)
	for _, chunk := range value.Chunks {
		hash.Write(chunk)
	}
	return hash.Sum(nil)
}

// stateFile is a file that is written only when its content changes.
type stateFile struct {
	path      string
	logger    *slog.Logger
	saved     []byte
	hasFailed bool
}

// watermarkFile holds the files of one run of a client.
type watermarkFile struct {
	main, chosen stateFile
	// previous is the content at the start, or zero.
	previous watermark
	// encoded is the last result of encodeWatermark. encodedDirectory has its registers, and encodedHead the other fields.
	encoded, encodedHead []byte
	encodedDirectory     *kv.Directory
}

// openWatermark makes SyncDirectory compare the store with the file at path before it first returns.
func (c *Client) openWatermark(path string, logger *slog.Logger) *watermarkFile {
	file := &watermarkFile{main: stateFile{path: path, logger: logger}, chosen: stateFile{path: path + chosenFileSuffix, logger: logger}}
	if err := durable.ReadJSON(path, watermarkFormatVersion, &file.previous); err == nil {
		c.unverifiedWatermark.Store(&file.previous)
		file.chosen.saved, _ = os.ReadFile(file.chosen.path) // It is absent before the first write.
	} else if file.previous = (watermark{}); !errors.Is(err, fs.ErrNotExist) {
		logger.Warn("a rollback of the store since the last run can go unnoticed", "error", err)
	}
	c.reporter.loadOwnWrite(file.chosen.saved, file.previous.RestoreVersion)
	c.guard.mutex.Lock()
	defer c.guard.mutex.Unlock()
	c.guard.witness.Key = cmp.Or(file.previous.Witness.Key, fmt.Sprintf("%s%x", witnessKeyPrefix, protocol.NewRandomID()))
	return file
}

// save writes nothing if encoded, the result of encodeWatermark, is nil.
func (f *watermarkFile) save(encoded, ownWrite []byte) {
	if encoded != nil {
		f.chosen.save(ownWrite)
		f.main.save(encoded)
	}
}

// save writes data unless it is nil or the file holds it.
func (f *stateFile) save(data []byte) {
	if data == nil || bytes.Equal(data, f.saved) {
		return
	}
	err := durable.WriteFile(f.path, data, 0o600)
	if err == nil {
		f.saved = data
	} else if !f.hasFailed {
		f.logger.Warn("a rollback of the store before the next run can go unnoticed", "error", err)
	}
	f.hasFailed = err != nil
}

// KeepWatermark compares the store with the file at path before SyncDirectory first returns, and keeps that file current
// until stop is called. A store that lacks any of it is reported through kv.RestoreKey. It must precede the client's first use.
func (c *Client) KeepWatermark(path string, logger *slog.Logger) (stop func()) {
	file := c.openWatermark(path, logger)
	stopping, stopped := make(chan struct{}), make(chan struct{})
	go func() {
		defer close(stopped)
		var witnessed *kv.Directory
		for ticks, isStopping := time.Tick(watermarkInterval), false; !isStopping; {
			select {
			case <-ticks:
			case <-stopping:
				isStopping = true
			}
			if directory := c.guard.getDirectory(); directory != witnessed {
				ctx, cancel := context.WithTimeout(c.ctx, watermarkInterval)
				if c.guard.advanceWitness(ctx) == nil {
					witnessed = directory
				}
				cancel()
			}
			file.save(c.guard.encodeWatermark(file), c.reporter.encodeOwnWrite())
		}
	}()
	return func() {
		close(stopping)
		select {
		case <-stopped:
		case <-time.After(2 * watermarkInterval):
		}
	}
}

// WatchForRollback is KeepWatermark for a client that saves no values. It writes its witness every second, so that it notices the
// loss of any client's writes. It returns once ctx is done, a rollback is known or the store has failed for watchTimeout,
// and writes the file only then. A rollback may not have been reported by that time, so the caller repeats it with a new client.
func (c *Client) WatchForRollback(ctx context.Context, path string, logger *slog.Logger) {
	file := c.openWatermark(path, logger)
	var latest []byte
	defer func() { file.save(latest, c.reporter.encodeOwnWrite()) }()
	for ticks := time.Tick(watermarkInterval); ; {
		roundContext, cancel := context.WithTimeout(ctx, watchTimeout)
		_, err := c.SyncDirectory(roundContext)
		if err == nil {
			err = c.guard.advanceWitness(roundContext)
		}
		cancel()
		if err != nil {
			return
		}
		if data := c.guard.encodeWatermark(file); data != nil {
			latest = data
		}
		select {
		case <-ticks:
		case <-ctx.Done():
			return
		}
	}
}

func (g *rollbackGuard) getDirectory() *kv.Directory {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.directory
}

// getWatermark returns what this run knows, without the registers. directory is nil before the first one and after a rollback.
func (g *rollbackGuard) getWatermark() (current watermark, directory *kv.Directory) {
	g.mutex.Lock()
	directory, restoreVersion, key, value, hasWrite, err := g.directory, g.restoreVersion, g.latestKey, g.latestValue, g.hasWrite, g.err
	currentWitness := g.witness
	g.mutex.Unlock()
	if directory == nil || err != nil {
		return current, nil
	}
	current = watermark{Version: watermarkFormatVersion, RestoreVersion: restoreVersion, Registers: map[string]proposer.RegisterVersion{}, Witness: currentWitness}
	if hasWrite {
		current.LatestKey, current.LatestDigest = []byte(key), computeDigest(value)
	}
	return current, directory
}

// encodeWatermark returns nil before the first directory and after a rollback. It keeps the value and the witness in file.previous until there are later ones.
func (g *rollbackGuard) encodeWatermark(file *watermarkFile) []byte {
	previous := &file.previous
	current, directory := g.getWatermark()
	if directory == nil {
		return nil
	}
	if current.Witness.Version == 0 && previous.RestoreVersion == current.RestoreVersion {
		current.Witness.Version = previous.Witness.Version
	}
	if current.LatestKey == nil && previous.RestoreVersion == current.RestoreVersion {
		current.LatestKey, current.LatestDigest = previous.LatestKey, previous.LatestDigest
	}
	// There is a register for each site, and an idle client changes nothing.
	head, _ := json.Marshal(current) // The type has nothing that fails.
	if directory == file.encodedDirectory && bytes.Equal(head, file.encodedHead) {
		return file.encoded
	}
	for name, register := range directory.Registers {
		current.Registers[name] = proposer.NewRegisterVersion(register.Version, register.Data)
	}
	file.encoded, _ = json.Marshal(current)
	file.encodedHead, file.encodedDirectory = head, directory
	return file.encoded
}

// verifyWatermark raises kv.RestoreKey if the store has lost a part of expected and does not know it. Concurrent calls raise it once.
func (c *Client) verifyWatermark(ctx context.Context, expected *watermark) (isLost bool, err error) {
	directory, _, err := c.directory.sync(ctx)
	if err != nil || directory.Registers[kv.RestoreKey].Version > expected.RestoreVersion {
		return false, err
	}
	if isLost, err = c.isWitnessLost(ctx, expected.Witness); err != nil {
		return false, err
	}
	for name, version := range expected.Registers {
		register := directory.Registers[name]
		isLost = isLost || !proposer.NewRegisterVersion(register.Version, register.Data).Covers(name, version)
	}
	if !isLost && len(expected.LatestKey) > 0 {
		saved, err := convertValue(c.run(ctx, proposer.NewRead(protocol.NewKey(protocol.SpaceValue, string(expected.LatestKey)), c.newOptions())))
		if err != nil && !errors.Is(err, kv.ErrNotFound) {
			return false, err
		}
		isLost = err != nil || !bytes.Equal(computeDigest(saved), expected.LatestDigest)
	}
	if !isLost {
		return false, nil
	}
	return true, c.run(ctx, proposer.NewPublish(kv.RestoreKey, expected.RestoreVersion+1, c.newOptions())).Err
}
