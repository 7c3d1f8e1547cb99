package mcode

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/timeline"
)

// DoseKind says what a Dose establishes.
type DoseKind byte

// The kinds of a Dose.
const (
	Administered DoseKind = iota
	Stated                // the hospital's own MedicationStatement
	Ordered
	// Reported is a medication history. The hospital that gave the treatment counts its outcome.
	Reported
)

// Dose is an order, an administration or a statement of a drug that can treat a cancer.
type Dose struct {
	Origin
	Medication *Medication
	// Start is a long range if only the date of the record is known.
	Start, End timeline.Date
	// IsForCancer is set if a reason, an intent or the resource's profile ties the drug to a cancer.
	IsForCancer bool
	// IsForSymptom is set if the only reason is a symptom or a side effect, such as cancer cachexia.
	IsForSymptom bool
	// MayContinue is set for a therapy without a named drug that can be a cycle of an earlier treatment.
	MayContinue bool
	DoseState

	// orderKey is the key of the order to which the dose refers, or "".
	orderKey string
	// therapyKey is the key of the therapy's record that the dose is part of, or "".
	therapyKey string
}

// ExcludedDose is a medication that belongs to no cancer of the chart.
type ExcludedDose struct {
	Note
	Medication *Medication
	// MayTreatCancer is false if the drug was not given, not systemic, or for another disease that it can treat.
	MayTreatCancer bool
}

// DoseState holds the coded facts of a Dose.
type DoseState struct {
	Kind DoseKind
	// IsOngoing is true if the treatment continues for an unknown time.
	IsOngoing bool
	// IsAdvanced is true if the intent is palliative or neoadjuvant.
	IsAdjuvant, IsAdvanced, IsNeoadjuvant bool
	// SupplyDayCount is how long a prescription lasts unless it is stopped, or 0.
	SupplyDayCount int32
	// ValidDayCount is how long the last fill that the prescription's validityPeriod permits can last, or 0.
	ValidDayCount int32
	// IsStartEstimated is true for an order to administer a drug that has only the date on which it was written.
	IsStartEstimated bool
	// HasUnresolvedReason is true if it is unknown whether the drug treats a cancer of the chart, and in which setting.
	HasUnresolvedReason bool
	hasSymptomReason    bool
	// HasNoResponse is true if the treatment was stopped for lack of response.
	HasNoResponse bool
	// HasProgressed is true if it was stopped for a progression, which can follow a response.
	HasProgressed       bool
	HasUnreadStopReason bool
}

type quantity struct {
	Value *float64 `json:"value"`
	Unit  string   `json:"unit"`
	Code  string   `json:"code"`
}

type dosage struct {
	Text   string   `json:"text"`
	Dose   quantity `json:"dose"`
	Route  concept  `json:"route"`
	Timing struct {
		Event  []string `json:"event"`
		Repeat struct {
			BoundsPeriod period `json:"boundsPeriod"`
		} `json:"repeat"`
	} `json:"timing"`
}

type dispenseRequest struct {
	NumberOfRepeatsAllowed int       `json:"numberOfRepeatsAllowed"`
	ExpectedSupplyDuration *quantity `json:"expectedSupplyDuration"`
	ValidityPeriod         period    `json:"validityPeriod"`
}

// maxSupplyDayCount bounds the supply of a prescription, and stands for an unknown one.
const maxSupplyDayCount = 365

// getSupplyDayCount returns how long a prescription lasts with its refills, or 0 if it is not dispensed for a period.
func (r *resource) getSupplyDayCount() int32 {
	if r.DispenseRequest == nil || r.DispenseRequest.NumberOfRepeatsAllowed == 0 && r.DispenseRequest.ExpectedSupplyDuration == nil {
		return 0
	}
	return r.DispenseRequest.countSupplyDays(1 + float64(r.DispenseRequest.NumberOfRepeatsAllowed))
}

// getValidDayCount returns the value of DoseState.ValidDayCount.
func (r *resource) getValidDayCount() int32 {
	if r.DispenseRequest == nil {
		return 0
	}
	stated := r.readOrderDates()
	start, end := cmp.Or(stated.start, stated.recorded), r.DispenseRequest.ValidityPeriod.End
	if truncateDates(&start, &end) != nil || !toRange(start).IsAtOrBefore(toRange(end)) {
		return 0
	}
	return min(toRange(end).Last-toRange(start).First+r.DispenseRequest.countSupplyDays(1), maxSupplyDayCount)
}

