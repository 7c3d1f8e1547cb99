package disclosure

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/ingest/importer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/regimen"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/oracle"
	"tolvera.example/oncopool/internal/testbed/require"
	"tolvera.example/oncopool/internal/testbed/synth"
)

var namedSeedCount = flag.Int("named-seeds", 6, "number of random histories of TestGuardCoversEveryDimension")

// namedChecker audits the packets of every level and refinement. Package oracle counts them from the case file.
// From the product it takes only the packets and their claimed members.
type namedChecker struct {
	*releaseChecker
	caseFiles map[uint64]string
	// kept is keyed by describeDimensions.
	kept map[string]*keptCounts
	// isSent selects the profiles that are asked. nil selects all.
	isSent func() bool

	// The remaining fields describe the last version.
	definition *definition.Definition
	cases      map[uint64]*oracle.Cases
	membership *Membership
}

func newNamedChecker(t testing.TB) *namedChecker {
	return &namedChecker{releaseChecker: newReleaseChecker(t), caseFiles: map[uint64]string{}, kept: map[string]*keptCounts{}}
}

func importCaseFile(t testing.TB, text string) []cohort.Course {
	path := filepath.Join(t.TempDir(), "cases.csv")
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
	return require.Value(importer.Read(path, importer.Options{Definition: testDefinition})).Courses
}

// listAllProfiles returns each profile of listProfiles that can have a packet, at both levels and with each refinement.
func listAllProfiles(t testing.TB, courses []cohort.Course) (profiles []profile.Profile) {
	afterValues := map[string][]string{} // by patient, from all of their courses
	for _, course := range courses {
		for _, given := range drug.ParseNames(slices.Concat(course.Drugs, course.EarlierDrugs)...) {
			afterValues[course.PatientID] = given.AppendAfterValues(afterValues[course.PatientID])
		}
	}
	candidates := listProfiles(courses)
	maps.DeleteFunc(candidates, func(_ string, indexes []int) bool { return len(indexes) < DefaultFloor })
	for _, key := range slices.Sorted(maps.Keys(candidates)) {
		p, courseCounts := parseKey(t, key), map[[2]string]int{}
		for _, index := range candidates[key] {
			courseCounts[[2]string{}]++
			courseCounts[[2]string{"", courses[index].ECOG}]++
			if p.Line == 0 && courses[index].Line != 1 {
				for _, value := range slices.Compact(slices.Sorted(slices.Values(afterValues[courses[index].PatientID]))) {
					courseCounts[[2]string{value}]++
				}
			}
		}
		for _, refinement := range slices.SortedFunc(maps.Keys(courseCounts), func(a, b [2]string) int { return slices.Compare(a[:], b[:]) }) {
			p.After, p.ECOG = refinement[0], refinement[1]
			for _, p.TherapyLevel = range []string{"", profile.LevelRegimen} {
				if courseCounts[refinement] >= oracle.GetFloor(p, DefaultFloor)-1 {
					profiles = append(profiles, p)
				}
			}
		}
	}
	return profiles
}

func describeDimensions(p profile.Profile) string {
	return fmt.Sprintf("regimen=%t after=%t ecog=%t", p.IsRegimenLevel(), p.After != "", p.ECOG != "")
}

// addVersion asks version for every profile of caseFile, from which it was built.
func (c *namedChecker) addVersion(version *Version, networkDefinition *definition.Definition, caseFile string) {
	c.caseFiles[version.Number()], c.definition, c.cases = caseFile, networkDefinition, map[uint64]*oracle.Cases{}
	current := c.getCases(version.Number())
	c.membership = version.NewMembership(current.ListPatientIDs()...)
	bounds := require.Value(evidence.DecodeBounds(version.BuildBounds(networkDefinition.Vocabulary, testKey, evidence.MaxTableKeyCount).Encode()))
	tokenizer := evidence.NewTokenizer(testKey)
	var scratch Scratch
	for _, p := range listAllProfiles(c.t, importCaseFile(c.t, caseFile)) {
		if c.isSent != nil && !c.isSent() {
			continue
		}
		reply, floor := version.ComputeReply(p, &scratch), oracle.GetFloor(p, version.Policy().Floor)
		if matchedCount := int(current.Count(p, nil).PatientCount); matchedCount >= floor {
			if c.kept[describeDimensions(p)] == nil {
				c.kept[describeDimensions(p)] = &keptCounts{}
			}
			c.kept[describeDimensions(p)].addProfile(p, matchedCount, int(reply.Packet.PatientCount))
		}
		if reply.State != evidence.Included {
			continue
		}
		require.NoError(c.t, reply.Packet.Validate())
		token := tokenizer.ComputeToken([]byte(p.Key()))
		bound, _ := bounds.GetBound(&p, evidence.NewCatalogProbe(p), &evidence.TokenPair{Tokens: [2]evidence.Token{token, token}, Count: 2})
		if bound < reply.Packet.PatientCount {
			c.t.Fatalf("%v: the catalog's bound %d is below the packet's %d patients", p, bound, reply.Packet.PatientCount)
		}
		c.addParts(p, &reply.Packet, scratch.ListParts(), floor)
	}
}

