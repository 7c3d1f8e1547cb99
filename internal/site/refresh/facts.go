package refresh

import (
	"cmp"
	"fmt"
	"strconv"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
)

// A fact is something that a query can count about a patient, such as "stage IV" or "failure of platinum in
// LUAD". An ordinary refresh adds facts and corrects a few. Damage removes one fact, or the facts of one field, from many patients.
type factID uint32

// field is the column that a fact comes from.
type field int

const (
	fieldCancerType field = iota
	fieldStage
	fieldLine
	fieldTherapy
	fieldBiomarker
	// fieldResponse is apart from the landmark outcomes, which many more patients can have.
	fieldResponse
	fieldOutcome
	fieldRegimen
	fieldEarlierLine
	fieldECOG
	fieldCount
)

var fieldNames = [fieldCount]string{
	"cancer type", "stage", "line", "therapy", "biomarker", "response outcome", "landmark outcome", "regimen", "earlier line", "ECOG",
}

// tolerance is how many of a group's patients may change: a constant, which suits small groups, plus a share.
type tolerance struct{ patientCount, percent int }

var (
	fieldTolerance = tolerance{2, 10}
	// factTolerance is wider, because a site has thousands of facts, and corrections cluster in some by chance.
	factTolerance = tolerance{3, 25}
)

func (t tolerance) isExceeded(changedCount, totalCount int) bool {
	return 100*(changedCount-t.patientCount) > t.percent*totalCount
}

// tally counts retained patients for one fact, or for any fact of one field.
type tally struct {
	holderCount int // in the previous version
	// A holder who lacks the fact in the next version is removed if the export only dropped some of their courses, and otherwise changed.
	changedCount, removedCount int
}

func (t *tally) addHolder(isLost, isRemoval bool) {
	t.holderCount++
	if isLost && isRemoval {
		t.removedCount++
	} else if isLost {
		t.changedCount++
	}
}

type fact struct {
	field field
	value string
	// isProvisional marks a success at a landmark, which longer follow-up can reverse.
	isProvisional bool
}

type factTally struct {
	fact
	tally
	gainedCount int
}

// factTable interns facts, and counts their changes.
type factTable struct {
	definition     *definition.Definition
	ids            map[fact]factID
	courseFacts    map[uint64][]factID // by a hash of the fields that listCourseFacts reads
	therapyMasks   map[uint64]uint64   // by a hash of the therapy and drugs
	biomarkerFacts map[profile.Biomarker][]factID

	factTallies   []factTally // by factID
	fieldTallies  [fieldCount]tally
	retainedCount int
}

func newFactTable(definition *definition.Definition) *factTable {
	return &factTable{
		definition: definition, ids: map[fact]factID{}, courseFacts: map[uint64][]factID{},
		therapyMasks: map[uint64]uint64{}, biomarkerFacts: map[profile.Biomarker][]factID{},
	}
}

func (t *factTable) internFacts(facts []fact) []factID {
	ids := make([]factID, len(facts))
	for index, item := range facts {
		if _, isKnown := t.ids[item]; !isKnown {
			t.ids[item] = factID(len(t.factTallies))
			t.factTallies = append(t.factTallies, factTally{fact: item})
		}
		ids[index] = t.ids[item]
	}
	return ids
}

func (t *factTable) appendFacts(ids []factID, course *cohort.Course, courseHash uint64) []factID {
	dimensionHash := hashPair(xxhash.Sum64String(course.ECOG), uint64(2*min(len(course.Regimen), 1)+min(len(course.EarlierDrugs), 1)))
	key := hashPair(hashPair(courseHash, hashDrugs(course.Drugs)), dimensionHash)
	if t.courseFacts[key] == nil {
		t.courseFacts[key] = t.internFacts(t.listCourseFacts(course))
	}
	for _, biomarker := range course.Biomarkers {
		biomarkerIDs, isKnown := t.biomarkerFacts[biomarker]
		if !isKnown {
			var facts []fact
			// The previous version can spell a finding as an earlier vocabulary did.
			for _, finding := range notation.RenormalizeFinding(t.definition.Vocabulary, biomarker) {
				for _, criterion := range profile.MatchedCriteria(finding) {
					facts = append(facts, fact{field: fieldBiomarker, value: criterion.String()})
				}
			}
			biomarkerIDs = t.internFacts(facts)
			t.biomarkerFacts[biomarker] = biomarkerIDs
		}
		ids = append(ids, biomarkerIDs...)
	}
	return append(ids, t.courseFacts[key]...)
}

