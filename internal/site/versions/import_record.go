package versions

import (
	"fmt"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/site/audit"
)

const causeLostHead = "head.cbor was damaged, removed or old; only the rows of imports are missing"

// ImportRecord is the audit record of an import. It is part of the Head, so it
// commits with the version, whether or not the site runs.
type ImportRecord struct {
	EvidenceVersion   uint64
	UnixMillis        int64
	Actor             string
	ConfirmationFlags []string
	// FollowsLoss says that the head was lost or outdated, so records may be missing before this one.
	FollowsLoss bool `cbor:",omitempty"`
	// NetworkVersion is that at the import. It is 0 if a release before network version 3 made the import, or has written the head since.
	NetworkVersion int `cbor:",omitempty"`
	// HasBackgrounds is the result of cohort.Source.HasBackgrounds.
	HasBackgrounds bool `cbor:",omitempty"`
}

// ListImportEvents returns the head's rows of the audit export, oldest first.
func (h *Head) ListImportEvents() (events []*audit.Event) {
	var previousTime time.Time
	for _, record := range h.Imports {
		event := record.NewEvent()
		if record.FollowsLoss {
			events = append(events, &audit.Event{Kind: audit.KindGap, Request: audit.Request{Time: event.Time}, MissingSince: previousTime, Action: causeLostHead})
		}
		events, previousTime = append(events, event), event.Time
	}
	return events
}

// NewEvent returns the record as a row of the audit export.
func (r *ImportRecord) NewEvent() *audit.Event {
	words := append([]string{fmt.Sprint("import evidence version ", r.EvidenceVersion)}, r.ConfirmationFlags...)
	actor := strings.ToValidUTF8(r.Actor, "\uFFFD") // An earlier release stored any bytes.
	return &audit.Event{Kind: audit.KindAction, Request: audit.Request{Time: time.UnixMilli(r.UnixMillis), Requester: actor}, Action: strings.Join(words, " ")}
}
