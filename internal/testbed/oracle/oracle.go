// Package oracle counts the matching courses of a case file in the plainest
// way, as the reference for the packets of a site. It shares only the vocabulary, the drug dictionary
// and the regimen lists with the site. It reads canonical case files, whose dates are day offsets with a next_treatment_day.
package oracle

import (
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/RoaringBitmap/roaring/v2"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

var columnNames = []string{"patient_id", "cancer_type", "stage", "line", "therapy", "outcome", "biomarkers",
	"setting", "regimen", "start_day", "next_treatment_day", "death_day", "last_contact_day", "report_day", "ecog"}

// Counts is the content of an exact packet. The slices follow the therapy order.
type Counts struct {
	PatientCount              int32
	Responders, NonResponders []int32
	// Partners holds sorted triples: a therapy, a partner, and the number of the therapy's courses with that partner.
	Partners [][3]int
	// LifeTable is set only by CountLifeTable.
	LifeTable []LifeTableRow
}

// Equal reports whether the patients and outcomes are the same.
func (c *Counts) Equal(other Counts) bool {
	return c.PatientCount == other.PatientCount && slices.Equal(c.Responders, other.Responders) && slices.Equal(c.NonResponders, other.NonResponders)
}

func (c *Counts) String() string {
	return fmt.Sprintf("{%d patients, responders %v, non-responders %v, life table %v}",
		c.PatientCount, c.Responders, c.NonResponders, c.LifeTable)
}

// criterion is one condition of a profile. Exactly one field is set.
type criterion struct {
	cancerType  string
	biomarker   profile.Biomarker
	stage       string
	line        int
	after, ecog string
}

// noTherapy is the therapy of the row of a course outside every class.
const noTherapy = -1

// row is a course of one therapy. A regimen gives one row per therapy.
type row struct {
	*course
	patient, therapy, line int
	outcomes               [profile.EndpointCount]outcome
	hasTargetAlteration    bool          // in a target gene of therapy
	secondTargetClass      *partialClass // nil unless its hasSecondTarget holds
	criteria               []int32       // every criterion that the row meets
	// regimenTherapies is the result of listRegimenTherapies.
	regimenTherapies []int
}

// Cases is a parsed case file. Count is safe for concurrent use.
type Cases struct {
	definition     *definition.Definition
	rows           []row // by patient, then line with unknown last, then file order
	patientIndexes map[string]int
	criterionIDs   map[criterion]int32
	rowsOf         []*roaring.Bitmap // by criterion id
	// parsedFields caches parseField by column and text.
	parsedFields [ecogColumn + 1]map[string]parsedField
	// therapyIndexes caches listTherapies by therapy and regimen.
	therapyIndexes map[[2]string][]int
	// regimenTherapies caches listRegimenTherapies.
	regimenTherapies map[string][]int
	// treatments caches parseTreatment.
	treatments map[[2]string]*treatment
}

type parsedField struct {
	criteria   []int32
	line       int
	alteration profile.Biomarker
}

// ReadCases parses a comma-separated case file, without the patients for whom isExcluded, which may be nil, returns true.
func ReadCases(input io.Reader, definition *definition.Definition, isExcluded func(patientID string) bool) (*Cases, error) {
	reader := csv.NewReader(input)
	reader.ReuseRecord = true
	header, err := reader.Read()
	if err != nil {
		return nil, fmt.Errorf("read header: %w", err)
	}
	cases := &Cases{definition: definition, patientIndexes: map[string]int{}, criterionIDs: map[criterion]int32{}, therapyIndexes: map[[2]string][]int{}}
	cases.regimenTherapies, cases.treatments = map[string][]int{}, map[[2]string]*treatment{}
	var courses [][]*course // by patient
	columns := make([]int, len(columnNames))
	for index, name := range columnNames {
		isRequired := index <= lineColumn || index == biomarkersColumn || index > startColumn && index < reportColumn && columns[startColumn] >= 0
		columns[index] = slices.Index(header, name)
		if columns[index] < 0 && isRequired {
			return nil, fmt.Errorf("header has no column %q", name)
		}
		cases.parsedFields[index] = map[string]parsedField{}
	}
	mergedIntoColumn := slices.Index(header, "merged_into")
	fields, hasDeath, hasOpenCourse := make([]string, len(columns)), false, false
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, err
		}
		for index, column := range columns {
			if column >= 0 {
				fields[index] = record[column]
			}
		}
		hasDeath = hasDeath || fields[deathColumn] != ""
		hasOpenCourse = hasOpenCourse || !hasDeath && isOpenAtSixMonths(fields)
		isDeclaration := mergedIntoColumn >= 0 && record[mergedIntoColumn] == "deleted"
		if isDeclaration || isExcluded != nil && isExcluded(fields[patientColumn]) {
			continue
		}
		if err := cases.addRow(fields, &courses); err != nil {
			rowNumber, _ := reader.FieldPos(0)
			return nil, fmt.Errorf("row %d: %w", rowNumber, err)
		}
	}
	// A case file without any death has no outcome that an omitted death could change.
	for index := 0; index < len(cases.rows) && !hasDeath; index++ {
		cases.rows[index].outcomes[profile.EndpointAlive.Index()] = noOutcome
		if hasOpenCourse {
			cases.rows[index].outcomes[profile.EndpointNoNextTreatment.Index()] = noOutcome
		}
	}
	cases.addRefinements(courses)
	const unknownLineRank = 4
	slices.SortStableFunc(cases.rows, func(a, b row) int {
		return cmp.Or(cmp.Compare(a.patient, b.patient), cmp.Compare(cmp.Or(a.line, unknownLineRank), cmp.Or(b.line, unknownLineRank)))
	})
	for range cases.criterionIDs {
		cases.rowsOf = append(cases.rowsOf, roaring.New())
	}
	for index, row := range cases.rows {
		for _, id := range row.criteria {
			cases.rowsOf[id].AddInt(index)
		}
	}
	return cases, nil
}