func (c *namedChecker) getCases(number uint64) *oracle.Cases {
	if c.cases[number] == nil {
		c.cases[number] = require.Value(oracle.ReadCases(strings.NewReader(c.caseFiles[number]), c.definition, nil))
	}
	return c.cases[number]
}

func getCounts(packet *evidence.Packet) oracle.Counts {
	return oracle.Counts{PatientCount: packet.PatientCount, Responders: packet.Responders, NonResponders: packet.NonResponders}
}

// addParts requires the exact counts of patients who match now, in the current case file or in that of a replay's version.
func (c *namedChecker) addParts(p profile.Profile, packet *evidence.Packet, parts []Part, floor int) {
	included, cases := c.membership.ListIncluded(p), c.getCases(c.membership.version.Number())
	if counts := cases.CountOnly(p, included); counts.PatientCount != packet.PatientCount {
		c.t.Fatalf("%v: %d of the packet's %d patients match", p, counts.PatientCount, packet.PatientCount)
	} else if !counts.Equal(getCounts(packet)) {
		cases = c.getCases(packet.EvidenceVersion)
	}
	byBlock, packets := c.membership.ListIncludedByBlock(p), map[string]*evidence.Packet{"": new(packet.ComputeRemainder())}
	for _, block := range packet.Blocks {
		packets[block.CancerType] = &block.Packet
	}
	for _, part := range parts {
		patientIDs, sent := byBlock[part.CancerType], packets[part.CancerType]
		switch part.Kind { //nolint:exhaustive // A block and the remainder have the values above.
		case PartTotal:
			patientIDs, sent = included, packet
		case PartEarlier:
			earlier := p
			earlier.Endpoint = profile.EndpointNoNextTreatment
			c.addParts(earlier, packet.Earlier, []Part{{Kind: PartTotal, ID: part.ID}}, floor)
			continue
		}
		if expected := cases.CountOnly(p, patientIDs); !expected.Equal(getCounts(sent)) || len(patientIDs) < floor {
			c.t.Fatalf("%v, %+v: got %v, expected %v and at least %d patients", p, part, getCounts(sent), &expected, floor)
		}
		c.addContributions(p, part.ID, packet.EvidenceVersion, cases.ListContributions(p, patientIDs))
	}
}

func (c *namedChecker) addContributions(p profile.Profile, id evidence.ReleaseID, number uint64, contributions map[string]*oracle.Contribution) {
	r := &checkedRelease{profile: p, packet: evidence.Packet{EvidenceVersion: number}}
	if p.IsRegimenLevel() {
		r.listName = c.definition.FindRegimenList(p.CancerType).Name
	}
	hashTexts := func(texts []string) uint64 { return xxhash.Sum64String(strings.Join(texts, "\n")) }
	for _, patientID := range slices.SortedFunc(maps.Keys(contributions), func(a, b string) int { return c.internText(a) - c.internText(b) }) {
		own := contributions[patientID]
		r.patients = append(r.patients, c.internText(patientID))
		r.contributions = append(r.contributions, contribution{0: hashTexts(own.Rows), 3: hashTexts(own.Courses)})
		if p.IsRegimenLevel() && len(own.Rows) != len(own.Courses) {
			c.t.Fatalf("%v: patient %s counts with %v for the courses %v", p, patientID, own.Rows, own.Courses)
		}
	}
	hasSameRows := func(a, b contribution) bool { return a[0] == b[0] }
	if earlier := c.byID[id]; earlier == nil {
		c.byID[id], c.releases = r, append(c.releases, r)
	} else if !slices.Equal(earlier.patients, r.patients) || !slices.EqualFunc(earlier.contributions, r.contributions, hasSameRows) {
		c.t.Fatalf("%v and %v share a release id but differ", earlier.profile, p)
	}
}

