package api

import (
	"context"
	"strings"

	"tolvera.example/oncopool/internal/coordinator/consultation"
	"tolvera.example/oncopool/internal/coordinator/followup"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
)

// readOrigin is findOrigin with the caller's access. A follow-up has the origin of the answer that it follows.
func (s *server) readOrigin(ctx context.Context, part *answer.Inputs) (origin *consultation.Origin, relaxed string, _ error) {
	getRecord := func(queryID string) (*answer.Record, error) {
		return s.readRecordWith(ctx, s.Backend.Get, queryID, "answer")
	}
	if firstID := followup.GetFirstID(part); firstID != "" {
		first, err := getRecord(firstID)
		if isAbsentOrForbidden(err) {
			return nil, "", nil
		} else if err != nil {
			return nil, "", err
		}
		part = first.Inputs
	}
	return s.findOrigin(part, getRecord)
}

// findOrigin returns the exact query of the consultation that part is a further query of, and how part's profile is relaxed.
// Anyone can choose a derived id, so origin is nil unless the hospital and the profile are those that the id stands for.
func (s *server) findOrigin(part *answer.Inputs, getRecord func(queryID string) (*answer.Record, error)) (origin *consultation.Origin, relaxed string, _ error) {
	exactID, stepName, endpoint := consultation.ParseDerivedID(part.QueryID)
	if exactID == "" {
		return nil, "", nil
	}
	exact, err := getRecord(exactID)
	if isAbsentOrForbidden(err) {
		return nil, "", nil
	} else if err != nil {
		return nil, "", err
	}
	expected := exact.Inputs.Profile
	for _, step := range s.GetDefinitions().Active.ListRelaxations(expected) {
		if step.Name == stepName {
			expected, relaxed = step.Profile, strings.Join(step.Changes, ", ")
		}
	}
	if hasSource(consultation.WithStepSource(context.Background(), exact.Inputs.Profile, stepName), part) && !s.canBeSavedAs(expected, part.Profile) {
		expected, relaxed = part.Profile, strings.Join(definition.ListChanges(exact.Inputs.Profile, part.Profile), ", ")
	}
	if consultation.IsClassLevelID(part.QueryID) {
		expected.TherapyLevel = ""
	}
	if endpoint != "" {
		expected.Endpoint = endpoint
	}
	if !auth.IsSameHospital(exact.Inputs.Hospital, part.Hospital) || !s.canBeSavedAs(expected, part.Profile) || stepName != "" && relaxed == "" {
		return nil, "", nil
	}
	return &consultation.Origin{QueryID: exactID, Profile: exact.Inputs.Profile}, relaxed, nil
}
