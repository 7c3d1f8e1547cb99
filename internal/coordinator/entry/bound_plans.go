package entry

import (
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
)

// yieldsTokens reports whether candidate is on the first path, and its relay can expect the replies that give a tight bound.
// Only sites of the relay's region count, because the others are in the plan after a failure that may include them.
func (r *routes) yieldsTokens(candidate *plan, now time.Duration) bool {
	relay, tokenCount := candidate.relay, 0
	for _, index := range candidate.siteIndexes {
		if site := r.streams[index]; site.region == relay.Region && slices.Contains(site.workingRelays, relay) {
			tokenCount++
		}
	}
	return candidate.slot == wire.SlotFirstPath && relay.isResponsive(now) && tokenCount >= len(evidence.TokenPair{}.Tokens)
}

// hasOutdatedTokens reports whether plan.hasTokens no longer holds for a plan of relay.
func (r *routes) hasOutdatedTokens(relay *RelayConn, now time.Duration) bool {
	return slices.ContainsFunc(r.plans, func(built *plan) bool { return built.relay == relay && built.hasTokens != r.yieldsTokens(built, now) })
}

// planBounds has relays of other regions report the bounds that a site's own plans may not give, which saves a round trip:
//
//   - One on the second path reports every site's. A query whose two requests to a region are both lost then knows whether it needs that region.
//   - One on the first path reports those of the sites whose own first plan has no tokens, as in a failed region.
func (r *routes) planBounds(now time.Duration) {
	var holders [pathCount]map[string]*plan
	for slot := range holders {
		holders[slot] = map[string]*plan{}
	}
	for _, candidate := range r.plans {
		candidate.hasTokens = r.yieldsTokens(candidate, now)
		for _, region := range candidate.relay.HeldRegions {
			isSuitable, chosen := candidate.slot == wire.SlotSecondPath || candidate.hasTokens, holders[candidate.slot][region]
			if isSuitable && candidate.relay.Region != region && (chosen == nil || candidate.relay.Name > chosen.relay.Name) {
				holders[candidate.slot][region] = candidate
			}
		}
	}
	for slot := range holders {
		var holder *plan
		for index, site := range r.roster.Sites {
			if index == 0 || site.Region != r.roster.Sites[index-1].Region {
				holder = holders[slot][site.Region]
			}
			isReported := slot == int(wire.SlotFirstPath) && len(r.paths[index]) > 0 && r.plans[r.paths[index][0].planIndex].hasTokens
			if holder == nil || isReported {
				continue
			}
			if holder.boundIndexes == nil {
				holder.boundIndexes = make([]int, 0, typicalRegionSize)
			}
			holder.boundIndexes = append(holder.boundIndexes, index)
		}
	}
}