// requireKeptShare also fails unless kindCount combinations of dimensions have matches.
func (c *namedChecker) requireKeptShare(kindCount int, minShare float64) {
	for _, kind := range slices.Sorted(maps.Keys(c.kept)) {
		c.t.Logf("%s: %v", kind, c.kept[kind])
		if c.kept[kind].getMatchShare() < minShare {
			c.t.Errorf("%s: the kept share is below %v", kind, minShare)
		}
	}
	if len(c.kept) != kindCount {
		c.t.Errorf("%d combinations of dimensions have matches, expected %d", len(c.kept), kindCount)
	}
}

// caseRow holds the cells below caseHeader.
type caseRow [8]string

const caseHeader = "patient_id,cancer_type,stage,biomarkers,line,regimen,outcome,ecog"

// caseValues holds the values of each column. They are few, so that profiles overlap densely.
var caseValues = [len(caseRow{})][]string{
	1: {"LUAD", "LUAD", "LUAD", "LUSC", "SCLC", "COAD"},
	2: {"", "IV", "IV", "IV"},
	3: {"", "", "EGFR:L858R", "EGFR:L858R;KRAS:wildtype", "KRAS:wildtype", "EGFR:exon20ins;EGFR:L858R"},
	4: {"", "1", "2", "3"},
	5: {
		"carboplatin+pemetrexed", "carboplatin+pemetrexed", "cisplatin+pemetrexed", "carboplatin+paclitaxel", "osimertinib", "erlotinib",
		"gemcitabine", "carboplatin+XY123", "docetaxel",
	},
	6: {"PR", "PD", "PR", "PD", ""},
	7: {"0", "1", "1", "2", "3", ""},
}

func formatCaseFile(rows []caseRow) string {
	lines := []string{caseHeader}
	for _, row := range rows {
		lines = append(lines, strings.Join(row[:], ","))
	}
	return strings.Join(lines, "\n") + "\n"
}

func redrawCells(random *rand.Rand, row caseRow, columns ...int) caseRow {
	for _, column := range columns {
		row[column] = pickRandom(random, caseValues[column]...)
	}
	return row
}

func generateCaseRows(random *rand.Rand, firstPatient, patientCount int) (rows []caseRow) {
	for patient := range patientCount {
		row := redrawCells(random, caseRow{fmt.Sprint("p", firstPatient+patient)}, 1, 2, 3)
		for line := range 1 + random.IntN(3) {
			row = redrawCells(random, row, 5, 6, 7)
			row[4] = fmt.Sprint(line + 1)
			if random.IntN(8) == 0 {
				row = redrawCells(random, row, 1, 4)
			}
			rows = append(rows, row)
		}
	}
	return rows
}

// mutateCaseRows adds patients and courses, and corrects cells.
func mutateCaseRows(random *rand.Rand, rows []caseRow, firstPatient int) []caseRow {
	rows = slices.Concat(rows, generateCaseRows(random, firstPatient, random.IntN(5)))
	for range random.IntN(5) {
		index := random.IntN(len(rows))
		if random.IntN(2) == 0 {
			rows = append(rows, redrawCells(random, rows[index], 4, 5, 6, 7))
		} else {
			rows[index] = redrawCells(random, rows[index], 1+random.IntN(len(caseRow{})-1))
		}
	}
	return rows
}

// newListDefinition returns testDefinition with other regimens for lung cancer.
func newListDefinition(regimens string) *definition.Definition {
	changed := *testDefinition
	text := fmt.Appendf(nil, "[[list]]\nname = %q\nregimens = [%s]", testDefinition.FindRegimenList("LUAD").Name, regimens)
	changed.OwnRegimens = require.Value(regimen.Parse(text, testDefinition.Vocabulary))
	return &changed
}

