// Package followup asks the network again once the sites that an answer lacks have returned.
//
// It needs no mutable state in the store:
//
//   - A request is a pair of index names in the write of the first answer, so no crash separates the two.
//   - The further answer has an id that is derived from the first. The store saves one value under an id, so there is
//     one further answer however many coordinators attempt it.
//
// The division of the work among coordinators is therefore only an optimization. See journal/follow-ups.md.
package followup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// Lifetime is how long after the first answer the network waits for its sites.
	Lifetime    = 7 * 24 * time.Hour
	idSeparator = ":follow-up-"
	idHashBytes = 6
	// maxIDPrefixLength keeps the id of a further answer within 128 characters.
	maxIDPrefixLength = 128 - len(idSeparator) - 2*idHashBytes
)

// Service requests follow-ups and reads their states. It is safe for concurrent use.
type Service struct {
	Store          kv.Client
	Backend        backend.Backend
	Authenticator  *auth.Authenticator
	GetDefinitions func() *definitions.Set
	// GetTime returns a time on which the coordinators agree.
	GetTime func() time.Time
}

func getExpiry(first *answer.Record) time.Time {
	return first.Inputs.CreatedAt.Truncate(time.Second).UTC().Add(Lifetime)
}

// formatID returns a candidate for the id of the further answer. The answer takes the first one that no client has taken.
func formatID(first *answer.Record, candidateIndex int) string {
	firstID := first.Inputs.QueryID
	digest := sha256.Sum256(fmt.Appendf(nil, "%d %s", candidateIndex, first.AnswerJSON()))
	return fmt.Sprintf("%.*s%s%x", maxIDPrefixLength, firstID, idSeparator, digest[:idHashBytes])
}

// computeRequestDigest marks the further answer of firstID. The digest of a client's request has another length.
func computeRequestDigest(firstID string) string {
	digest := sha256.Sum256([]byte(firstID))
	return string(digest[:12])
}

// GetFirstID returns the id of the answer that inputs follow. It is "" for any other answer, and for an id that formatID cuts.
func GetFirstID(inputs *answer.Inputs) string {
	firstID := inputs.QueryID[:max(strings.LastIndex(inputs.QueryID, idSeparator), 0)]
	if inputs.RequestDigest != computeRequestDigest(firstID) {
		return ""
	}
	return firstID
}

// progress is what the store holds on the follow-up of one answer.
type progress struct {
	request
	// further is nil until it is saved under furtherID.
	further   *answer.Record
	furtherID string
}

// readProgress completes the request of first. It saves the end of a grant that it finds, so that an unblock does not undo it.
func (s *Service) readProgress(ctx context.Context, first *answer.Record, requested request) (progress, error) {
	p := progress{request: requested}
	for candidateIndex := 0; ; candidateIndex++ {
		p.furtherID = formatID(first, candidateIndex)
		saved, err := s.Backend.Get(ctx, p.furtherID)
		if errors.Is(err, backend.ErrNotFound) {
			break
		}
		if err != nil || saved.Inputs.RequestDigest == computeRequestDigest(first.Inputs.QueryID) {
			p.further = saved
			return p, err
		}
	}
	if p.endCause != "" {
		return p, nil
	}
	if !s.GetTime().Before(getExpiry(first)) {
		p.endCause = causeLifetime
		return p, nil
	}
	err := s.Authenticator.CheckGrant(first.Inputs.Requester, *p.grant)
	if errors.Is(err, auth.ErrNoAccess) {
		p.endCause, err = causeAccess, s.endRequest(ctx, first, causeAccess)
	}
	return p, err
}

// The causes of client.FollowUpExpired.
const (
	causeLifetime   = "lifetime"
	causeAccess     = "access"
	causeDefinition = "definition"
	causeDeparture  = "departure"
)