// Indexes into columnNames.
const (
	patientColumn = iota
	cancerTypeColumn
	stageColumn
	lineColumn
	therapyColumn
	outcomeColumn
	biomarkersColumn
	settingColumn
	regimenColumn
	startColumn
	nextTreatmentColumn
	deathColumn
	lastContactColumn
	reportColumn
	ecogColumn
)

func (c *Cases) addRow(fields []string, courses *[][]*course) error {
	therapies, therapyErr := c.listTherapies(fields[therapyColumn], fields[regimenColumn])
	outcomes, err := decideOutcomes(fields)
	given, courseErr := c.parseCourse(fields)
	if err := errors.Join(therapyErr, err, courseErr); err != nil {
		return err
	}
	patient, isKnown := c.patientIndexes[fields[patientColumn]]
	if !isKnown {
		patient = len(c.patientIndexes)
		c.patientIndexes[strings.Clone(fields[patientColumn])] = patient
		*courses = append(*courses, nil)
	}
	(*courses)[patient] = append((*courses)[patient], given)
	if given.isSupportive || outcomes == [profile.EndpointCount]outcome{} {
		return nil
	}
	added := row{course: given, patient: patient, outcomes: outcomes, criteria: make([]int32, 0, 12)}
	addField := func(column int, text string) error {
		if text == "" {
			return nil
		}
		parsed, err := c.parseField(column, text)
		added.criteria = append(added.criteria, parsed.criteria...)
		added.line = max(added.line, parsed.line)
		if parsed.alteration.Gene != "" {
			given.alterations = append(given.alterations, parsed.alteration)
		}
		return err
	}
	err = errors.Join(addField(cancerTypeColumn, fields[cancerTypeColumn]), addField(stageColumn, fields[stageColumn]), addField(lineColumn, fields[lineColumn]))
	for item := range strings.SplitSeq(fields[biomarkersColumn], ";") {
		err = errors.Join(err, addField(biomarkersColumn, item))
	}
	added.regimenTherapies = c.listRegimenTherapies(fields[regimenColumn])
	if len(therapies) == 0 {
		added.therapy = noTherapy
		c.rows = append(c.rows, added)
	}
	for _, added.therapy = range therapies {
		therapy := c.definition.Therapies[added.therapy]
		added.hasTargetAlteration, added.secondTargetClass = given.altersTargetOf(therapy.TargetGenes), nil
		class, isPartial := partialClassesByName[therapy.GetOriginalName()]
		if isPartial && added.hasTargetAlteration && class.hasSecondTarget(given.alterations) {
			added.secondTargetClass = new(class)
		}
		c.rows = append(c.rows, added)
	}
	return err
}

// parseField returns the criteria that text meets. For biomarkersColumn, text is one item.
func (c *Cases) parseField(column int, text string) (parsedField, error) {
	parsed, isCached := c.parsedFields[column][text]
	if isCached {
		return parsed, nil
	}
	text = strings.Clone(text)
	var criteria []criterion
	var err error
	switch vocabulary := c.definition.Vocabulary; column {
	case cancerTypeColumn:
		var code string
		code, err = notation.NormalizeCancerType(vocabulary, text)
		for _, ancestor := range vocabulary.Lineage(code) {
			criteria = append(criteria, criterion{cancerType: ancestor})
		}
	case stageColumn:
		criteria = []criterion{{}}
		criteria[0].stage, err = notation.NormalizeStage(text)
	case lineColumn:
		parsed.line, err = notation.NormalizeLine(text)
		criteria = []criterion{{line: parsed.line}}
	default:
		gene, variant, _ := strings.Cut(text, ":")
		var biomarker profile.Biomarker
		biomarker, err = notation.NormalizeBiomarker(vocabulary, gene, variant)
		if _, isNonAlteration := errors.AsType[*notation.NonAlteration](err); isNonAlteration {
			err = nil // A synonymous or benign change meets no criterion.
			break
		}
		for _, matched := range listMetCriteria(biomarker) {
			criteria = append(criteria, criterion{biomarker: matched})
		}
		if biomarker.IsAlteration() && !isStain(biomarker) {
			parsed.alteration = biomarker
		}
	}
	for _, met := range criteria {
		parsed.criteria = append(parsed.criteria, c.internCriterion(met))
	}
	c.parsedFields[column][text] = parsed
	return parsed, err
}

