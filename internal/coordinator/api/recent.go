package api

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/answertext"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/recent"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
)

const (
	recentPageSize       = 60
	maxRecentOffset      = 540
	maxRecentReaderCount = 30
)

type recentAnswers struct {
	Answers     []client.RecentAnswer `json:"answers" doc:"At most 60, newest first."`
	NextOffset  int                   `json:"next_offset,omitempty" doc:"The offset of the next page, if there is one."`
	IsTruncated bool                  `json:"is_truncated,omitempty" doc:"Whether this is the last page although earlier answers exist. Only the latest 600 are listed."`
}

type recentInput struct {
	Offset int `query:"offset" minimum:"0" maximum:"540"`
}

func (s *server) registerRecentOperation() {
	register(s, access{role: auth.RoleClinician}, huma.Operation{
		OperationID: "listRecentAnswers", Method: http.MethodGet, Path: "/v1/recent-answers", Summary: "List the caller's latest answers",
		Description: "A new answer is listed as soon as it is saved.",
	}, s.listRecentAnswers)
}

// recordRecentQuery lists a consultation once, under its exact query. A client can submit the further queries
// itself, so only the store tells them from a query whose id merely has their form.
func (s *server) recordRecentQuery(ctx context.Context, query *backend.Query, record *answer.Record) {
	requester, queryID := query.Principal.Requester(), query.ID
	switch {
	case query.IsFurtherQuery:
	case query.IsConsultation || !consultation.IsDerivedID(queryID):
		s.recent.AddQuery(requester, queryID)
	default:
		go func(inputs answer.Inputs) {
			if !s.isFurtherQuery(context.WithoutCancel(ctx), &inputs) {
				s.recent.AddQuery(requester, queryID)
			}
		}(answer.Inputs{QueryID: queryID, Hospital: record.Inputs.Hospital, Profile: record.Inputs.Profile, RequestDigest: record.Inputs.RequestDigest})
	}
}

// isFurtherQuery reports whether part belongs to a saved consultation. It is false after an error, because a surplus entry hides no answer.
func (s *server) isFurtherQuery(ctx context.Context, part *answer.Inputs) bool {
	ctx, cancel := context.WithTimeout(ctx, client.MaxTimeout)
	defer cancel()
	origin, _, _ := s.findOrigin(part, func(exactID string) (*answer.Record, error) { return s.Backend.Get(ctx, exactID) })
	return origin != nil
}

// prepareRecentNames returns a function for the index names that list a new answer by the rules of recordRecentQuery.
// Its read overlaps with the gather.
func (s *server) prepareRecentNames(ctx context.Context, query *backend.Query) func() []string {
	if query.IsFurtherQuery {
		return func() []string { return nil }
	}
	requester, queryID, isFurther := query.Principal.Requester(), query.ID, make(chan bool, 1)
	if !query.IsConsultation && consultation.IsDerivedID(queryID) {
		part := &answer.Inputs{QueryID: queryID, Hospital: query.Principal.Hospital, Profile: query.Profile, RequestDigest: query.RequestDigest}
		go func() { isFurther <- s.isFurtherQuery(ctx, part) }()
	} else {
		isFurther <- false
	}
	return func() []string {
		if <-isFurther {
			return nil
		}
		return []string{recent.FormatIndexName(requester, queryID, time.Now())}
	}
}

func (s *server) listRecentAnswers(ctx context.Context, input *recentInput) (*output[recentAnswers], error) {
	ctx, cancel := context.WithTimeout(ctx, client.MaxTimeout)
	defer cancel()
	end := input.Offset + recentPageSize
	queryIDs, isOnlyIndexed, err := s.recent.ListQueryIDs(ctx, getSession(ctx).Requester(), end+1)
	if err != nil {
		return nil, markUnavailable(err)
	}
	var page recentAnswers
	if len(queryIDs) > end && end <= maxRecentOffset {
		page.NextOffset = end
	} else {
		page.IsTruncated = len(queryIDs) > end
	}
	queryIDs = queryIDs[min(input.Offset, len(queryIDs)):min(end, len(queryIDs))]
	answers := make([]client.RecentAnswer, len(queryIDs))
	readers, ctx := errgroup.WithContext(ctx)
	readers.SetLimit(maxRecentReaderCount)
	for index, queryID := range queryIDs {
		readers.Go(func() (err error) {
			if answers[index], err = s.readRecentAnswer(ctx, queryID, isOnlyIndexed[queryID]); isAbsentOrForbidden(err) {
				return nil // a restored store can lack a listed answer, and another hospital can then take its id
			}
			return err
		})
	}
	err = readers.Wait()
	page.Answers = slices.DeleteFunc(answers, func(a client.RecentAnswer) bool { return a.QueryID == "" })
	return &output[recentAnswers]{page}, err
}

func (s *server) readRecentAnswer(ctx context.Context, queryID string, mustBeSubmitter bool) (client.RecentAnswer, error) {
	record, err := s.readRecordWith(ctx, s.Backend.Get, queryID, "view")
	if err != nil {
		return client.RecentAnswer{}, err
	}
	if mustBeSubmitter && !auth.IsSameRequester(getSession(ctx).Requester(), record.Inputs.Requester) {
		return client.RecentAnswer{}, backend.ErrNotFound
	}
	saved, err := decodeAnswer(record.AnswerJSON())
	if err != nil {
		return client.RecentAnswer{}, err
	}
	links, err := s.readFollowUpLinks(ctx, record)
	if err != nil {
		return client.RecentAnswer{}, err
	}
	shown, err := consultation.FetchShownAnswer(ctx, saved, s.newPartReader(queryID, record))
	if err != nil {
		return client.RecentAnswer{}, err
	}
	_, relaxed, err := s.readOrigin(ctx, record.Inputs)
	if err != nil {
		return client.RecentAnswer{}, err
	}
	view, therapies := answertext.NewView(shown), []string{}
	for _, row := range shown.Ranking {
		therapies = append(therapies, row.Therapy)
	}
	return client.RecentAnswer{
		QueryID: queryID, CreatedAt: saved.CreatedAt, Profile: saved.Profile, CancerTypeName: s.GetDefinitions().Active.Vocabulary.GetCancerTypeName(saved.Profile.CancerType),
		Endpoint: view.Endpoint, Headline: view.Headline, Therapies: therapies, Relaxed: relaxed, FollowUpLinks: links,
	}, nil
}

// FlushRecentQueries writes the ids that the lists of recent answers still lack. Call it after the last request.
func (h *Handler) FlushRecentQueries(ctx context.Context) { h.server.recent.Flush(ctx) }
