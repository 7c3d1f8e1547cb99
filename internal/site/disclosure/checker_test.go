package disclosure

import (
	"fmt"
	"maps"
	"reflect"
	"runtime/debug"
	"slices"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // The checker otherwise spends a third of its time in the collector.
	debug.SetMemoryLimit(2 << 30)
	m.Run()
}

// releaseChecker audits a series of versions by brute force. It finds the profiles
// and their courses with the reference matcher, and compares explicit patient lists.
// From the product it takes only packets and the claimed members of each, and it
// verifies that claim against the packet's counts.
type releaseChecker struct {
	t        testing.TB
	exports  map[uint64]*export
	releases []*checkedRelease
	byID     map[evidence.ReleaseID]*checkedRelease
	// Patient ids and contributions are interned, so that comparisons are of integers.
	numbers map[string]int
	// hasSections is that of the last version.
	hasSections               bool
	lastNumberWithoutSections uint64
	earlierScratch            Scratch
	// partCounts counts the checked parts by kind.
	partCounts [len(PartNames)]int
}

type export struct {
	courses    []cohort.Course
	candidates map[string][]int
	// histories maps an endpoint and a patient to the content of each of the patient's courses with that outcome.
	histories [profile.EndpointCount]map[string][]int
	// contributions is indexed by endpoint and course.
	contributions [profile.EndpointCount][]contribution
}

// contribution holds sums of hashes of courses: of their results, strata, combinations and partners.
type contribution [4]uint64

func newContribution(course *cohort.Course, endpoint int) contribution {
	return contribution{
		xxhash.Sum64String(fmt.Sprintln(course.Therapy, course.Line, course.Outcomes[endpoint])),
		xxhash.Sum64String(fmt.Sprintln(course.Therapy, course.CancerType, course.Stage, course.Line, course.ECOG == profile.ECOGHigh)),
		xxhash.Sum64String(fmt.Sprintln(course.Therapy, course.IsCombination)),
		xxhash.Sum64String(fmt.Sprintf("%s %d", course.Therapy, listPartners(course))),
	}
}

type checkedRelease struct {
	profile profile.Profile
	packet  evidence.Packet
	// patients is sorted, and contributions identifies the counted courses of each.
	patients        []int
	contributions   []contribution
	hasSentPartners bool
	// A namedChecker sets listName, and stores the distinct courses in the last element of a contribution.
	listName string
}

// keptCounts measures what the guard costs in one version.
type keptCounts struct {
	matches, keptMatches           int
	profiles, keptProfiles         int
	rareVariants, keptRareVariants int // one variant, no stage or line, 3 or 4 patients
	// shareSum adds up each profile's share of kept patients.
	shareSum float64
}

func (k keptCounts) getMatchShare() float64 { return float64(k.keptMatches) / float64(k.matches) }

func (k keptCounts) String() string {
	return fmt.Sprintf("kept %.2f%% of %d matches, %.2f%% of the mean profile, %.2f%% of %d profiles, %d of %d rare variants",
		100*k.getMatchShare(), k.matches, 100*k.shareSum/float64(k.profiles),
		100*float64(k.keptProfiles)/float64(k.profiles), k.profiles, k.keptRareVariants, k.rareVariants)
}

func newReleaseChecker(t testing.TB) *releaseChecker {
	return &releaseChecker{t: t, exports: map[uint64]*export{}, byID: map[evidence.ReleaseID]*checkedRelease{}, numbers: map[string]int{}}
}

func (c *releaseChecker) internText(text string) int {
	if _, isKnown := c.numbers[text]; !isKnown {
		c.numbers[text] = len(c.numbers)
	}
	return c.numbers[text]
}

func (c *releaseChecker) newExport(courses []cohort.Course) *export {
	current := &export{courses: courses, candidates: listProfiles(courses)}
	for endpoint := range profile.EndpointCount {
		histories := map[string][]int{}
		for _, course := range courses {
			current.contributions[endpoint] = append(current.contributions[endpoint], newContribution(&course, endpoint))
			course.EventTime = cohort.EventTimeUnknown // tableChecker audits it.
			if course.Outcomes = (cohort.Outcomes{course.Outcomes[endpoint]}); course.Outcomes[0] != cohort.OutcomeUnknown {
				histories[course.PatientID] = append(histories[course.PatientID], c.internText(fmt.Sprint(course)))
			}
		}
		current.histories[endpoint] = histories
	}
	return current
}

