package mcode

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unique"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// This file passes to mapping.ResolveStatement what no other reader of this package takes: the remaining Observations,
// components and Conditions, the Procedures, the extensions and the discharge dispositions.
//
// Invariant: each of those is a statedFact of its record, is harmless, or is a review item. The items are counted
// while the export is decoded, so their memory grows with the distinct codes and not with the resources.

// statedFact is a statement that has a meaning other than a harmless one.
type statedFact struct {
	Meaning mapping.Meaning
	// Value is set for a response, a stage or a morphology.
	Value storedTerm
	// Date replaces the date of the resource.
	Date string
	// isCauseOfDeath is set if the onset of the resource is that of a disease, and not of the death.
	isCauseOfDeath bool
}

// account holds what the statements of one resource give.
type account struct {
	facts  []statedFact
	unread []*review.Item
	// canBeDeath is set if a statement is unread or says that the patient is lost, so that the resource is no contact.
	canBeDeath bool
	// settingItem is that of an unread statement whose name has a word for the adjuvant setting.
	settingItem *review.Item
}

func (a *account) hasMeaning(meanings ...mapping.Meaning) bool {
	return slices.ContainsFunc(a.facts, func(fact statedFact) bool { return slices.Contains(meanings, fact.Meaning) })
}

// factList is a comparable list of statedFacts. The zero value is empty.
type factList struct{ head unique.Handle[factNode] }

type factNode struct {
	statedFact
	rest factList
}

func newFactList(facts []statedFact) (list factList) {
	for _, fact := range slices.Backward(facts) {
		list = factList{unique.Make(factNode{fact, list})}
	}
	return list
}

func (l factList) isEmpty() bool { return l == factList{} }

func (l factList) iterateFacts(yield func(statedFact) bool) {
	for !l.isEmpty() && yield(l.head.Value().statedFact) {
		l = l.head.Value().rest
	}
}

// codedStatement is a mapping.Statement as a resource has it.
type codedStatement struct {
	source      string
	code, value concept
	// categories is the JSON of the element category.
	categories    json.RawMessage
	date          string
	isMeasurement bool
	// isFreeText is set for a value that seldom repeats, which would displace the codes from the cache.
	isFreeText bool
}

type resolution struct {
	meaning mapping.Meaning
	item    *review.Item
	// isExamination is set for a laboratory or imaging result, which needs a living patient.
	isExamination    bool
	mentionsAdjuvant bool
}

func (c concept) appendCacheKey(key []byte) []byte {
	for _, item := range c.Coding {
		for _, text := range [...]string{item.System, item.Code, item.Display} {
			key = append(append(key, text...), itemTerminator...)
		}
	}
	return append(append(key, c.Text...), "\xfe"...)
}

func (c concept) toMappingConcept() mapping.Concept {
	converted := mapping.Concept{Names: c.toTerm().Names}
	for _, item := range c.Coding {
		if item.Code != "" {
			converted.Codings = append(converted.Codings, mapping.Coding{System: item.System, Code: item.Code})
		}
	}
	return converted
}

func (c *Collector) resolveStatement(stated *codedStatement) resolution {
	resolve := func() (resolved resolution) {
		converted := mapping.Statement{
			Source: stated.source, Code: stated.code.toMappingConcept(), Value: stated.value.toMappingConcept(),
			IsMeasurement: stated.isMeasurement,
		}
		for _, category := range decodeList[concept](stated.categories) {
			converted.Categories = append(converted.Categories, category.toMappingConcept().Codings...)
			resolved.isExamination = resolved.isExamination || category.hasCode("laboratory", "imaging")
		}
		resolved.meaning, resolved.item = c.mapping.ResolveStatement(&converted)
		if resolved.item != nil && resolved.isExamination && stated.isFreeText {
			resolved.item = cmp.Or(resolved.item.General, resolved.item)
		}
		resolved.mentionsAdjuvant = stated.source != "Observation" &&
			mapping.MentionsAdjuvant(joinNames(stated.code, stated.value))
		return resolved
	}
	if stated.isFreeText {
		return resolve()
	}
	key := append(make([]byte, 0, 512), stated.source...)
	if stated.isMeasurement {
		key = append(key, '#')
	}
	key = append(stated.value.appendCacheKey(stated.code.appendCacheKey(key)), stated.categories...)
	return c.resolutions.getValue(string(key), resolve)
}