func (c *Cases) internCriterion(met criterion) int32 {
	if _, isKnown := c.criterionIDs[met]; !isKnown {
		c.criterionIDs[met] = int32(len(c.criterionIDs)) //nolint:gosec // Bounded by the file's size.
	}
	return c.criterionIDs[met]
}

// ListPatientIDs returns every distinct patient_id, in no order.
func (c *Cases) ListPatientIDs() []string { return slices.Collect(maps.Keys(c.patientIndexes)) }

// Count returns the counts for a canonical profile over every patient except omittedPatientIDs.
// Its slices are nil when no patient matches.
func (c *Cases) Count(query profile.Profile, omittedPatientIDs []string) Counts {
	return c.countRows(query, omittedPatientIDs, false, nil)
}

// ListCountedPatients returns the indexes, within c, of the patients that Count counts.
func (c *Cases) ListCountedPatients(query profile.Profile, omittedPatientIDs []string) *roaring.Bitmap {
	patients := roaring.New()
	c.countRows(query, omittedPatientIDs, false, func(counted *row) { patients.AddInt(counted.patient) })
	return patients
}

// CountOnly is Count over the given patients alone.
func (c *Cases) CountOnly(query profile.Profile, patientIDs []string) Counts {
	return c.countRows(query, patientIDs, true, nil)
}

// listMatchingRows yields the rows with an outcome that meet the criteria of query, of the listed patients or of the others.
func (c *Cases) listMatchingRows(query profile.Profile, listedPatientIDs []string, isListedCounted bool) iter.Seq[*row] {
	criteria := []criterion{{cancerType: query.CancerType}, {stage: query.Stage}, {line: query.Line}, {after: query.After}, {ecog: query.ECOG}}
	for _, biomarker := range query.Biomarkers {
		criteria = append(criteria, criterion{biomarker: biomarker})
	}
	var required []*roaring.Bitmap
	for _, condition := range criteria {
		if id, isKnown := c.criterionIDs[condition]; isKnown && condition != (criterion{}) {
			required = append(required, c.rowsOf[id])
		} else if condition != (criterion{}) {
			required = append(required, roaring.New())
		}
	}
	listed, endpoint := c.FindPatients(listedPatientIDs), query.Endpoint.Index()
	return func(yield func(*row) bool) {
		list := c.definition.FindRegimenList(query.CancerType)
		var converted row
		for _, index := range roaring.FastAnd(required...).ToArray() {
			row := &c.rows[index]
			if row.outcomes[endpoint] == noOutcome || listed.ContainsInt(row.patient) != isListedCounted {
				continue
			}
			if query.IsRegimenLevel() {
				converted = row.convertToRegimen(list)
				row = &converted
			}
			if row.therapy != noTherapy && !yield(row) {
				return
			}
		}
	}
}

// countRows passes each counted row to visit, unless that is nil.
func (c *Cases) countRows(query profile.Profile, listedPatientIDs []string, isListedCounted bool, visit func(*row)) Counts {
	var counts Counts
	var countedTherapies uint64 // of lastPatient
	lastPatient, therapies := -1, c.definition.ListRows(query)
	for row := range c.listMatchingRows(query, listedPatientIDs, isListedCounted) {
		if !row.passesTargetRule(query, &therapies[row.therapy]) {
			continue
		}
		if counts.PatientCount == 0 {
			counts.Responders, counts.NonResponders = make([]int32, len(therapies)), make([]int32, len(therapies))
		}
		if row.patient != lastPatient {
			lastPatient, countedTherapies = row.patient, 0
			counts.PatientCount++
		}
		switch {
		case countedTherapies&(1<<row.therapy) != 0:
			continue
		case row.outcomes[query.Endpoint.Index()] == success:
			counts.Responders[row.therapy]++
		default:
			counts.NonResponders[row.therapy]++
		}
		counts.addPartners(row)
		if visit != nil {
			visit(row)
		}
		countedTherapies |= 1 << row.therapy
	}
	return counts
}
