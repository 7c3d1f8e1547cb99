package timeline

import (
	"cmp"
	"slices"
	"strings"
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
	IsOrder    bool
	IsAdjuvant bool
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
	// IsCombination is also set if a drug of an earlier regimen continues.
	IsCombination bool
	// NextTreatment and HasUndatedTreatment are the values for FollowUp.
	NextTreatment       Date
	HasUndatedTreatment bool

	episodes   []*episode
	transition transition
	// responseEnd is the last day of an assessment that belongs to the regimen. Unknown is no limit.
	responseEnd Date
}

// HasAnyDrug reports whether one of drugs starts with r.
func (r *Regimen) HasAnyDrug(drugs []Drug) bool {
	return slices.ContainsFunc(r.Drugs, func(own Drug) bool {
		return slices.ContainsFunc(drugs, func(other Drug) bool { return own.Key == other.Key })
	})
}

// episode is an uninterrupted treatment with one drug.
type episode struct {
	Administration
	lastDay int32 // the last day of recorded treatment
}

// DeriveRegimens groups the administrations for one cancer into regimens, in order of their start.
func DeriveRegimens(administrations []Administration, assessments []Assessment) []Regimen {
	var regimens []Regimen
	for _, current := range listEpisodes(administrations) {
		if len(regimens) == 0 || current.Start.First > regimens[len(regimens)-1].Start.First+regimenWindow {
			regimens = append(regimens, Regimen{Location: current.Location, Start: current.Start})
		}
		regimen := &regimens[len(regimens)-1]
		regimen.episodes, regimen.Drugs = append(regimen.episodes, current), append(regimen.Drugs, current.Drug)
		regimen.IsAdjuvant, regimen.DropReason = regimen.IsAdjuvant || current.IsAdjuvant, cmp.Or(regimen.DropReason, current.DropReason)
	}
	var lineEpisodes []*episode
	var treatedUntil Date
	lineCount, isLineCounted := 0, false
	for index := range regimens {
		regimen := &regimens[index]
		if regimen.transition = classifyTransition(lineEpisodes, regimen, assessments); regimen.transition == newLine {
			lineEpisodes, isLineCounted = nil, false
		}
		if !isLineCounted && !regimen.IsAdjuvant {
			lineCount, isLineCounted = lineCount+1, true
		}
		regimen.Line, lineEpisodes = lineCount, append(lineEpisodes, regimen.episodes...)
		regimen.IsCombination = len(regimen.Drugs) > 1 || regimen.Start.AddDays(regimenWindow).IsBefore(treatedUntil)
		for _, current := range regimen.episodes {
			treatedUntil = SelectLater(treatedUntil, NewDay(current.lastDay))
		}
	}
	setEnds(regimens)
	for _, administration := range administrations {
		for index := 0; index < len(regimens) && !administration.HasUsableStart(); index++ {
			regimens[index].applyUndatedTreatment(administration)
		}
	}
	return regimens
}

// listEpisodes joins the administrations of each drug, in order of their start.
func listEpisodes(administrations []Administration) []*episode {
	dated := slices.DeleteFunc(slices.Clone(administrations), func(a Administration) bool { return !a.HasUsableStart() })
	slices.SortStableFunc(dated, func(a, b Administration) int { return cmp.Compare(a.Start.First, b.Start.First) })
	var episodes []*episode
	latestByKey := map[string]*episode{}
	for _, next := range dated {
		current, lastDay := latestByKey[next.Drug.Key], SelectLater(next.Start, next.End).Last
		if current == nil || !current.continuesWith(next, episodes[len(episodes)-1]) {
			current = &episode{next, lastDay}
			latestByKey[next.Drug.Key], episodes = current, append(episodes, current)
			continue
		}
		if current.IsOrder && !next.IsOrder && next.Start.First <= current.Start.First+regimenWindow {
			current.Start = next.Start
		}
		if next.DropReason == "" && next.Start.First <= current.Start.First+regimenWindow {
			current.DropReason = ""
		}
		if current.IsOrder || !next.IsOrder {
			current.IsOrder, current.IsOngoing = next.IsOrder, next.IsOngoing
		}
		current.lastDay, current.End = max(current.lastDay, lastDay), next.End
		current.IsAdjuvant = current.IsAdjuvant || next.IsAdjuvant
	}
	slices.SortStableFunc(episodes, func(a, b *episode) int { return cmp.Compare(a.Start.First, b.Start.First) })
	return episodes
}

// continuesWith reports whether next extends e. An order without an end lasts until another drug starts.
func (e *episode) continuesWith(next Administration, latest *episode) bool {
	isExpired := e.IsOrder && next.Start.First > e.lastDay+orderDuration+maxGap
	return !e.hasGapBefore(next.Start) || e.IsOngoing && !isExpired && latest.Start.First <= e.lastDay+regimenWindow
}

func (e *episode) hasGapBefore(start Date) bool {
	if e.Drug.Class == "endocrine" {
		return start.First > e.lastDay+depotDuration+maxGap
	}
	return start.First > e.lastDay+maxGap
}

// classifyTransition compares next with the episodes of the current line.
func classifyTransition(line []*episode, next *Regimen, assessments []Assessment) transition {
	if len(line) == 0 || slices.ContainsFunc(assessments, func(a Assessment) bool {
		return a.IsProgression && line[0].Start.IsBefore(a.Date) && a.Date.IsAtOrBefore(next.Start)
	}) {
		return newLine
	}
	delay, result := next.Start.First-line[0].Start.First, substitution
	// Only recorded treatment shows that the line's drugs continue: an open order does not.
	isContinued := !slices.ContainsFunc(line, func(e *episode) bool { return e.lastDay <= next.Start.Last })
	for _, added := range next.Drugs {
		switch {
		case delay <= maxSwitchDelay && slices.ContainsFunc(line, func(e *episode) bool { return e.isSubstitutedBy(added, next.Start) }):
		case delay <= maxAdditionDelay && isContinued:
			result = max(result, addition)
		case slices.ContainsFunc(line, func(e *episode) bool { return e.isMaintainedBy(added, next.Start) }) &&
			!slices.ContainsFunc(line, func(e *episode) bool { return e.Drug.Key == added.Key && e.End.IsKnown }):
			result = maintenance
		default:
			return newLine
		}
	}
	return result
}

func (e *episode) isSubstitutedBy(added Drug, start Date) bool {
	// A class named other_* holds unrelated drugs.
	isSameClass := added.Class == e.Drug.Class && added.Class != "" && !strings.HasPrefix(added.Class, "other_")
	return isSameClass && added.Key != e.Drug.Key && (!e.End.IsKnown || !e.hasGapBefore(start))
}

func (e *episode) isMaintainedBy(added Drug, start Date) bool {
	successors := slices.Concat(maintenanceSwitches[e.Drug.Class], maintenanceSwitches[e.Drug.Name])
	return start.First <= e.lastDay+maxSwitchDelay && (slices.Contains(successors, added.Class) || slices.Contains(successors, added.Name))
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
	if !other.IsAdjuvant && !r.Start.IsBefore(other.Start) {
		r.Line = 0
	}
	if !other.Start.IsBefore(r.Start) && !other.End.IsBefore(r.Start) {
		r.responseEnd = SelectEarlier(r.responseEnd, other.Start)
		r.HasUndatedTreatment = r.HasUndatedTreatment || !r.Start.AddDays(noNextTreatmentLandmark).IsBefore(other.Start)
	}
}
