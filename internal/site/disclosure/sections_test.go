package disclosure

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math/bits"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

// getTotals returns what the release id of packet identifies.
func getTotals(packet evidence.Packet) evidence.Packet {
	packet.Blocks, packet.Earlier, packet.Excluded, packet.MostlyAltered = nil, nil, 0, 0
	return packet
}

// reorderTherapies converts packet from the therapy list of networkDefinition to that of testDefinition, without the therapies that this lacks.
func reorderTherapies(packet *evidence.Packet, networkDefinition *definition.Definition) {
	var indexes []int
	for _, therapy := range networkDefinition.Therapies {
		indexes = append(indexes, findTherapy(therapy.GetOriginalName()))
	}
	for _, counts := range []*[]int32{&packet.Responders, &packet.NonResponders, &packet.Excess, &packet.Overlap, &packet.CombinationCourses} {
		reordered := make([]int32, len(testDefinition.Therapies))
		for therapy, count := range *counts {
			if indexes[therapy] >= 0 {
				reordered[indexes[therapy]], *counts = count, reordered
			}
		}
	}
	for _, mask := range []*uint64{&packet.Excluded, &packet.MostlyAltered} {
		var reordered uint64
		for ; *mask != 0; *mask &= *mask - 1 {
			reordered |= 1 << indexes[bits.TrailingZeros64(*mask)]
		}
		*mask = reordered
	}
	for index, pair := range packet.Partners {
		packet.Partners[index].Therapy, packet.Partners[index].Partner = uint8(indexes[pair.Therapy]), uint8(indexes[pair.Partner])
	}
	slices.SortFunc(packet.Partners, func(a, b evidence.Partner) int {
		return cmp.Or(cmp.Compare(a.Therapy, b.Therapy), cmp.Compare(a.Partner, b.Partner))
	})
	for index := range packet.Blocks {
		reorderTherapies(&packet.Blocks[index].Packet, networkDefinition)
	}
	if packet.Earlier != nil {
		reorderTherapies(packet.Earlier, networkDefinition)
	}
}

var partnersByRegimen sync.Map

// listPartners returns the indexes of the other therapies in the regimen of course.
func listPartners(course *cohort.Course) (partners []uint8) {
	if !course.IsCombination {
		return nil
	}
	key := course.Therapy + " " + strings.Join(course.Drugs, "+")
	if cached, isCached := partnersByRegimen.Load(key); isCached {
		partners, _ = cached.([]uint8)
		return partners
	}
	for index, therapy := range testDefinition.Therapies {
		if therapy.Name != course.Therapy && drug.ContainsTherapy(drug.ParseNames(course.Drugs...), therapy.Name) {
			partners = append(partners, uint8(index))
		}
	}
	partnersByRegimen.Store(key, partners)
	return partners
}

func countExpectedPartners(courses []cohort.Course, counted map[string][]int) (pairs []evidence.Partner) {
	counts := map[uint16]int32{}
	for _, indexes := range counted {
		for _, index := range indexes {
			for _, partner := range listPartners(&courses[index]) {
				counts[uint16(findTherapy(courses[index].Therapy))<<8|uint16(partner)]++
			}
		}
	}
	for _, key := range slices.Sorted(maps.Keys(counts)) {
		pairs = append(pairs, evidence.Partner{Therapy: uint8(key >> 8), Partner: uint8(key), CourseCount: counts[key]})
	}
	return pairs
}

