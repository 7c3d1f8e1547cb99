package oracle

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/regimen"
)

// This file models the regimen level, "after" and "ecog" of docs/evidence.md.

// GetFloor returns the fewest patients in a packet for query at a site with siteFloor.
func GetFloor(query profile.Profile, siteFloor int) int {
	const afterFloor, ecogFloor = 5, 11
	switch {
	case query.After != "":
		return max(siteFloor, afterFloor)
	case query.ECOG != "":
		return max(siteFloor, ecogFloor)
	}
	return siteFloor
}

var ecogValues = map[string]string{"": "", "0": "0-1", "1": "0-1", "2": "2+", "3": "2+", "4": "2+"}

// treatment is the content of a row's therapy and regimen.
type treatment struct {
	// drugs is nil unless the regimen is fully known.
	drugs []drug.Drug
	// isSupportive is set if no drug is anticancer or unknown, so that the row is no course.
	isSupportive bool
	// afterCriteria holds the criteria that the patient's later lines meet.
	afterCriteria []int32
	// regimenRows is indexed by regimen.List.Index.
	regimenRows []int
}

// course is a row of the case file, also one without an outcome.
type course struct {
	*treatment
	// cancerTypes holds the criteria of the type and of its ancestors, in that order.
	cancerTypes []int32
	// statedLine can exceed 3.
	statedLine int
	// The days are NaN if they are unknown.
	startDay, nextTreatmentDay float64
	followUp                   followUp
	isAdjuvant                 bool
	ecog                       string
	alterations                []profile.Biomarker
	hasEarlierLine             bool
	// cancerType is the first criterion of cancerTypes, or that of the cancer whose lines the course continues.
	cancerType int32
}

func (c *Cases) parseCourse(fields []string) (*course, error) {
	parseDay := func(column int) float64 {
		if day, err := strconv.ParseFloat(fields[column], 64); err == nil {
			return day
		}
		return math.NaN()
	}
	ecog, isKnown := ecogValues[fields[ecogColumn]]
	if !isKnown {
		return nil, fmt.Errorf("unknown ecog %q", fields[ecogColumn])
	}
	cancerType, err := c.parseField(cancerTypeColumn, fields[cancerTypeColumn])
	line, _ := strconv.Atoi(cmp.Or(fields[lineColumn], "0")) // addRow reports the error.
	return &course{
		treatment: c.parseTreatment(fields[therapyColumn], fields[regimenColumn]), cancerTypes: cancerType.criteria, statedLine: line,
		startDay: parseDay(startColumn), nextTreatmentDay: parseDay(nextTreatmentColumn),
		followUp: newFollowUp(
			parseDay(startColumn), parseDay(nextTreatmentColumn), parseDay(deathColumn), parseDay(lastContactColumn)),
		isAdjuvant: fields[settingColumn] == "adjuvant", ecog: ecog,
	}, err
}

func (c *Cases) parseTreatment(therapy, regimenText string) *treatment {
	if cached := c.treatments[[2]string{therapy, regimenText}]; cached != nil {
		return cached
	}
	drugs, unknownNames := drug.ParseRegimen(regimenText)
	drugs = slices.DeleteFunc(drugs, drug.Drug.IsSupportive)
	if !drug.ContainsTherapy(drugs, therapy) {
		drugs = append(drugs, drug.ParseNames(c.definition.GetOriginalName(therapy))...)
	}
	parsed := &treatment{isSupportive: therapy == "" && len(drugs)+len(unknownNames) == 0}
	if regimenText != "" && len(unknownNames) == 0 {
		parsed.drugs = drugs
	}
	for _, given := range drugs {
		for _, value := range given.AppendAfterValues(nil) {
			parsed.afterCriteria = append(parsed.afterCriteria, c.internCriterion(criterion{after: value}))
		}
	}
	for _, list := range c.definition.GetRegimenLists().All {
		parsed.regimenRows = append(parsed.regimenRows, list.FindRow(parsed.drugs))
	}
	c.treatments[[2]string{strings.Clone(therapy), strings.Clone(regimenText)}] = parsed
	return parsed
}

func (c *course) hasRelatedType(other *course) bool {
	return slices.Contains(c.cancerTypes, other.cancerTypes[0]) || slices.Contains(other.cancerTypes, c.cancerTypes[0])
}

// linkHistologies sets the cancerType of one patient's courses. A type whose lowest stated line
// directly follows a line of another type of the same organ is the same cancer.
func linkHistologies(courses []*course) {
	courses = slices.DeleteFunc(slices.Clone(courses), func(c *course) bool { return len(c.cancerTypes) == 0 })
	for _, c := range courses {
		c.cancerType = c.cancerTypes[0]
	}
	courses = slices.DeleteFunc(courses, func(c *course) bool { return c.isSupportive })
	getOrgan := func(c *course) int32 { return c.cancerTypes[len(c.cancerTypes)-1] }
	for _, first := range slices.SortedStableFunc(slices.Values(courses), func(a, b *course) int { return a.statedLine - b.statedLine }) {
		hasLowerLine := func(other *course) bool { return other.hasRelatedType(first) && other.statedLine < first.statedLine }
		index := slices.IndexFunc(courses, func(other *course) bool {
			return other.statedLine == first.statedLine-1 && getOrgan(other) == getOrgan(first) && !(first.startDay < other.startDay)
		})
		if first.statedLine < 2 || index < 0 || slices.ContainsFunc(courses, hasLowerLine) {
			continue
		}
		for _, other := range courses {
			if other.hasRelatedType(first) {
				other.cancerType = courses[index].cancerType
			}
		}
	}
}

