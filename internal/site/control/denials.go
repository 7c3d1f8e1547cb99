package control

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/identity/auth"
)

const (
	// maxDeniedCount and maxRequesterLength bound the size of the settings and the check of each request.
	maxDeniedCount     = 200
	maxRequesterLength = 400
)

// Denials holds the requesters that the site refuses, as sorted results of auth.FoldRequester. "HOSPITAL/" is a whole hospital.
type Denials []string

// Contains reports whether requester, its hospital or its per-user token is denied.
func (d Denials) Contains(requester string) bool { return auth.MatchesRequester(requester, d...) }

// update returns a copy of d with denied and without allowed.
func (d Denials) update(denied, allowed []string) Denials {
	updated := slices.Clone(d)
	for _, requester := range denied {
		updated = append(updated, auth.FoldRequester(requester))
	}
	for _, requester := range allowed {
		updated = slices.DeleteFunc(updated, func(name string) bool { return name == auth.FoldRequester(requester) })
	}
	slices.Sort(updated)
	return slices.Compact(updated)
}

func validateDenials(denied, allowed []string) error {
	for _, requester := range slices.Concat(denied, allowed) {
		hospital, _, _ := strings.Cut(auth.FoldRequester(requester), "/")
		if hospital == "" || len(requester) > maxRequesterLength || strings.ContainsFunc(requester, unicode.IsControl) {
			return fmt.Errorf("requester %.100q must be HOSPITAL or HOSPITAL/SUBJECT as in the audit log, of at most %d bytes", requester, maxRequesterLength)
		}
	}
	return nil
}