// addStatement adds the fact or the review item of stated to a.
func (c *Collector) addStatement(a *account, stated *codedStatement) resolution {
	return a.addResolution(stated, c.resolveStatement(stated))
}

func (a *account) addResolution(stated *codedStatement, resolved resolution) resolution {
	fact := statedFact{Meaning: resolved.meaning, Date: stated.date}
	switch resolved.meaning {
	case "":
		a.unread = append(a.unread, resolved.item)
		if resolved.mentionsAdjuvant {
			a.settingItem = resolved.item
		}
	case mapping.MeaningHarmless, mapping.MeaningAlive:
	case mapping.MeaningLost:
		a.canBeDeath = true
	case mapping.MeaningResponse, mapping.MeaningStage, mapping.MeaningMorphology:
		if fact.Value = newStoredTerm(stated.value.toTerm()); !stated.value.isEmpty() {
			a.facts = append(a.facts, fact)
		}
	default:
		a.facts = append(a.facts, fact)
	}
	return resolved
}

// toStatement returns the statement of r, which is the value or a component of the Observation item.
func (r *codedValue) toStatement(item *resource) *codedStatement {
	stated := &codedStatement{
		source: item.ResourceType, code: r.Code, value: r.getValue(), categories: item.Category, date: r.ValueDateTime,
		isMeasurement: len(r.ValueQuantity)+len(r.ValueRange)+len(r.DataAbsentReason) > 0,
		isFreeText:    r.ValueString != "",
	}
	switch {
	case len(r.ValueInteger) > 0:
		stated.value.Text = string(r.ValueInteger)
	case stated.isMeasurement && stated.value.isEmpty():
		// One text for all numbers lets the cache hold their code. Unlike an absent value, it affirms no code.
		stated.value.Text = "a quantity or an absent value"
	}
	return stated
}

// resolveOwnStatement resolves the code and the value of an Observation, once.
func (c *Collector) resolveOwnStatement(item *resource) resolution {
	if item.ownResolution == (resolution{}) {
		item.ownResolution = c.resolveStatement(item.toStatement(item))
	}
	return item.ownResolution
}

// statesFact reports whether the code and the value of an Observation have a meaning that outweighs their words.
func (c *Collector) statesFact(item *resource) bool {
	meaning := c.resolveOwnStatement(item).meaning
	return meaning != "" && meaning != mapping.MeaningHarmless
}

// accountForResource returns the account of the elements of item that read, its content, does not cover.
func (c *Collector) accountForResource(item *resource, read *content) (a account) {
	isUnread := read.kind == kindNone && !read.isHarmless
	switch {
	case item.ResourceType == "Procedure":
		c.accountForProcedure(&a, item)
	case read.kind == kindPerformance && item.statesDeathAsECOG():
		a.facts = append(a.facts, statedFact{Meaning: mapping.MeaningDead})
	case item.ResourceType == "Observation" && (isUnread || read.kind == kindAssessment || read.kind == kindStageGroup):
		c.accountForObservation(&a, item, read.kind == kindNone)
	case item.ResourceType == "Condition" && isUnread:
		c.addStatement(&a, &codedStatement{source: item.ResourceType, code: item.Code})
		if read.nameItem == "" && !slices.ContainsFunc(listICDCodes(item.Code), icd9NeoplasmPattern.MatchString) {
			a.unread = nil // Its ICD-10 code or every word of its name is understood.
		}
	case read.kind == kindCancer || read.kind == kindDose:
		c.addExtensions(&a, item.ResourceType, "", item.Extension)
	}
	if item.ResourceType == "Condition" && slices.ContainsFunc(decodeList[concept](item.Category), isCauseOfDeath) {
		a.facts = append(a.facts, statedFact{Meaning: mapping.MeaningDead, isCauseOfDeath: true})
	}
	return a
}

