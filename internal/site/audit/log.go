package audit

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/site/segment"
)

const (
	// A frame starts with its Log's random run id and a sequence number, each a big-endian uint64.
	frameHeaderSize = 16
	// maxBufferSize leaves room in a slot for the last replay's definitions, and for records of other kinds.
	maxBufferSize = slotSize - 64<<10
)

// Record tags. A replay refers by index to a requester and a release that were
// defined since the last tagReset, and takes the time of the last tagTime. It is
// about 20 bytes long, of which 16 are the query hash.
const (
	tagReset = iota
	tagTime
	tagRequester
	tagRelease
	tagReplay
	tagAction
	tagAcquiredEpoch
	tagRaisedEpoch
	tagRestore
	tagClose
	tagAttributedAction // replaces tagAction, which names nobody
	tagLedgerFrame
	tagLedgerStart
	tagAttributedRestore // replaces tagRestore
	tagSuspectedResume
	tagRefusal
	tagSwitch
)

// Reference is where a caller keeps a release's index in one Log's dictionary, and the
// dictionary's generation. It saves a lookup per replay. The zero value refers to nothing.
type Reference [8]byte

// Replay is the sending of a packet whose first release is durable.
type Replay struct {
	QueryHash [16]byte
	Requester []byte
	Reference *Reference
}

// Log collects records into frames. It mirrors each record to the staging file
// at once, and writes and syncs the frames behind the replies.
type Log struct {
	runID       uint64
	stagingPath string

	flushMutex  sync.Mutex // guards the next four fields; taken before mutex
	writer      segmentWriter
	unsynced    [][]byte
	spareBuffer []byte
	isRotateDue bool

	mutex        sync.Mutex
	buffer       []byte // the frame with the number sequence, or empty
	sequence     uint64
	staging      *staging // nil exactly while stagingErr is set
	stagingErr   error
	writeErr     error
	segmentSize  int
	generation   uint32
	releaseCount uint32
	requesters   requesterDictionary
	lastMillis   int64
	timer        *time.Timer
	syncDelay    time.Duration
	// flushStart is zero unless a Flush is in progress.
	flushStart time.Time
	// replayRecords is a buffer of RecordReplays.
	replayRecords []byte
}

// OpenLog starts a segment in directory, and moves the previous process's staged
// records into it. If the disk is full, GetError reports that until a retry succeeds.
func OpenLog(directory string) (*Log, error) {
	stagingPath := filepath.Join(directory, StagingFileName)
	stagedFrames, err := readStagedFrames(stagingPath)
	if err != nil {
		return nil, err
	}
	writer, err := segment.Create(directory)
	if err != nil {
		return nil, err
	}
	return newLog(writer, stagingPath, stagedFrames), nil
}

func newLog(writer segmentWriter, stagingPath string, stagedFrames [][]byte) *Log {
	log := &Log{runID: rand.Uint64(), stagingPath: stagingPath, writer: writer, unsynced: stagedFrames, stagingErr: errNotOpen, syncDelay: minSyncDelay}
	log.mutex.Lock() // the timer may fire before it is assigned
	log.timer = time.AfterFunc(minSyncDelay, func() { _ = log.Flush() })
	log.mutex.Unlock()
	_ = log.Flush() // GetError reports a failure
	return log
}

// RecordReplays returns how many of the first replays have a record that would survive the process. The packets of the
// others must not be sent, because the log cannot be written. It calls getRelease for each replay whose Reference is outdated.
func (l *Log) RecordReplays(now time.Time, replays []Replay, getRelease func(index int) Release) (recordedCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(replays) == 0 || l.writeErr != nil || l.stagingErr != nil || len(l.buffer) >= maxBufferSize {
		return 0
	}
	l.beginRecord(now)
	l.requesters.prefetch(replays)
	// The replay records follow all definitions, so that a failure can remove them and keep the dictionaries valid.
	buffer, records := l.buffer, l.replayRecords[:0]
	for ; recordedCount < len(replays) && len(buffer)+len(records) < maxBufferSize; recordedCount++ {
		replay := &replays[recordedCount]
		requesterIndex, isNew := l.requesters.findOrAdd(replay.Requester)
		if isNew {
			buffer = varint.AppendBytes(append(buffer, tagRequester), replay.Requester)
		}
		generation, index := replay.Reference[:4], replay.Reference[4:]
		if binary.LittleEndian.Uint32(generation) != l.generation {
			binary.LittleEndian.PutUint32(generation, l.generation)
			binary.LittleEndian.PutUint32(index, l.releaseCount)
			l.releaseCount++
			release := getRelease(recordedCount)
			buffer = appendRelease(append(buffer, tagRelease), &release)
		}
		records = binary.AppendUvarint(append(records, tagReplay), uint64(requesterIndex))
		records = append(binary.AppendUvarint(records, uint64(binary.LittleEndian.Uint32(index))), replay.QueryHash[:]...)
	}
	buffer = append(buffer, records...)
	l.buffer, l.replayRecords = buffer, records
	l.stageBuffer()
	if l.stagingErr != nil {
		l.buffer = buffer[:len(buffer)-len(records)]
		return 0
	}
	return recordedCount
}

