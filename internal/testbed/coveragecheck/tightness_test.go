package coveragecheck

import (
	"cmp"
	"flag"
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var (
	syntheticSiteCount    = flag.Int("sites", 50, "number of sites of TestBoundIsTightOnSyntheticSites")
	syntheticMaxCaseCount = flag.Int("max-cases", 2000, "patients at the largest of them")
	queryCount            = flag.Int("queries", 1500, "queries of each tightness test, over all endpoints")
)

// requireTightBound takes 2% of the sites offline. Under 0.5% of the answers with a true coverage of
// at least 0.95 may then escalate for coverage, for each endpoint. So that profiles that nobody
// holds cannot dilute that share, it must also hold among the answers with enough packets for figures.
// It asks the -queries profiles from firstIndex on.
func (n *testNetwork) requireTightBound(t *testing.T, firstIndex int) {
	t.Helper()
	const outagesPerQuery, offlineShare, minTrueCoverage, maxNeedlessShare = 25, 0.02, 0.95, 0.005
	random, offlineCount := rand.New(rand.NewPCG(1, 1)), int(math.Round(offlineShare*float64(len(n.sites))))
	for endpointIndex, endpoint := range endpoints {
		var all, withPackets struct{ coveredCount, needlessCount int }
		answerCount, escalationCount, requiredCount := 0, 0, 0
		for profileIndex := firstIndex + endpointIndex; profileIndex < firstIndex+*queryCount; profileIndex += len(endpoints) {
			for range outagesPerQuery {
				decision, trueCoverage, packetCount := n.decideWithout(profileIndex, random.Perm(len(n.sites))[:offlineCount])
				if answerCount++; decision.EvidenceCoverage > trueCoverage {
					t.Fatalf("%s has coverage %v, but the true one is %v", n.profiles[profileIndex].Key(), decision.EvidenceCoverage, trueCoverage)
				}
				escalations := 0
				if slices.Contains(decision.Reasons, answer.ReasonEvidenceCoverage) || slices.Contains(decision.Reasons, answer.ReasonSiteCoverage) {
					escalations = 1
				}
				if escalationCount += escalations; trueCoverage < answer.RequiredEvidenceCoverage {
					requiredCount++
				}
				if trueCoverage < minTrueCoverage {
					continue
				}
				all.coveredCount, all.needlessCount = all.coveredCount+1, all.needlessCount+escalations
				if packetCount >= answer.MinContributingSites {
					withPackets.coveredCount, withPackets.needlessCount = withPackets.coveredCount+1, withPackets.needlessCount+escalations
				}
			}
		}
		t.Logf("%s: %d of %d answers escalate for coverage, and %d must; all %+v; with enough packets %+v", endpoint, escalationCount, answerCount, requiredCount, all, withPackets)
		if float64(all.needlessCount) >= maxNeedlessShare*float64(all.coveredCount) || float64(withPackets.needlessCount) >= maxNeedlessShare*float64(withPackets.coveredCount) {
			t.Errorf("%s: expected a needless share under %v", endpoint, maxNeedlessShare)
		}
	}
}

func (n *testNetwork) logCatalogSizes(t *testing.T) {
	t.Helper()
	sites := slices.SortedFunc(slices.Values(n.sites), func(a, b testSite) int { return cmp.Compare(a.patientCount, b.patientCount) })
	var total testSite
	for _, site := range sites {
		total.patientCount += site.patientCount
		total.catalogByteCount += site.catalogByteCount
		total.coarseByteCount += site.coarseByteCount
		total.guardDuration += site.guardDuration
		total.catalogDuration += site.catalogDuration
	}
	for index, site := range []testSite{sites[len(sites)/2], sites[len(sites)-1], total} {
		t.Logf("%s: %d patients, %d catalog bytes of which %d are coarse, catalog %v, guard %v", [...]string{"median site", "largest site", "total"}[index],
			site.patientCount, site.catalogByteCount, site.coarseByteCount, site.catalogDuration.Round(time.Millisecond), site.guardDuration.Round(time.Millisecond))
	}
}

func TestBoundIsTightOnSyntheticSites(t *testing.T) {
	sites := require.Value(synth.NewNetwork(synth.Options{
		SiteCount: *syntheticSiteCount, RegionCount: 30, Seed: 1, MaxCaseCount: *syntheticMaxCaseCount, HasTestResults: true,
	})).Sites
	network := &testNetwork{definition: definition.DefaultDefinition()}
	for _, shares := range []synth.NamedShares{{}, {Regimen: 1, After: 0.3, ECOG: 0.1}} {
		traffic := synth.NewTraffic(1)
		traffic.FirstSeenShare, traffic.NamedShares = 0.3, shares
		for index := range *queryCount {
			drawn := traffic.DrawQuery().Profile
			drawn.Endpoint = endpoints[index%len(endpoints)]
			network.profiles = append(network.profiles, drawn)
		}
	}
	network.buildSites(t, len(sites), func(index int) siteInput {
		return siteInput{courses: sites[index].ListCourses(0), maxKeyCount: evidence.MaxTableKeyCount}
	})
	t.Run("classes", func(t *testing.T) { network.requireTightBound(t, 0) })
	t.Run("regimens", func(t *testing.T) { network.requireTightBound(t, *queryCount) })
	network.logCatalogSizes(t)
}

func TestBoundIsTightOnTCGA(t *testing.T) {
	paths := require.Value(filepath.Glob("../../../../shared/data/tcga-courses/cases/*/*.csv"))
	if len(paths) == 0 {
		t.Skip("the TCGA course files are absent")
	}
	network, random := &testNetwork{definition: definition.DefaultDefinition()}, rand.New(rand.NewPCG(1, 0))
	var exports [][]cohort.Course
	for _, path := range paths {
		exports = append(exports, require.Value(importer.Read(path, importer.Options{Definition: network.definition})).Courses)
	}
	allCourses := slices.Concat(exports...)
	for index := range *queryCount {
		network.profiles = append(network.profiles, drawProfile(random, allCourses, endpoints[index%len(endpoints)]))
	}
	network.buildSites(t, len(exports), func(index int) siteInput {
		return siteInput{courses: exports[index], maxKeyCount: evidence.MaxTableKeyCount}
	})
	network.requireTightBound(t, 0)
	network.logCatalogSizes(t)
}