// addVersion asks version for every profile of courses, the export that it was built
// from. Each packet must hold the exact counts, in the export of the packet's evidence
// version, of patients who match now and have not been corrected since.
func (c *releaseChecker) addVersion(version *Version, courses []cohort.Course) keptCounts {
	current := c.newExport(courses)
	visitedCounts := listVisitedCounts(version)
	catalogCounts, total := version.CountCatalogPatients()
	c.exports[version.Number()], c.hasSections = current, version.HasSections()
	if !c.hasSections {
		c.lastNumberWithoutSections = version.Number()
	}
	membership := version.NewMembership(listPatientIDs(courses)...)
	var kept keptCounts
	var scratch Scratch
	for key, candidates := range current.candidates {
		p := parseKey(c.t, key)
		reply := version.ComputeReply(p, &scratch)
		packet, isReleased := reply.Packet, reply.State == evidence.Included
		if !isReleased && len(candidates) < DefaultFloor {
			delete(current.candidates, key) // Most profiles are this small, and no later packet refers to them.
			continue
		}
		for _, counts := range []*[]int32{&packet.Responders, &packet.NonResponders, &packet.Excess, &packet.Overlap, &packet.CombinationCourses} {
			*counts = slices.Clone(*counts)
		}
		packet.Partners = slices.Clone(packet.Partners)
		if visitedCounts[key] != int(packet.PatientCount) {
			c.t.Fatalf("%v: VisitReleases has %d patients, and the packet %d", p, visitedCounts[key], packet.PatientCount)
		}
		delete(visitedCounts, key)
		matched := selectCounted(courses, candidates, p)
		if isReleased {
			counted := c.addRelease(p, getTotals(packet), membership.ListIncluded(p), matched, current)
			c.addSections(p, &packet, scratch.ListParts(), membership, counted)
			if bound := findCatalogBound(catalogCounts, total, p); bound < int(packet.PatientCount) || int(packet.PatientCount) < version.Policy().Floor {
				c.t.Fatalf("%v: patient count %d is below the floor or above the catalog bound %d", p, packet.PatientCount, bound)
			}
		}
		if len(matched) >= version.Policy().Floor {
			kept.addProfile(p, len(matched), int(packet.PatientCount))
		}
	}
	if len(visitedCounts) > 0 {
		c.t.Fatalf("VisitReleases has profiles without a packet: %v", visitedCounts)
	}
	return kept
}

// listVisitedCounts returns the patient counts of VisitReleases by profile key.
func listVisitedCounts(version *Version) map[string]int {
	var mutex sync.Mutex
	counts := map[string]int{}
	version.visitScope(cohort.ScopeClasses, false, func() func(profile.Profile, int) {
		return func(p profile.Profile, patientCount int) {
			mutex.Lock()
			defer mutex.Unlock()
			counts[p.Key()] += patientCount
		}
	})
	return counts
}

func findCatalogBound(counts map[evidence.CatalogKey]int, total int, p profile.Profile) int {
	if len(p.Biomarkers) == 0 {
		return min(total, counts[evidence.CatalogKey{CancerType: p.CancerType}])
	}
	for _, biomarker := range p.Biomarkers {
		total = min(total, counts[evidence.CatalogKey{CancerType: p.CancerType, Biomarker: biomarker}])
	}
	return total
}

func isVariant(b profile.Biomarker) bool { return b.Variant != "" && b.IsAlteration() && !b.IsRegion() }

func (k *keptCounts) addProfile(p profile.Profile, matchedCount, releasedCount int) {
	k.matches += matchedCount
	k.keptMatches += releasedCount
	k.shareSum += float64(releasedCount) / float64(matchedCount)
	k.profiles++
	k.keptProfiles += min(releasedCount, 1)
	if len(p.Biomarkers) == 1 && isVariant(p.Biomarkers[0]) && p.Stage == "" && p.Line == 0 && matchedCount <= 4 {
		k.rareVariants++
		k.keptRareVariants += min(releasedCount, 1)
	}
}

// addRelease returns the courses of each included patient, as indexes into the export of the packet's evidence version.
func (c *releaseChecker) addRelease(p profile.Profile, packet evidence.Packet, included []string, matched map[string][]int, current *export) map[string][]int {
	origin := c.exports[packet.EvidenceVersion]
	originMatched := matched
	if origin != current {
		originMatched = selectCounted(origin.courses, origin.candidates[p.Key()], p)
	}
	counted := map[string][]int{}
	endpoint := p.Endpoint.Index()
	for _, patientID := range included {
		if matched[patientID] == nil || originMatched[patientID] == nil {
			c.t.Fatalf("%v: the packet holds patient %s, who does not match", p, patientID)
		}
		for _, content := range origin.histories[endpoint][patientID] {
			if origin != current && !slices.Contains(current.histories[endpoint][patientID], content) {
				c.t.Fatalf("%v: a packet of version %d is replayed with the corrected patient %s", p, packet.EvidenceVersion, patientID)
			}
		}
		counted[patientID] = originMatched[patientID]
	}
	r := c.addCourses(p, packet.ReleaseID, origin, counted)
	if r.packet.PatientCount == 0 {
		checkCounts(c.t, p, packet, origin.courses, counted)
		r.packet = packet
	}
	// A release from before evidence format 5 gains its partners once. Later packets must repeat them.
	if !r.hasSentPartners {
		r.packet.Partners = packet.Partners
	}
	hasPartners := r.hasSentPartners || slices.Equal(packet.Partners, countExpectedPartners(origin.courses, counted))
	mayOmitPartners := packet.Partners == nil && packet.EvidenceVersion <= c.lastNumberWithoutSections
	r.hasSentPartners = r.hasSentPartners || !mayOmitPartners
	if !reflect.DeepEqual(r.packet, packet) || !hasPartners && !mayOmitPartners {
		c.t.Fatalf("%v has wrong partners %v, or shares a release id with %v but differs", p, packet.Partners, r.profile)
	}
	return counted
}

