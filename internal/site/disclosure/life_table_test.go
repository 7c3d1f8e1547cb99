package disclosure

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/site/cohort"
	"tolvera.example/oncopool/internal/testbed/require"
)

var tableSeedCount = flag.Uint64("table-seeds", 24, "number of random histories of TestGuardCoversLifeTables")

var tableBiomarkers = parseBiomarkers("TP53:R273H", "STK11:loss", "KEAP1:loss")

// redrawFollowUp gives course outcomes and an event time that agree, as those of an import do.
func redrawFollowUp(random *rand.Rand, course *cohort.Course) {
	course.EventTime = cohort.EventByDay91 + cohort.EventTime(random.IntN(6))
	course.Outcomes[sixMonthIndex] = cohort.NewOutcome(course.EventTime > cohort.EventByDay182)
	course.Outcomes[aliveIndex] = cohort.NewOutcome(course.EventTime > cohort.EventByDay365 || random.IntN(4) > 0)
	switch random.IntN(25) {
	case 0, 1, 2: // It started under a year ago.
		course.Outcomes[aliveIndex] = cohort.OutcomeUnknown
		course.EventTime = cohort.EventTimeUnknown
	case 3: // Another treatment has no date.
		course.Outcomes[sixMonthIndex] = cohort.OutcomeUnknown
		course.EventTime = cohort.EventTimeUnknown
	}
}

func redrawTreatment(random *rand.Rand, course *cohort.Course) {
	treatment := pickRandom(random,
		[]string{"platinum", "carboplatin", "pemetrexed"}, []string{"platinum", "carboplatin", "paclitaxel"},
		[]string{"taxane", "docetaxel"}, []string{"anti_pd1", "pembrolizumab"})
	course.Therapy = treatment[0]
	course.Regimen = treatment[1:]
	course.Line = 1 + random.IntN(3)
}

func generateTableCourses(random *rand.Rand, firstPatient, patientCount int) (courses []cohort.Course) {
	for patient := range patientCount {
		course := cohort.Course{
			PatientID:  fmt.Sprint("p", firstPatient+patient),
			CancerType: "LUAD",
			Stage:      pickRandom(random, "III", "IV", "IV"),
		}
		course.Biomarkers = slices.DeleteFunc(
			slices.Clone(tableBiomarkers),
			func(profile.Biomarker) bool { return random.IntN(2) == 0 },
		)
		for range 1 + random.IntN(3) {
			redrawTreatment(random, &course)
			redrawFollowUp(random, &course)
			courses = append(courses, course)
		}
	}
	return courses
}

// mutateTableCourses adds patients and courses, and corrects courses.
func mutateTableCourses(random *rand.Rand, courses []cohort.Course, firstPatient int) []cohort.Course {
	courses = slices.Concat(courses, generateTableCourses(random, firstPatient, random.IntN(4)))
	for range random.IntN(4) {
		index := random.IntN(len(courses))
		switch course := &courses[index]; random.IntN(4) {
		case 0:
			redrawFollowUp(random, course)
		case 1: // It changes no outcome.
			if course.EventTime == cohort.EventByDay91 {
				course.EventTime++
			}
		case 2:
			redrawTreatment(random, course)
		default:
			courses = append(courses, *course)
			redrawTreatment(random, &courses[len(courses)-1])
			redrawFollowUp(random, &courses[len(courses)-1])
		}
	}
	for index := range courses { // The follow-up grows.
		course := &courses[index]
		isCensored := course.EventTime == cohort.CensoredAfterDay91 || course.EventTime == cohort.CensoredAfterDay182
		if isCensored && random.IntN(8) == 0 {
			course.EventTime = pickRandom(random, course.EventTime+1, cohort.EventByDay365)
		}
	}
	return courses
}

func removeEventTimes(courses []cohort.Course) []cohort.Course {
	courses = slices.Clone(courses)
	for index := range courses {
		courses[index].EventTime = cohort.EventTimeUnknown
	}
	return courses
}

