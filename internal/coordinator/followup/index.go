package followup

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

// The store holds these index names. A query id is EXACT_ID and SUFFIX, so one prefix covers a consultation.
//
//	follow-up/request/EXACT_ID/SUFFIX/REQUESTER_DIGEST/GRANT   a request
//	follow-up/request/EXACT_ID/SUFFIX/ended/CAUSE              its end without an answer
//	follow-up/log/SHARD/REVERSED_TIME/KIND/QUERY_ID            an event, for the shard's worker; newest first
//	follow-up/log/SHARD/REVERSED_TIME/c/QUERY_ID/o             an opening as earlier releases wrote it for some profiles
const (
	requestPrefix = "follow-up/request/"
	logPrefix     = "follow-up/log/"
	// carrierPrefix starts the key of a value that exists only for the index names of its write.
	carrierPrefix = "follow-up/write/"

	endedKey = "ended"
	// causeEarlierRelease was written for the workers of network version 4, and ends no follow-up.
	causeEarlierRelease = "earlier-release"
	// maxRequestEntryCount is far above the two entries for each query of a consultation.
	maxRequestEntryCount = 256

	// shardCount is part of the stored format. It bounds the store's reads and the rate of attempts in a network of any size.
	shardCount = 64

	eventOpened = 'o'
	eventClosed = 'c'
	// hiddenOpeningSuffix cannot end a query id.
	hiddenOpeningSuffix = "/o"
)

// request is the stored request of one follow-up.
type request struct {
	// grant is nil if the answer's requester has requested none.
	grant    *auth.Grant
	endCause string
}

// requestEntry is an index name under requestPrefix.
type requestEntry struct{ queryID, key, value string }

type requestEntries []requestEntry

// splitID returns the id of the exact query of queryID's consultation, and the rest of queryID.
func splitID(queryID string) (exactID, suffix string) {
	exactID, _, _ = consultation.ParseDerivedID(queryID)
	if exactID == "" {
		return queryID, ""
	}
	return exactID, queryID[len(exactID):]
}

func (e requestEntry) formatName() string {
	exactID, suffix := splitID(e.queryID)
	return requestPrefix + strings.Join([]string{exactID, suffix, e.key, e.value}, "/")
}

func hashRequester(requester string) string {
	digest := sha256.Sum256([]byte(requester))
	return hex.EncodeToString(digest[:12])
}

// ListRequestNames returns the index names that request the follow-up of first, which must satisfy IsNeeded.
func (s *Service) ListRequestNames(first *answer.Record, grant auth.Grant) []string {
	queryID, encodedGrant := first.Inputs.QueryID, base64.RawURLEncoding.EncodeToString(wire.Marshal(grant))
	entry := requestEntry{queryID, hashRequester(first.Inputs.Requester), encodedGrant}
	return []string{entry.formatName(), s.formatEventName(eventOpened, queryID)}
}

func (s *Service) endRequest(ctx context.Context, first *answer.Record, cause string) error {
	queryID := first.Inputs.QueryID
	return s.writeIndexNames(ctx, requestEntry{queryID, endedKey, cause}.formatName(), s.formatEventName(eventClosed, queryID))
}

func (s *Service) writeIndexNames(ctx context.Context, indexNames ...string) error {
	write := s.Store.Begin(ctx, carrierPrefix+rand.Text())
	write.SetIndexNames(indexNames...)
	_, err := write.Commit(ctx, kv.Value{Body: []byte{1}})
	return err
}

// listRequestEntries returns the entries of queryID, and of its further queries if it is the exact query of a consultation.
func (s *Service) listRequestEntries(ctx context.Context, queryID string) (requestEntries, error) {
	exactID, suffix := splitID(queryID)
	prefix := requestPrefix + exactID + "/"
	if suffix != "" {
		prefix += suffix + "/"
	}
	names, err := s.Store.ListIndex(ctx, prefix, maxRequestEntryCount)
	if err != nil {
		return nil, fmt.Errorf("read the follow-up requests of %q: %w", queryID, err)
	}
	var entries requestEntries
	for _, name := range names {
		if fields := strings.Split(name[len(requestPrefix):], "/"); len(fields) == 4 {
			entries = append(entries, requestEntry{fields[0] + fields[1], fields[2], fields[3]})
		}
	}
	return entries, nil
}

func (entries requestEntries) listQueryIDs() (queryIDs []string) {
	for _, entry := range entries {
		queryIDs = append(queryIDs, entry.queryID)
	}
	return slices.Compact(queryIDs)
}

// findRequest ignores the entries that a lost race for the id has left: another requester's, or those of an answer with other sites.
func (entries requestEntries) findRequest(first *answer.Record) (found request) {
	if !IsNeeded(first) {
		return found
	}
	requesterKey := hashRequester(first.Inputs.Requester)
	for _, entry := range entries {
		switch {
		case entry.queryID != first.Inputs.QueryID, entry.key == endedKey && entry.value == causeEarlierRelease:
		case entry.key == endedKey:
			found.endCause = entry.value
		case entry.key == requesterKey:
			var grant auth.Grant
			encoded, err := base64.RawURLEncoding.DecodeString(entry.value)
			if err == nil && wire.Unmarshal(encoded, &grant) == nil {
				found.grant = &grant
			}
		}
	}
	return found
}

func (s *Service) readRequest(ctx context.Context, first *answer.Record) (request, error) {
	if !IsNeeded(first) {
		return request{}, nil
	}
	entries, err := s.listRequestEntries(ctx, first.Inputs.QueryID)
	return entries.findRequest(first), err
}

// event is an index name under logPrefix.
type event struct {
	time    time.Time
	kind    rune
	queryID string
}

func formatLogPrefix(shardIndex int) string { return fmt.Sprintf("%s%02d/", logPrefix, shardIndex) }

func (s *Service) formatEventName(kind rune, queryID string) string {
	prefix := formatLogPrefix(int(xxhash.Sum64String(queryID) % shardCount))
	return fmt.Sprintf("%s%x/%c/%s", prefix, math.MaxInt64-s.GetTime().UnixMilli(), kind, queryID)
}

// listEvents returns the events of a shard that are not before since, newest first.
func (s *Service) listEvents(ctx context.Context, shardIndex int, since time.Time) ([]event, error) {
	prefix := formatLogPrefix(shardIndex)
	for maxCount := 16; ; maxCount *= 8 {
		names, err := s.Store.ListIndex(ctx, prefix, maxCount)
		if err != nil {
			return nil, err
		}
		var events []event
		for _, name := range names {
			var listed event
			var reversedMillis int64
			_, err := fmt.Sscanf(name[len(prefix):], "%x/%c/%s", &reversedMillis, &listed.kind, &listed.queryID)
			if err != nil {
				return nil, fmt.Errorf("index name %q: %w", name, err)
			}
			if queryID, isOpening := strings.CutSuffix(listed.queryID, hiddenOpeningSuffix); isOpening {
				listed.kind, listed.queryID = eventOpened, queryID
			}
			listed.time = time.UnixMilli(math.MaxInt64 - reversedMillis)
			if listed.time.Before(since) {
				return events, nil
			}
			events = append(events, listed)
		}
		if len(names) < maxCount {
			return events, nil
		}
	}
}