// isCauseOfDeath reports whether category has SNOMED CT's death diagnosis, or LOINC's cause of death.
func isCauseOfDeath(category concept) bool { return category.hasCode("16100001", "79378-6") }

// statesDeathAsECOG reports whether r has the ECOG grade 5, which is a death.
func (r *resource) statesDeathAsECOG() bool {
	return r.ValueCodeableConcept.hasCode("LA9627-6", "423409001") ||
		r.Code.hasCode(ecogCodes...) && slices.Equal(r.getScoreTerm().Names, []string{"5"})
}

// reportOtherFacts turns each fact but a death into a review item, for a resource type that can state nothing else.
func (a *account) reportOtherFacts(resourceType string) {
	for _, fact := range a.facts {
		if !slices.Contains(deathMeanings, fact.Meaning) {
			item := mapping.Codes.NewItem(mapping.NewTerm(resourceType + " that states " + string(fact.Meaning)))
			item.Hint = "only a death is read from this resource type; export the fact as an Observation, or unknown"
			a.unread = append(a.unread, item)
		}
	}
}

// icd9NeoplasmPattern matches the malignant neoplasms of ICD-9, which are not translated.
var icd9NeoplasmPattern = lazyregexp.New(`^(?:1[4-9]\d|20\d)`)

func (c *Collector) accountForObservation(a *account, item *resource, isValueUnread bool) {
	var resolved resolution
	stated := item.toStatement(item)
	isPanel := len(item.Component)+len(item.HasMember) > 0 && stated.value.isEmpty() && stated.date == ""
	if isValueUnread {
		resolved = a.addResolution(stated, c.resolveOwnStatement(item))
		if resolved.meaning == mapping.MeaningHarmless && (isPanel || len(item.Component) == 0) {
			return
		}
		if isPanel { // Its members and components are the statements.
			a.unread = nil
		}
	}
	unreadCount := len(a.unread)
	for index := range item.Component {
		resolved.isExamination = c.addStatement(a, item.Component[index].toStatement(item)).isExamination
	}
	if resolved.meaning == mapping.MeaningHarmless {
		a.unread = a.unread[:unreadCount]
	}
	// A response or a stated life shows that the patient was alive, whatever the other components say.
	if isValueUnread && resolved.meaning == "" && len(a.unread) > 0 && !resolved.isExamination {
		a.canBeDeath = true
	}
	c.addExtensions(a, item.ResourceType, "", item.Extension)
}

// knownExtensionPrefixes begin the URLs of the extensions that are read elsewhere, or that their specifications show
// to be harmless. An extension of mCODE is known by its name.
var knownExtensionPrefixes = []string{
	"http://hl7.org/fhir/us/core/",
	"http://hl7.org/fhir/StructureDefinition/patient-",
	"http://hl7.org/fhir/StructureDefinition/individual-",
	"http://hl7.org/fhir/StructureDefinition/condition-assertedDate",
	"http://hl7.org/fhir/StructureDefinition/data-absent-reason",
}

// addExtensions adds the extensions with a code, a text, a Boolean or a date as their value. Their code is the last
// segment of the URL, after parentName for a nested one.
func (c *Collector) addExtensions(a *account, resourceType, parentName string, extensions []extension) {
	for index := range extensions {
		current := &extensions[index]
		baseLength := strings.LastIndexByte(current.URL, '/') + 1
		name := parentName + current.URL[baseLength:]
		isPrefix := func(prefix string) bool { return strings.HasPrefix(current.URL, prefix) }
		if strings.HasPrefix(name, "mcode-") || slices.ContainsFunc(knownExtensionPrefixes, isPrefix) ||
			resourceType == "Condition" && current.isMorphology() {
			continue
		}
		if parentName == "" {
			c.addExtensions(a, resourceType, name+"/", current.Extension)
		}
		stated := codedStatement{
			source: resourceType + " extension", value: current.getValue(),
			date: cmp.Or(current.ValueDateTime, current.ValueDate),
			code: concept{Coding: []coding{{System: current.URL[:baseLength], Code: name}}},
		}
		if stated.date != "" || !stated.value.isEmpty() {
			c.addStatement(a, &stated)
		}
	}
}

