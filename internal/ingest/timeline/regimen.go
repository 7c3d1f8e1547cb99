package timeline

import (
	"cmp"
	"math"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// Periods of the derivation, in days.
const (
	// regimenWindow is the period in which drugs that start form one regimen.
	regimenWindow = 28
	// maxGap is the longest pause after which a drug continues instead of restarting.
	maxGap = 90
	// depotDuration is the longest time that one injection of an endocrine drug lasts.
	depotDuration = 182
	// orderDuration is how long an ongoing order lasts without a renewal. Nobody closes many of them.
	orderDuration = 365
	// maxAdditionDelay is the latest day of a line on which a planned drug joins it.
	maxAdditionDelay = 90
	// maxSwitchDelay bounds a substitution from the start of its line, and maintenance from the line's last dose.
	maxSwitchDelay = 182
	// maxStartRange is the widest start date that still orders regimens: a month.
	maxStartRange = 31
)

// Drug is an anticancer drug of an export.
type Drug struct {
	// Key is equal for all spellings of one drug.
	Key string
	// Name is what a course stores: a generic name, a class, a network therapy or the unknown text.
	Name string
	// Class is empty for an unknown drug.
	Class string
}

// Administration is a dose, an order or a period of treatment with one drug.
type Administration struct {
	Location   string // of its record in the export
	Drug       Drug
	Start, End Date
	// IsOngoing is set if the treatment continues after Start with no recorded end.
	// Otherwise an unknown End counts as Start.
	IsOngoing bool
	// IsOrder is set for a prescription. The dates of administrations that follow it override its own.
	IsOrder bool
	// IsStartEstimated is set for an order whose Start is only the day on which it was written.
	IsStartEstimated bool
	// SupplyDayCount is how long a prescription would last. A renewal within it continues the treatment, also if the prescription was stopped.
	SupplyDayCount int32
	// IsAdvanced is set if the treatment is known not to be adjuvant. With neither flag, it has the setting of the treatment that it continues.
	IsAdjuvant, IsAdvanced bool
	// MayBeSupportive is set if the drug has a common other use, and the export does not say why it was given.
	MayBeSupportive bool
	// Relapse is the last recorded progression or metastasis up to Start. It ends an adjuvant treatment.
	Relapse Date
	// Line is the line of therapy that the export states, or 0.
	Line int
	// DropReason, if set, says why the treatment is no course of this export. It still orders the other regimens.
	DropReason string
}

// HasUsableStart reports whether a starts in a known month. Otherwise it is part of no regimen.
func (a Administration) HasUsableStart() bool {
	return a.Start.IsKnown && a.Start.Last-a.Start.First < maxStartRange
}

// transition says how a regimen follows the earlier ones. Only newLine is a next treatment.
type transition uint8

const (
	newLine transition = iota
	substitution
	addition
	maintenance
)

// maintenanceSwitches maps a drug or class to those that follow it by plan, without progression.
var maintenanceSwitches = map[string][]string{
	"platinum":         {"parp_inhibitor", "pemetrexed", "bevacizumab", "avelumab", "durvalumab"},
	"cyclophosphamide": {"taxane", "endocrine", "trastuzumab", "pertuzumab"},
	"taxane":           {"endocrine"},
	"bortezomib":       {"lenalidomide"},
}

// Regimen is a set of drugs that start together.
type Regimen struct {
	Location string // of its first administration
	Drugs    []Drug
	Start    Date
	// Line counts from 1 and skips adjuvant regimens. It is 0 if an undated treatment may precede.
	Line       int
	IsAdjuvant bool
	// DropReason is that of the first administration that has one.
	DropReason string
	// MayBeSupportive is set if it is for every administration. The regimen is then no course, and only possibly a line or a next treatment.
	MayBeSupportive bool
	// IsCombination is also set if a drug of an earlier regimen continues.
	IsCombination bool
	// ContinuedDrugs holds the drugs of earlier regimens that are still given.
	ContinuedDrugs []Drug
	// MayHaveFurtherDrug is set if a treatment without a usable start can belong to the regimen.
	MayHaveFurtherDrug bool
	// NextTreatment and HasUndatedTreatment are the values for FollowUp.
	NextTreatment       Date
	HasUndatedTreatment bool

	episodes []*episode
	// statedLine and isAdvanced combine the values of the episodes.
	statedLine int
	isAdvanced bool
	transition transition
	// followsProgression is set if the previous line has a progression by Start.
	followsProgression bool
	// responseEnd is the last day of an assessment that belongs to the regimen. Unknown is no limit.
	responseEnd Date
	// otherResponseEnd is set to the responseEnd without the regimens that may be supportive, if there are any.
	otherResponseEnd *Date
}

// HasAnyDrug reports whether one of drugs starts with r.
func (r *Regimen) HasAnyDrug(drugs []Drug) bool {
	return slices.ContainsFunc(r.Drugs, func(own Drug) bool {
		return slices.ContainsFunc(drugs, func(other Drug) bool { return own.Key == other.Key })
	})
}

// HasEndedBefore reports whether each of drugs has a recorded end in r that precedes date.
func (r *Regimen) HasEndedBefore(drugs []Drug, date Date) bool {
	return !slices.ContainsFunc(r.episodes, func(e *episode) bool {
		return slices.Contains(drugs, e.Drug) && (!e.End.IsKnown || !e.lastDate.IsBefore(date))
	})
}

// FindCertainNextTreatment returns the next treatment of regimens[0] for an export that states none. Only a later line
// contradicts that: one that follows a progression, or one that has a new drug and is not stated to be the same line.
func FindCertainNextTreatment(regimens []Regimen) Date {
	first := &regimens[0]
	isNew := func(given Drug) bool { return !first.HasAnyDrug([]Drug{given}) }
	for index := 1; index < len(regimens); index++ {
		later := &regimens[index]
		if later.transition == newLine && !later.MayBeSupportive && (later.followsProgression || !isSameLine(first.statedLine, later.statedLine) && slices.ContainsFunc(later.Drugs, isNew)) {
			return regimens[index-1].NextTreatment
		}
	}
	return Date{}
}

// ListRegimenIndexes returns the index in regimens for each of administrationCount administrations, or -1 for one without a usable start.
func ListRegimenIndexes(regimens []Regimen, administrationCount int) []int {
	regimenIndexes := slices.Repeat([]int{-1}, administrationCount)
	for regimenIndex := range regimens {
		for _, current := range regimens[regimenIndex].episodes {
			for _, index := range current.administrationIndexes {
				regimenIndexes[index] = regimenIndex
			}
		}
	}
	return regimenIndexes
}

// episode is an uninterrupted treatment with one drug.
type episode struct {
	Administration
	lastDate              Date // of recorded treatment
	suppliedUntil         Date
	administrationIndexes []int
	// adjuvantStart is the start of the adjuvant part with which the episode ends, or unknown.
	adjuvantStart Date
}

// delayBound selects the days of partial dates between which a delay is measured.
type delayBound bool

const (
	shortestDelay delayBound = false
	longestDelay  delayBound = true
)

// getDelay returns the day count from one date to another. Equal months count as one day.
func (b delayBound) getDelay(from, to Date) int32 {
	switch {
	case from == to:
		return 0
	case b == longestDelay:
		return to.Last - from.First
	}
	return to.First - from.Last
}

// DeriveRegimens groups the administrations for one cancer into regimens, in order of their start.
// A line or a next treatment that depends on the unknown day of a partial date is unknown, or a range.
// So is one that depends on a regimen that may be supportive.
func DeriveRegimens(administrations []Administration, assessments []Assessment) []Regimen {
	regimens := deriveAllRegimens(administrations, assessments)
	if !slices.ContainsFunc(administrations, func(a Administration) bool { return a.MayBeSupportive }) {
		return regimens
	}
	var certain []Administration
	certainIndexes := slices.Repeat([]int{-1}, len(regimens)) // in certain, of one administration of each regimen
	for index := range regimens {
		regimens[index].MayBeSupportive = !slices.ContainsFunc(regimens[index].episodes, func(e *episode) bool { return !e.MayBeSupportive })
	}
	for index, regimenIndex := range ListRegimenIndexes(regimens, len(administrations)) {
		if regimenIndex >= 0 && regimens[regimenIndex].MayBeSupportive {
			continue
		} else if regimenIndex >= 0 {
			certainIndexes[regimenIndex] = len(certain)
		}
		certain = append(certain, administrations[index])
	}
	others := deriveAllRegimens(certain, assessments)
	otherIndexes := ListRegimenIndexes(others, len(certain))
	for index, certainIndex := range certainIndexes {
		if certainIndex >= 0 {
			regimen, other := &regimens[index], &others[otherIndexes[certainIndex]]
			regimen.keepAgreedValues(other)
			regimen.otherResponseEnd = &other.responseEnd
		}
	}
	return regimens
}

func deriveAllRegimens(administrations []Administration, assessments []Assessment) []Regimen {
	regimens := deriveWithBound(administrations, assessments, longestDelay)
	if slices.ContainsFunc(administrations, func(a Administration) bool { return a.Start.isPartial() || a.End.isPartial() }) ||
		slices.ContainsFunc(assessments, func(a Assessment) bool { return a.Date.isPartial() }) {
		others := deriveWithBound(administrations, assessments, shortestDelay)
		otherIndexes := ListRegimenIndexes(others, len(administrations))
		for index := range regimens {
			regimens[index].keepAgreedValues(&others[otherIndexes[regimens[index].episodes[0].administrationIndexes[0]]])
		}
	}
	for _, administration := range administrations {
		for index := 0; index < len(regimens) && !administration.HasUsableStart(); index++ {
			regimens[index].applyUndatedTreatment(administration)
		}
	}
	return regimens
}

func (r *Regimen) keepAgreedValues(other *Regimen) {
	if r.Line != other.Line {
		r.Line = 0
	}
	r.NextTreatment = AddPossibleTreatment(other.NextTreatment, r.NextTreatment)
}

// AddPossibleTreatment returns the range of a next treatment that starts on possible, or otherwise on certain. Either can be unknown.
func AddPossibleTreatment(certain, possible Date) Date {
	switch {
	case !possible.IsKnown:
		return certain
	case !certain.IsKnown:
		return Date{possible.First, math.MaxInt32, true}
	}
	return Date{min(certain.First, possible.First), certain.Last, true}
}

func deriveWithBound(administrations []Administration, assessments []Assessment, bound delayBound) []Regimen {
	var regimens []Regimen
	for _, current := range listEpisodes(administrations, bound) {
		if len(regimens) == 0 || !regimens[len(regimens)-1].canInclude(current, bound) {
			regimens = append(regimens, Regimen{Location: current.Location, Start: current.Start})
		}
		regimen := &regimens[len(regimens)-1]
		regimen.episodes, regimen.Drugs = append(regimen.episodes, current), append(regimen.Drugs, current.Drug)
		regimen.IsAdjuvant, regimen.DropReason = regimen.IsAdjuvant || current.IsAdjuvant, cmp.Or(regimen.DropReason, current.DropReason)
		regimen.statedLine, regimen.isAdvanced = cmp.Or(regimen.statedLine, current.Line), regimen.isAdvanced || current.IsAdvanced
	}
	var lineEpisodes, activeEpisodes []*episode
	var treatedUntil Date
	lineCount, isLineCounted := 0, false
	for index := range regimens {
		regimen := &regimens[index]
		regimen.followsProgression = len(lineEpisodes) > 0 && slices.ContainsFunc(assessments, func(a Assessment) bool {
			return a.IsProgression && bound.getDelay(lineEpisodes[0].Start, a.Date) > 0 && bound.getDelay(a.Date, regimen.Start) >= 0
		})
		regimen.transition = classifyTransition(lineEpisodes, regimen, bound)
		if regimen.transition == newLine {
			lineEpisodes, isLineCounted = nil, false
		}
		if !isLineCounted && !regimen.IsAdjuvant {
			lineCount, isLineCounted = lineCount+1, true
		}
		regimen.Line, lineEpisodes = lineCount, append(lineEpisodes, regimen.episodes...)
		regimen.IsCombination = len(regimen.Drugs) > 1 || IsAfterRegimenWindow(regimen.Start, treatedUntil)
		activeEpisodes = append(regimen.addContinuedDrugs(activeEpisodes), regimen.episodes...)
		for _, current := range regimen.episodes {
			treatedUntil = SelectLater(treatedUntil, NewDay(current.lastDate.Last))
		}
	}
	setEnds(regimens)
	return regimens
}

// addContinuedDrugs sets r.ContinuedDrugs, and returns those of the earlier episodes that have not ended before r.
// A replaced drug can overlap the start of its successor, so it continues only if it outlasts regimenWindow.
func (r *Regimen) addContinuedDrugs(earlier []*episode) []*episode {
	earlier = slices.DeleteFunc(earlier, func(e *episode) bool { return e.lastDate.IsBefore(r.Start) })
	changesRegimen := r.transition == substitution || r.transition == addition
	for _, e := range earlier {
		if !e.MayBeSupportive && (changesRegimen || IsAfterRegimenWindow(r.Start, NewDay(e.lastDate.Last))) {
			r.ContinuedDrugs = append(r.ContinuedDrugs, e.Drug)
		}
	}
	return earlier
}

// isSameLine compares two stated lines. profile.MaxLine can stand for any later line.
func isSameLine(a, b int) bool { return a == b && a > 0 && a < profile.MaxLine }

func areDifferentLines(a, b int) bool { return a != b && a != 0 && b != 0 }

// canInclude is false for an episode that starts too late, or that the export puts in another line or setting.
func (r *Regimen) canInclude(next *episode, bound delayBound) bool {
	hasOtherSetting := r.IsAdjuvant && next.IsAdvanced || r.isAdvanced && next.IsAdjuvant
	return bound.getDelay(r.Start, next.Start) <= regimenWindow && !areDifferentLines(r.statedLine, next.Line) && !hasOtherSetting
}

// listEpisodes joins the administrations of each drug, in order of their start.
func listEpisodes(administrations []Administration, bound delayBound) []*episode {
	compareStarts := func(a, b *Administration) int {
		// Of treatments with one start, the adjuvant one is first.
		getRank := func(a *Administration) int {
			if a.IsAdjuvant {
				return -1
			}
			return a.Line
		}
		return cmp.Or(cmp.Compare(a.Start.First, b.Start.First), cmp.Compare(a.Start.Last, b.Start.Last), cmp.Compare(getRank(a), getRank(b)))
	}
	indexes := make([]int, 0, len(administrations))
	for index := range administrations {
		if administrations[index].HasUsableStart() {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return compareStarts(&administrations[a], &administrations[b]) })
	var episodes []*episode
	latestByKey := map[string]*episode{}
	var previousStart, latestStart Date // of the last episode that starts before next, and of the last of all
	for _, index := range indexes {
		next := &administrations[index]
		if latestStart.First < next.Start.First {
			previousStart = latestStart
		}
		current := latestByKey[next.Drug.Key]
		if current == nil || !current.continuesWith(next, previousStart, bound) {
			current = &episode{Administration: *next}
			latestByKey[next.Drug.Key], episodes, latestStart = current, append(episodes, current), next.Start
		}
		current.addAdministration(next, index)
	}
	slices.SortStableFunc(episodes, func(a, b *episode) int { return compareStarts(&a.Administration, &b.Administration) })
	return episodes
}

func (e *episode) addAdministration(next *Administration, index int) {
	delay := next.Start.First - e.Start.First
	if e.IsOrder && !next.IsOrder && (delay <= regimenWindow || e.IsStartEstimated && delay <= maxGap) {
		e.Start, delay = next.Start, 0
	}
	if next.DropReason == "" && delay <= regimenWindow {
		e.DropReason = ""
	}
	// Of two records with one start, the open one says more about the time after it.
	if hasSameStart := e.IsOrder == next.IsOrder && e.lastDate == next.Start; e.IsOrder || !next.IsOrder {
		e.IsOrder, e.IsOngoing = next.IsOrder, next.IsOngoing || hasSameStart && e.IsOngoing && !next.End.IsKnown
	}
	if next.SupplyDayCount > 0 && !next.End.IsKnown {
		e.suppliedUntil = SelectLater(e.suppliedUntil, next.Start.AddDays(next.SupplyDayCount))
	}
	if next.IsAdjuvant && !e.adjuvantStart.IsKnown {
		e.adjuvantStart = next.Start
	}
	e.lastDate, e.End = SelectLater(e.lastDate, SelectLater(next.Start, next.End)), next.End
	e.IsAdjuvant, e.IsAdvanced = e.IsAdjuvant || next.IsAdjuvant && !e.IsAdvanced, e.IsAdvanced || next.IsAdvanced
	e.MayBeSupportive = e.MayBeSupportive && next.MayBeSupportive
	e.Line, e.administrationIndexes = cmp.Or(e.Line, next.Line), append(e.administrationIndexes, index)
}

// continuesWith reports whether next extends e. An order without an end lasts until another drug starts, as one did on otherStart.
func (e *episode) continuesWith(next *Administration, otherStart Date, bound delayBound) bool {
	if areDifferentLines(e.Line, next.Line) || e.adjuvantStart.IsKnown && !next.IsAdjuvant && (next.IsAdvanced || e.adjuvantStart.IsBefore(next.Relapse)) {
		return false
	}
	isExpired := e.IsOrder && bound.getDelay(e.lastDate, next.Start) > orderDuration+maxGap
	isReplaced := otherStart.IsKnown && bound.getDelay(e.lastDate, otherStart) > regimenWindow
	isSupplied := e.suppliedUntil.IsKnown && bound.getDelay(e.suppliedUntil, next.Start) <= maxGap
	return !e.hasGapBefore(next.Start, bound) || (e.IsOngoing && !isExpired || isSupplied) && !isReplaced
}

func (e *episode) hasGapBefore(start Date, bound delayBound) bool {
	if e.Drug.Class == "endocrine" {
		return bound.getDelay(e.lastDate, start) > depotDuration+maxGap
	}
	return bound.getDelay(e.lastDate, start) > maxGap
}

// classifyTransition compares next with the episodes of the current line.
func classifyTransition(line []*episode, next *Regimen, bound delayBound) transition {
	if len(line) == 0 || next.followsProgression || slices.ContainsFunc(line, func(e *episode) bool {
		return e.Line > 0 && next.statedLine > e.Line || e.adjuvantStart.IsKnown && next.isAdvanced || e.adjuvantStart.IsBefore(next.episodes[0].Relapse)
	}) {
		return newLine
	}
	delay, result := bound.getDelay(line[0].Start, next.Start), substitution
	// Only recorded treatment shows that the line's drugs continue: an open order does not.
	isContinued := !slices.ContainsFunc(line, func(e *episode) bool { return bound.getDelay(e.lastDate, next.Start) >= 0 })
	for _, added := range next.Drugs {
		switch {
		case delay <= maxSwitchDelay && slices.ContainsFunc(line, func(e *episode) bool { return e.isSubstitutedBy(added, next.Start, bound) }):
		case delay <= maxAdditionDelay && isContinued:
			result = max(result, addition)
		case slices.ContainsFunc(line, func(e *episode) bool {
			return bound.getDelay(e.lastDate, next.Start) <= maxSwitchDelay && e.Drug.IsFollowedByPlan(added)
		}) && !slices.ContainsFunc(line, func(e *episode) bool { return e.Drug.Key == added.Key && e.End.IsKnown }):
			result = maintenance
		case isSameLine(line[0].Line, next.statedLine):
			result = maintenance
		default:
			return newLine
		}
	}
	return result
}

func (e *episode) isSubstitutedBy(added Drug, start Date, bound delayBound) bool {
	// A class named other_* holds unrelated drugs.
	isSameClass := added.Class == e.Drug.Class && added.Class != "" && !strings.HasPrefix(added.Class, "other_")
	return isSameClass && added.Key != e.Drug.Key && (!e.End.IsKnown || !e.hasGapBefore(start, bound))
}

// IsFollowedByPlan reports whether later is listed maintenance, or a planned second phase, after d.
func (d Drug) IsFollowedByPlan(later Drug) bool {
	successors := slices.Concat(maintenanceSwitches[d.Class], maintenanceSwitches[d.Name])
	return slices.Contains(successors, later.Class) || slices.Contains(successors, later.Name)
}

// IsPlannedPhase reports whether each of added follows one of earlier by plan. A taxane can also precede its anthracycline regimen,
// or follow it together with carboplatin.
func IsPlannedPhase(earlier, added []Drug) bool {
	hasClass := func(drugs []Drug, class string) bool {
		return slices.ContainsFunc(drugs, func(given Drug) bool { return given.Class == class })
	}
	if hasClass(earlier, "taxane") && hasClass(added, "anthracycline") && slices.ContainsFunc(added, func(given Drug) bool { return given.Name == "cyclophosphamide" }) {
		return true
	}
	isTaxanePhase := hasClass(earlier, "anthracycline") && hasClass(added, "taxane")
	return !slices.ContainsFunc(added, func(later Drug) bool {
		if isTaxanePhase && later.Name == "carboplatin" {
			return false
		}
		return !slices.ContainsFunc(earlier, func(first Drug) bool { return first.IsFollowedByPlan(later) })
	})
}

// setEnds gives each regimen its next treatment and the end of its response period.
func setEnds(regimens []Regimen) {
	var nextLine, nextSwitch Date
	for index := len(regimens) - 1; index >= 0; index-- {
		regimen := &regimens[index]
		regimen.NextTreatment, regimen.responseEnd = nextLine, SelectEarlier(nextSwitch, regimen.getEffectEnd())
		if regimen.transition == newLine {
			nextLine = regimen.Start
		}
		if regimen.transition == newLine || regimen.transition == maintenance {
			nextSwitch = regimen.Start
		}
	}
}

// applyUndatedTreatment withdraws what depends on the position of a treatment without a usable start.
func (r *Regimen) applyUndatedTreatment(other Administration) {
	if r.HasAnyDrug([]Drug{other.Drug}) {
		return
	}
	isOver := cmp.Or(other.End, other.Start).IsBefore(r.Start)
	if !other.MayBeSupportive && !isOver && !IsAfterRegimenWindow(r.Start, other.Start) {
		r.MayHaveFurtherDrug = true
	}
	if !other.IsAdjuvant && !r.Start.IsBefore(other.Start) {
		r.Line = 0
	}
	if !other.Start.IsBefore(r.Start) && !other.End.IsBefore(r.Start) {
		r.responseEnd = SelectEarlier(r.responseEnd, other.Start)
		r.HasUndatedTreatment = r.HasUndatedTreatment || !r.Start.AddDays(noNextTreatmentLandmark).IsBefore(other.Start)
	}
}

// IsAfterRegimenWindow reports whether a drug that starts on later is certainly no part of a regimen that starts on start.
func IsAfterRegimenWindow(start, later Date) bool {
	return start.AddDays(regimenWindow).IsBefore(later)
}
