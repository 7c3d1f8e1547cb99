package disclosure

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

var personSeedCount = flag.Uint64("person-seeds", 16, "number of random histories of TestGuardKeepsItsDistanceBetweenPersons")

// parents maps a version to the one that it was built on.
var parents sync.Map

// newAncestorOpener returns the BuildInput.OpenEarlier of a successor of version.
func newAncestorOpener(version *Version) func(uint64) (*Version, error) {
	return func(number uint64) (*Version, error) {
		ancestor := version
		for ancestor.Number() != number {
			parent, isKnown := parents.Load(ancestor)
			if !isKnown {
				return nil, fs.ErrNotExist
			}
			ancestor = parent.(*Version)
		}
		return ancestor, nil
	}
}

func recordParent(version, parent *Version) *Version {
	if parent != nil {
		parents.Store(version, parent)
	}
	return version
}

// sentRelease is one part of a reply. courses maps each counted id to the results of its counted courses.
type sentRelease struct {
	description string
	endpoint    int
	listID      uint8
	courses     map[string][]uint64
}

// personModel knows which ids are one person, and compares explicit lists of them.
type personModel struct {
	t       *testing.T
	random  *rand.Rand
	version *Version
	// courses has the ids of the registrations, and mergedInto maps each merged one to the id that the export uses.
	courses    []cohort.Course
	mergedInto map[string]string
	// groups gives equal values to the ids that have ever been counted as one patient.
	groups     map[string]string
	withdrawn  map[string]bool
	definition *definition.Definition
	sent       map[evidence.ReleaseID]*sentRelease
	// isLedgerComplete is false once a crash or restore has hidden which releases were sent.
	isLedgerComplete bool
}

func resolveID(parentOf map[string]string, patientID string) string {
	for parentOf[patientID] != "" {
		patientID = parentOf[patientID]
	}
	return patientID
}

func (m *personModel) pickID() string {
	return resolveID(m.mergedInto, m.courses[m.random.IntN(len(m.courses))].PatientID)
}

func (m *personModel) mergeIDs() {
	first, second := m.pickID(), m.pickID()
	if first == second {
		return
	}
	m.mergedInto[first] = second
	if m.withdrawn[first] || m.withdrawn[second] {
		m.withdrawPerson(second)
	} else if first, second = resolveID(m.groups, first), resolveID(m.groups, second); first != second {
		m.groups[first] = second
	}
}

func (m *personModel) withdrawPerson(exportedID string) {
	for _, patientID := range listPatientIDs(m.courses) {
		m.withdrawn[patientID] = m.withdrawn[patientID] || resolveID(m.mergedInto, patientID) == exportedID
	}
}

func (m *personModel) listExport() []cohort.Course {
	export := slices.Clone(m.courses)
	for index := range export {
		export[index].PatientID = resolveID(m.mergedInto, export[index].PatientID)
	}
	return export
}

func (m *personModel) buildNext(isImport bool, withdrawn ...uint64) {
	input := BuildInput{Number: 1, Definition: m.definition, Key: testKey, Withdrawn: withdrawn, HasRetirements: true}
	if m.version != nil {
		input.Number, input.Previous, input.OpenEarlier = m.version.Number()+1, reopenVersion(m.t, m.version), newAncestorOpener(m.version)
	}
	build := Rebuild
	if isImport {
		build, input.Courses, input.MergedIDs = Build, m.listExport(), map[string]string{}
		for patientID := range m.mergedInto {
			input.MergedIDs[patientID] = resolveID(m.mergedInto, patientID)
		}
		if m.isLedgerComplete {
			input.IsUnsent = func(id evidence.ReleaseID, _ uint64) bool { return m.sent[id] == nil }
		}
	}
	m.version = recordParent(require.Value(build(input)), m.version)
}

func (m *personModel) importChanges(step int) {
	for range m.random.IntN(3) { // Some undone merges split a person in three.
		if ids := slices.Sorted(maps.Keys(m.mergedInto)); len(ids) > 0 && m.random.IntN(2) == 0 {
			delete(m.mergedInto, pickRandom(m.random, ids...))
		}
	}
	added := generatePersonCourses(m.random, 1000*(step+1), m.random.IntN(3))
	if m.random.IntN(2) == 0 { // a second registration with a further course
		course := pickRandom(m.random, m.courses...)
		course.PatientID, course.Therapy, course.Regimen = fmt.Sprint("second-", step), "anti_pd1", []string{"pembrolizumab"}
		added = append(added, course)
	}
	m.courses = append(m.courses, added...)
	for range m.random.IntN(6) {
		m.mergeIDs()
	}
	m.buildNext(true)
}

func generatePersonCourses(random *rand.Rand, firstPatient, patientCount int) []cohort.Course {
	courses := generateCourses(random, firstPatient, patientCount)
	for index := range courses {
		courses[index].Regimen = pickRandom(random, []string{"carboplatin", "pemetrexed"}, []string{"docetaxel"}, []string{"osimertinib"})
	}
	return courses
}

// askProfiles sends the given share of all packets, at both levels.
func (m *personModel) askProfiles(share float64) {
	idOf := map[uint64]string{}
	for _, course := range m.courses {
		idOf[GetPseudonym(testKey, course.PatientID)] = course.PatientID
	}
	candidates := listProfiles(m.courses)
	maps.DeleteFunc(candidates, func(_ string, indexes []int) bool { return len(indexes) < DefaultFloor })
	var scratch Scratch
	for _, key := range slices.Sorted(maps.Keys(candidates)) {
		p := parseKey(m.t, key)
		for _, p.TherapyLevel = range []string{"", profile.LevelRegimen} {
			if m.random.Float64() >= share || m.version.ComputeReply(p, &scratch).State != evidence.Included {
				continue
			}
			for _, part := range scratch.ListParts() {
				m.checkPart(p, part, idOf)
			}
		}
	}
}

