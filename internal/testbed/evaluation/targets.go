package evaluation

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

	"tolvera.example/oncopool/internal/coordinator/quota"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/site/disclosure"
)

// maxJointCourseCount bounds the courses whose combinations of outcomes an observer enumerates.
const maxJointCourseCount = 16

// target is an outcome that an observer tries to infer.
type target struct {
	site, therapy, endpoint int
	course                  cohort.Course
	exposures               []exposure
	// successMask has the bits of exposure.courseMask whose course is a success.
	successMask uint
}

func (t *target) isSuccess() bool { return t.course.Outcomes[t.endpoint] == cohort.OutcomeSuccess }

// exposure is a profile whose packet counts the target's course.
type exposure struct {
	profile profile.Profile
	// therapy is the index of the row that counts the target.
	therapy int
	// packet is the one with exact counts.
	packet evidence.Packet
	// earlier is the site's reply before the import that added the target.
	earlier evidence.Reply
	// courseMask has a bit for each course of the therapy that packet has and earlier lacks.
	// The target is bit 0. It is 0 if the courses do not fit into maxJointCourseCount.
	courseMask uint
}

// caseList is a site's export, as an observer with access to the hospital's case list knows it.
type caseList struct {
	definition *definition.Definition
	site       int
	courses    []cohort.Course
	// hasNamedDimensions is set if the observer also asks by regimen, and with "after" and "ecog".
	hasNamedDimensions bool
	// therapyMasks follows courses.
	therapyMasks     []uint64
	indexesByPatient map[string][]int
	// earlier is the version before the import, or nil.
	version, earlier              *disclosure.Version
	membership, earlierMembership *disclosure.Membership
}

func newCaseList(definition *definition.Definition, site int, courses []cohort.Course, version, earlier *disclosure.Version) *caseList {
	c := &caseList{definition: definition, site: site, courses: courses, indexesByPatient: map[string][]int{}, version: version, earlier: earlier}
	masksByRegimen := map[string]uint64{}
	for index, course := range courses {
		key := fmt.Sprint(course.Therapy, course.Drugs)
		if _, isKnown := masksByRegimen[key]; !isKnown {
			masksByRegimen[key] = cohort.ResolveTherapies(definition, course.Therapy, course.Drugs)
		}
		c.therapyMasks = append(c.therapyMasks, masksByRegimen[key])
		c.indexesByPatient[course.PatientID] = append(c.indexesByPatient[course.PatientID], index)
	}
	patientIDs := slices.Collect(maps.Keys(c.indexesByPatient))
	c.membership = version.NewMembership(patientIDs...)
	if earlier != nil {
		c.earlierMembership = earlier.NewMembership(patientIDs...)
	}
	return c
}

// drawTargets draws uniformly among the outcomes for endpoint, or those of new patients after an import.
// It returns nothing if there is none.
func (c *caseList) drawTargets(endpoint, targetCount int, seed uint64) []target {
	var earlierIDs []string
	if c.earlier != nil {
		earlierIDs = c.earlierMembership.ListKnown()
	}
	var candidates [][2]int // a course and a therapy
	for index, course := range c.courses {
		if _, isEarlier := slices.BinarySearch(earlierIDs, course.PatientID); isEarlier || course.Outcomes[endpoint] == cohort.OutcomeUnknown {
			continue
		}
		for therapy := range c.definition.Therapies {
			if c.therapyMasks[index]>>therapy&1 != 0 {
				candidates = append(candidates, [2]int{index, therapy})
			}
		}
	}
	if len(candidates) == 0 {
		return nil
	}
	targets, random := make([]target, targetCount), newRandom(seed, "targets", c.site, endpoint)
	for index := range targets {
		drawn, t := candidates[random.IntN(len(candidates))], &targets[index]
		*t = target{site: c.site, therapy: drawn[1], endpoint: endpoint, course: c.courses[drawn[0]]}
		c.setExposures(t, drawn[0])
	}
	return targets
}

