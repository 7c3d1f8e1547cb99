package mcode

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/notation"
)

var (
	pathologicStageCodes = []string{"399588009", "21902-2"}
	stageGroupCodes      = []string{"399390009", "399537006", "399588009", "21908-9", "21902-2", "21914-7", "385361009"} // the last is the FIGO stage
	// metastasisCategoryCodes are the SNOMED CT and LOINC codes of the clinical, pathologic and unspecified M category.
	metastasisCategoryCodes = []string{"399387003", "371497001", "277208005", "21907-1", "21901-4"}
	// categoryPattern matches an M category with any prefix and subcategory, alone or in a TNM formula. Its group is 0, 1 or X.
	categoryPattern = lazyregexp.New(`(?i)^(?:(?:[yr]{0,2}[cpa]?[TN](?:\d[a-d]?\d?|is|x)(?:mi)?,? ?){0,2}[yr]{0,2}[cpa]?M|[cp]?)([01X])(?:[a-d]\d?)?(?: ?\((?:i\+|[01])\))?(?: category)?$`)
	// stagePrefixReplacer removes the name of a staging system whose groups are those of TNM.
	stagePrefixReplacer = strings.NewReplacer(
		"American Joint Committee on Cancer ", "", "AJCC ", "", "UICC ", "", "FIGO ", "", "Stadium ", "Stage ")
)

const (
	// unknownDate stands for the date of an undated metastasis. It precedes every recorded date.
	unknownDate = "0000"
	// stagingDayCount is how long after the start of a treatment the first Condition of its cancer can be recorded.
	stagingDayCount = 91
	metastaticStage = "IV"
)

type stageGroup struct {
	Origin
	stage string
	// precedence orders the groups of one date: an Observation over a Condition, then by status, then pathologic over clinical.
	precedence   int
	isPathologic bool
	// recordedDate is set for a Condition, whose stage can have changed between Date and then.
	recordedDate string
}

// spread is a metastasis or a relapse.
type spread struct {
	key, date string
	spreadState
	// isCategory is true for an M category. M0 has an empty spreadState.
	isCategory, isPathologic bool
	statusRank               int
	// cancers is nil if the record does not name its cancer.
	cancers []*Cancer
}

const (
	reasonContradictoryStages = "the Condition states different stages; the stage is read as unknown"
	reasonUnresolvedStage     = "the value is no stage group from I to IV"
	reasonUnclearSpread       = "the record does not clearly state or deny a metastasis or a relapse; a stage below IV that it would outdate is read as unknown"
)

// parseStageValue returns the result of parse on which all spellings of value agree. If there is none, it adds a review item to read.
func (c *Collector) parseStageValue(read *content, value concept, parse func(string) (string, error)) (result string, isResolved bool) {
	replacement, _ := c.applyEntry(mapping.Stages, value.toMappingKeys(), value)
	term := replacement.toTerm()
	if len(term.Names) == 0 {
		term.Names = term.Codes
	}
	for index, name := range slices.DeleteFunc(term.Names, mapping.IsMissingValue) {
		parsed, err := parse(stagePrefixReplacer.Replace(name))
		if err != nil || index > 0 && parsed != result {
			read.addReviewItem(mapping.Stages, value.toMappingKeys())
			return "", false
		}
		result = parsed
	}
	return result, true
}

func (c *Collector) readStageGroup(item *resource) content {
	read := content{kind: kindStageGroup, isPathologic: item.Code.hasCode(pathologicStageCodes...), statusRank: getStatusRank(item.Status)}
	stage, isResolved := c.parseStageValue(&read, item.getValue(), notation.NormalizeStage)
	read.stage = stage
	if !isResolved {
		read.note = reasonUnresolvedStage
	}
	return read
}

// readNamedStageGroup reads an Observation without a known code whose name mentions FIGO.
func (c *Collector) readNamedStageGroup(item *resource) (read content) {
	name, isIgnored := c.applyEntry(mapping.Tests, item.Code.toMappingKeys(), item.Code)
	tokens, isUnderstood := c.tokenizeConcept(stageTypeLexicon, name)
	switch {
	case isIgnored, isUnderstood && tokens.hasRole("other"):
		return content{isHarmless: true}
	case isUnderstood && tokens.hasRole("stage"):
		return c.readStageGroup(item)
	}
	read.kind, read.note = kindMarkerTest, "the Observation mentions FIGO, but its name is not that of a stage group"
	read.addReviewItem(mapping.Tests, item.Code.toMappingKeys())
	return read
}

// parseMetastasisCategory returns "0", "1" or "X" for a text or a SNOMED CT code.
func parseMetastasisCategory(text string) (string, error) {
	switch groups := categoryPattern.FindStringSubmatch(text); {
	case groups != nil:
		return strings.ToUpper(groups[1]), nil
	case text == "1229901006":
		return "0", nil
	case slices.Contains([]string{"1229904003", "1229907005", "1229910003"}, text): // cM1a to cM1c
		return "1", nil
	}
	return "", fmt.Errorf("%.64q is not an M category", text)
}

