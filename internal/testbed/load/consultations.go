package load

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/testbed/history"
)

var errIncomplete = errors.New("the consultation is incomplete")

// consultationSubmitter submits each query as a consultation. reader has the same token.
type consultationSubmitter struct {
	plain  *history.PlainSubmitter
	reader *client.Client
}

// Submit implements history.Submitter. It does not decode the response, which would take processor time from the cluster.
func (s *consultationSubmitter) Submit(ctx context.Context, query client.Query) (*client.Response, error) {
	response, err := s.plain.SubmitTo(ctx, "/v1/consultations", query)
	if err == nil && !bytes.Contains(response.Body, []byte(`"is_incomplete":false`)) {
		return nil, errIncomplete
	}
	return response, err
}

// readExactAnswers gives each successful consultation the digest of its exact query's saved answer, which the check expects of a submission.
func (r *Run) readExactAnswers(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(signInConcurrency)
	for _, query := range r.Queries {
		operation := query.Operation
		submitter, isConsultation := operation.Submitter.(*consultationSubmitter)
		if !isConsultation || operation.Err != nil {
			continue
		}
		group.Go(func() error {
			response, err := submitter.reader.GetAnswer(ctx, operation.QueryID)
			if err != nil {
				return fmt.Errorf("read the exact answer of consultation %s: %w", operation.QueryID, err)
			}
			operation.Digest = xxhash.Sum64(response.Body)
			return nil
		})
	}
	return group.Wait()
}
