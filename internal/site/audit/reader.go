package audit

import (
	"encoding/binary"
	"path/filepath"
	"time"

	"tolvera.example/oncopool/internal/platform/varint"
	"tolvera.example/oncopool/internal/site/segment"
)

// ReadLog calls visit for each event that a Log recorded in directory, and for each gap, oldest
// first. isCurrent says that a running site has recorded its epoch there; otherwise the disk
// may be old, and a gap extends to the present. Unless ledger is nil, what it lacks is a gap too.
// It returns the paths of segments with a damaged end.
func ReadLog(directory string, isCurrent bool, ledger *LedgerIndex, visit func(*Event) error) (damagedPaths []string, err error) {
	// The staging file is read first: a frame leaves it only after it is in a segment.
	stagedFrames, err := readStagedFrames(filepath.Join(directory, StagingFileName))
	if err != nil {
		return nil, err
	}
	parser := newLogParser(visit)
	parser.ledgerGaps.index = ledger
	if damagedPaths, err = segment.Read(directory, parser.parseFrame); err != nil {
		return nil, err
	}
	for _, frame := range stagedFrames {
		if err := parser.parseFrame(frame); err != nil {
			return nil, err
		}
	}
	if !isCurrent {
		parser.gaps.openGap(causeUnverified)
	} else if !parser.gaps.isRunOpen {
		parser.gaps.openGap(causeMissingFrames)
	}
	if err := parser.ledgerGaps.closeGap(time.Now(), visit); err != nil {
		return nil, err
	}
	return damagedPaths, parser.gaps.closeGap(time.Now(), visit)
}

type logParser struct {
	visit      func(*Event) error
	event      Event // reused for each visit
	gaps       gapDetector
	ledgerGaps ledgerGapDetector

	runID             uint64
	nextSequenceByRun map[uint64]uint64

	// hasDictionaries is false from a missing frame to the next tagReset.
	hasDictionaries bool
	time            time.Time
	requesters      []string
	releases        []Release
}

func newLogParser(visit func(*Event) error) *logParser {
	return &logParser{visit: visit, nextSequenceByRun: map[uint64]uint64{}}
}

func (p *logParser) parseFrame(frame []byte) error {
	if len(frame) <= frameHeaderSize {
		return varint.ErrMalformed
	}
	runID, sequence, records := binary.BigEndian.Uint64(frame), binary.BigEndian.Uint64(frame[8:]), frame[frameHeaderSize:]
	switch expectedSequence := p.nextSequenceByRun[runID]; {
	case sequence < expectedSequence: // the staged copy of a frame that was read
		return nil
	case sequence > expectedSequence:
		p.gaps.openGap(causeMissingFrames)
		p.hasDictionaries = false
	}
	p.nextSequenceByRun[runID] = sequence + 1
	if runID != p.runID {
		p.gaps.beginRun()
		p.runID, p.hasDictionaries = runID, false
	}
	if !p.hasDictionaries && records[0] != tagReset {
		return nil
	}
	reader := varint.NewReader(records)
	for reader.Len() > 0 {
		if err := p.parseRecord(&reader); err != nil || !p.hasDictionaries {
			return err
		}
	}
	return reader.Finish()
}

func (p *logParser) parseRecord(reader *varint.Reader) error {
	event := &p.event
	*event = Event{Request: Request{Time: p.time}}
	var err error
	switch reader.ReadUint() {
	case tagReset:
		p.hasDictionaries, p.requesters, p.releases = true, nil, nil
	case tagTime:
		p.time = time.UnixMilli(reader.ReadInt())
	case tagRequester:
		p.requesters = append(p.requesters, string(reader.ReadBytes()))
	case tagRelease:
		p.releases = append(p.releases, readRelease(reader))
	case tagReplay:
		requesterIndex, releaseIndex := reader.ReadUint(), reader.ReadUint()
		if requesterIndex >= uint64(len(p.requesters)) || releaseIndex >= uint64(len(p.releases)) {
			// A copy of a running log can hold part of one staged frame, and then the next.
			p.gaps.openGap(causeMissingFrames)
			p.hasDictionaries = false
			return nil
		}
		event.Kind, event.QueryHash = KindReplay, readHash(reader)
		event.Requester, event.Release = p.requesters[requesterIndex], p.releases[releaseIndex]
		p.ledgerGaps.checkReplay(event)
		err = p.gaps.closeGap(p.time, p.visit)
	case tagAction:
		event.Kind, event.Action = KindAction, string(reader.ReadBytes())
	case tagAttributedAction:
		event.Kind, event.Requester, event.Action = KindAction, string(reader.ReadBytes()), string(reader.ReadBytes())
	case tagLedgerFrame:
		err = p.ledgerGaps.checkFrame(p.time, reader, p.visit)
	case tagLedgerStart:
		err = p.ledgerGaps.checkStart(p.time, reader, p.visit)
	case tagAcquiredEpoch:
		p.gaps.checkEpoch(p.time, reader.ReadUint())
		err = p.gaps.closeGap(p.time, p.visit)
	case tagRaisedEpoch:
		p.gaps.epoch = reader.ReadUint()
	case tagRestore:
		p.gaps.cause = causeRestore
	case tagAttributedRestore:
		p.gaps.cause = causeRestore + " by " + string(reader.ReadBytes())
	case tagSuspectedResume:
		if !p.gaps.acquireTime.IsZero() { // before that, the epoch reveals a resume
			event.Kind = KindSuspectedResume
			p.gaps.openInterruption(p.time)
		}
	case tagRefusal:
		event.Kind, event.QueryHash = KindRefusal, readHash(reader)
	case tagSwitch:
		event.Kind = KindSwitch
	case tagClose:
		p.gaps.isRunOpen = false
	default:
		return varint.ErrMalformed
	}
	if err != nil || event.Kind == "" || getReadError(reader) != nil {
		return err
	}
	return p.visit(event)
}
