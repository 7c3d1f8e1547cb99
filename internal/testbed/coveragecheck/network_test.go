package coveragecheck

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"tolvera.example/oncopool/internal/coordinator/coverage"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/testbed/require"
)

var (
	catalogKey = []byte("catalog key")
	endpoints  = []profile.Endpoint{profile.EndpointResponse, profile.EndpointNoNextTreatment, profile.EndpointAlive}
)

// siteInput describes what a site imports and registers.
type siteInput struct {
	courses     []cohort.Course
	policy      disclosure.Policy
	maxKeyCount int
	// earlierCourses, if set, is a previous import, whose packets the guard must consider.
	earlierCourses []cohort.Course
	// registeredDefinition, if set, is the earlier definition under which the site built its catalog.
	registeredDefinition *definition.Definition
}

// testSite holds a site's reply and bound for each profile of its network.
type testSite struct {
	name    string
	packets []*evidence.Packet // nil for an abstention
	bounds  []int32

	patientCount, catalogByteCount, coarseByteCount int
	guardDuration, catalogDuration                  time.Duration
}

type testNetwork struct {
	definition *definition.Definition
	profiles   []profile.Profile
	sites      []testSite
}

// buildSites runs the import, the guard and the catalog of siteCount sites, and looks up every profile.
func (n *testNetwork) buildSites(t *testing.T, siteCount int, getInput func(index int) siteInput) {
	t.Helper()
	n.sites = make([]testSite, siteCount)
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range n.sites {
		n.sites[index].name = fmt.Sprintf("s%04d", index)
		group.Go(func() error { return n.buildSite(&n.sites[index], getInput(index)) })
	}
	require.NoError(t, group.Wait())
}

func (n *testNetwork) buildSite(site *testSite, input siteInput) (err error) {
	build := disclosure.BuildInput{Number: 1, Courses: input.earlierCourses, Definition: n.definition, Key: fmt.Appendf(nil, "%32s", site.name), Policy: input.policy}
	if input.registeredDefinition != nil {
		build.Definition = input.registeredDefinition
	}
	if input.earlierCourses != nil {
		if build.Previous, err = disclosure.Build(build); err != nil {
			return err
		}
	}
	build.Number, build.Courses = 2, input.courses
	start := time.Now()
	version, err := disclosure.Build(build)
	if err != nil {
		return err
	}
	site.guardDuration = time.Since(start)
	encoded := version.BuildBounds(build.Definition.Vocabulary, catalogKey, input.maxKeyCount).Encode()
	site.catalogDuration = time.Since(start) - site.guardDuration
	bounds, err := evidence.DecodeBounds(encoded)
	if err != nil {
		return err
	}
	site.patientCount, site.catalogByteCount, site.coarseByteCount = version.PatientCount(), len(encoded), len(bounds.Coarse)
	if build.Definition != n.definition {
		build.Number, build.Previous, build.Definition = 3, version, n.definition
		if version, err = disclosure.Rebuild(build); err != nil {
			return err
		}
	}
	catalog, tokenizer := coverage.NewCatalog(bounds), evidence.NewTokenizer(catalogKey)
	definition := definitions.NewLoaded(n.definition)
	site.packets, site.bounds = make([]*evidence.Packet, len(n.profiles)), make([]int32, len(n.profiles))
	for index, query := range n.profiles {
		if packet, isReleased := version.Release(query); isReleased {
			site.packets[index] = &packet
		}
		var tokens evidence.TokenPair
		for senderIndex := range tokens.Tokens {
			tokens.Add(senderIndex, tokenizer.ComputeToken(query.AppendKey(nil)))
		}
		site.bounds[index], _ = catalog.GetBound(coverage.NewLookup(query, definition), &tokens)
	}
	return nil
}

// decideWithout returns the decision on a profile while the sites at offlineIndexes are offline, and its true coverage.
func (n *testNetwork) decideWithout(profileIndex int, offlineIndexes []int) (decision *answer.Decision, trueCoverage float64, packetCount int) {
	results := make([]evidence.SiteResult, len(n.sites))
	var heardCount, totalCount int32
	for index, site := range n.sites {
		result, packet := &results[index], site.packets[profileIndex]
		if result.Name = site.name; packet != nil {
			totalCount += packet.PatientCount
		}
		switch {
		case slices.Contains(offlineIndexes, index):
			result.State, result.Reason, result.Bound = evidence.Missing, evidence.ReasonOffline, site.bounds[profileIndex]
		case packet == nil:
			result.State = evidence.Abstained
		default:
			result.State, result.Packet = evidence.Included, *packet
			heardCount += packet.PatientCount
			packetCount++
		}
	}
	if trueCoverage = 1; totalCount > 0 {
		trueCoverage = float64(heardCount) / float64(totalCount)
	}
	return answer.Decide(&answer.Inputs{Profile: n.profiles[profileIndex], Therapies: n.definition.ListAssessedRows(n.profiles[profileIndex]), Sites: results}), trueCoverage, packetCount
}

// drawProfile returns a canonical profile with some of the attributes of a random course.
func drawProfile(random *rand.Rand, courses []cohort.Course, endpoint profile.Endpoint) profile.Profile {
	for {
		course, drawn := courses[random.IntN(len(courses))], profile.Profile{Endpoint: endpoint}
		for _, index := range random.Perm(len(course.Biomarkers))[:min(random.IntN(3), len(course.Biomarkers))] {
			biomarker := course.Biomarkers[index]
			if biomarker.IsAlteration() && random.IntN(2) == 0 {
				biomarker.Variant = ""
			}
			drawn.Biomarkers = append(drawn.Biomarkers, biomarker)
		}
		if random.IntN(5) > 0 {
			drawn.CancerType = course.CancerType
		}
		if random.IntN(3) == 0 {
			drawn.Stage = course.Stage
		}
		if random.IntN(3) == 0 {
			drawn.Line = course.Line
		}
		// A profile without a cancer type or biomarker is invalid.
		if canonical, err := definition.DefaultDefinition().NormalizeProfile(drawn, func(string) bool { return true }); err == nil {
			return canonical
		}
	}
}