// addSections checks that the blocks and the remainder divide the counted courses of packet, and adds each as a release.
func (c *releaseChecker) addSections(p profile.Profile, packet *evidence.Packet, parts []Part, membership *Membership, counted map[string][]int) {
	if err := packet.Validate(); err != nil {
		c.t.Fatalf("%v: %v", p, err)
	}
	earlierProfile := p
	earlierProfile.Endpoint = profile.EndpointNoNextTreatment
	var expectedEarlier *evidence.Packet
	if p.Endpoint == profile.EndpointAlive && c.hasSections {
		if earlier := membership.version.ComputeReply(earlierProfile, &c.earlierScratch); earlier.State == evidence.Included {
			earlier.Packet.Partners = nil
			expectedEarlier = new(getTotals(earlier.Packet))
		}
	}
	if !reflect.DeepEqual(packet.Earlier, expectedEarlier) || expectedEarlier != nil && parts[1].ID != expectedEarlier.ReleaseID {
		c.t.Fatalf("%v: the earlier packet is %+v, expected %+v as a part", p, packet.Earlier, expectedEarlier)
	}
	if len(packet.Blocks) == 0 {
		return
	}
	origin, remaining := c.exports[packet.EvidenceVersion], maps.Clone(counted)
	if packet.Blocks[0].Packet.PatientCount == packet.PatientCount {
		c.checkBlock(p, packet.Blocks[0], origin, counted)
		return
	}
	patientIDs := membership.ListIncludedByBlock(p)
	for _, part := range parts {
		if c.partCounts[part.Kind]++; part.Kind < PartBlock {
			continue
		}
		partCounted := map[string][]int{}
		for _, patientID := range patientIDs[part.CancerType] {
			if remaining[patientID] == nil {
				c.t.Fatalf("%v: %+v holds patient %s, who is in another part or not in the total", p, part, patientID)
			}
			partCounted[patientID] = remaining[patientID]
			delete(remaining, patientID)
		}
		if int(part.PatientCount) != len(partCounted) || len(partCounted) < membership.version.Policy().Floor {
			c.t.Fatalf("%v: %+v has %d patients", p, part, len(partCounted))
		}
		c.addCourses(p, part.ID, origin, partCounted)
		if index := slices.IndexFunc(packet.Blocks, func(b evidence.Block) bool { return b.CancerType == part.CancerType }); part.Kind == PartBlock {
			c.checkBlock(p, packet.Blocks[index], origin, partCounted)
		}
	}
	if len(remaining) > 0 {
		c.t.Fatalf("%v: %d patients are in no part", p, len(remaining))
	}
}

func (c *releaseChecker) checkBlock(p profile.Profile, block evidence.Block, origin *export, counted map[string][]int) {
	for _, indexes := range counted {
		for _, index := range indexes {
			lineage := append(slices.Clone(testDefinition.Vocabulary.Lineage(origin.courses[index].CancerType)), "")
			if position := slices.Index(lineage, block.CancerType); position < 0 || lineage[position+1] != p.CancerType {
				c.t.Fatalf("%v: block %s holds a course of %v", p, block.CancerType, lineage)
			}
		}
	}
	block.Packet.EvidenceVersion = 1
	checkCounts(c.t, p, block.Packet, origin.courses, counted)
}

// Each step imports, withdraws, or imports and forgets the releases that a random half of the requests did not send.
func TestNoTwoSentPartsAreNear(t *testing.T) {
	t.Parallel()
	for seed := range uint64(*sectionSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkSectionHistory(t, seed)
		})
	}
}

func checkSectionHistory(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 7))
	courses := generateCourses(random, 0, 60+random.IntN(120))
	for index := range courses { // Further tissues give remainders that are no profile's packet.
		if course := &courses[index]; course.CancerType == "COAD" {
			course.CancerType = []string{"COAD", "READ", "PAAD", "SKCM", "NSCLC"}[xxhash.Sum64String(course.PatientID)%5]
		}
	}
	checker, isSent := newReleaseChecker(t), map[evidence.ReleaseID]bool{}
	input := BuildInput{Definition: testDefinition, Key: testKey, OmitsSections: seed%4 == 0}
	for step := range 6 {
		build := Build
		input.Number, input.IsUnsent, input.Policy.Floor = input.Number+1, nil, pickRandom(random, 3, 3, 3, 3, 3, 12)
		switch kind := random.IntN(3); {
		case step == 0:
		case kind == 0:
			withdrawn := pickRandom(random, courses...).PatientID
			courses = slices.DeleteFunc(slices.Clone(courses), func(c cohort.Course) bool { return c.PatientID == withdrawn })
			build, input.Withdrawn = Rebuild, []uint64{GetPseudonym(testKey, withdrawn)}
		case kind == 1:
			checker.requireNoViolations()
			checker.releases = slices.DeleteFunc(checker.releases, func(r *checkedRelease) bool {
				id := r.packet.ReleaseID
				isSent[id] = isSent[id] || id[step]%2 == 0
				return !isSent[id]
			})
			input.IsUnsent = func(id evidence.ReleaseID, _ uint64) bool { return !isSent[id] }
			fallthrough
		default:
			courses = mutateCourses(random, courses, 1000*step)
			if changed := &courses[random.IntN(len(courses))]; changed.IsCombination {
				changed.Drugs = []string{changed.Therapy, "fluoropyrimidine"}
			}
		}
		input.Courses = courses
		version := require.Value(build(input))
		if input.OmitsSections { // as a site does after the network version is raised
			checker.addVersion(version, courses)
			input.Previous, input.Number, input.OmitsSections = version, input.Number+1, false
			version = require.Value(Rebuild(input))
		}
		input.Previous = reopenVersion(t, version)
		checker.addVersion(input.Previous, courses)
	}
	checker.requireNoViolations()
	blockCount, remainderCount := checker.partCounts[PartBlock], checker.partCounts[PartRemainder]
	t.Logf("%d blocks and %d remainders", blockCount, remainderCount)
	if min(blockCount, remainderCount) == 0 {
		t.Error("expected some of each")
	}
}