// Each step imports, imports and forgets the unsent releases, withdraws a patient or changes a list. It starts from
// the file of its predecessor. A rebuild is also repeated from that file, as by a site that was restored from a backup.
func TestGuardCoversEveryDimension(t *testing.T) {
	t.Parallel()
	definitions := []*definition.Definition{
		testDefinition, newListDefinition(`"platinum + pemetrexed", "osimertinib", "erlotinib", "gemcitabine", "platinum + taxane"`),
		newListDefinition(`"carboplatin + pemetrexed", "osimertinib or erlotinib", "docetaxel"`),
	}
	for seed := range uint64(*namedSeedCount) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random, checker := rand.New(rand.NewPCG(seed, 1)), newNamedChecker(t)
			checker.isSent = func() bool { return seed%2 == 0 || random.IntN(2) == 0 }
			rows := generateCaseRows(random, 0, 30+random.IntN(60))
			input := BuildInput{Definition: testDefinition, Key: testKey}
			for step := range 8 {
				input.Number, input.IsUnsent = uint64(step+1), nil
				build := Rebuild
				switch action := random.IntN(4) * min(step, 1); action {
				case 2:
					withdrawnID := rows[random.IntN(len(rows))][0]
					rows = slices.DeleteFunc(rows, func(row caseRow) bool { return row[0] == withdrawnID })
					input.Withdrawn = []uint64{GetPseudonym(testKey, withdrawnID)}
				case 3:
					input.Definition = pickRandom(random, definitions...)
				default:
					rows = mutateCaseRows(random, rows, 1000*(step+1))
					build, input.Courses = Build, importCaseFile(t, formatCaseFile(rows))
					if action == 1 {
						input.IsUnsent = func(id evidence.ReleaseID, _ uint64) bool { return checker.byID[id] == nil }
					}
				}
				version := require.Value(build(input))
				if step > 0 {
					input.Previous = reopenVersion(t, input.Previous)
					if !slices.Equal(require.Value(build(input)).ComputeReleasesDigest([16]byte{}), version.ComputeReleasesDigest([16]byte{})) {
						t.Fatalf("step %d gives other releases when it is repeated from the file", step)
					}
				}
				input.Previous = reopenVersion(t, version)
				checker.addVersion(input.Previous, input.Definition, formatCaseFile(rows))
			}
			checker.requireNoViolations()
		})
	}
}

func TestNamedCheckerFindsViolationsBetweenLevels(t *testing.T) {
	t.Parallel()
	rows := []caseRow{{"p0", "LUAD", "", "", "", "carboplatin+gemcitabine", "PR", ""}}
	for patient := range 8 {
		rows = append(rows, caseRow{fmt.Sprint("p", patient), "LUAD", "", "", "", "carboplatin+pemetrexed", "PD", ""})
	}
	// Both levels have the same patients, and only the regimen level counts the second course of p0.
	caseFile, checker := formatCaseFile(rows), newNamedChecker(t)
	version := buildVersion(t, nil, importCaseFile(t, caseFile))
	requirePatientCount(t, version, profile.Profile{CancerType: "LUAD"}, 8)
	requirePatientCount(t, version, profile.Profile{CancerType: "LUAD", TherapyLevel: profile.LevelRegimen}, 5)
	checker.addVersion(removeGuard(version), testDefinition, caseFile)
	if len(checker.findViolations()) != 1 {
		t.Errorf("got the violations %v without the guard, expected one", checker.findViolations())
	}
}

func TestEveryDimensionOfASyntheticSite(t *testing.T) {
	t.Parallel()
	network := require.Value(synth.NewNetwork(synth.Options{SiteCount: 1, RegionCount: 1, Seed: 1, MaxCaseCount: *yearPatientCount / 2}))
	checker := newNamedChecker(t)
	var version *Version
	for month := range 2 {
		var caseFile strings.Builder
		require.NoError(t, network.Sites[0].WriteCSV(&caseFile, month))
		version = buildVersion(t, version, network.Sites[0].ListCourses(month))
		checker.addVersion(version, testDefinition, caseFile.String())
	}
	checker.requireNoViolations()
	checker.requireKeptShare(6, 0.7)
}

// fillNextTreatments returns a case file in which every course with a successor states its next treatment.
// An import can derive an absent one, which package oracle does not model.
func fillNextTreatments(records [][]string) string {
	startColumn, nextColumn := slices.Index(records[0], "start_day"), slices.Index(records[0], "next_treatment_day")
	var lines []string
	for index, record := range records {
		if record[nextColumn] == "" && index+1 < len(records) && records[index+1][0] == record[0] {
			record[nextColumn] = records[index+1][startColumn]
		}
		lines = append(lines, strings.Join(record, ","))
	}
	return strings.Join(lines, "\n") + "\n"
}

