package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// This file recognizes the repeat of a saved query. The canonical form of its profile
// can have changed since, with a setting, the definition, a catalog or the release.

const requestDigestLength = 16

// computeDigest identifies p as it was written. Records hold the result, so the JSON form of profileInput must not change.
func (p *profileInput) computeDigest() string {
	encoded, _ := json.Marshal(p)
	digest := sha256.Sum256(encoded)
	return string(digest[:requestDigestLength])
}

// hashSource returns the request digest of a profile that was derived from the input with sourceDigest. No profile's JSON has this prefix.
func hashSource(sourceDigest string) string {
	digest := sha256.Sum256([]byte("source " + sourceDigest))
	return string(digest[:requestDigestLength])
}

// hasSource reports whether saved was submitted with the client.WithSource of ctx.
func hasSource(ctx context.Context, saved *answer.Inputs) bool {
	return saved.RequestDigest == hashSource(client.GetSourceDigest(ctx))
}

// findRepeatedRecord returns the saved answer that query repeats, or else refusal, the error for its profile.
func (s *server) findRepeatedRecord(ctx context.Context, query *backend.Query, refusal error) (*answer.Record, error) {
	ctx, cancel := context.WithTimeout(ctx, query.Timeout)
	defer cancel()
	record, err := s.Backend.Get(ctx, query.ID)
	if errors.Is(err, backend.ErrNotFound) || err == nil && (!auth.IsSameHospital(record.Inputs.Hospital, query.Principal.Hospital) || !isRepeat(record.Inputs, query)) {
		return nil, refusal
	}
	return record, err
}

// isRepeat reports whether query has the profile of saved. query.Profile is zero if the request's profile is refused.
func isRepeat(saved *answer.Inputs, query *backend.Query) bool {
	if saved.RequestDigest == query.RequestDigest || saved.Profile.Equal(query.Profile) {
		return true
	}
	savedProfile := saved.Profile
	if saved.IsConsultation() && query.IsConsultation && query.Profile.IsRegimenLevel() { // The sites may have lacked regimens.
		savedProfile.TherapyLevel = profile.LevelRegimen
	}
	savedProfile.Endpoint = cmp.Or(savedProfile.Endpoint, profile.EndpointResponse)
	current, err := query.Definition.NormalizeProfile(savedProfile, acceptAnyGene)
	// The further queries of a consultation have no written form, so they differ as its exact query may from an earlier release's answer.
	isEarlierPart := query.IsFurtherQuery && saved.MethodVersion <= answer.MethodVersion4
	if err == nil && (isEarlierPart || saved.MethodVersion <= definition.LastMethodWithoutQualifiers) {
		return definition.CanBeRecordedAs(query.Profile, current)
	}
	return err == nil && current.Equal(query.Profile)
}

func acceptAnyGene(string) bool { return true }