var sectionSeedCount = flag.Int("section-seeds", 8, "number of histories in TestNoTwoSentPartsAreNear")

// newEqualCourses returns one course for each of the patients prefix0 onwards.
func newEqualCourses(prefix string, patientCount int, cancerType, therapy string, biomarkers ...string) (courses []cohort.Course) {
	for index := range patientCount {
		courses = append(courses, cohort.Course{
			PatientID: fmt.Sprint(prefix, index), CancerType: cancerType, Stage: "IV", Line: 1, Therapy: therapy,
			Outcomes: cohort.Outcomes{cohort.NewOutcome(index%2 == 0)}, Biomarkers: parseBiomarkers(biomarkers...),
		})
	}
	return courses
}

func TestBlocksOfAPacket(t *testing.T) {
	t.Parallel()
	repeat := func(patientCount int, cancerType string) []cohort.Course {
		return newEqualCourses(cancerType, patientCount, cancerType, "platinum", "TP53:R273H")
	}
	var manyTissues []cohort.Course
	for index, cancerType := range strings.Fields("LUAD COAD PAAD SKCM IDC PRAD BLCA HGSOC GB CCRCC") {
		manyTissues = append(manyTissues, repeat(20-index, cancerType)...)
	}
	for name, test := range map[string]struct {
		courses  []cohort.Course
		expected string
	}{
		"one tissue":                {repeat(10, "LUAD"), "LUNG 10"},
		"under the floor of blocks": {slices.Concat(repeat(9, "LUAD"), repeat(9, "COAD")), ""},
		"a remainder of 3":          {slices.Concat(repeat(12, "LUAD"), repeat(10, "COAD"), repeat(2, "PAAD"), repeat(1, "SKCM")), "BOWEL 10 LUNG 12"},
		"a remainder of 1":          {slices.Concat(repeat(12, "LUAD"), repeat(11, "COAD"), repeat(10, "PAAD"), repeat(1, "SKCM")), "LUNG 12"},
		"a block that spares 3":     {slices.Concat(repeat(14, "LUAD"), repeat(11, "COAD"), repeat(1, "SKCM")), "BOWEL 11 LUNG 11"},
		"a patient with two cancers": {
			slices.Concat(repeat(30, "LUAD"), repeat(20, "COAD"), newEqualCourses("LUAD", 1, "COAD", "taxane", "TP53:R273H")), "BOWEL 18 LUNG 27",
		},
		"more tissues than blocks": {manyTissues, "BLADDER 14 BOWEL 19 BREAST 16 LUNG 20 OVARY 13 PANCREAS 18 PROSTATE 15 SKIN 17"},
	} {
		version, checker := buildVersion(t, nil, test.courses), newReleaseChecker(t)
		checker.addVersion(version, test.courses)
		checker.requireNoViolations()
		packet, _ := version.Release(parseKey(t, "|TP53||"))
		var blocks []string
		for _, block := range packet.Blocks {
			blocks = append(blocks, fmt.Sprint(block.CancerType, " ", block.Packet.PatientCount))
		}
		if actual := strings.Join(blocks, " "); actual != test.expected {
			t.Errorf("%s: the blocks are %q, expected %q", name, actual, test.expected)
		}
	}
}

func TestExclusionsEqualAnIndependentCount(t *testing.T) {
	t.Parallel()
	var excludedCount, alteredCount int
	for seed := range uint64(4) {
		courses := generateCourses(rand.New(rand.NewPCG(seed, 8)), 0, 400)
		version := buildVersion(t, nil, courses)
		membership := version.NewMembership(listPatientIDs(courses)...)
		for key, candidates := range listProfiles(courses) {
			p := parseKey(t, key)
			if packet, isReleased := version.Release(p); isReleased {
				expected := countExpectedExclusions(courses, candidates, p, membership.ListOmitted(p))
				if packet.Excluded != expected.Excluded || packet.MostlyAltered != expected.MostlyAltered {
					t.Fatalf("%v: excluded %b and mostly altered %b, expected %b", p, packet.Excluded, packet.MostlyAltered, expected)
				}
				excludedCount, alteredCount = excludedCount+bits.OnesCount64(packet.Excluded), alteredCount+bits.OnesCount64(packet.MostlyAltered)
			}
		}
	}
	if alteredCount == 0 || alteredCount == excludedCount {
		t.Errorf("%d of %d excluded therapies are mostly altered, expected some", alteredCount, excludedCount)
	}
}

