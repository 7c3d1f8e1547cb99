package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"strings"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/sequence"
)

const (
	// databaseName is the subdirectory of the data directory that Pebble owns.
	databaseName      = "registers"
	tableSuffix       = ".sst"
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
	pebble        *pebble.DB
	logger        *slog.Logger
	filter        *headerFilter
	fileSystem    vfs.FS
	directory     string
	readerOptions sstable.ReaderOptions
	// damage is canceled by markDamaged, with the first corruption that is found as its cause.
	damage      context.Context
	markDamaged context.CancelCauseFunc

	mutex sync.Mutex
	// batch collects the writes since the last commit, except those of headers.
	batch   *pebble.Batch
	journal headerJournal
	// batchNumber is that of the last commit.
	batchNumber uint64
}

type openMode int

const (
	createIfMissing openMode = iota
	readOnly
)

// openDatabase returns an *acceptor.CorruptionError if the files cannot be opened without a gap in their writes.
func openDatabase(settings Options, directory string, mode openMode) (*database, error) {
	cacheBytes := cmp.Or(settings.CacheBytes, defaultCacheBytes)
	d := &database{logger: settings.Logger, fileSystem: settings.FileSystem, directory: directory, filter: newHeaderFilter(cacheBytes / cacheBytesPerFilterByte)}
	d.damage, d.markDamaged = context.WithCancelCause(context.Background())
	options := &pebble.Options{
		FS: settings.FileSystem, ReadOnly: mode == readOnly, FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize: cacheBytes, MemTableSize: memTableBytes, MemTableStopWritesThreshold: 4,
		L0StopWritesThreshold: 100, LBaseMaxBytes: 256 << 20,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 3 },
		Logger:                     d,
	}
	options.EventListener = &pebble.EventListener{
		// Without this listener, Pebble would end the process.
		DataCorruption: func(info pebble.DataCorruptionInfo) { d.markDamaged(info.Details) },
		// Pebble retries a failed flush or compaction forever, while writes stall behind it.
		BackgroundError: func(err error) {
			if !isCorruption(err) {
				d.exit(err)
			}
			d.markDamaged(err)
		},
	}
	// A lookup searches every level above its key. Pebble does not use a filter at the last level.
	for index := range options.Levels {
		options.Levels[index].FilterPolicy = bloom.FilterPolicy(10)
	}
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.EnsureDefaults()
	d.readerOptions = options.MakeReaderOptions()
	var err error
	if d.pebble, err = pebble.Open(directory, options); isCausedByFiles(err) {
		err = &acceptor.CorruptionError{Cause: err}
	} else if err == nil {
		d.batch = d.pebble.NewBatch()
		if err = acceptor.CatchCorruption(func() error { return d.load(mode) }); err != nil {
			err = errors.Join(err, d.pebble.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open the database in %s: %w", directory, err)
	}
	return d, nil
}

func (d *database) load(mode openMode) (err error) {
	if d.batchNumber, err = sequence.FindLast(d); err != nil {
		return err
	}
	d.loadJournal()
	if d.batchNumber == 0 && mode != readOnly {
		// The flush puts the first number behind the unnumbered writes in the MANIFEST, so that it cannot outlive them.
		d.commitNumberedBatch()
		return d.pebble.Flush()
	}
	return nil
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
		if isHeaderKey(write.Key) {
			d.filter.add(write.Key)
			d.journalHeader(write)
		} else {
			d.addToBatch(write)
		}
	}
	if d.journal.writeCount >= maxJournaledHeaderCount {
		d.mergeJournal()
	} else if d.batch.Len() >= maxBatchBytes {
		d.commitBatch()
	}
}

// addToBatch adds write to the next commit. The caller holds the mutex.
func (d *database) addToBatch(write acceptor.Write) {
	if write.Value == nil {
		d.check(d.batch.Delete(write.Key, nil))
	} else {
		d.check(d.batch.Set(write.Key, write.Value, nil))
	}
}

// commit passes every completed Apply to Pebble, without an fsync. It returns the number of the last batch.
func (d *database) commit() uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.commitBatch()
	return d.batchNumber
}

// commitBatch is commit for a caller that holds the mutex.
func (d *database) commitBatch() {
	d.appendJournal()
	if !d.batch.Empty() {
		d.commitNumberedBatch()
	}
}

func (d *database) commitNumberedBatch() {
	d.batchNumber++
	for _, write := range sequence.ListWrites(d.batchNumber) {
		d.addToBatch(write)
	}
	d.check(d.batch.Commit(pebble.NoSync))
	d.batch.Reset()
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
		d.storeHeaders()
	}
	d.commitBatch()
	d.mutex.Unlock()
	iterator, err := d.pebble.NewIter(options)
	d.check(err)
	defer func() { d.check(iterator.Close()) }()
	use(iterator)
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
	if isCorruption(err) {
		d.ReportCorruption(err)
	} else if err != nil {
		d.exit(err)
	}
}

// ReportCorruption implements acceptor.Storage.
func (d *database) ReportCorruption(cause error) {
	d.markDamaged(cause)
	panic(&acceptor.CorruptionError{Cause: cause})
}

// isCausedByFiles reports whether an error of pebble.Open is about a missing file or a file's content. Pebble marks only some of
// those as corruption. An empty directory would not help against a refusal of the operating system, a lock or a later format.
func isCausedByFiles(err error) bool {
	if err == nil {
		return false
	}
	if _, isSystemError := errors.AsType[syscall.Errno](err); isSystemError {
		return errors.Is(err, fs.ErrNotExist)
	}
	return !errors.Is(err, pebble.ErrDBDoesNotExist) && !strings.Contains(err.Error(), "lock held") && !strings.Contains(err.Error(), "unknown format major version")
}

func isCorruption(err error) bool { return err != nil && pebble.IsCorruptionError(err) }

// exit ends the process. After a failed write or fsync the state of the disk is unknown,
// and the next start is a recovery that repairs it from the peers.
func (d *database) exit(cause error) {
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
	d.exit(fmt.Errorf(format, arguments...))
}