// addCourses returns the release with the given id, which must have the counted courses of origin.
func (c *releaseChecker) addCourses(p profile.Profile, id evidence.ReleaseID, origin *export, counted map[string][]int) *checkedRelease {
	contributionOf, endpoint := map[int]contribution{}, p.Endpoint.Index()
	for patientID := range counted {
		var sums contribution
		for _, index := range counted[patientID] {
			for kind, hash := range origin.contributions[endpoint][index] {
				sums[kind] += hash
			}
		}
		contributionOf[c.internText(patientID)] = sums
	}

	r := &checkedRelease{profile: p, packet: evidence.Packet{ReleaseID: id}, patients: slices.Sorted(maps.Keys(contributionOf))}
	for _, patient := range r.patients {
		r.contributions = append(r.contributions, contributionOf[patient])
	}
	if earlier := c.byID[id]; earlier == nil {
		c.byID[id], c.releases = r, append(c.releases, r)
	} else if !slices.Equal(earlier.patients, r.patients) || !slices.Equal(earlier.contributions, r.contributions) {
		c.t.Fatalf("%v and %v share a release id but differ", earlier.profile, p)
	}
	return c.byID[id]
}

// findViolations returns the pairs of releases that differ in 1 or 2 patients, or in
// the courses of 1 or 2 patients. Such sets of at least 3 patients share a patient,
// so it compares every pair that does and whose sizes are within 2.
func (c *releaseChecker) findViolations() []string {
	slices.SortFunc(c.releases, func(a, b *checkedRelease) int { return len(a.patients) - len(b.patients) })
	var violations []string
	releasesOf := map[int][]int{}
	lastCompared := make([]int, len(c.releases))
	for index, r := range c.releases {
		for _, patient := range r.patients {
			for _, otherIndex := range slices.Backward(releasesOf[patient]) {
				other := c.releases[otherIndex]
				if len(other.patients) < len(r.patients)-2 {
					break
				}
				if lastCompared[otherIndex] != index+1 && isViolation(r, other) {
					violations = append(violations, fmt.Sprintf("%v (version %d, %d patients) and %v (version %d, %d patients)",
						r.profile, r.packet.EvidenceVersion, len(r.patients), other.profile, other.packet.EvidenceVersion, len(other.patients)))
				}
				lastCompared[otherIndex] = index + 1
			}
			releasesOf[patient] = append(releasesOf[patient], index)
		}
	}
	return violations
}

func isViolation(a, b *checkedRelease) bool {
	patientDistance, changedCounts := 0, make([]int32, len(contribution{}))
	for i, j := 0, 0; (i < len(a.patients) || j < len(b.patients)) && patientDistance < 3; {
		switch {
		case j == len(b.patients) || (i < len(a.patients) && a.patients[i] < b.patients[j]):
			i, patientDistance = i+1, patientDistance+1
		case i == len(a.patients) || b.patients[j] < a.patients[i]:
			j, patientDistance = j+1, patientDistance+1
		default:
			for kind := range changedCounts {
				changedCounts[kind] += countIf(a.contributions[i][kind] != b.contributions[j][kind])
			}
			i, j = i+1, j+1
		}
	}
	if patientDistance == 0 && a.profile.Endpoint.Index() == b.profile.Endpoint.Index() {
		switch last := len(changedCounts) - 1; {
		case a.listName != b.listName:
			changedCounts = changedCounts[last:]
		case a.listName == "" && (!a.hasSentPartners || !b.hasSentPartners):
			changedCounts = changedCounts[:last]
		}
		return slices.Contains(changedCounts, 1) || slices.Contains(changedCounts, 2)
	}
	return patientDistance == 1 || patientDistance == 2
}

func (c *releaseChecker) requireNoViolations() {
	c.t.Helper()
	if violations := c.findViolations(); len(violations) > 0 {
		c.t.Fatalf("%d pairs of releases are too near, such as %s", len(violations), violations[0])
	}
}