func countExpectedExclusions(courses []cohort.Course, candidates []int, p profile.Profile, omitted []string) (expected cohort.Exclusions) {
	for bit, therapy := range testDefinition.Therapies {
		matching, excluded, altered := map[string]bool{}, map[string]bool{}, map[string]bool{}
		for _, index := range candidates {
			course := &courses[index]
			if course.Outcomes[p.Endpoint.Index()] == cohort.OutcomeUnknown || slices.Contains(omitted, course.PatientID) {
				continue
			}
			matching[course.PatientID] = true
			if course.Therapy == therapy.Name && !passesTargetRule(course, p) {
				excluded[course.PatientID] = true
			}
			if slices.ContainsFunc(course.Biomarkers, func(b profile.Biomarker) bool { return b.IsAlteration() && therapy.IsTargetNamedBy(b) }) {
				altered[course.PatientID] = true
			}
		}
		if len(excluded) >= DefaultFloor {
			expected.Excluded |= 1 << bit
			if 2*len(altered) > len(matching) && !slices.ContainsFunc(p.Biomarkers, therapy.IsTargetNamedBy) {
				expected.MostlyAltered |= 1 << bit
			}
		}
	}
	return expected
}

func TestOneOrTwoPatientsFlipNoExclusion(t *testing.T) {
	t.Parallel()
	bit := uint64(1) << findTherapy("egfr_inhibitor")
	var version *Version
	for step, test := range []struct {
		alteredCount            int
		excluded, mostlyAltered uint64
	}{{2, 0, 0}, {3, 0, 0}, {5, 0, 0}, {8, bit, 0}, {10, bit, 0}, {13, bit, bit}, {3, bit, 0}, {2, bit, 0}, {0, bit, 0}} {
		courses := slices.Concat(newEqualCourses("a", 8, "LUAD", "platinum"), newEqualCourses("b", test.alteredCount, "LUAD", "egfr_inhibitor", "EGFR:L858R"))
		version = reopenVersion(t, buildVersion(t, version, courses))
		for _, key := range []string{"LUAD|||", "LUNG||IV|1"} {
			if packet, _ := version.Release(parseKey(t, key)); packet.Excluded != test.excluded || packet.MostlyAltered != test.mostlyAltered {
				t.Errorf("step %d, %s: excluded %b and mostly altered %b, expected %b", step, key, packet.Excluded, packet.MostlyAltered, test)
			}
		}
	}
}

func TestNoiseLeavesOnlyTheEarlierPacket(t *testing.T) {
	t.Parallel()
	courses := generateCourses(rand.New(rand.NewPCG(1, 9)), 0, 300)
	version := require.Value(Build(BuildInput{Number: 1, Courses: courses, Definition: testDefinition, Key: testKey, Policy: Policy{NoiseVariance: 1}}))
	earlierCount := 0
	for key := range listProfiles(courses) {
		p := parseKey(t, key)
		packet, _ := version.Release(p)
		if packet.Earlier != nil {
			p.Endpoint = profile.EndpointNoNextTreatment
			if expected, _ := version.Release(p); !reflect.DeepEqual(*packet.Earlier, expected) {
				t.Fatalf("%v: the earlier packet is %+v, expected the same noise as in %+v", p, packet.Earlier, expected)
			}
			packet.Earlier, earlierCount = nil, earlierCount+1
		}
		if packet.HasSections() {
			t.Fatalf("%v: the packet %+v has an exact section", p, packet)
		}
	}
	if earlierCount == 0 {
		t.Error("no packet has an earlier one")
	}
}

func TestAbstentionReasonIsThatOfTheWholeSite(t *testing.T) {
	t.Parallel()
	for outcomeCount, expected := range []evidence.Reason{evidence.ReasonEndpointNotRecorded, evidence.ReasonEndpointNotRecorded, evidence.ReasonEndpointNotRecorded, evidence.ReasonNone} {
		courses := newEqualCourses("a", 8, "LUAD", "platinum")
		for index := range outcomeCount {
			courses[index].Outcomes[profile.EndpointAlive.Index()] = cohort.OutcomeSuccess
		}
		version := buildVersion(t, nil, courses)
		for _, key := range []string{"LUAD||III||alive_12m", "COAD||||alive_12m"} {
			if reply := version.ComputeReply(parseKey(t, key), &Scratch{}); reply.State != evidence.Abstained || reply.Reason != expected {
				t.Errorf("%s with %d outcomes: the reply is %+v, expected an abstention with the reason %q", key, outcomeCount, reply, expected)
			}
		}
	}
}

