package api

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/store/kv"
)

// subjectClaimsKeyPrefix precedes the name of an issuer. The register has a line for each subject_claim that the issuer has had.
// Only those claims, and the default ones, link a person's histories, because people can edit some others.
const subjectClaimsKeyPrefix = "quota//subject-claims/"

// setIssuers must follow the change of s.network and of the authenticator. It reads the registers ahead of the first request.
func (s *server) setIssuers(ctx context.Context, previous, current []config.OIDCIssuer) {
	if !slices.EqualFunc(previous, current, func(a, b config.OIDCIssuer) bool { return a.Name == b.Name && a.SubjectClaim == b.SubjectClaim }) {
		s.roles.claimChangeCount.Add(1)
	}
	for _, issuer := range current {
		go func() { _, _ = s.recordSubjectClaim(ctx, issuer.Name) }() // After a failure, the first request tries again.
	}
}

// recordSubjectClaim adds the present subject_claim of the issuer to its register, and returns the claims in it.
func (s *server) recordSubjectClaim(ctx context.Context, issuerName string) ([]string, error) {
	key := s.newRoleCacheKey(subjectClaimsKeyPrefix + issuerName)
	if claims, isCached := s.roles.claimsByKey.Load(key); isCached {
		return claims.([]string), nil
	}
	var claim string
	for _, issuer := range s.network.Load().OIDCIssuers {
		if issuer.Name == issuerName {
			claim = issuer.SubjectClaim
		}
	}
	parseClaims := func(data []byte) []string {
		return strings.FieldsFunc(string(data), func(r rune) bool { return r == '\n' })
	}
	update := s.startRoleUpdate(ctx, fmt.Sprint(key), func(ctx context.Context) (any, error) {
		register, err := kv.UpdateRegister(ctx, s.Store, key.registerKey, func(data []byte) ([]byte, error) {
			if claim == "" || slices.Contains(parseClaims(data), claim) {
				return nil, nil
			}
			return slices.Concat(data, []byte(claim+"\n")), nil
		})
		if err == nil {
			s.roles.claimsByKey.Store(key, parseClaims(register.Data))
		}
		return parseClaims(register.Data), err
	})
	select {
	case result := <-update:
		return result.Val.([]string), result.Err
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}
