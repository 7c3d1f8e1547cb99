package raftstore

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// disk opens the Pebble databases of one node and reports their write errors.
type disk struct {
	fileSystem vfs.FS
	directory  string
	logger     *slog.Logger
	// fail stops the node.
	fail func(error)
}

func (d *disk) openDatabase(name string, options *pebble.Options) (*pebble.DB, error) {
	options.FS = d.fileSystem
	options.Logger = pebbleLogger{d.logger}
	options.FormatMajorVersion = pebble.FormatColumnarBlocks
	options.L0StopWritesThreshold = 100
	options.MemTableStopWritesThreshold = 4
	// Pebble retries a failed flush or compaction forever, which would leave a
	// node with a full disk running but unable to apply entries.
	options.EventListener = &pebble.EventListener{BackgroundError: func(err error) {
		d.fail(fmt.Errorf("database %q: %w", name, err))
	}}
	database, err := pebble.Open(d.fileSystem.PathJoin(d.directory, name), options)
	if err != nil {
		return nil, fmt.Errorf("open database %q in %s: %w", name, d.directory, err)
	}
	return database, nil
}

// readKey returns a copy of the value of key, or nil if the key is absent.
func readKey(reader pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := reader.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return append([]byte{}, value...), closer.Close()
}

// scanRange calls visit for every key in [lower, upper). The arguments of visit
// are valid only during the call.
func scanRange(reader pebble.Reader, lower, upper []byte, visit func(key, value []byte) error) error {
	iterator, err := reader.NewIter(&pebble.IterOptions{LowerBound: lower, UpperBound: upper})
	if err != nil {
		return err
	}
	for iterator.First(); iterator.Valid() && err == nil; iterator.Next() {
		var value []byte
		if value, err = iterator.ValueAndErr(); err == nil {
			err = visit(iterator.Key(), value)
		}
	}
	return errors.Join(err, iterator.Close())
}

// getPrefixEnd returns the first key after all keys that start with prefix,
// whose last byte must be less than 0xff.
func getPrefixEnd(prefix []byte) []byte {
	end := slices.Clone(prefix)
	end[len(end)-1]++
	return end
}

type pebbleLogger struct{ logger *slog.Logger }

func (l pebbleLogger) Infof(format string, args ...any) { l.logger.Debug(fmt.Sprintf(format, args...)) }

func (l pebbleLogger) Errorf(format string, args ...any) {
	l.logger.Error(fmt.Sprintf(format, args...))
}

// Fatalf receives the failure of a log write or fsync. It must not return,
// because Pebble would then report the write as durable.
func (l pebbleLogger) Fatalf(format string, args ...any) {
	message := fmt.Sprintf(format, args...)
	l.logger.Error("stopping after a disk error", "error", message)
	panic(message)
}
