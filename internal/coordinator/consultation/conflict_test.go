package consultation_test

import (
	"context"
	"sync/atomic"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/consultation"
)

func TestConflictingIDCausesNoFurtherQuery(t *testing.T) {
	var queryCount atomic.Int64
	request := consultation.Request{QueryID: "q", HasAllEndpoints: true}
	_, err := consultation.Build(t.Context(), request, func(context.Context, string, client.Profile) (*client.Answer, error) {
		queryCount.Add(1)
		return nil, &client.Problem{Status: 409}
	})
	if err == nil || queryCount.Load() != 1 {
		t.Errorf("a conflicting id caused %d queries and the error %v", queryCount.Load(), err)
	}
}