// listTableProfiles returns the profiles of both landmark endpoints that the result of generateTableCourses can match.
func listTableProfiles() (profiles []profile.Profile) {
	selections := [][]profile.Biomarker{nil}
	for index, first := range tableBiomarkers {
		selections = append(selections, []profile.Biomarker{first})
		for _, second := range tableBiomarkers[:index] {
			selections = append(
				selections,
				slices.SortedFunc(slices.Values([]profile.Biomarker{first, second}), profile.CompareBiomarkers),
			)
		}
	}
	p := profile.Profile{CancerType: "LUAD"}
	for _, p.Biomarkers = range selections {
		for _, p.Stage = range []string{"", "III", "IV"} {
			for p.Line = range 4 {
				for _, p.TherapyLevel = range []string{"", profile.LevelRegimen} {
					for _, p.Endpoint = range profile.Endpoints[sixMonthIndex:] {
						profiles = append(profiles, p)
					}
				}
			}
		}
	}
	return profiles
}

// askProfiles sends the given share of the packets with and without a life table, and of their paid predecessors.
func (c *tableChecker) askProfiles(random *rand.Rand, share float64) {
	bounds := c.version.BuildBounds(testDefinition.Vocabulary, testKey, evidence.MaxTableKeyCount)
	tokenizer := evidence.NewTokenizer(testKey)
	var scratch Scratch
	computePaidReply := func(p profile.Profile, scratch *Scratch) evidence.Reply {
		reply, _ := c.version.ComputePaidLifeTableReply(p, c.isSent, scratch)
		return reply
	}
	for _, p := range listTableProfiles() {
		token := tokenizer.ComputeToken([]byte(p.Key()))
		bound, _ := bounds.GetBound(
			&p,
			evidence.NewCatalogProbe(p),
			&evidence.TokenPair{Tokens: [...]evidence.Token{token, token}, Count: 2},
		)
		for _, computeReply := range []func(profile.Profile, *Scratch) evidence.Reply{
			computePaidReply, c.version.ComputeLifeTableReply, c.version.ComputeReply,
		} {
			reply := computeReply(p, &scratch)
			if reply.Packet.PatientCount > bound {
				c.t.Fatalf(
					"%v: the catalog's bound %d is below the packet's %d patients",
					p,
					bound,
					reply.Packet.PatientCount,
				)
			}
			if reply.State == evidence.Included && random.Float64() < share {
				c.addReply(p, &reply, scratch.ListParts()[0])
			}
		}
	}
}

// runTableHistory imports with and without event times, forgets unsent releases, merges ids and withdraws patients.
func runTableHistory(t *testing.T, seed uint64) map[string]int {
	random := rand.New(rand.NewPCG(seed, 6))
	c := newTableChecker(t)
	courses := generateTableCourses(random, 0, 12+random.IntN(30))
	input := BuildInput{Definition: testDefinition, Key: testKey, MergedIDs: map[string]string{}}
	firstTableStep := random.IntN(4)
	var export []cohort.Course
	for step := range 8 {
		input.Number = uint64(step + 1)
		input.IsUnsent = nil
		build := Build
		if step > 0 && random.IntN(6) == 0 {
			build = Rebuild
			input.Withdrawn = []uint64{GetPseudonym(testKey, pickRandom(random, export...).PatientID)}
		} else {
			courses = mutateTableCourses(random, courses, 100*(step+1))
			if first, second := pickRandom(
				random,
				courses...).PatientID, pickRandom(
				random,
				courses...).PatientID; seed%3 == 0 &&
				first != second {
				c.persons[first] = second
				for index := range courses {
					courses[index].PatientID = resolveID(c.persons, courses[index].PatientID)
				}
				for patientID := range c.persons {
					input.MergedIDs[patientID] = resolveID(c.persons, patientID)
				}
			}
			export = courses
			if step < firstTableStep || random.IntN(10) == 0 {
				export = removeEventTimes(courses)
			}
			input.Courses = export
			if step > 0 && random.IntN(2) == 0 {
				input.IsUnsent = func(id evidence.ReleaseID, _ uint64) bool { return !c.isSent(id) }
			}
		}
		c.addVersion(recordParent(reopenVersion(t, require.Value(build(input))), c.version), export)
		c.askProfiles(random, []float64{1, 0.3}[seed%2])
		input.Previous = c.version
		input.OpenEarlier = newAncestorOpener(c.version)
	}
	return c.counts
}