func (d *dispenseRequest) countSupplyDays(fillCount float64) int32 {
	if duration := d.ExpectedSupplyDuration; duration != nil && duration.Value != nil && *duration.Value > 0 {
		unitDayCounts := map[string]float64{"d": 1, "day": 1, "wk": 7, "week": 7, "mo": 30, "month": 30}
		if unitDayCount := unitDayCounts[strings.TrimSuffix(strings.ToLower(cmp.Or(duration.Code, duration.Unit)), "s")]; unitDayCount > 0 {
			return int32(max(1, min(*duration.Value*unitDayCount*fillCount, maxSupplyDayCount)))
		}
	}
	return maxSupplyDayCount
}

// isOngoing is also true for a prescription that is dispensed for a period. Its validity does not say when the patient stopped.
func (r *resource) isOngoing() bool {
	return r.Status == "active" || r.Status == "in-progress" && r.EffectivePeriod.Start != "" || r.Status == "completed" && r.getSupplyDayCount() > 0
}

// readOrderDates returns the period in which an order is to be taken. It has no end if a dosage has none.
func (r *resource) readOrderDates() dates {
	var starts, ends []string
	for _, instruction := range r.DosageInstruction {
		if bounds := instruction.Timing.Repeat.BoundsPeriod; bounds != (period{}) {
			starts, ends = append(starts, bounds.Start), append(ends, bounds.End)
		} else {
			starts, ends = append(starts, instruction.Timing.Event...), append(ends, instruction.Timing.Event...)
		}
	}
	read := dates{recorded: r.AuthoredOn}
	if len(starts) > 0 {
		read.start = slices.Min(starts)
		if !slices.Contains(ends, "") {
			read.end = slices.Max(ends)
		}
	}
	return read
}

// oralDrugPattern matches the stems and generic names of the drugs that are normally taken by mouth.
var oralDrugPattern = lazyregexp.New(`(nib|rasib|parib|ciclib|lisib|degib|sertib|toclax|lutamide|domide|rozole|ifene?)\b|` +
	`capecitabine|tegafur|trifluridine|temozolomide|lomustine|procarbazine|chlorambucil|hydroxyurea|mitotane|everolimus|abiraterone|exemestane|elacestrant|relugolix|` +
	`megestrol|ixazomib|belzutifan|selinexor|tazemetostat|vorinostat`)

// IsOral reports whether the product's form is oral, or none of its drugs is normally given otherwise.
func (m *Medication) IsOral() bool {
	return m.isOralForm || !slices.ContainsFunc(m.Drugs, func(given timeline.Drug) bool { return !oralDrugPattern.MatchString(given.Key) })
}

// readDrug returns content that holds only the drug of a medication resource.
func readDrug(item *resource) (read content) {
	drug := item.MedicationCodeableConcept.toDrugTerm()
	if item.ResourceType == "Medication" {
		drug = item.Code.toDrugTerm()
	}
	drug.Names = appendName(drug.Names, item.MedicationReference.Display)
	read.term, read.ingredients = newStoredTerm(drug), encodeIngredients(item.Ingredient)
	return read
}

func (c *Collector) readDose(item *resource) content {
	read := readDrug(item)
	read.kind, read.isCancerRelated = kindDose, item.hasProfile("mcode-cancer-related-medication")
	read.dose = DoseState{Kind: getDoseKind(item), IsOngoing: item.isOngoing(), SupplyDayCount: item.getSupplyDayCount(), ValidDayCount: item.getValidDayCount()}
	c.readReasons(&read, item)
	c.readSource(&read, item)
	c.readStopReasons(&read, item)
	dosages := decodeList[dosage](item.Dosage)
	// A dose that is on hold has begun only if it has an amount.
	if hasAmount := len(dosages) == 1 && dosages[0].Dose.Value != nil; read.dose.Kind == Administered && (hasAmount && *dosages[0].Dose.Value <= 0 || !hasAmount && item.Status == "on-hold") {
		read.exclusion, read.isWithheld = "the dose is zero or was held, so it is not known to have been given", true
	}
	isOral := false
	for _, instruction := range append(dosages, item.DosageInstruction...) {
		route, isUnderstood := c.resolveConcept(mapping.Routes, routeLexicon, instruction.Route)
		if !isUnderstood {
			read.addReviewItem(mapping.Routes, instruction.Route.toMappingKeys())
		}
		if route.hasRole("local") {
			read.exclusion = reasonLocalRoute
		}
		isOral = isOral || route.hasRole("oral") || read.dose.Kind == Ordered && c.tokenizeTexts(routeLexicon, instruction.Text).hasRole("oral")
	}
	read.dose.IsStartEstimated = read.dose.Kind == Ordered && read.dose.SupplyDayCount == 0 && !isOral
	return read
}