// readMetastasisCategory reads M1 as a distant metastasis. It gives no stage, since M1 is stage II or III in some cancers.
func (c *Collector) readMetastasisCategory(item *resource) content {
	read := content{kind: kindSpread, isPathologic: item.Code.hasCode("371497001", "21901-4"), statusRank: getStatusRank(item.Status)}
	if category, isResolved := c.parseStageValue(&read, item.getValue(), parseMetastasisCategory); category == "1" || !isResolved {
		read.condition.spreadState = spreadState{isSpread: true, isDistant: true, isInOrgan: true, isUnclear: !isResolved}
	} else if category != "0" {
		return content{}
	}
	return read
}

// resolveSpreads applies each M0 to the M1 of its workup, removes it, and reports the unclear spreads.
func (b *chartBuilder) resolveSpreads() {
	isLocal := func(item spread) bool { return item.isCategory && !item.isSpread }
	denials := slices.DeleteFunc(slices.Clone(b.spreads), func(item spread) bool { return !isLocal(item) })
	slices.SortStableFunc(denials, func(first, second spread) int { return strings.Compare(first.date, second.date) })
	var kept []spread
	for _, item := range slices.DeleteFunc(b.spreads, isLocal) {
		isReplaced := false
		position, _ := slices.BinarySearchFunc(denials, item.date, func(denial spread, date string) int { return strings.Compare(denial.date, date) })
		for _, denial := range denials[position:min(position+maxWorkupResultCount, len(denials))] {
			isSameDate := denial.date == item.date
			if item.isCategory && denial.isPathologic == item.isPathologic && denial.statusRank >= item.statusRank && slices.Equal(denial.cancers, item.cancers) &&
				(isSameDate || item.date != unknownDate && denial.date <= addDays(item.date, workupDayCount)) {
				item.isUnclear, isReplaced = true, isReplaced || denial.statusRank > item.statusRank && (isSameDate || item.statusRank == rankPreliminary)
			}
		}
		if isReplaced {
			b.Notes = append(b.Notes, Note{Key: item.key, Reason: "a final or corrected M0 replaces the M category", Cancers: item.cancers})
			continue
		}
		kept = append(kept, item)
		if item.isUnclear {
			b.Notes = append(b.Notes, Note{Key: item.key, Reason: reasonUnclearSpread, Cancers: item.cancers})
		}
	}
	b.spreads = kept
}

// HasUnclearStage reports whether only records that can also deny their spread make the stage of cancer unknown on day.
func (c *Chart) HasUnclearStage(cancer *Cancer, day timeline.Date) bool {
	certain := Chart{spreads: slices.DeleteFunc(slices.Clone(c.spreads), func(item spread) bool { return item.isUnclear })}
	return certain.GetStage(cancer, day) != c.GetStage(cancer, day)
}

// readConditionStage sets read.stage to the pathologic stage group of a Condition, or else to the one on which its entries agree.
func (c *Collector) readConditionStage(read *content, entries []stageSummary) {
	var stages, pathologicStages []string
	for _, entry := range entries {
		stageType, isIgnored := c.applyEntry(mapping.Stages, entry.Type.toMappingKeys(), entry.Type)
		tokens, _ := c.tokenizeConcept(stageTypeLexicon, stageType)
		hasGroupCode := stageType.hasCode(stageGroupCodes...)
		// A number alone can be a grade, or a stage of another system.
		isNumber := strings.Trim(joinNames(entry.Summary), digits+".\n") == "" && !entry.Summary.hasSystem("cancerstaging.org")
		if tokens.hasRole(roleUnknown) {
			read.addReviewItem(mapping.Stages, entry.Type.toMappingKeys())
			continue
		}
		if isOtherScale := tokens.hasRole("other") || isNumber && !tokens.hasRole("stage"); isIgnored || isOtherScale && !hasGroupCode {
			continue
		}
		stage, isResolved := c.parseStageValue(read, entry.Summary, notation.NormalizeStage)
		if !isResolved {
			read.note = reasonUnresolvedStage
		}
		if stage != "" {
			stages = append(stages, stage)
		}
		if stage != "" && tokens.hasRole("pathologic") {
			pathologicStages = append(pathologicStages, stage)
		}
	}
	if len(pathologicStages) > 0 && !slices.Contains(stages, metastaticStage) {
		stages = pathologicStages
	}
	stages = slices.Compact(stages)
	if len(stages) > 1 {
		read.note = reasonContradictoryStages
	} else if len(stages) == 1 {
		read.stage, read.note = stages[0], ""
	}
}

