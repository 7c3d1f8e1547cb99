package gather

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// countGroupsOnce returns inputs, or a copy in which one site stands for each group
// of sites with the same records. The others are refused as duplicates.
func countGroupsOnce(inputs *answer.Inputs, groups [][]int) *answer.Inputs {
	if len(groups) == 0 {
		return inputs
	}
	resolved := *inputs
	resolved.Sites = slices.Clone(inputs.Sites)
	sites := resolved.Sites
	for _, group := range groups {
		chosen := slices.MinFunc(group, func(a, b int) int { return cmp.Or(cmp.Compare(rankMember(&sites[a]), rankMember(&sites[b])), a-b) })
		for _, index := range group {
			// Any member's packet could have been the one that counts.
			if !sites[chosen].IsHeard() {
				sites[chosen].Bound = max(sites[chosen].Bound, sites[index].Bound)
			}
			if index != chosen {
				sites[index].Reply, sites[index].Bound, sites[index].CanReply = evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonDuplicate}, 0, false
			}
		}
	}
	return &resolved
}

// rankMember is lowest for the member that gives the answer most: a packet, an abstention, a possible reply, a retry.
func rankMember(site *evidence.SiteResult) int {
	return slices.Index([]bool{site.State == evidence.Included, site.State == evidence.Abstained, site.CanReply, site.Reason == evidence.ReasonShed, true}, true)
}