func getDoseKind(item *resource) DoseKind {
	source := item.InformationSource.Reference
	switch {
	case item.isReported(),
		source != "" && (source == item.Subject.Reference || strings.Contains(source, "Patient/") || strings.Contains(source, "RelatedPerson/")):
		return Reported
	case item.ResourceType == "MedicationRequest":
		return Ordered
	case item.ResourceType == "MedicationStatement":
		return Stated
	}
	return Administered
}

const reasonLocalRoute = "the drug was applied to the eye, the skin or the bladder, so it is not a systemic treatment"

func (b *chartBuilder) addDose(item *record, read *content) {
	reasonSource := b.inheritFromOrders(item, read)
	therapyKey := b.inheritFromParent(item, read)
	dose := Dose{Origin: Origin{Key: item.key}, Medication: b.getMedication(item), DoseState: read.dose}
	dose.therapyKey = therapyKey
	if order := b.findOrder(item); order != nil && !item.hasType("MedicationRequest") {
		dose.orderKey = order.key
	}
	named, isRelated, exclusion := b.resolveTargets(reasonSource, read)
	if read.hasInheritedReason && exclusion == reasonAbsentCondition { // An order often names the diagnosis of its visit, which exports omit.
		exclusion = ""
	}
	if len(dose.Medication.Drugs) == 0 || !isRelated && !read.isCancerRelated && !dose.Medication.mayBeAnticancer {
		b.OtherMedications = append(b.OtherMedications, dose.Medication)
		return
	}
	if therapyKey != "" {
		b.recordedTherapyKeys = append(b.recordedTherapyKeys, therapyKey)
	}
	if dose.Medication.isLocalForm {
		exclusion = reasonLocalRoute
	}
	if exclusion == reasonUnknownCondition {
		exclusion, dose.HasUnresolvedReason = "", true
		for _, target := range reasonSource.references.Value().focus.listItems() {
			read.reviewItems += b.otherConditions[b.resolveReference(target)].nameItem
		}
	}
	if item.references.Value().getOrder() != "" && b.findOrder(item) == nil && !dose.IsAdjuvant && !dose.IsAdvanced {
		b.Notes = append(b.Notes, Note{Key: item.key, TestName: "a medication", Reason: "its order, which can state an adjuvant setting, is absent or retracted"})
	}
	b.addUnresolvedTerms(item.key, read.reviewItems, dose.HasUnresolvedReason)
	b.addUnresolvedNames(item.key, dose.Medication.unresolvedNames)
	hasSymptom := dose.hasSymptomReason
	dose.IsForCancer = !hasSymptom && (len(named) > 0 || read.hasCancerReason || read.isCancerRelated) || dose.IsAdjuvant || dose.HasNoResponse
	dose.IsForSymptom = hasSymptom && len(named) == 0
	b.setPeriod(&dose, item.dates.Value())
	dose.Cancers = b.selectCancers(named, dose.Date)
	if len(dose.Cancers) == 0 {
		exclusion = cmp.Or(exclusion, reasonBeforeDiagnosis)
	}
	exclusion = cmp.Or(read.exclusion, exclusion)
	if exclusion != "" {
		b.excludedStarts = append(b.excludedStarts, dose.Start)
		b.ExcludedDoses = append(b.ExcludedDoses, ExcludedDose{
			Note: Note{Key: item.key, Reason: exclusion}, Medication: dose.Medication,
			MayTreatCancer: read.exclusion == "" && exclusion != reasonLocalRoute &&
				(exclusion != reasonOtherCondition || slices.ContainsFunc(dose.Medication.Drugs, mapping.TreatsOnlyCancer)),
		})
		return
	}
	b.Doses = append(b.Doses, dose)
}

// addVoidDoses reports the anticancer drugs of the void medication records. A plan that has ended can have been carried out, unless its drug has a dose.
func (b *chartBuilder) addVoidDoses() {
	for _, item := range b.sortedRecords {
		if read := item.content.Value(); read.isVoidDose {
			product := b.getMedication(item)
			if len(product.Drugs) == 0 || !product.mayBeAnticancer {
				continue
			}
			b.ExcludedDoses = append(b.ExcludedDoses, ExcludedDose{
				Note: Note{Key: item.key, Reason: "the record is a plan, a draft, canceled or not given"}, Medication: product,
				MayTreatCancer: read.isEndedPlan && !slices.ContainsFunc(b.Doses, func(dose Dose) bool { return dose.Medication.hasAnyDrug(product) }),
			})
		}
	}
}