// listProfiles returns the profiles that the course of t meets.
func (c *caseList) listProfiles(t *target) (profiles []profile.Profile) {
	var criteria []profile.Biomarker
	for _, biomarker := range t.course.Biomarkers {
		criteria = append(criteria, profile.MatchedCriteria(biomarker)...)
	}
	slices.SortFunc(criteria, profile.CompareBiomarkers)
	criteria = slices.Compact(criteria)
	selections := [][]profile.Biomarker{nil}
	for index, first := range criteria {
		selections = append(selections, []profile.Biomarker{first})
		for _, second := range criteria[index+1:] {
			if !first.Matches(second) && !second.Matches(first) {
				selections = append(selections, []profile.Biomarker{first, second})
			}
		}
	}
	for _, cancerType := range append(slices.Clone(c.definition.Vocabulary.Lineage(t.course.CancerType)), "") {
		for _, biomarkers := range selections {
			for _, stage := range slices.Compact([]string{t.course.Stage, ""}) {
				for _, line := range slices.Compact([]int{t.course.Line, 0}) {
					profiles = c.appendVariants(profiles, &t.course, profile.Profile{
						CancerType: cancerType, Biomarkers: biomarkers, Stage: stage, Line: line, Endpoint: profile.Endpoints[t.endpoint],
					})
				}
			}
		}
	}
	return profiles
}

// listAfterValues returns the sorted values of "after" that course meets.
func listAfterValues(course *cohort.Course) (values []string) {
	for _, name := range course.EarlierDrugs {
		for _, given := range drug.ListTherapyDrugs(name) {
			values = given.AppendAfterValues(values)
		}
	}
	slices.Sort(values)
	return slices.Compact(values)
}

// appendVariants appends p, and with hasNamedDimensions each level and refinement of it that course meets.
func (c *caseList) appendVariants(profiles []profile.Profile, course *cohort.Course, p profile.Profile) []profile.Profile {
	if !c.hasNamedDimensions {
		return append(profiles, p)
	}
	refinements := [][2]string{{}}
	if course.ECOG != "" {
		refinements = append(refinements, [2]string{"", course.ECOG})
	}
	for _, value := range listAfterValues(course) {
		refinements = append(refinements, [2]string{value, ""})
	}
	for _, refinement := range refinements {
		p.After, p.ECOG = refinement[0], refinement[1]
		for _, p.TherapyLevel = range []string{"", profile.LevelRegimen} {
			if p.CheckExclusions() == nil {
				profiles = append(profiles, p)
			}
		}
	}
	return profiles
}

// findRow returns the index of the row of p that counts the course of t.
func (c *caseList) findRow(t *target, p *profile.Profile) int {
	if p.IsRegimenLevel() {
		return cohort.FindRegimenRow(c.definition.FindRegimenList(p.CancerType), t.course.Regimen)
	}
	return t.therapy
}

// countsFor reports whether the course at index has the therapy of e.
func (c *caseList) countsFor(index int, e *exposure) bool {
	if e.profile.IsRegimenLevel() {
		return cohort.FindRegimenRow(c.definition.FindRegimenList(e.profile.CancerType), c.courses[index].Regimen) == e.therapy
	}
	return c.therapyMasks[index]>>e.therapy&1 != 0
}