var messagesByCause = map[string]string{
	causeLifetime:   "The missing sites sent no sufficient evidence within seven days.",
	causeDeparture:  "The missing sites have left the network. A new query is answered without them.",
	causeAccess:     "The requester's access was revoked before the missing sites returned.",
	causeDefinition: "The network's therapies or vocabulary changed, and no longer allow this profile.",
}

// DescribePending returns the state of a follow-up that was just requested.
func DescribePending(first *answer.Record) client.FollowUp {
	return client.FollowUp{
		State: client.FollowUpPending, FirstQueryID: first.Inputs.QueryID, ExpiresAt: getExpiry(first),
		Message: "The network asks again by itself once the missing sites return.",
	}
}

func describeAbsent(first *answer.Record) client.FollowUp {
	message := "No follow-up was requested."
	if first.Inputs.MethodVersion < minMethodVersion {
		message = "The answer was saved before network version 4, which follow-ups need."
	} else if !IsNeeded(first) {
		message = "No site that can return could change this answer."
	}
	return client.FollowUp{State: client.FollowUpNone, FirstQueryID: first.Inputs.QueryID, Message: message}
}

func (s *Service) describeRequest(ctx context.Context, first *answer.Record, requested request) (client.FollowUp, error) {
	if requested.grant == nil {
		return describeAbsent(first), nil
	}
	p, err := s.readProgress(ctx, first, requested)
	switch {
	case err != nil:
		return client.FollowUp{}, err
	case p.further != nil:
		return s.describeSaved(first, p.further)
	case p.endCause != "":
		message := messagesByCause[p.endCause]
		return client.FollowUp{State: client.FollowUpExpired, FirstQueryID: first.Inputs.QueryID, Message: message}, nil
	}
	return DescribePending(first), nil
}

// GetState returns the state of the follow-up of first.
func (s *Service) GetState(ctx context.Context, first *answer.Record) (client.FollowUp, error) {
	requested, err := s.readRequest(ctx, first)
	if err != nil {
		return client.FollowUp{}, err
	}
	return s.describeRequest(ctx, first, requested)
}

// ListStates returns the requested follow-ups of record and of the further queries of its consultation.
// Anyone can choose the id of such a query, so isFurtherQuery must confirm each.
func (s *Service) ListStates(ctx context.Context, record *answer.Record, isFurtherQuery func(*answer.Inputs) bool) ([]client.FollowUp, error) {
	if record.Inputs.MethodVersion < minMethodVersion {
		return nil, nil
	}
	entries, err := s.listRequestEntries(ctx, record.Inputs.QueryID)
	if err != nil {
		return nil, err
	}
	var states []client.FollowUp
	for _, queryID := range entries.listQueryIDs() {
		first := record
		if queryID != record.Inputs.QueryID {
			first, err = s.Backend.Get(ctx, queryID)
			if errors.Is(err, backend.ErrNotFound) { // a failed write can leave its index names
				continue
			} else if err != nil {
				return nil, err
			}
		}
		requested := entries.findRequest(first)
		if requested.grant == nil || first != record && !isFurtherQuery(first.Inputs) {
			continue
		}
		state, err := s.describeRequest(ctx, first, requested)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
	}
	return states, nil
}

// AddRequest requests the follow-up of an answer that is already saved, unless that has ended or is not needed. It returns the state.
func (s *Service) AddRequest(ctx context.Context, first *answer.Record, grant auth.Grant) (client.FollowUp, error) {
	requested, err := s.readRequest(ctx, first)
	if err != nil {
		return client.FollowUp{}, err
	}
	state, err := s.describeRequest(ctx, first, requested)
	isMissing := state.State == client.FollowUpNone && s.GetTime().Before(getExpiry(first)) && IsNeeded(first)
	if err != nil || !isMissing && state.State != client.FollowUpPending {
		return state, err
	}
	if requested.grant != nil {
		// A failed write can have left the listed request on one store node only, so it is written again.
		grant = *requested.grant
	}
	return DescribePending(first), s.writeIndexNames(ctx, s.ListRequestNames(first, grant)...)
}