// precedes reports whether c is an earlier line of the cancer of later.
func (c *course) precedes(later *course) bool {
	if !c.hasRelatedType(later) && c.cancerType != later.cancerType {
		return false
	}
	areBothThird := c.statedLine == 3 && later.statedLine == 3
	if min(c.statedLine, later.statedLine) > 0 && !areBothThird {
		return c.statedLine < later.statedLine
	}
	return c != later && !c.isAdjuvant && c.nextTreatmentDay <= later.startDay
}

// addRefinements completes the criteria of each row. courses is indexed by patient.
func (c *Cases) addRefinements(courses [][]*course) {
	for _, own := range courses {
		linkHistologies(own)
	}
	for index := range c.rows {
		row := &c.rows[index]
		for _, other := range courses[row.patient] {
			if other.precedes(row.course) && len(other.afterCriteria) > 0 {
				row.criteria, row.hasEarlierLine = slices.Concat(row.criteria, other.afterCriteria), true
			}
		}
		if row.ecog != "" {
			row.criteria = append(slices.Clip(row.criteria), c.internCriterion(criterion{ecog: row.ecog}))
		}
	}
}

// convertToRegimen returns r as it counts under list.
func (r *row) convertToRegimen(list *regimen.List) row {
	converted := row{course: r.course, patient: r.patient, line: r.line, outcomes: r.outcomes, therapy: r.regimenRows[list.Index]}
	if therapy := &list.Rows[converted.therapy]; r.altersTargetOf(therapy.TargetGenes) {
		converted.hasTargetAlteration = true
		for _, given := range slices.Concat(therapy.Slots...) {
			class, isPartial := partialClassesByName[given.Class]
			if isPartial && slices.Contains(therapy.TargetGenes, class.gene) && class.hasSecondTarget(r.alterations) {
				converted.secondTargetClass = &class
			}
		}
	}
	return converted
}

func (c *course) altersTargetOf(genes []string) bool {
	return slices.ContainsFunc(c.alterations, func(b profile.Biomarker) bool { return slices.Contains(genes, b.Gene) })
}

// RecordedDimensions says whether at least a floor of patients with an outcome have a known regimen, an earlier line and an ECOG.
type RecordedDimensions struct{ HasRegimens, HasAfter, HasECOG bool }

// Covers reports whether every dimension of query is recorded.
func (r RecordedDimensions) Covers(query profile.Profile) bool {
	isMissing := []bool{query.IsRegimenLevel() && !r.HasRegimens, query.After != "" && !r.HasAfter, query.ECOG != "" && !r.HasECOG}
	return !slices.Contains(isMissing, true)
}

// FindRecordedDimensions returns the RecordedDimensions of a site with the given floor.
func (c *Cases) FindRecordedDimensions(floor int) RecordedDimensions {
	isRecorded := func(hasValue func(*row) bool) bool {
		patients := roaring.New()
		for index := 0; index < len(c.rows) && patients.GetCardinality() < uint64(floor); index++ {
			if hasValue(&c.rows[index]) {
				patients.AddInt(c.rows[index].patient)
			}
		}
		return patients.GetCardinality() >= uint64(floor)
	}
	return RecordedDimensions{
		isRecorded(func(r *row) bool { return len(r.drugs) > 0 }),
		isRecorded(func(r *row) bool { return r.hasEarlierLine }),
		isRecorded(func(r *row) bool { return r.ecog != "" }),
	}
}

// Contribution describes what a packet counts of one patient. Both lists are sorted.
type Contribution struct {
	// Courses has the line and outcome of each distinct course, and Rows adds each therapy that it counts for.
	Courses, Rows []string
}

// ListContributions returns the Contribution of each of patientIDs whom query counts.
func (c *Cases) ListContributions(query profile.Profile, patientIDs []string) map[string]*Contribution {
	byPatient, isListed, therapies := map[int]*Contribution{}, map[*course]bool{}, c.definition.ListRows(query)
	c.countRows(query, patientIDs, true, func(counted *row) {
		own := cmp.Or(byPatient[counted.patient], &Contribution{})
		text := strconv.Itoa(counted.line) + " " + strconv.Itoa(int(counted.outcomes[query.Endpoint.Index()]))
		if !isListed[counted.course] {
			own.Courses = append(own.Courses, text)
		}
		own.Rows = append(own.Rows, text+" "+therapies[counted.therapy].Name)
		byPatient[counted.patient], isListed[counted.course] = own, true
	})
	contributions := map[string]*Contribution{}
	for _, id := range patientIDs {
		if patient, isKnown := c.patientIndexes[id]; isKnown && byPatient[patient] != nil {
			contributions[id] = byPatient[patient]
			slices.Sort(contributions[id].Courses)
			slices.Sort(contributions[id].Rows)
		}
	}
	return contributions
}
