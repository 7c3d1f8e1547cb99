// Package audit records what a site released, to whom and for which query.
//
// A first release is recorded by the ledger, in the same fsync as its charge.
// Replays and the privacy officer's actions are recorded by Log.
package audit

import (
	"encoding/binary"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/varint"
)

// Kind classifies an Event.
type Kind string

// The kinds of Event.
const (
	KindRelease Kind = "release"
	KindReplay  Kind = "replay"
	KindAction  Kind = "officer_action"
	KindGap     Kind = "gap"
	// KindSuspectedResume is no row of the export, because every outage causes one.
	KindSuspectedResume Kind = "suspected_resume"
	// KindRefusal has only a time and a query hash, and KindSwitch only a time. Only attestations read them.
	KindRefusal Kind = "refusal"
	KindSwitch  Kind = "switch"
)

// IsExported reports whether an event of the kind is a row of the export.
func (k Kind) IsExported() bool {
	return k != KindSuspectedResume && k != KindRefusal && k != KindSwitch
}

// Release describes a packet and the profile that it answered.
type Release struct {
	ID [16]byte
	// EvidenceVersion is the version that the site served. The packet can name an older one.
	EvidenceVersion uint64
	PatientCount    uint64
	Profile         string
	// Section is empty for the totals of the profile's packet, and otherwise names a further release in that packet.
	// Totals with a life table have disclosure.LifeTablePartName.
	Section string
}

// Request identifies who asked for a packet.
type Request struct {
	Time      time.Time
	QueryHash [16]byte
	Requester string
}

// Event is one row of the audit log. An action has only Time, Action and its actor in Requester. A gap says
// that rows from MissingSince to Time may be missing, and has its cause in Action.
type Event struct {
	Kind Kind
	Request
	Release
	Cost   uint64
	Action string
	// MissingSince is zero if any earlier row may be missing.
	MissingSince time.Time
}

// AppendFirstRelease appends the encoding of a KindRelease event.
func AppendFirstRelease(buffer []byte, event *Event) []byte {
	buffer = binary.AppendVarint(buffer, event.Time.UnixMilli())
	buffer = varint.AppendBytes(append(buffer, event.QueryHash[:]...), event.Requester)
	return binary.AppendUvarint(appendRelease(buffer, &event.Release), event.Cost)
}

// ReadFirstRelease is the inverse of AppendFirstRelease.
func ReadFirstRelease(reader *varint.Reader) (Event, error) {
	request := Request{Time: time.UnixMilli(reader.ReadInt()), QueryHash: readHash(reader), Requester: string(reader.ReadBytes())}
	event := Event{Kind: KindRelease, Request: request, Release: readRelease(reader), Cost: reader.ReadUint()}
	return event, getReadError(reader)
}

// getReadError reports a failed read, which also empties reader.
func getReadError(reader *varint.Reader) error {
	if reader.Len() > 0 {
		return nil
	}
	return reader.Finish()
}

func readHash(reader *varint.Reader) (hash [16]byte) {
	copy(hash[:], reader.ReadFixed(16))
	return hash
}

// sectionSeparator joins Release.Profile and Release.Section in one stored field. No profile with a packet contains it.
const sectionSeparator = "\x00"

func readRelease(reader *varint.Reader) Release {
	release := Release{ID: readHash(reader), EvidenceVersion: reader.ReadUint(), PatientCount: reader.ReadUint()}
	release.Profile, release.Section, _ = strings.Cut(string(reader.ReadBytes()), sectionSeparator)
	return release
}

func appendRelease(buffer []byte, release *Release) []byte {
	buffer = binary.AppendUvarint(append(buffer, release.ID[:]...), release.EvidenceVersion)
	buffer = binary.AppendUvarint(buffer, release.PatientCount)
	if release.Section == "" {
		return varint.AppendBytes(buffer, release.Profile)
	}
	return varint.AppendBytes(buffer, release.Profile+sectionSeparator+release.Section)
}
