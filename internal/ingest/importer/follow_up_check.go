package importer

import (
	"cmp"
	"fmt"
	"maps"
	"math/bits"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// This file finds incomplete follow-up in any format. journal/incomplete-follow-up.md has the reasons for its limits.
//
// Invariant: an endpoint is published only if, for every therapy, regimen and organ, no explanation of the short
// follow-up that the mapping leaves open moves its rate by more than a limit. It is withheld for all courses or
// for none, because the therapies that remained would lead without their rivals.

// Limits of the distance between the counted rate and that of a scenario.
const (
	// maxShownBias applies if the export shows that the scenario holds.
	maxShownBias = 0.05
	// maxPossibleBias applies if it only can hold.
	maxPossibleBias = 0.10
	// maxExcludedBias applies if the mapping excludes lostAreEventFree. Such a loss contradicts the declaration.
	maxExcludedBias = 0.25
)

// minBalanceMargin is the fewest standard errors by which chance alone can unbalance the open courses of a group.
const minBalanceMargin = 2

// landmarkEndpoint is an endpoint that depends on the follow-up.
type landmarkEndpoint struct {
	name string
	// index is that in cohort.Outcomes, or noIndex for the life table.
	index        int
	intervalEnds []int32
}

var landmarkEndpoints = []landmarkEndpoint{
	{string(profile.EndpointAlive), aliveIndex, []int32{365}},
	{string(profile.EndpointNoNextTreatment), noNextTreatmentIndex, []int32{182}},
	{"the 12-month life table", noIndex, []int32{91, 182, 365}},
}

func (e *landmarkEndpoint) getLandmark() int32 { return e.intervalEnds[len(e.intervalEnds)-1] }

func (e *landmarkEndpoint) clearOutcome(course *cohort.Course) {
	if e.index != noIndex {
		course.Outcomes[e.index] = cohort.OutcomeUnknown
	}
	course.EventTime = cohort.EventTimeUnknown // It needs both landmark endpoints.
}

// courseGroup names courses that an answer can compare with others. An empty field is any value.
type courseGroup struct{ tissue, treatment string }

func (g courseGroup) String() string {
	name := "courses"
	if g.treatment != "" {
		name += " of " + g.treatment
	}
	if g.tissue != "" {
		name += " in " + g.tissue
	}
	return name
}

// getMargin returns the standard errors that are allowed for chance, and the fewest courses that can show a bias.
// An export has hundreds of groups, and only one of all its courses.
func (g courseGroup) getMargin() (z float64, minCount int) {
	if g == (courseGroup{}) {
		return 1, 3
	}
	return 3, 5
}

// listGroups returns the groups that hold the courses of cell.
func (r *Result) listGroups(cell *cohort.Course) (groups []courseGroup) {
	names := slices.Sorted(slices.Values(cell.Drugs))
	if cell.Therapy != "" {
		names = []string{cell.Therapy}
	}
	treatments := []string{"", strings.Join(names, "+")}
	if slices.ContainsFunc(names, func(name string) bool { return len(drug.FindListedDrugs(name)) == 0 }) {
		treatments[1] = strconv.Quote(treatments[1]) // A refresh redacts the quoted texts of the export.
	}
	for mask := r.resolveTherapies(cell); mask != 0; mask &= mask - 1 {
		treatments = append(treatments, r.definition.Therapies[bits.TrailingZeros64(mask)].Name)
	}
	slices.Sort(treatments)
	for _, tissue := range slices.Compact([]string{"", r.definition.Vocabulary.GetTissue(cell.CancerType)}) {
		for _, treatment := range slices.Compact(slices.Clone(treatments)) {
			groups = append(groups, courseGroup{tissue, treatment})
		}
	}
	return groups
}

// followUpCheck checks the follow-up of one endpoint.
type followUpCheck struct {
	*Result
	*landmarkEndpoint
	groupsByCell [][]courseGroup
	// exportEnd is unknown without a calendar. cutoff is unknown unless the landmark of every outcome precedes it.
	exportEnd, cutoff timeline.Date
}

// checkFollowUp removes the outcomes that incomplete follow-up would bias. It follows the last addCourse.
func (r *Result) checkFollowUp() {
	check := followUpCheck{Result: r}
	for index := range r.followUps.cells {
		check.groupsByCell = append(check.groupsByCell, r.listGroups(&r.followUps.cells[index].course))
	}
	lastDeath := r.followUps.deathDays.findLastDay()
	lastContact := r.followUps.contactDays.findLastDay()
	if r.hasCalendar() {
		check.exportEnd = cmp.Or(r.dates.GetCutoff(), timeline.SelectLater(lastDeath, lastContact))
	}
	ascertainment := r.getAscertainment()
	for index := range landmarkEndpoints {
		check.landmarkEndpoint = &landmarkEndpoints[index]
		switch isSurvival := check.index == aliveIndex; {
		case r.hasCalendar() && r.dates.GetCutoff().IsKnown:
			check.cutoff = r.dates.GetCutoff()
		case isSurvival && ascertainment.DeathsUntil.IsKnown:
			check.cutoff = cmp.Or(lastDeath, lastContact)
		case !isSurvival && ascertainment.ExtendsTreatments():
			check.cutoff = timeline.SelectEarlier(lastDeath, r.followUps.startDays.findLastDay())
		default:
			check.cutoff = timeline.Date{}
		}
		if !check.isWithheld() {
			check.run()
		}
	}
	r.followUps = followUpLog{}
}

func (c *followUpCheck) isWithheld() bool {
	if c.index == noIndex {
		return c.isLifeTableWithheld()
	}
	return c.isEndpointUnrecorded[c.index]
}

func (c *followUpCheck) run() {
	c.applyCutoff(c.cutoff, func(int32) bool { return true })
	tallies := c.tallyGroups()
	groups := slices.SortedFunc(maps.Keys(tallies), func(a, b courseGroup) int {
		return cmp.Or(strings.Compare(a.tissue, b.tissue), strings.Compare(a.treatment, b.treatment))
	})
	finders := []func(courseGroup, *followUpTally) *followUpFault{
		c.findLostSurvivors, c.findLostDeaths, findUndatedDeaths, c.findCensoredDeaths,
	}
	for _, findFault := range finders {
		for _, group := range groups {
			if fault := findFault(group, tallies[group]); fault != nil {
				c.withhold(fault)
				return
			}
		}
	}
	if c.hasCalendar() {
		c.removeRecentOutcomes(groups, tallies)
	} else if tally := tallies[courseGroup{}]; tally != nil && c.index != noIndex {
		c.checkPresumedSuccesses(tally)
	}
}

// isAfter reports whether the landmark of entry follows cutoff, which can be unknown.
func (c *followUpCheck) isAfter(entry *followUpEntry, cutoff timeline.Date) bool {
	return cutoff.IsKnown && entry.startDay+c.getLandmark() > cutoff.First
}

// applyCutoff removes the outcome of each course of the selected cells whose landmark follows cutoff.
func (c *followUpCheck) applyCutoff(cutoff timeline.Date, isSelected func(cellIndex int32) bool) {
	for index := range c.followUps.entries {
		entry := &c.followUps.entries[index]
		if entry.courseIndex != noIndex && c.isAfter(entry, cutoff) && isSelected(entry.cellIndex) {
			c.clearOutcome(&c.Courses[entry.courseIndex])
		}
	}
}

func (c *followUpCheck) tallyGroups() map[courseGroup]*followUpTally {
	cellTallies := make([]followUpTally, len(c.groupsByCell))
	for index := range c.followUps.entries {
		entry := &c.followUps.entries[index]
		observation := entry.treatment
		if c.index == aliveIndex {
			observation = entry.survival
		}
		if observation.End != timeline.NotObserved && !c.isAfter(entry, c.cutoff) {
			exportEnd := c.exportEnd.AddDays(-entry.startDay)
			cellTallies[entry.cellIndex].addCourse(c.intervalEnds, observation, entry.recordedSurvival, exportEnd)
		}
	}
	tallies := map[courseGroup]*followUpTally{}
	for cellIndex, groups := range c.groupsByCell {
		cellTallies[cellIndex].deaths = c.followUps.cells[cellIndex].deaths
		for _, group := range groups {
			if tallies[group] == nil {
				tallies[group] = &followUpTally{}
			}
			tallies[group].addTally(&cellTallies[cellIndex])
		}
	}
	return tallies
}

// followUpFault is the reason for withholding an endpoint.
type followUpFault struct {
	cause, advice string
	// canBeDeclared is set if [dates] of the mapping can exclude the cause.
	canBeDeclared bool
}

const adviceDeclare = "export every visit, or declare contacts and deaths_complete in [dates] of the mapping file"

func describeCause(group courseGroup, tally *followUpTally, count int, condition string, otherRate float64) string {
	return fmt.Sprintf("%d of %d %s %s; their rate would count as %.0f%%, but can be %.0f%%",
		count, tally.courseCount, group, condition, 100*tally.counted.getRate(), 100*otherRate)
}

// describeBias returns "" unless assumed moves the rate of group by more than maxBias.
func describeBias(group courseGroup, tally *followUpTally, assumed scenario, maxBias float64, condition string) string {
	z, minCount := group.getMargin()
	if tally.changedCounts[assumed] < minCount || tally.getBias(assumed, z) <= maxBias {
		return ""
	}
	return describeCause(group, tally, tally.changedCounts[assumed], condition, tally.tables[assumed].getRate())
}

// findLostSurvivors returns nil unless the rate of group can be too low.
func (c *followUpCheck) findLostSurvivors(group courseGroup, tally *followUpTally) *followUpFault {
	const condition = "have no contact after their first months, while later events count"
	z, _ := group.getMargin()
	maxBias := maxPossibleBias
	maxImbalance := maxShownBias
	switch {
	case c.getAscertainment().CensorsLateDeaths():
		maxBias = maxExcludedBias
		maxImbalance = maxExcludedBias
	case tally.deaths.showsOtherSource() || c.dates.Contacts == timeline.ContactsAreTreatments:
		maxBias = maxShownBias
	default:
		z = max(z, minBalanceMargin)
	}
	if cause := describeBias(group, tally, lostAreEventFree, maxBias, condition); cause != "" {
		return &followUpFault{cause, adviceDeclare, true}
	}
	if c.hasCalendar() || tally.getBalancedRate(z)-tally.counted.getRate() <= maxImbalance {
		return nil
	}
	uncountedCount := 0
	for _, counts := range tally.openCounts {
		uncountedCount += counts[0]
	}
	const advice = "export every visit, or the last day on which the source would show an event as the last contact"
	cause := describeCause(group, tally, uncountedCount, condition, tally.getBalancedRate(0))
	return &followUpFault{cause, advice, false}
}

// findLostDeaths returns nil unless the rate of group can be too high.
func (c *followUpCheck) findLostDeaths(group courseGroup, tally *followUpTally) *followUpFault {
	cause := describeBias(group, tally, lostHaveDied, maxPossibleBias, "end early, as after an unrecorded death")
	if cause != "" && c.canOmitDeaths() {
		return &followUpFault{cause, adviceDeclare, true}
	}
	return nil
}

// findUndatedDeaths returns nil unless the deaths without a date, or the unknown statuses, can move the rate of group.
func findUndatedDeaths(group courseGroup, tally *followUpTally) *followUpFault {
	const condition = "have an undated or unknown death"
	cause := cmp.Or(describeBias(group, tally, undatedHaveDied, maxShownBias, condition),
		describeBias(group, tally, undatedHaveSurvived, maxPossibleBias, condition))
	if cause == "" {
		return nil
	}
	const advice = "export the dates of death, and answer the review items of [vital_status] and [codes]"
	return &followUpFault{cause, advice, false}
}

// findCensoredDeaths returns nil unless the censored deaths raise the rate of group above any true one. They do if the
// contacts are so far apart that a patient who dies between two of them seems to have left.
func (c *followUpCheck) findCensoredDeaths(group courseGroup, tally *followUpTally) *followUpFault {
	z, minCount := group.getMargin()
	if !c.getAscertainment().CensorsLateDeaths() || tally.deaths.lateCount < minCount ||
		tally.counted.atRiskCounts[0] == 0 || tally.getExcessRate(max(z, minBalanceMargin)) <= maxShownBias {
		return nil
	}
	cause := describeCause(group, tally, tally.deaths.lateCount, "have a death over 90 days after the last contact, "+
		"which contacts in [dates] leaves out", tally.tables[onlyRecordedHaveDied].getRate())
	return &followUpFault{cause, "export every visit, or remove contacts if the contacts are further apart", false}
}

// canOmitDeaths reports whether an unrecorded death can be why a patient has no later contact.
func (r *Result) canOmitDeaths() bool {
	return !bool(r.dates.AreDeathsComplete) && r.dates.Contacts != timeline.ContactsAreFollowUp
}

// checkPresumedSuccesses stands in for lostHaveDied without a calendar, where a lost patient looks like a recent start.
func (c *followUpCheck) checkPresumedSuccesses(tally *followUpTally) {
	const maxPercent, minWithheldCount = 15, 100
	presumedCount := tally.openCounts[0][1]
	successCount := int(tally.counted.atRiskCounts[0] - tally.counted.eventCounts[0])
	if !c.canOmitDeaths() || 100*presumedCount <= maxPercent*successCount {
		return
	}
	cause := fmt.Sprintf("%d of %d successes of %s have their last contact before the landmark, "+
		"so an unrecorded death would count as a success", presumedCount, successCount, c.name)
	if presumedCount < minWithheldCount {
		c.addNote("export", cause)
	} else {
		c.withhold(&followUpFault{cause, adviceDeclare, true})
	}
}

func (c *followUpCheck) withhold(fault *followUpFault) {
	if c.index == noIndex {
		c.withholdLifeTable()
	} else {
		c.withholdEndpoint(c.index)
	}
	c.addNote("export", fmt.Sprintf("the site withholds %s: %s; %s", c.name, fault.cause, fault.advice))
	if fault.canBeDeclared && !bool(c.dates.AreDeathsComplete) {
		c.addDeclarationItem("deaths_complete", hintDeathsComplete)
	}
	if fault.canBeDeclared && c.dates.Contacts == "" {
		c.addDeclarationItem("contacts", mapping.ContactSourceValues)
	}
}

func (r *Result) addDeclarationItem(key, hint string) {
	r.Review.Add(&review.Item{Table: "dates", Key: key, Hint: hint}, "export", "")
}

// removeRecentOutcomes gives each group whose starts are mostly recent, as those of a new drug are, the export's end as
// its cutoff. Its early events would otherwise count without its survivors.
func (c *followUpCheck) removeRecentOutcomes(groups []courseGroup, tallies map[courseGroup]*followUpTally) {
	isRecent := map[courseGroup]bool{}
	for _, group := range groups {
		z, _ := group.getMargin()
		tally := tallies[group]
		if tally.getBalancedRate(max(z, minBalanceMargin))-tally.counted.getRate() > maxShownBias {
			isRecent[group] = true
			c.addNote("export", fmt.Sprintf("most %s that lack a result started recently, so they count for %s "+
				"only once their landmark precedes the export's end", group, c.name))
		}
	}
	c.applyCutoff(c.exportEnd, func(cellIndex int32) bool {
		return slices.ContainsFunc(c.groupsByCell[cellIndex], func(group courseGroup) bool { return isRecent[group] })
	})
}
