package mcode

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/mapping"
	"tolvera.example/oncopool/internal/profile"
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

func (c *Collector) addToChart(chart *Chart, key string, item *resource) {
	if item.isVoid() {
		return
	}
	origin := Origin{Key: key, Date: item.getDate()}
	for _, target := range slices.Concat(item.Focus, item.ReasonReference) {
		targetKey := c.resolveReference(target)
		if slices.ContainsFunc(chart.Cancers, func(cancer *Cancer) bool { return cancer.Key == targetKey }) {
			origin.CancerKeys = append(origin.CancerKeys, targetKey)
		}
	}
	switch {
	case item.ResourceType == "Condition":
		c.addCondition(chart, origin, item)
	case strings.HasPrefix(item.ResourceType, "Medication"):
		c.addDose(chart, origin, item)
	case item.ResourceType != "Observation":
	case item.Code.hasCode(diseaseStatusCode):
		status := item.getValue().toTerm()
		if len(status.Codes)+len(status.Names) > 0 {
			chart.Assessments = append(chart.Assessments, Assessment{origin, status})
		}
	case item.Code.hasCode(stageGroupCodes...):
		chart.stageGroups = append(chart.stageGroups, stageGroup{origin, parseStageGroup(item.getValue())})
	default:
		c.addFindings(chart, origin, item)
	}
}

func (r *resource) getValue() concept {
	return concept{r.ValueCodeableConcept.Coding, cmp.Or(r.ValueCodeableConcept.Text, r.ValueString)}
}

// secondaryCancerCode matches the ICD-10 codes of metastases.
var secondaryCancerCode = regexp.MustCompile(`^C7[789B](\.|$)`)

func (c *Collector) addCondition(chart *Chart, origin Origin, item *resource) {
	diagnosis := item.Code.toTerm()
	if item.hasProfile("mcode-secondary-cancer-condition") || slices.ContainsFunc(diagnosis.Codes, secondaryCancerCode.MatchString) {
		chart.metastasisDates = append(chart.metastasisDates, cmp.Or(origin.Date, unknownDate))
		return
	}
	histology, _ := item.getExtension("mcode-histology-morphology-behavior")
	siteCodes := diagnosis.Codes
	for _, morphology := range histology.toTerm().Codes {
		for _, code := range slices.Backward(siteCodes) {
			diagnosis.Codes = append([]string{code + "+" + morphology}, diagnosis.Codes...)
		}
	}
	// Servers often omit meta.profile, so the diagnosis itself also identifies a primary cancer.
	if !item.hasProfile("mcode-primary-cancer-condition") && !slices.ContainsFunc(item.Code.Coding, isMalignancyCode) && !c.isCancer(diagnosis) {
		return
	}
	cancer := &Cancer{Origin: origin, Diagnosis: diagnosis, IsActive: !item.ClinicalStatus.hasCode("inactive", "remission", "resolved")}
	for _, stage := range item.Stage {
		cancer.stage = cmp.Or(parseStageGroup(stage.Summary), cancer.stage)
	}
	chart.Cancers = append(chart.Cancers, cancer)
}

// isMalignancyCode reports whether code is in the ICD-10 block of malignant neoplasms.
func isMalignancyCode(code coding) bool {
	return strings.Contains(code.System, "icd-10") && strings.HasPrefix(code.Code, "C")
}

func (c *Collector) isCancer(diagnosis mapping.Term) bool {
	cancerType, isMapped := mapping.Lookup(c.mapping.Diagnoses, diagnosis)
	if isMapped {
		return cancerType != mapping.Ignore
	}
	// Only a full name counts: an abbreviation such as "ES" or "MDS" has other meanings in a problem list.
	return slices.ContainsFunc(diagnosis.Names, c.mapping.Definition.Vocabulary.IsCancerTypeName)
}

func (c *Collector) addDose(chart *Chart, origin Origin, item *resource) {
	drug := c.getDrug(item)
	if len(origin.CancerKeys) == 0 && !item.hasProfile("mcode-cancer-related-medication") {
		if therapy, err := c.mapping.ResolveDrug(drug); err != nil || therapy == mapping.Ignore {
			return
		}
	}
	intent, _ := item.getExtension("mcode-procedure-intent")
	chart.Doses = append(chart.Doses, Dose{
		Origin: origin, Drug: drug, EndDate: truncateToDate(item.EffectivePeriod.End),
		IsAdministered: item.ResourceType == "MedicationAdministration", IsAdjuvant: intent.hasCode(adjuvantCode),
	})
}

// productNamePattern finds the ingredient in an RxNorm product name such as "50 ML cisplatin 1 MG/ML Injection".
var productNamePattern = regexp.MustCompile(`(?i)^(?:[\d.]+ (?:ML|HR) )?(\D+?) [\d.]+ (?:MG|MCG|UNT)\b`)

func (c *Collector) getDrug(item *resource) mapping.Term {
	code := item.MedicationCodeableConcept
	if medication := c.resources[c.resolveReference(item.MedicationReference)]; medication != nil {
		code = medication.Code
	}
	code.Text = cmp.Or(code.Text, item.MedicationReference.Display)
	drug := code.toTerm()
	for _, name := range drug.Names {
		if match := productNamePattern.FindStringSubmatch(name); match != nil && !strings.Contains(name, " / ") {
			drug.Names = append(drug.Names, match[1])
		}
	}
	if len(drug.Codes)+len(drug.Names) == 0 {
		drug.Codes = []string{item.MedicationReference.Reference}
	}
	return drug
}

// GetOrderedDrug returns the drug of the MedicationRequest with the given "Type/id" key, in any status.
func (c *Collector) GetOrderedDrug(key string) (drug mapping.Term, isFound bool) {
	item := c.resources[c.resolveReference(reference{Reference: key})]
	if item == nil || item.ResourceType != "MedicationRequest" {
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