// listCourseFacts returns the facts of a course other than its biomarkers. It names the network's
// therapies, so an export may switch between therapy classes and drug names.
func (t *factTable) listCourseFacts(course *cohort.Course) []fact {
	facts := []fact{{field: fieldCancerType, value: course.CancerType}}
	if course.Stage != "" {
		facts = append(facts, fact{field: fieldStage, value: course.Stage})
	}
	if course.Line != 0 {
		facts = append(facts, fact{field: fieldLine, value: strconv.Itoa(course.Line)})
	}
	if len(course.Regimen) > 0 {
		facts = append(facts, fact{field: fieldRegimen, value: "with known drugs"})
	}
	if len(course.EarlierDrugs) > 0 {
		facts = append(facts, fact{field: fieldEarlierLine, value: "with a known drug"})
	}
	if course.ECOG != "" {
		facts = append(facts, fact{field: fieldECOG, value: course.ECOG})
	}
	outcomeScopes := []string{"", " in " + course.CancerType}
	regimenHash := hashPair(xxhash.Sum64String(course.Therapy), hashDrugs(course.Drugs))
	therapyMask, isKnown := t.therapyMasks[regimenHash]
	if !isKnown {
		therapyMask = cohort.ResolveTherapies(t.definition, course.Therapy, course.Drugs)
		t.therapyMasks[regimenHash] = therapyMask
	}
	for index, therapy := range t.definition.Therapies {
		if therapyMask>>index&1 != 0 {
			facts = append(facts, fact{field: fieldTherapy, value: therapy.Name})
			outcomeScopes = append(outcomeScopes, " of "+therapy.Name, " of "+therapy.Name+" in "+course.CancerType)
		}
	}
	for index, outcome := range course.Outcomes {
		if outcome == cohort.OutcomeUnknown {
			continue
		}
		endpoint, result := profile.Endpoints[index], "failure"
		if outcome == cohort.OutcomeSuccess {
			result = "success"
		}
		isProvisional := outcome == cohort.OutcomeSuccess && endpoint != profile.EndpointResponse
		outcomeField := fieldOutcome
		if endpoint == profile.EndpointResponse {
			outcomeField = fieldResponse
		}
		for _, scope := range outcomeScopes {
			facts = append(facts, fact{outcomeField, formatOutcome(result, endpoint) + scope, isProvisional})
		}
	}
	return facts
}

func formatOutcome(result string, endpoint profile.Endpoint) string {
	return fmt.Sprintf("%s (%s)", result, endpoint)
}

// countChanges adds one retained patient, whose facts are sorted sets.
func (t *factTable) countChanges(earlier, later []factID, isRemoval bool) {
	t.retainedCount++
	var holdsField, losesField [fieldCount]bool
	for _, id := range earlier {
		item, isLost := &t.factTallies[id], !containsSorted(later, id)
		item.addHolder(isLost, isRemoval)
		holdsField[item.field] = true
		losesField[item.field] = losesField[item.field] || isLost && !item.isProvisional
	}
	for index := range fieldCount {
		if holdsField[index] {
			t.fieldTallies[index].addHolder(losesField[index], isRemoval)
		}
	}
	for _, id := range later {
		if !containsSorted(earlier, id) {
			t.factTallies[id].gainedCount++
		}
	}
}

// findingSet keeps the finding with the most patients for each field.
type findingSet [fieldCount]struct {
	patientCount int
	text         string
}

func (s *findingSet) addFinding(index field, patientCount, totalCount int, change string) {
	if patientCount > s[index].patientCount {
		s[index].patientCount, s[index].text = patientCount, fmt.Sprintf("%d of %d patients %s", patientCount, totalCount, change)
	}
}

func (s *findingSet) listTexts() (texts []string) {
	for _, finding := range s {
		if finding.patientCount > 0 {
			texts = append(texts, finding.text)
		}
	}
	return texts
}

// listFindings describes the implausible changes, and the losses that are implausible only with the removed courses.
func (t *factTable) listFindings() (changes, removals []string) {
	var changeSet, removalSet findingSet
	checkLosses := func(counts tally, limit tolerance, index field, value string) {
		lostCount := counts.changedCount + counts.removedCount
		if !limit.isExceeded(lostCount, counts.holderCount) {
			return
		}
		change := "lost their " + fieldNames[index] + " " + cmp.Or(value, "or have another one")
		if limit.isExceeded(counts.changedCount, counts.holderCount) {
			changeSet.addFinding(index, counts.changedCount, counts.holderCount, change)
		} else {
			removalSet.addFinding(index, lostCount, counts.holderCount, change)
		}
	}
	for index := range fieldCount {
		checkLosses(t.fieldTallies[index], fieldTolerance, index, "")
	}
	for _, item := range t.factTallies {
		checkLosses(item.tally, factTolerance, item.field, item.value)
		// A value that was filled down a column loses nothing.
		if otherCount := t.retainedCount - item.holderCount; item.field == fieldBiomarker && factTolerance.isExceeded(item.gainedCount, otherCount) {
			changeSet.addFinding(item.field, item.gainedCount, otherCount, "gained the biomarker "+item.value)
		}
	}
	t.checkNewDeaths(&changeSet)
	return changeSet.listTexts(), removalSet.listTexts()
}

// checkNewDeaths finds an export that marks its living patients as dead. Longer follow-up also adds survivors, and such an export does not.
func (t *factTable) checkNewDeaths(changeSet *findingSet) {
	const minDeathsPerSurvivor = 10
	getTally := func(result string, isProvisional bool) factTally {
		if id, isKnown := t.ids[fact{fieldOutcome, formatOutcome(result, profile.EndpointAlive), isProvisional}]; isKnown {
			return t.factTallies[id]
		}
		return factTally{}
	}
	deaths, survivors := getTally("failure", false), getTally("success", true)
	if otherCount := t.retainedCount - deaths.holderCount; fieldTolerance.isExceeded(deaths.gainedCount, otherCount) && deaths.gainedCount > minDeathsPerSurvivor*survivors.gainedCount {
		changeSet.addFinding(fieldOutcome, deaths.gainedCount, otherCount, "gained the outcome "+deaths.value+", and almost none a success")
	}
}