// readVoidDose returns the content of a medication record that is no treatment. The doses that refer to such an order still inherit its reason.
func (c *Collector) readVoidDose(item *resource) content {
	read := readDrug(item)
	read.isWithheld, read.isVoidDose = item.Status == "not-done" || item.Status == "not-taken", item.Status != "entered-in-error"
	if read.isVoidDose && item.ResourceType == "MedicationRequest" {
		read.isEndedPlan = item.Intent == "plan" && !item.DoNotPerform && (item.Status == "completed" || item.Status == "stopped")
		c.readReasons(&read, item)
	}
	return read
}

func (b *chartBuilder) setPeriod(dose *Dose, stated dates) {
	recorded := toRange(b.cleanDate(stated.recorded))
	dose.End = toRange(b.cleanDate(stated.end))
	if dose.Kind == Ordered && dose.End.AddDays(maxEntryDelayDayCount).IsBefore(recorded) {
		dose.Kind = Reported
	}
	dose.IsStartEstimated = dose.IsStartEstimated && dose.Kind == Ordered && b.cleanDate(stated.start) == "" && !dose.Medication.IsOral()
	if dose.Kind == Ordered {
		stated.start = cmp.Or(b.cleanDate(stated.start), stated.recorded, stated.start)
	}
	dose.Date = b.cleanDate(stated.start)
	if dose.Date != stated.start {
		b.Notes = append(b.Notes, Note{Key: dose.Key, Reason: reasonPlaceholderDate})
	}
	dose.Start = toRange(dose.Date)
	if !dose.Start.IsKnown && recorded.IsKnown {
		dose.Start = timeline.Date{Last: recorded.Last, IsKnown: true}
	}
	if dose.End.IsBefore(dose.Start) {
		dose.End, b.Notes = timeline.Date{}, append(b.Notes, Note{Key: dose.Key, Reason: "the end precedes the start; it is read as unknown"})
	}
	dose.IsOngoing = dose.IsOngoing && !dose.End.IsKnown
}

// maxDoseIntervalDayCount is the longest interval after which a dose continues a treatment.
const maxDoseIntervalDayCount = 182

// attributeDosesByDrug gives a dose without a reason the cancer of the treatment that it continues. Often only the order has a reason.
func (b *chartBuilder) attributeDosesByDrug() {
	type treatment struct {
		drugKey string
		cancer  *Cancer
	}
	slices.SortStableFunc(b.Doses, func(first, second Dose) int {
		return cmp.Or(strings.Compare(first.Date, second.Date), len(first.Cancers)-len(second.Cancers))
	})
	lastDates := map[treatment]timeline.Date{}
	for index, dose := range b.Doses {
		drugKey := dose.Medication.Drugs[0].Key
		treated := filterCancers(dose.Cancers, func(cancer *Cancer) bool {
			return len(dose.Cancers) == 1 || dose.Start.IsAtOrBefore(lastDates[treatment{drugKey, cancer}].AddDays(maxDoseIntervalDayCount))
		})
		if len(treated) == 1 {
			b.Doses[index].Cancers, lastDates[treatment{drugKey, treated[0]}] = treated, timeline.SelectLater(dose.Start, dose.End)
		}
	}
}

// maxEntryDelayDayCount is how long after its end an order can be written. A later one is a medication history.
const maxEntryDelayDayCount = 30

func (c *Collector) getMedication(item *record) *Medication {
	read, target := item.content.Value(), item.references.Value().medication
	drug := c.addReferencedProduct(read.term.toTerm(), target)
	if medication := c.findMedication(target); medication != nil {
		read.ingredients = medication.content.Value().ingredients
	}
	if read.ingredients != "" {
		if mixture := c.resolveMixture(drug, read.ingredients); mixture != nil {
			return mixture
		}
	}
	if len(drug.Codes)+len(drug.Names) == 0 {
		drug.Codes = []string{target}
	}
	return c.resolveMedication(drug)
}

// FindOrderedMedication returns the product of the MedicationRequest with the given "Type/id" key, in
// any status, or nil unless it can be a systemic anticancer drug. The product can lack a translation.
func (c *Collector) FindOrderedMedication(key string) *Medication {
	item := c.records.findRecord(c.resolveReference(key))
	if item == nil || !item.hasType("MedicationRequest") {
		return nil
	}
	product := c.getMedication(item)
	if product.isLocalForm || !product.mayBeAnticancer && !product.HasAnticancerName() {
		return nil
	}
	return product
}