// readHospitalDeath returns nil unless item is a finished Encounter whose discharge disposition or extension is a
// death, and then its last day or "".
func (c *Collector) readHospitalDeath(a *account, item *resource) *string {
	if item.Status != "finished" {
		return nil
	}
	hasDied := false
	type extended struct{ Extension []extension }
	for _, stay := range decodeList[struct{ DischargeDisposition extended }](item.Hospitalization) {
		c.addExtensions(a, item.ResourceType, "", stay.DischargeDisposition.Extension)
	}
	for _, stay := range decodeList[struct{ DischargeDisposition concept }](item.Hospitalization) {
		if disposition := stay.DischargeDisposition; disposition.hasCode("exp") {
			hasDied = true
		} else if !disposition.isEmpty() {
			code := concept{Text: "dischargeDisposition"}
			c.addStatement(a, &codedStatement{source: "Encounter", code: code, value: disposition})
		}
	}
	c.addExtensions(a, item.ResourceType, "", item.Extension)
	a.reportOtherFacts(item.ResourceType)
	if !hasDied && !a.hasMeaning(deathMeanings...) {
		return nil
	}
	date := item.Period.End
	if truncateDates(&date) != nil {
		date = ""
	}
	return &date
}

// UnreadRecord is an Observation that can state or hide a death.
type UnreadRecord struct {
	Day timeline.Date
	// Item is nil if the Observation says that the patient is lost.
	Item *review.Item
}

// addUnreadItems counts the review items of one resource, and keeps each subject's latest possible death.
func (c *Collector) addUnreadItems(item *entry) {
	if c.UnreadCodes == nil {
		return
	}
	for _, unread := range item.unread {
		c.UnreadCodes.Add(unread, item.location, "")
	}
	if item.possibleDeathDate != "" && !c.isPlaceholder(item.possibleDeathDate, timeline.Date{}) {
		added := UnreadRecord{toRange(item.possibleDeathDate), cmp.Or(item.unread...)}
		c.unreadRecords[item.contactSubject] = c.unreadRecords[item.contactSubject].selectLater(added)
	}
}

func (r UnreadRecord) selectLater(other UnreadRecord) UnreadRecord {
	if !r.Day.IsKnown || r.Day.IsBefore(other.Day) {
		return other
	}
	return r
}

// harmlessResourceTypes record no death, spread, response, intent or treatment of the patient.
var harmlessResourceTypes = strings.Fields(`Account AllergyIntolerance Appointment AuditEvent BodyStructure CareTeam
	CapabilityStatement CodeSystem ConceptMap Consent Coverage Device DeviceRequest DeviceUseStatement Endpoint
	FamilyMemberHistory Goal Group HealthcareService ImagingStudy Immunization ImmunizationRecommendation List Location
	MessageHeader NutritionOrder OperationOutcome Organization OrganizationAffiliation Parameters Person Practitioner
	PractitionerRole Provenance Questionnaire RelatedPerson ResearchStudy Schedule ServiceRequest Slot
	ImplementationGuide SearchParameter StructureDefinition Substance ValueSet`)

// ListUnreadTypes returns the item of each added resource type that is not read, and not known to be harmless.
func (c *Collector) ListUnreadTypes() (entries []review.Entry) {
	for _, resourceType := range slices.Sorted(maps.Keys(c.inventory.resourceCounts)) {
		item := mapping.Codes.NewItem(mapping.NewTerm(resourceType + " *"))
		item.Hint = "ignore, if the other resources have every death, spread, response, intent and treatment"
		meaning, _ := c.mapping.LookupEntry(mapping.Codes, mapping.NewTerm(item.Key))
		if resourceType != "" && !isReadType(resourceType) && !slices.Contains(harmlessResourceTypes, resourceType) &&
			mapping.Meaning(meaning) != mapping.MeaningHarmless {
			count := c.inventory.resourceCounts[resourceType]
			entries = append(entries, review.Entry{Item: *item, OccurrenceCount: count, FirstLocation: resourceType})
		}
	}
	return entries
}