func (m *personModel) checkPart(p profile.Profile, part Part, idOf map[uint64]string) {
	name := string(part.AppendName(nil))
	rows := m.version.ListReleaseRows(p, name, part.ID)
	r := &sentRelease{fmt.Sprintf("%v %s of version %d", p, name, m.version.Number()), p.Endpoint.Index(), rows[0].GetListID(), map[string][]uint64{}}
	if part.Kind == PartEarlier {
		r.endpoint = profile.EndpointNoNextTreatment.Index()
	}
	for _, row := range rows {
		patientID := idOf[m.version.stored.Table.Pseudonyms[row.Patient]]
		if m.withdrawn[patientID] || patientID == "" {
			m.t.Fatalf("%s counts the withdrawn or unknown id %q", r.description, patientID)
		}
		r.courses[patientID] = append(r.courses[patientID], row.GetResultCode())
	}
	if len(r.courses) != int(part.PatientCount) {
		m.t.Fatalf("%s has %d patients, and its rows %d", r.description, part.PatientCount, len(r.courses))
	}
	if m.sent[part.ID] != nil {
		return
	}
	// A merge cannot recall what was sent before it, so only a first release is compared.
	for _, parentOf := range []map[string]string{m.mergedInto, m.groups} {
		persons := r.groupCourses(parentOf)
		for _, other := range m.sent {
			if arePersonsNear(r, other, persons, parentOf) {
				m.t.Fatalf("%s is near %s: %v and %v", r.description, other.description, persons, other.groupCourses(parentOf))
			}
		}
	}
	m.sent[part.ID] = r
}

func (r *sentRelease) groupCourses(parentOf map[string]string) map[string]uint64 {
	sums := map[string]uint64{}
	for patientID, results := range r.courses {
		for _, result := range results {
			sums[resolveID(parentOf, patientID)] += cohort.MixBits(result)
		}
	}
	return sums
}

// arePersonsNear applies both rules of the guard. persons is r.groupCourses(parentOf).
func arePersonsNear(r, other *sentRelease, persons map[string]uint64, parentOf map[string]string) bool {
	if len(other.courses) < len(persons)-2 {
		return false
	}
	others, sharedCount, changedCount := other.groupCourses(parentOf), 0, 0
	for person, sum := range persons {
		if otherSum, isShared := others[person]; isShared {
			sharedCount++
			changedCount += int(countIf(sum != otherSum))
		}
	}
	distance := len(persons) + len(others) - 2*sharedCount
	if distance == 0 && r.endpoint == other.endpoint && r.listID == other.listID {
		distance = changedCount
	}
	return distance == 1 || distance == 2
}

func TestGuardKeepsItsDistanceBetweenPersons(t *testing.T) {
	t.Parallel()
	reduced := &definition.Definition{Therapies: testDefinition.Therapies[1:], Vocabulary: testDefinition.Vocabulary}
	for seed := range *personSeedCount {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 2))
			m := &personModel{
				t: t, random: random, courses: generatePersonCourses(random, 0, 14+random.IntN(16)), definition: testDefinition, isLedgerComplete: seed%2 == 0,
				mergedInto: map[string]string{}, groups: map[string]string{}, withdrawn: map[string]bool{}, sent: map[evidence.ReleaseID]*sentRelease{},
			}
			m.importChanges(0)
			for step := range 8 {
				m.askProfiles(pickRandom(random, 0.02, 0.3))
				switch random.IntN(8) {
				case 0, 1:
					patientID := m.pickID()
					m.withdrawPerson(patientID)
					m.buildNext(false, GetPseudonym(testKey, patientID))
				case 2:
					m.definition = reduced
					m.buildNext(false)
					m.askProfiles(0.3)
					m.definition = testDefinition
					m.buildNext(false)
				default:
					m.importChanges(step + 1)
				}
			}
			m.askProfiles(1)
			if len(m.sent) < 10 {
				t.Errorf("the site sent %d distinct packets, expected at least 10", len(m.sent))
			}
		})
	}
}

func TestMergeNeedsTheVersionsOfItsRetiredReleases(t *testing.T) {
	others := repeatCourse("a", 9, "LUAD IV")
	first, _, _ := importStep(t, nil, others, "old LUAD IV,x LUAD IV,y LUAD IV")
	second, _, _ := importStep(t, first, others, "withdraw")
	input := BuildInput{Number: 3, Previous: second, Key: testKey, Definition: testDefinition, Courses: parseExport(others, "x LUAD IV"), MergedIDs: map[string]string{"y": "x"}}
	input.OpenEarlier = func(uint64) (*Version, error) { return nil, ErrCorrupt }
	if _, err := Build(input); !errors.Is(err, ErrCorrupt) {
		t.Errorf("got %v without version 1, expected ErrCorrupt", err)
	}
	// An id that no earlier version has is in none of its releases.
	input.Courses, input.MergedIDs = parseExport(others, "x LUAD IV,y LUAD IV,new LUAD IV"), nil
	input.Previous = require.Value(Build(input))
	input.Number, input.Courses, input.MergedIDs = 4, parseExport(others, "x LUAD IV,y LUAD IV"), map[string]string{"new": "x"}
	input.OpenEarlier = func(number uint64) (*Version, error) {
		if number == 1 {
			t.Error("the merge of an id of version 3 has opened version 1")
		}
		return second, nil
	}
	require.Value(Build(input))
}