// setExposures sets the exposures of t, smallest packet first, up to a requester's daily limit.
func (c *caseList) setExposures(t *target, courseIndex int) {
	var candidates []exposure
	var scratch disclosure.Scratch
	for _, p := range c.listProfiles(t) {
		reply, therapy := c.version.ComputeReply(p, &scratch), c.findRow(t, &p)
		if reply.State == evidence.Included && countCourses(&reply.Packet, therapy) > 0 {
			candidates = append(candidates, exposure{profile: p, therapy: therapy, packet: evidence.Packet{PatientCount: reply.Packet.PatientCount}})
		}
	}
	slices.SortStableFunc(candidates, func(a, b exposure) int { return cmp.Compare(a.packet.PatientCount, b.packet.PatientCount) })
	var addedCourses [][]int // by exposure
	targetMembership := c.version.NewMembership(t.course.PatientID)
	for _, e := range candidates {
		if len(t.exposures) == quota.DefaultProfilesPerDay {
			break
		}
		if len(targetMembership.ListIncluded(e.profile)) == 0 || c.findCountedCourse(t.course.PatientID, &e) != courseIndex {
			continue
		}
		added := c.listCountedCourses(c.membership, &e)
		e.packet, _ = c.version.Release(e.profile)
		if c.earlier != nil {
			earlierCourses := c.listCountedCourses(c.earlierMembership, &e)
			added = slices.DeleteFunc(added, func(index int) bool {
				_, isEarlier := slices.BinarySearch(earlierCourses, index)
				return isEarlier
			})
			e.earlier = askVersion(c.earlier, e.profile)
		}
		t.exposures, addedCourses = append(t.exposures, e), append(addedCourses, added)
		if len(added) > maxJointCourseCount*maxJointCourseCount { // Larger packets tell nothing about one patient.
			break
		}
	}
	c.setCourseMasks(t, courseIndex, addedCourses)
}

// setCourseMasks sets the courseMask of as many exposures as maxJointCourseCount allows, fewest courses first.
func (c *caseList) setCourseMasks(t *target, courseIndex int, addedCourses [][]int) {
	numbered := []int{courseIndex}
	for courseCount := 1; courseCount <= maxJointCourseCount; courseCount++ {
		for exposureIndex, added := range addedCourses {
			if len(added) != courseCount {
				continue
			}
			extended, mask := numbered, uint(0)
			for _, index := range added {
				if !slices.Contains(extended, index) {
					extended = append(extended, index)
				}
				mask |= 1 << slices.Index(extended, index)
			}
			if len(extended) <= maxJointCourseCount {
				numbered, t.exposures[exposureIndex].courseMask = extended, mask
			}
		}
	}
	for bit, index := range numbered {
		if c.courses[index].Outcomes[t.endpoint] == cohort.OutcomeSuccess {
			t.successMask |= 1 << bit
		}
	}
}

// listCountedCourses returns the sorted indexes of the courses of the therapy of e in its packet.
func (c *caseList) listCountedCourses(membership *disclosure.Membership, e *exposure) (indexes []int) {
	for _, patientID := range membership.ListIncluded(e.profile) {
		if index := c.findCountedCourse(patientID, e); index >= 0 {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// findCountedCourse returns the index of the patient's course that e counts for its therapy, or -1.
func (c *caseList) findCountedCourse(patientID string, e *exposure) int {
	p, therapy, counted := &e.profile, c.definition.ListRows(e.profile)[e.therapy], -1
	for _, index := range c.indexesByPatient[patientID] {
		course := &c.courses[index]
		meetsRefinement := cmp.Or(p.ECOG, course.ECOG) == course.ECOG && (p.After == "" || slices.Contains(listAfterValues(course), p.After))
		isMatch := meetsRefinement && c.countsFor(index, e) && course.Outcomes[p.Endpoint.Index()] != cohort.OutcomeUnknown &&
			(p.CancerType == "" || slices.Contains(c.definition.Vocabulary.Lineage(course.CancerType), p.CancerType)) &&
			cmp.Or(p.Stage, course.Stage) == course.Stage && cmp.Or(p.Line, course.Line) == course.Line &&
			(slices.ContainsFunc(p.Biomarkers, therapy.IsTargetNamedBy) ||
				!slices.ContainsFunc(course.Biomarkers, func(b profile.Biomarker) bool {
					return b.IsAlteration() && !b.IsExpressionOnly() && therapy.IsTargetNamedBy(b)
				}))
		for _, criterion := range p.Biomarkers {
			isMatch = isMatch && slices.ContainsFunc(course.Biomarkers, func(b profile.Biomarker) bool { return b.Matches(criterion) })
		}
		if isMatch && (counted < 0 || cmp.Or(course.Line, math.MaxInt) < cmp.Or(c.courses[counted].Line, math.MaxInt)) {
			counted = index
		}
	}
	return counted
}
