package audit

import (
	"encoding/binary"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/platform/varint"
)

// First releases are rows of the ledger, whose files cannot show that one of them was removed,
// truncated or replaced by an older copy. The log therefore holds a digest of each ledger frame.

const causeMissingReleases = "a file of the ledger is damaged or was removed; only release rows are missing"

// DigestFrame returns the digest of a ledger frame.
func DigestFrame(frame []byte) uint64 { return xxhash.Sum64(frame) }

// RecordLedgerFrame records that a ledger frame, whose write began at start, is durable. The record is staged with the next
// one, which saves a write per commit. It is no row, and the gap of a kill that loses it covers the frame's time anyway.
func (l *Log) RecordLedgerFrame(start, now time.Time, digest uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.beginRecord(now)
	l.buffer = binary.BigEndian.AppendUint64(append(l.buffer, tagLedgerFrame), digest)
	l.buffer = binary.AppendVarint(l.buffer, now.Sub(start).Milliseconds())
	l.lastMillis = -1 // A record of the next frame must not depend on a time that was never staged.
}

// RecordLedgerStart records the sum of the digests of the frames that a starting process found.
// It covers the frames that are older than every tagLedgerFrame in the log.
func (l *Log) RecordLedgerStart(now time.Time, digestSum uint64) {
	l.addRecord(now, binary.BigEndian.AppendUint64([]byte{tagLedgerStart}, digestSum))
}

// LedgerIndex tells ReadLog what the ledger holds.
type LedgerIndex struct {
	// createdAt precedes the read of the ledger, which can lack a later frame.
	createdAt time.Time
	// digests holds the digest of each frame, their running sums, and the digest of each release id.
	digests   map[uint64]struct{}
	digestSum uint64
}

// NewLedgerIndex returns the index of an empty ledger. The caller reads the ledger afterwards.
func NewLedgerIndex() *LedgerIndex {
	return &LedgerIndex{createdAt: time.Now().Truncate(time.Millisecond), digests: map[uint64]struct{}{0: {}}}
}

// AddFrame adds the ledger's next frame.
func (x *LedgerIndex) AddFrame(frame []byte) {
	digest := DigestFrame(frame)
	x.digestSum += digest
	x.digests[digest], x.digests[x.digestSum] = struct{}{}, struct{}{}
}

// AddRelease adds a first release.
func (x *LedgerIndex) AddRelease(id [16]byte) { x.digests[xxhash.Sum64(id[:])] = struct{}{} }

// lacksDigest reports whether the ledger has lost what it held at recordTime. A nil index lacks nothing.
func (x *LedgerIndex) lacksDigest(recordTime time.Time, digest uint64) bool {
	if x == nil {
		return false
	}
	_, isPresent := x.digests[digest]
	return !isPresent && recordTime.Before(x.createdAt)
}

// ledgerGapDetector derives one KindGap event from each run of missing ledger frames.
type ledgerGapDetector struct {
	index *LedgerIndex
	// hasDigest is set from the log's first tagLedgerFrame or tagLedgerStart.
	hasDigest    bool
	isOpen       bool
	missingSince time.Time
}

// checkReplay finds a lost release in a log from before the digests.
func (d *ledgerGapDetector) checkReplay(replay *Event) {
	d.isOpen = d.isOpen || !d.hasDigest && d.index.lacksDigest(replay.Time, xxhash.Sum64(replay.ID[:]))
}

func (d *ledgerGapDetector) checkStart(now time.Time, reader *varint.Reader, visit func(*Event) error) error {
	if d.index.lacksDigest(now, readDigest(reader)) && !d.hasDigest {
		d.isOpen = true
	}
	d.hasDigest = true
	return d.closeGap(now, visit)
}

func (d *ledgerGapDetector) checkFrame(now time.Time, reader *varint.Reader, visit func(*Event) error) error {
	digest, writeDuration := readDigest(reader), time.Duration(reader.ReadInt())*time.Millisecond
	d.hasDigest = true
	if !d.index.lacksDigest(now, digest) {
		return d.closeGap(now, visit)
	}
	if !d.isOpen {
		d.isOpen, d.missingSince = true, now.Add(-writeDuration-gapMargin)
	}
	return nil
}

func (d *ledgerGapDetector) closeGap(now time.Time, visit func(*Event) error) error {
	if !d.isOpen {
		return nil
	}
	d.isOpen = false
	return visit(&Event{Kind: KindGap, Request: Request{Time: now}, Action: causeMissingReleases, MissingSince: d.missingSince})
}

func readDigest(reader *varint.Reader) uint64 {
	var digest [8]byte
	copy(digest[:], reader.ReadFixed(8))
	return binary.BigEndian.Uint64(digest[:])
}