// RecordAction records an action of the privacy officer, who is actor. It is durable after the next Flush.
func (l *Log) RecordAction(now time.Time, actor, action string) {
	l.addRecord(now, varint.AppendBytes(varint.AppendBytes([]byte{tagAttributedAction}, actor), action))
}

// RecordRefusal records that the site refused a request of the query. It drops the record while the log has no room for a replay.
func (l *Log) RecordRefusal(now time.Time, queryHash [16]byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if len(l.buffer) < maxBufferSize {
		l.addRecordLocked(now, append([]byte{tagRefusal}, queryHash[:]...))
	}
}

// RecordSwitch records that the site began to serve another version, mode or definition.
func (l *Log) RecordSwitch(now time.Time) { l.addRecord(now, []byte{tagSwitch}) }

// RecordRestore records that actor restored the log from a backup.
func (l *Log) RecordRestore(now time.Time, actor string) {
	l.addRecord(now, varint.AppendBytes([]byte{tagAttributedRestore}, actor))
}

// RecordSuspectedResume records that the process cannot exclude a resume from a memory snapshot that was taken after contactTime.
func (l *Log) RecordSuspectedResume(contactTime time.Time) {
	l.addRecord(contactTime, []byte{tagSuspectedResume})
}

// RecordAcquiredEpoch records the ledger's epoch after an Acquire. Each Acquire adds 1 to it
// in the store, so a reader can tell whether the log holds the previous process's records.
func (l *Log) RecordAcquiredEpoch(now time.Time, epoch uint64) {
	l.addRecord(now, binary.AppendUvarint([]byte{tagAcquiredEpoch}, epoch))
}

// RecordRaisedEpoch records the ledger's epoch after a RaiseEpoch, which loses no record.
func (l *Log) RecordRaisedEpoch(now time.Time, epoch uint64) {
	l.addRecord(now, binary.AppendUvarint([]byte{tagRaisedEpoch}, epoch))
}

func (l *Log) addRecord(now time.Time, record []byte) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.addRecordLocked(now, record)
}

func (l *Log) addRecordLocked(now time.Time, record []byte) {
	l.beginRecord(now)
	l.buffer = append(l.buffer, record...)
	l.stageBuffer()
}

func (l *Log) beginRecord(now time.Time) {
	if len(l.buffer) == 0 {
		l.beginFrame()
	}
	if millis := now.UnixMilli(); millis != l.lastMillis {
		l.lastMillis = millis
		l.buffer = binary.AppendVarint(append(l.buffer, tagTime), millis)
	}
}

func (l *Log) beginFrame() {
	l.scheduleFlush()
	l.buffer = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(l.buffer, l.runID), l.sequence)
	if l.segmentSize == 0 {
		l.generation++
		l.releaseCount, l.lastMillis, l.requesters = 0, -1, newRequesterDictionary()
		l.buffer = append(l.buffer, tagReset)
	}
}

// stageBuffer sets stagingErr if it fails. The next Flush then creates the file again.
func (l *Log) stageBuffer() {
	if l.staging == nil {
		return
	}
	if err := l.staging.mirrorFrame(l.sequence, l.buffer); err != nil {
		l.closeStaging(fmt.Errorf("write the audit log's staging file: %w", err))
	}
}

func (l *Log) closeStaging(cause error) {
	if l.staging != nil {
		l.staging, l.stagingErr = nil, errors.Join(cause, l.staging.file.Close())
	}
}

// GetError returns the write error that currently blocks the log, or nil. It also reports
// a Flush that does not return, during which replays continue until the staging file is full.
func (l *Log) GetError() error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if !l.flushStart.IsZero() && time.Since(l.flushStart) >= flushTimeout {
		return errFlushTimeout
	}
	return cmp.Or(l.writeErr, l.stagingErr)
}