// removeReplacedGroups removes each Observation that another of its date corrects, and one without a stage that would hide a stage of the other kind.
func removeReplacedGroups(groups []stageGroup) []stageGroup {
	type assessment struct {
		date         string
		isPathologic bool
	}
	highestPrecedences, hasStage := map[assessment]int{}, map[assessment]bool{}
	for _, group := range groups {
		if key := (assessment{group.Date, group.isPathologic}); group.precedence > 0 {
			highestPrecedences[key], hasStage[key] = max(highestPrecedences[key], group.precedence), hasStage[key] || group.stage != ""
		}
	}
	return slices.DeleteFunc(groups, func(group stageGroup) bool {
		return group.precedence > 0 && (group.precedence < highestPrecedences[assessment{group.Date, group.isPathologic}] ||
			group.stage == "" && hasStage[assessment{group.Date, !group.isPathologic}])
	})
}

// sortStageGroups orders the stage groups of the Conditions and Observations of each cancer, and removes those that repeat the previous stage.
func (b *chartBuilder) sortStageGroups() {
	for _, cancer := range b.Cancers {
		groups := removeReplacedGroups(cancer.stageGroups)
		// A Condition's stage holds from its onset, unless the chart has a lower stage until the Condition was recorded.
		statedDates := map[string][]string{} // by stage
		for _, group := range groups {
			statedDates[group.stage] = append(statedDates[group.stage], max(group.Date, group.recordedDate))
		}
		for stage, dates := range statedDates {
			slices.Sort(dates)
			for index := range groups {
				group := &groups[index]
				if position, _ := slices.BinarySearch(dates, group.Date); stage < group.stage && stage != "" && position < len(dates) && dates[position] < group.recordedDate {
					group.Date = group.recordedDate
				}
			}
		}
		slices.SortFunc(groups, func(first, second stageGroup) int {
			return cmp.Or(strings.Compare(first.Date, second.Date), first.precedence-second.precedence, strings.Compare(first.stage, second.stage))
		})
		cancer.stageGroups = nil
		for index, group := range groups {
			if index > 0 && groups[index-1].Date == group.Date && groups[index-1].precedence == group.precedence && areKnownToDiffer(groups[index-1].stage, group.stage) {
				group.stage = ""
				b.Notes = append(b.Notes, Note{Key: group.Key, Reason: "two records of one date state different stages; the stage is read as unknown", Cancers: []*Cancer{cancer}})
			} else if index > 0 && groups[index-1].stage == group.stage && (group.recordedDate != "" || groups[index-1].Date == group.Date) {
				continue // The diagnosis of each visit repeats the stage, also after a relapse.
			}
			cancer.stageGroups = append(cancer.stageGroups, group)
		}
	}
}

// GetStage returns the last stage group of cancer on or before day, or "" if it is
// unknown. A stage below IV is unknown after stage IV, a metastasis or a relapse.
func (c *Chart) GetStage(cancer *Cancer, day timeline.Date) string {
	date := day.GetFirstTime().Format(time.DateOnly)
	var latest stageGroup
	wasMetastatic := false
	for index, group := range cancer.stageGroups {
		isFirstRecord := index == 0 && group.recordedDate != "" && group.Date == cancer.firstDate
		if addDays(group.Date, 0) <= date || isFirstRecord && toRange(group.Date).IsAtOrBefore(day.AddDays(stagingDayCount)) {
			latest, wasMetastatic = group, wasMetastatic || group.stage == metastaticStage
		}
	}
	if latest.stage != metastaticStage && (wasMetastatic || slices.ContainsFunc(c.spreads, func(item spread) bool {
		// The stage of a Condition that names a relapse can be that of the first diagnosis.
		isLater := item.date > latest.Date || item.date == unknownDate || item.isRelapse && item.date == latest.Date && latest.recordedDate != "" ||
			item.isDistant && (latest.stage != "III" || !item.fitsStageThree(cancer))
		return item.date <= date && isLater && (item.cancers == nil || slices.Contains(item.cancers, cancer))
	})) {
		return ""
	}
	return latest.stage
}

// fitsStageThree reports whether stage III of cancer can include the metastasis, as that of the ovary does in the peritoneum. The testis has no stage IV.
func (s spread) fitsStageThree(cancer *Cancer) bool {
	hasSite := func(site string) bool { return slices.Contains(cancer.lineage, site) }
	return hasSite("TESTIS") || !s.isInOrgan && slices.ContainsFunc([]string{"OVARY", "PERITONEUM", "UTERUS"}, hasSite)
}

// ListRelapseDates returns the dates of the metastases, relapses and stages IV that can belong to cancer.
func (c *Chart) ListRelapseDates(cancer *Cancer) (dates []timeline.Date) {
	for _, item := range c.spreads {
		if item.date != unknownDate && !item.isUnclear && (item.isDistant && item.cancers == nil || slices.Contains(item.cancers, cancer)) {
			dates = append(dates, toRange(item.date))
		}
	}
	for _, group := range cancer.stageGroups {
		if group.stage == metastaticStage && group.Date != "" {
			dates = append(dates, toRange(group.Date))
		}
	}
	return dates
}
