package coordinator

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/hugepages"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

const heapPollInterval = 250 * time.Millisecond

// settledPollCount is the number of polls without a new site after which a starting network counts as complete.
const settledPollCount = 8

// An entry of a network with minBusySiteCount sites uses up to entryGCPercent, which trades memory for capacity. See journal/saturated-coordinators.md.
const entryGCPercent, minBusySiteCount = 250, 100

// Above Go's default, it lets the heap grow by at most maxGarbageBytes between collections, in steps of gcPercentStep.
const defaultGCPercent, gcPercentStep, maxGarbageBytes = 100, 50, 384 << 20

// computeGCPercent returns the GOGC of a busy entry with a live heap of liveBytes.
func computeGCPercent(liveBytes uint64) int {
	return min(max(int(100*maxGarbageBytes/max(liveBytes, 1<<20))/gcPercentStep*gcPercentStep, defaultGCPercent), entryGCPercent)
}

// updateGCPercent applies computeGCPercent, and returns its result. Each change stops the world.
func updateGCPercent(current int) int {
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(samples)
	next := computeGCPercent(samples[0].Value.Uint64())
	if next != current {
		debug.SetGCPercent(next)
	}
	return next
}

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
	// gcPercent is 0 unless this function has set it.
	var siteCount, unchangedPollCount, gcPercent int
	for {
		select {
		case <-ctx.Done():
			return
		case <-time.After(s.endpoint.AlignDelay(heapPollInterval)):
		}
		if gcPercent != 0 {
			gcPercent = updateGCPercent(gcPercent)
		}
		if count := len(s.mirror.GetRoster().Sites); count > siteCount {
			siteCount, unchangedPollCount = count, 0
		}
		if siteCount == 0 || unchangedPollCount == settledPollCount || !s.relay.HasCatalogs() {
			continue
		}
		unchangedPollCount++
		if unchangedPollCount == settledPollCount {
			if s.mesh.IsEntry() {
				if !hasGCSetting && siteCount >= minBusySiteCount {
					gcPercent = updateGCPercent(gcPercent)
				}
				hugepages.GrowHeap()
				hugepages.CollapseHeap()
			} else { // A relay allocates little for a query, and a large network has hundreds.
				hugepages.CompactHeap()
			}
		}
	}
}