func TestGuardCoversLifeTables(t *testing.T) {
	t.Parallel()
	totals := map[string]int{}
	for seed := range *tableSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			for kind, count := range runTableHistory(t, seed) {
				totals[kind] += count
			}
		})
	}
	t.Log(totals)
	if len(totals) != 4 {
		t.Errorf(
			"the checked packets are %v, expected current and outdated ones, with and without a life table",
			totals,
		)
	}
}

func TestFirstEventTimesLeaveEveryPacketPaid(t *testing.T) {
	t.Parallel()
	courses := generateTableCourses(rand.New(rand.NewPCG(1, 1)), 0, 150)
	before := buildVersion(t, nil, removeEventTimes(courses))
	after := buildVersion(t, before, courses)
	var scratch, otherScratch Scratch
	packetCount, tableCount := 0, 0
	for _, p := range listTableProfiles() {
		expected := before.ComputeReply(p, &otherScratch)
		if actual := after.ComputeReply(
			p,
			&scratch,
		); !bytes.Equal(
			evidence.AppendReply(nil, &actual),
			evidence.AppendReply(nil, &expected),
		) {
			t.Fatalf("%v: the reply is %+v, expected %+v", p, actual, expected)
		}
		if actual := before.ComputeLifeTableReply(
			p,
			&scratch,
		); !bytes.Equal(
			evidence.AppendReply(nil, &actual),
			evidence.AppendReply(nil, &expected),
		) {
			t.Fatalf("%v: without event times the reply is %+v, expected %+v", p, actual, expected)
		}
		if p.Endpoint != profile.EndpointAlive || expected.State != evidence.Included {
			continue
		}
		packetCount++
		p.Endpoint = profile.EndpointNoNextTreatment
		if packet := after.ComputeLifeTableReply(p, &scratch).Packet; len(packet.LifeTable) > 0 {
			tableCount++
			if packet.ReleaseID != expected.Packet.ReleaseID || packet.EvidenceVersion != after.Number() {
				t.Fatalf(
					"%v: the packet is %+v, expected the id of alive_12m and the version with event times",
					p,
					packet,
				)
			}
		}
	}
	if 10*tableCount < 8*packetCount {
		t.Errorf("%d of %d packets have a life table, expected at least 80%%", tableCount, packetCount)
	}
}

func TestFurtherFollowUpLeavesEveryLifeTableUnchanged(t *testing.T) {
	t.Parallel()
	courses := generateTableCourses(rand.New(rand.NewPCG(1, 1)), 0, 50)
	before := buildVersion(t, nil, courses)
	for index := range courses {
		if courses[index].EventTime == cohort.CensoredAfterDay182 {
			courses[index].EventTime = cohort.EventByDay365
		}
	}
	after := buildVersion(t, buildVersion(t, before, courses), courses)
	for _, p := range listTableProfiles() {
		actual := after.ComputeLifeTableReply(p, &Scratch{})
		expected := before.ComputeLifeTableReply(p, &Scratch{})
		if !bytes.Equal(evidence.AppendReply(nil, &actual), evidence.AppendReply(nil, &expected)) {
			t.Fatalf("%v: the reply is %+v, expected %+v", p, actual, expected)
		}
	}
}

func TestSiteWithNoiseSendsNoLifeTable(t *testing.T) {
	t.Parallel()
	courses := generateTableCourses(rand.New(rand.NewPCG(1, 1)), 0, 50)
	version := require.Value(
		Build(
			BuildInput{
				Number:     1,
				Courses:    courses,
				Definition: testDefinition,
				Key:        testKey,
				Policy:     Policy{NoiseVariance: 1},
			},
		),
	)
	p := profile.Profile{CancerType: "LUAD", Endpoint: profile.EndpointNoNextTreatment}
	actual := version.ComputeLifeTableReply(p, &Scratch{})
	expected := version.ComputeReply(p, &Scratch{})
	if actual.State != evidence.Included ||
		!bytes.Equal(evidence.AppendReply(nil, &actual), evidence.AppendReply(nil, &expected)) {
		t.Errorf("the reply is %+v, expected %+v", actual, expected)
	}
}