func TestSiteBelowItsFloorBlamesNoEndpoint(t *testing.T) {
	t.Parallel()
	version := buildVersion(t, nil, newEqualCourses("a", 2, "LUAD", "platinum"))
	if reply := version.ComputeReply(parseKey(t, "LUAD||||alive_12m"), &Scratch{}); reply.State != evidence.Abstained || reply.Reason != evidence.ReasonNone {
		t.Errorf("the reply is %+v, expected an abstention without a reason", reply)
	}
}

func TestPartnersDoNotDependOnTheLayoutOfTheExport(t *testing.T) {
	t.Parallel()
	vegf, alk := uint8(findTherapy("anti_vegf")), uint8(findTherapy("alk_inhibitor"))
	// The counted course of alk_inhibitor is that of line 1, which has no partner.
	expected := []evidence.Partner{{Therapy: vegf, Partner: alk, CourseCount: 3}}
	for name, secondLine := range map[string][]string{
		"one row per regimen": {",bevacizumab+lorlatinib"},
		"one row per drug":    {",bevacizumab", ",lorlatinib"},
		"one row per therapy": {"anti_vegf,", "alk_inhibitor,"},
		"a stated therapy":    {"anti_vegf,bevacizumab+lorlatinib"},
	} {
		content := []byte("patient_id,cancer_type,stage,biomarkers,outcome,line,start_day,therapy,regimen\n")
		for patient := range 3 {
			content = fmt.Appendf(content, "P%d,LUAD,IV,ALK:fusion,PR,1,0,,alectinib\n", patient)
			for _, treatment := range secondLine {
				content = fmt.Appendf(content, "P%d,LUAD,IV,ALK:fusion,PR,2,400,%s\n", patient, treatment)
			}
		}
		path := filepath.Join(t.TempDir(), "cases.csv")
		require.NoError(t, os.WriteFile(path, content, 0o600))
		export := require.Value(importer.Read(path, importer.Options{Definition: testDefinition}))
		if packet, _ := buildVersion(t, nil, export.Courses).Release(parseKey(t, "LUAD|ALK||")); !slices.Equal(packet.Partners, expected) {
			t.Errorf("%s: the partners are %v, expected %v", name, packet.Partners, expected)
		}
	}
}

func TestChangedPartnerOfOnePatientIsGuarded(t *testing.T) {
	t.Parallel()
	courses := newEqualCourses("a", 9, "LUAD", "platinum")
	for index := range courses {
		courses[index].Drugs, courses[index].IsCombination = []string{"carboplatin", "paclitaxel"}, true
	}
	first := buildVersion(t, nil, courses)
	courses[0].Drugs = []string{"carboplatin", "bevacizumab"}
	requirePatientCount(t, buildVersion(t, reopenVersion(t, first), courses), newProfile("LUAD", ""), 6)
}

// The two profiles count different courses of patient a0, which differ only in their partners.
func TestAddedSectionsIsolateNoPartner(t *testing.T) {
	t.Parallel()
	courses := newEqualCourses("a", 4, "LUAD", "platinum", "TP53:R273H")
	for index := range courses {
		courses[index].Drugs, courses[index].IsCombination = []string{"carboplatin", "paclitaxel"}, true
	}
	courses = slices.Insert(courses, 0, courses[0])
	courses[0].Drugs, courses[0].Biomarkers = []string{"carboplatin", "bevacizumab"}, nil
	version := require.Value(Build(BuildInput{Number: 1, Courses: courses, Definition: testDefinition, Key: testKey, OmitsSections: true}))
	for range 2 {
		version = rebuildUnder(t, version, testDefinition)
		narrow, _ := version.Release(parseKey(t, "LUAD|TP53||"))
		broad, _ := version.Release(parseKey(t, "LUAD|||"))
		pair := evidence.Partner{Therapy: uint8(findTherapy("platinum")), Partner: uint8(findTherapy("taxane")), CourseCount: 4}
		if !slices.Contains(narrow.Partners, pair) || broad.PatientCount != 4 || broad.Partners != nil {
			t.Errorf("the packets are %+v and %+v, expected partners only in the first", narrow, broad)
		}
	}
}
