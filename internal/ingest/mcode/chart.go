package mcode

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/profile"
)

// Latest is a date after every recorded one.
const Latest = "9999"

// unknownDate stands for the date of an undated metastasis. It precedes every recorded date.
const unknownDate = "0000"

// Codes of LOINC and SNOMED CT.
const (
	diseaseStatusCode = "97509-4"
	adjuvantCode      = "373846009"
)

var stageGroupCodes = []string{"399390009", "399537006", "399588009", "21908-9", "21902-2", "21914-7"}

// Origin identifies the resource that a fact comes from.
type Origin struct {
	// Key is "Type/id".
	Key string
	// Date is YYYY-MM-DD, a prefix of it, or empty. Dates compare as strings.
	Date string
	// CancerKeys lists the primary cancers that the resource refers to.
	CancerKeys []string
}

// AppliesTo reports whether the resource refers to the cancer, or to none.
func (o Origin) AppliesTo(cancer *Cancer) bool {
	return len(o.CancerKeys) == 0 || slices.Contains(o.CancerKeys, cancer.Key)
}

// Cancer is a primary cancer condition.
type Cancer struct {
	Origin
	Diagnosis mapping.Term
	// IsActive is false for a cancer that is resolved, inactive or in remission.
	IsActive bool
	stage    string
}

// Dose is an order or an administration of a cancer-related drug.
type Dose struct {
	Origin
	Drug                       mapping.Term
	EndDate                    string
	IsAdministered, IsAdjuvant bool
}

// Assessment is an observation of the disease status.
type Assessment struct {
	Origin
	Status mapping.Term
}

// Note says why a resource gives no biomarker, or only an unspecific one.
type Note struct{ Key, Reason string }

type stageGroup struct {
	Origin
	stage string
}

// Chart holds the oncology facts of one patient.
type Chart struct {
	PatientID   string
	Cancers     []*Cancer
	Doses       []Dose
	Assessments []Assessment
	Notes       []Note

	findings        []finding
	stageGroups     []stageGroup
	metastasisDates []string
}

// ListObservationCodes returns the codes of the observations that give a stage or a biomarker.
func ListObservationCodes() []string {
	return slices.Concat(stageGroupCodes, []string{variantCode}, slices.Sorted(maps.Keys(markersByCode)))
}

var observationCodes = append(ListObservationCodes(), diseaseStatusCode)

func isUsedObservation(item *resource) bool {
	return item.Code.hasCode(observationCodes...) || item.hasProfile("mcode-tumor-marker-test")
}

func (c *Collector) addToChart(chart *Chart, item *record) {
	origin, read := Origin{Key: item.key, Date: item.dates.Value().Start}, item.content.Value()
	for _, target := range item.references.Value().focus.listItems() {
		targetKey := c.resolveReference(target)
		if slices.ContainsFunc(chart.Cancers, func(cancer *Cancer) bool { return cancer.Key == targetKey }) {
			origin.CancerKeys = append(origin.CancerKeys, targetKey)
		}
	}
	switch read.kind {
	case kindCancer:
		chart.Cancers = append(chart.Cancers, &Cancer{Origin: origin, Diagnosis: read.getTerm(), IsActive: read.isActive, stage: read.stage})
	case kindMetastasis:
		chart.metastasisDates = append(chart.metastasisDates, cmp.Or(origin.Date, unknownDate))
	case kindDose:
		c.addDose(chart, origin, item)
	case kindAssessment:
		chart.Assessments = append(chart.Assessments, Assessment{origin, read.getTerm()})
	case kindStageGroup:
		chart.stageGroups = append(chart.stageGroups, stageGroup{origin, read.stage})
	case kindVariant, kindMarkerTest:
		for pair := range slices.Chunk(read.biomarkers.listItems(), 2) {
			chart.findings = append(chart.findings, finding{origin, profile.Biomarker{Gene: pair[0], Variant: pair[1]}, read.kind == kindMarkerTest})
		}
		if read.note != "" {
			chart.Notes = append(chart.Notes, Note{origin.Key, read.note})
		}
	}
}

func (c *Collector) addDose(chart *Chart, origin Origin, item *record) {
	drug, read := c.getDrug(item), item.content.Value()
	if len(origin.CancerKeys) == 0 && !read.isCancerRelated {
		if therapy, err := c.mapping.ResolveDrug(drug); err != nil || therapy == mapping.Ignore {
			return
		}
	}
	chart.Doses = append(chart.Doses, Dose{
		Origin: origin, Drug: drug, EndDate: item.dates.Value().End, IsAdministered: item.hasType("MedicationAdministration"), IsAdjuvant: read.isAdjuvant,
	})
}

// productNamePattern finds the ingredient in an RxNorm product name such as "50 ML cisplatin 1 MG/ML Injection".
var productNamePattern = regexp.MustCompile(`(?i)^(?:[\d.]+ (?:ML|HR) )?(\D+?) [\d.]+ (?:MG|MCG|UNT)\b`)

func (c *Collector) getDrug(item *record) mapping.Term {
	read := item.content.Value()
	display := read.drugDisplay
	if medication := c.records[c.resolveReference(item.references.Value().medication)]; medication != nil && medication.hasType("Medication") {
		read = medication.content.Value()
	}
	drug := read.getTerm()
	drug.Names = appendName(drug.Names, cmp.Or(read.drugText, display))
	for _, name := range drug.Names {
		if match := productNamePattern.FindStringSubmatch(name); match != nil && !strings.Contains(name, " / ") {
			drug.Names = append(drug.Names, match[1])
		}
	}
	if len(drug.Codes)+len(drug.Names) == 0 {
		drug.Codes = []string{item.references.Value().medication}
	}
	return drug
}

// GetOrderedDrug returns the drug of the MedicationRequest with the given "Type/id" key, in any status.
func (c *Collector) GetOrderedDrug(key string) (drug mapping.Term, isFound bool) {
	item := c.records[c.resolveReference(key)]
	if item == nil || !item.hasType("MedicationRequest") {
		return drug, false
	}
	return c.getDrug(item), true
}

// parseStageGroup returns the stage of a TNM stage group, or "" for any other staging system.
func parseStageGroup(value concept) string {
	for _, name := range value.toTerm().Names {
		name = strings.TrimPrefix(strings.TrimPrefix(name, "American Joint Committee on Cancer "), "AJCC ")
		if stage, _ := profile.NormalizeStage(name); stage != "" {
			return stage
		}
	}
	for _, item := range value.Coding {
		if stage, _ := profile.NormalizeStage(item.Code); stage != "" && strings.Contains(item.System, "cancerstaging.org") {
			return stage
		}
	}
	return ""
}

// GetStage returns the last stage group of cancer on or before date, or "" if it
// is unknown. A stage below IV is unknown once a later metastasis is recorded.
func (c *Chart) GetStage(cancer *Cancer, date string) string {
	var latest *stageGroup
	hasGroup := false
	for index, group := range c.stageGroups {
		if group.AppliesTo(cancer) && (len(group.CancerKeys) > 0 || len(c.Cancers) == 1) {
			hasGroup = true
			if group.Date <= date && (latest == nil || group.Date >= latest.Date) {
				latest = &c.stageGroups[index]
			}
		}
	}
	if !hasGroup {
		latest = &stageGroup{cancer.Origin, cancer.stage}
	}
	if latest == nil || (latest.stage != "IV" && slices.ContainsFunc(c.metastasisDates, func(metastasisDate string) bool {
		return metastasisDate <= date && (metastasisDate > latest.Date || metastasisDate == unknownDate)
	})) {
		return ""
	}
	return latest.stage
}
