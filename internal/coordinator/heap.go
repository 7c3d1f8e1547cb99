package coordinator

import (
	"context"
	"os"
	"runtime/debug"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/hugepages"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
	"tolvera.example/oncopool/internal/platform/transport"
)

// settledPollCount is the number of polls without a new site after which a starting network counts as complete.
const settledPollCount = 8

// An entry of a network with minBusySiteCount sites uses entryGCPercent, which trades memory for capacity. See journal/saturated-coordinators.md.
const entryGCPercent, minBusySiteCount = 250, 100

// loadRuleTables builds the tables that are loaded on first use, which would delay a coordinator's first query by about 17 ms.
func loadRuleTables(active *definition.Definition) {
	lazyregexp.CompileAll()
	example := profile.Profile{CancerType: "LUAD", Biomarkers: []profile.Biomarker{{Gene: "EGFR", Variant: "L858R"}}}
	canonical, _ := active.NormalizeProfile(example, func(string) bool { return true }) // Only the side effect counts.
	eligibility.AssessTherapies(canonical, active.Therapies)
}

// prepareHeap readies the heap for a burst after the catalogs of new sites have been read, until ctx is done.
// configuredGCPercent is config.Node.GCPercent.
func (s *services) prepareHeap(ctx context.Context, configuredGCPercent int) {
	hasGCSetting := configuredGCPercent > 0 || os.Getenv("GOGC") != ""
	loadRuleTables(s.mirror.GetDefinitions().Active.Definition)
	var siteCount, unchangedPollCount int
	transport.PollLiveness(ctx, func() {
		if count := len(s.mirror.GetRoster().Sites); count > siteCount {
			siteCount, unchangedPollCount = count, 0
		}
		if siteCount == 0 || unchangedPollCount == settledPollCount || !s.relay.HasCatalogs() {
			return
		}
		unchangedPollCount++
		if unchangedPollCount == settledPollCount {
			if s.mesh.IsEntry() {
				if !hasGCSetting && siteCount >= minBusySiteCount {
					debug.SetGCPercent(entryGCPercent)
				}
				hugepages.GrowHeap()
				hugepages.CollapseHeap()
			} else { // A relay allocates little for a query, and a large network has hundreds.
				debug.FreeOSMemory()
			}
		}
	})
}
