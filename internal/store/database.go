package store

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"

	"tolvera.example/oncopool/internal/store/acceptor"
)

const (
	// databaseName is the subdirectory of the data directory that Pebble owns.
	databaseName      = "registers"
	defaultCacheBytes = 256 << 20
	// cacheBytesPerFilterByte sizes the header filter, which takes memory in addition to the cache.
	cacheBytesPerFilterByte = 8
	// memTableBytes also bounds the write-ahead log that a restart replays.
	memTableBytes = 32 << 20
	// maxBatchBytes is the size at which writes are committed before the next read or sync.
	maxBatchBytes = 512 << 10
)

// database implements acceptor.Storage on Pebble.
type database struct {
	pebble *pebble.DB
	logger *slog.Logger
	filter *headerFilter

	mutex sync.Mutex
	// batch collects the writes since the last commit, except those of headers.
	batch   *pebble.Batch
	journal headerJournal
}

type openMode int

const (
	createIfMissing openMode = iota
	readOnly
)

func openDatabase(settings Options, directory string, mode openMode) (*database, error) {
	cacheBytes := cmp.Or(settings.CacheBytes, defaultCacheBytes)
	d := &database{logger: settings.Logger, filter: newHeaderFilter(cacheBytes / cacheBytesPerFilterByte)}
	options := &pebble.Options{
		FS: settings.FileSystem, ReadOnly: mode == readOnly, FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 100, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		Logger:                     d,
	}
	if mode == readOnly {
		// The read returns the error too. Without a listener, Pebble would end the process.
		options.EventListener = &pebble.EventListener{DataCorruption: func(pebble.DataCorruptionInfo) {}}
	} else {
		// Pebble retries a failed flush or compaction forever, while writes stall behind it.
		options.EventListener = &pebble.EventListener{BackgroundError: d.Fail}
	}
	// A lookup searches every level above its key. Pebble does not use a filter at the last level.
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
	}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	var err error
	if d.pebble, err = pebble.Open(directory, options); err != nil {
		return nil, fmt.Errorf("open the database in %s: %w", directory, err)
	}
	d.batch = d.pebble.NewBatch()
	d.loadJournal()
	return d, nil
}

func (d *database) Get(key []byte) []byte {
	if isHeaderKey(key) {
		if !d.filter.mayContain(key) {
			return nil
		}
		d.mutex.Lock()
		value, isJournaled := d.journal.values[string(key)]
		d.mutex.Unlock()
		if isJournaled {
			return bytes.Clone(value)
		}
	} else {
		d.commit()
	}
	value, closer, err := d.pebble.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	}
	d.check(err)
	defer closer.Close()
	return bytes.Clone(value)
}

func (d *database) Apply(writes []acceptor.Write) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, write := range writes {
		switch {
		case isHeaderKey(write.Key):
			d.filter.add(write.Key)
			d.journalHeader(write)
		case write.Value == nil:
			d.check(d.batch.Delete(write.Key, nil))
		default:
			d.check(d.batch.Set(write.Key, write.Value, nil))
		}
	}
	if d.journal.writeCount >= maxJournaledHeaderCount {
		d.mergeJournal()
	} else if d.batch.Len() >= maxBatchBytes {
		d.commitBatch()
	}
}

// commit passes every completed Apply to Pebble, without an fsync.
func (d *database) commit() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.commitBatch()
}

// commitBatch is commit for a caller that holds the mutex.
func (d *database) commitBatch() {
	if d.appendJournal(); !d.batch.Empty() {
		d.check(d.batch.Commit(pebble.NoSync))
		d.batch.Reset()
	}
}

func (d *database) Scan(lower, upper []byte, visit func(key, value []byte) bool) {
	d.iterate(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}, func(iterator *pebble.Iterator) {
		for isValid := iterator.First(); isValid; {
			isValid = visit(iterator.Key(), iterator.Value()) && iterator.Next()
		}
	})
}

func (d *database) GetLastKey(lower, upper []byte) (key []byte) {
	d.iterate(&pebble.IterOptions{LowerBound: lower, UpperBound: upper}, func(iterator *pebble.Iterator) {
		if iterator.Last() {
			key = bytes.Clone(iterator.Key())
		}
	})
	return key
}

func (d *database) iterate(options *pebble.IterOptions, use func(*pebble.Iterator)) {
	hasHeaders := bytes.Compare(options.LowerBound, []byte{acceptor.PrefixHeader + 1}) < 0 &&
		(options.UpperBound == nil || bytes.Compare(options.UpperBound, []byte{acceptor.PrefixHeader}) > 0)
	d.mutex.Lock()
	if hasHeaders {
		d.mergeJournal()
	}
	d.commitBatch()
	d.mutex.Unlock()
	iterator, err := d.pebble.NewIter(options)
	d.check(err)
	use(iterator)
	d.check(iterator.Close())
}

// sync makes every completed Apply durable.
func (d *database) sync() {
	d.commit()
	d.check(d.pebble.LogData(nil, pebble.Sync))
}

func (d *database) close() error {
	d.filter.stopLoading()
	d.commit()
	return d.pebble.Close()
}

func (d *database) check(err error) {
	if err != nil {
		d.Fail(err)
	}
}

// Fail ends the process. After a failed write or fsync the state of the disk is unknown,
// and the next start is a recovery that repairs it from the peers.
func (d *database) Fail(cause error) {
	d.logger.Error("stopping because the disk failed", "error", cause)
	os.Exit(1)
}

// Infof, Errorf and Fatalf implement pebble.Logger.
func (d *database) Infof(format string, arguments ...any) {
	d.logger.Debug(fmt.Sprintf(format, arguments...))
}

func (d *database) Errorf(format string, arguments ...any) {
	d.logger.Error(fmt.Sprintf(format, arguments...))
}

func (d *database) Fatalf(format string, arguments ...any) {
	d.Fail(fmt.Errorf(format, arguments...))
}