func TestEveryDimensionOfTheTCGASites(t *testing.T) {
	t.Parallel()
	paths := require.Value(filepath.Glob(filepath.Join(tcgaCoursesDirectory, "cases", "*", "*.csv")))
	if len(paths) == 0 {
		t.Skip("the TCGA course files are absent")
	}
	total := newNamedChecker(t)
	for _, path := range paths {
		caseFile, checker := fillNextTreatments(readRecords(path)), newNamedChecker(t)
		checker.kept = total.kept
		checker.addVersion(buildVersion(t, nil, importCaseFile(t, caseFile)), testDefinition, caseFile)
		checker.requireNoViolations()
	}
	total.requireKeptShare(4, 0.6)
}

func TestRepliesWithoutADimension(t *testing.T) {
	t.Parallel()
	version := buildVersion(t, nil, parseCourses(repeatCourse("a", 20, "LUAD IV")...))
	// The source of an import before evidence format 5 has no backgrounds.
	old := buildVersion(t, nil, generateExport(t, 300, 0))
	require.Value(old.loadBuildState()).source.Backgrounds = nil
	old = require.Value(Rebuild(BuildInput{Number: 2, Previous: old, Definition: testDefinition, Key: testKey}))
	bounds := old.BuildBounds(testDefinition.Vocabulary, testKey, evidence.MaxTableKeyCount)
	for _, key := range []string{"LUAD||||response|level=regimen", "LUAD||||response|after=platinum", "LUAD||||response|ecog=0-1"} {
		p := parseKey(t, key)
		if reply := version.ComputeReply(p, &Scratch{}); reply.State != evidence.Abstained || reply.Reason != evidence.ReasonDimensionNotRecorded {
			t.Errorf("%s: got %+v, expected an abstention with the reason dimension_not_recorded", key, reply)
		}
		token := evidence.NewTokenizer(testKey).ComputeToken([]byte(key))
		bound, _ := bounds.GetBound(&p, evidence.NewCatalogProbe(p), &evidence.TokenPair{Tokens: [2]evidence.Token{token, token}, Count: 2})
		if reply := old.ComputeReply(p, &Scratch{}); reply.State != evidence.Missing || bound == 0 || bound != bounds.Coarse.Bound(p) {
			t.Errorf("%s: earlier evidence gives %+v and the bound %d, expected a missing site with its coarse bound", key, reply, bound)
		}
	}
}

func TestListChangeKeepsOtherPacketsPaid(t *testing.T) {
	t.Parallel()
	courses := generateExport(t, 300, 0)
	first := buildVersion(t, nil, courses)
	second := require.Value(Rebuild(BuildInput{Number: 2, Previous: first, Definition: newListDefinition(`"osimertinib"`), Key: testKey}))
	for _, p := range listAllProfiles(t, courses) {
		expected, isReleased := first.Release(p)
		actual, _ := second.Release(p)
		hasChangedList := p.IsRegimenLevel() && testDefinition.FindRegimenList(p.CancerType) == testDefinition.FindRegimenList("LUAD")
		if isReleased && !hasChangedList && actual.ReleaseID != expected.ReleaseID {
			t.Fatalf("%v: got %+v, expected %+v", p, actual, expected)
		}
	}
	if packet, _ := second.Release(parseKey(t, "LUAD||||response|level=regimen")); len(packet.Responders) != 2 {
		t.Errorf("got %+v, expected the rows osimertinib and other", packet)
	}
}

func TestNamedDimensionsChangeNoOtherReplyOfAFirstVersion(t *testing.T) {
	t.Parallel()
	courses := generateExport(t, 500, 0)
	complete, reduced := buildVersion(t, nil, courses), buildVersion(t, nil, synth.KeepClassLevel(slices.Clone(courses)))
	var scratch, reducedScratch Scratch
	for key := range listProfiles(courses) {
		actual, expected := complete.ComputeReply(parseKey(t, key), &scratch), reduced.ComputeReply(parseKey(t, key), &reducedScratch)
		if !slices.Equal(evidence.AppendReply(nil, &actual), evidence.AppendReply(nil, &expected)) {
			t.Fatalf("%s: got %+v, expected %+v", key, actual, expected)
		}
	}
}
