package auth

import (
	"slices"
	"strings"
)

// MatchesRequester reports whether one of foldedNames, which are results of FoldRequester, selects requester.
// A hospital selects all of its requesters, and the holder of a per-user token selects each of its users.
func MatchesRequester(requester string, foldedNames ...string) bool {
	folded := FoldRequester(requester)
	return slices.ContainsFunc(foldedNames, func(name string) bool {
		rest, hasPrefix := strings.CutPrefix(folded, strings.TrimSuffix(name, "/"))
		return hasPrefix && (strings.HasPrefix(rest, "/") || name == folded || name == trimUser(folded))
	})
}
