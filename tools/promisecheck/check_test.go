package main

import (
	"maps"
	"slices"
	"strings"
	"testing"
)

// buildValidInput returns one query on five sites that breaks no promise.
func buildValidInput() *checkInput {
	in := &checkInput{
		sites: []string{"s0", "s1", "s2", "s3", "s4"}, stores: []string{"store-0", "store-1", "store-2"},
		requests: []*request{
			{Operation: operationSubmit, QueryID: "q", Profile: "LUAD", Start: 100, End: 200, Status: 200, Digest: "body"},
			{Operation: operationRead, QueryID: "q", Start: 150, End: 250, Status: 404},
			{Operation: operationSubmit, QueryID: "q", Profile: "PAAD", Start: 300, End: 400, Status: 409},
			{Operation: operationVerify, QueryID: "q", Start: 300, End: 400, Status: 200, Detail: "true"},
			{Operation: operationRead, QueryID: "q", Start: 500, End: 600, Status: 200, Digest: "body", IsFinalRead: true},
			{Operation: operationReadPacketsAsClinician, QueryID: "q", Start: 300, End: 400, Status: 403},
		},
		calls: []*call{{QueryID: "q", Start: 100, End: 200, Status: 200}, {QueryID: "q", Start: 10000, End: 13000}},
		answers: []*answerSummary{{
			QueryID: "q", Digest: "body", BodyQueryID: "q", Profile: "LUAD", Status: statusSuggestion, States: "iiiam", SiteCoverage: 0.8, EvidenceCoverage: 1,
			Ranking: []rankedTherapy{{Therapy: "platinum", PatientCount: 10, SiteCount: 3}}, PacketsDigest: "packets", ClosedBy: "complete",
		}},
		packets:        []*packetsSummary{{QueryID: "q", Digest: "packets", States: "iii..", Courses: map[string]int{"platinum": 9}, PatientCount: 9, HeardBound: 12}},
		releases:       []*release{{Site: "s0", ID: "first", PatientCount: 3, CountsDigest: "counts", Time: 400}},
		tracedReleases: []*release{{Site: "s0", ID: "first", PatientCount: 3}, {Site: "s0", ID: "late", PatientCount: 6}},
		budgets:        []*budgetSample{{Site: "s0", Start: 300, Limit: 20}, {Site: "s0", Start: 500, Limit: 20, Spent: 10}},
		faults: []fault{
			{Down: "s4", End: 1000}, {Down: "s0", Start: 150, End: 1000}, {Down: "store-0", End: 1000}, {MayFail: true, Start: 12000, End: 20000},
		},
	}
	for _, site := range in.sites {
		in.budgets = append(in.budgets, &budgetSample{Site: site, Start: 700, Limit: 20, Spent: 15})
	}
	return in
}

// buildSavedAfter503 returns a query whose only submission got 503 before a read got 404, and whose final read got 200.
func buildSavedAfter503() *checkInput {
	in := buildValidInput()
	in.requests[0].Status, in.requests[0].End = 503, 149
	in.requests = slices.Delete(in.requests, 2, 3)
	return in
}

// addLaterAnswer repeats the query under another id, and sets the evidence version of site s0 in both answers.
func addLaterAnswer(in *checkInput, firstVersion, laterVersion int) {
	later := *in.answers[0]
	later.QueryID, later.BodyQueryID = "later", "later"
	in.answers[0].RefreshedSites, later.RefreshedSites = map[int]int{0: firstVersion}, map[int]int{0: laterVersion}
	in.answers = append(in.answers, &later)
	in.requests = append(in.requests, &request{Operation: operationSubmit, QueryID: "later", Profile: "LUAD", Start: 2000, End: 2100, Status: 200, IsFinalRead: true})
}

// addAnswerWithLastSite adds an answer for profile in which site s4, which the first answer lacks, has 20 patients.
func addAnswerWithLastSite(in *checkInput, profile string) {
	addLaterAnswer(in, 2, 2)
	in.answers[0].States, in.answers[1].States, in.answers[1].SiteCoverage = "iiiaM", "iiiai", 1
	in.answers[1].Profile, in.requests[len(in.requests)-1].Profile = profile, profile
	packets := *in.packets[0]
	packets.QueryID, packets.States, packets.SitePatientCounts = "later", "iii.i", []int32{3, 3, 3, 0, 20}
	in.packets = append(in.packets, &packets)
}

// addWithheldSites lets site s3 withhold bound, beside packets of patientCount.
func addWithheldSites(in *checkInput, patientCount, bound int) {
	in.answers[0].WithheldSiteCount, in.answers[0].EvidenceCoverage = 1, 0.95
	in.packets[0].PatientCount, in.packets[0].UnheardBound, in.packets[0].WithheldBounds = patientCount, bound, map[int]int{3: bound}
}

func TestWithheldBoundMustCoverALaterPacket(t *testing.T) {
	for laterCount, isViolation := range map[int32]bool{4: false, 5: true} {
		in := buildValidInput()
		addLaterAnswer(in, 1, 1)
		in.answers[0].RefreshedSites, in.answers[1].RefreshedSites, in.answers[1].States = nil, nil, "iiiim"
		packets := *in.packets[0]
		packets.QueryID, packets.States, packets.SitePatientCounts = "later", "iiii.", []int32{0, 0, 0, laterCount, 0}
		in.packets = append(in.packets, &packets)
		addWithheldSites(in, 1000, 4)
		if found := checkPromises(in); len(found) > 1 || (len(found["coverage/holder"]) > 0) != isViolation {
			t.Errorf("with a later packet of %d patients, violations = %v", laterCount, found)
		}
	}
}

func TestIDMayBeSavedAfter404(t *testing.T) {
	for name, change := range map[string]func(*checkInput){
		"the submission got no response": func(in *checkInput) { in.requests[0].Status = 0 },
		"the 503 came after the read":    func(in *checkInput) { in.requests[0].End = 160 },
		"the id was submitted again": func(in *checkInput) {
			in.requests = append(in.requests, &request{Operation: operationSubmit, QueryID: "q", Profile: "LUAD", Start: 260, End: 290, Status: 503})
		},
	} {
		in := buildSavedAfter503()
		change(in)
		if found := checkPromises(in); len(found) > 0 {
			t.Errorf("%s: violations = %v, expected none", name, found)
		}
	}
}

func TestProfileWithFewHoldersIsRare(t *testing.T) {
	for _, test := range []struct {
		holderCount, heardCount int
		isRare                  bool
	}{{39, 200, true}, {40, 200, false}, {24, 100, true}, {25, 100, false}} {
		found, last := violations{}, test.heardCount-1
		states := strings.Repeat("i", test.holderCount-1) + strings.Repeat("a", test.heardCount-test.holderCount+1)
		checkWithheld(found, &answerSummary{States: states, WithheldSiteCount: 1}, &packetsSummary{PatientCount: 5000, WithheldBounds: map[int]int{last: 4}})
		if (len(found["withheld/rare"]) > 0) != test.isRare {
			t.Errorf("%+v: violations = %v", test, found)
		}
	}
}

func TestEndpointsAreSeparateProfiles(t *testing.T) {
	formatKey := func(endpoint string) string {
		return (&tumorProfile{CancerType: "LUAD", Endpoint: endpoint}).formatKey()
	}
	if formatKey("") != formatKey("response") || formatKey("") == formatKey("alive_12m") {
		t.Errorf("keys = %q, %q and %q, expected only the first two to be equal", formatKey(""), formatKey("response"), formatKey("alive_12m"))
	}
	in := buildValidInput()
	addAnswerWithLastSite(in, formatKey("alive_12m"))
	if found := checkPromises(in); len(found) > 0 {
		t.Fatalf("violations = %v, expected none", found)
	}
}

func TestRefinementsAndLevelsAreSeparateProfiles(t *testing.T) {
	keys := map[string]bool{}
	for _, profile := range []tumorProfile{{}, {TherapyLevel: "class"}, {TherapyLevel: "regimen"}, {After: "platinum"}, {ECOG: "2+"}} {
		keys[profile.formatKey()] = true
	}
	if len(keys) != 4 {
		t.Errorf("keys = %v, expected 4, because therapy_level defaults to class", keys)
	}
}

func TestCoverageIgnoresDuplicateSites(t *testing.T) {
	in := buildValidInput()
	summary, err := summarizeAnswer("q", []byte(`{"refused": [{"site": "s4", "reason": "duplicate"}]}`), in.sites)
	if err != nil {
		t.Fatal(err)
	}
	in.answers[0].States, in.answers[0].SiteCoverage = "iiia"+summary.States[4:], 1
	if found := checkPromises(in); len(found) > 0 {
		t.Fatalf("violations = %v, expected none", found)
	}
}

func TestNewerVersionAndJustifiedRefusalPass(t *testing.T) {
	in := buildValidInput()
	in.answers[0].ExhaustedSites, in.budgets[5].Spent = []int{3}, 11
	addLaterAnswer(in, 2, 3)
	if found := checkPromises(in); len(found) > 0 {
		t.Fatalf("violations = %v, expected none", found)
	}
}

func TestVersionMayFallOnlyInAPacketWithAnUnsentBound(t *testing.T) {
	for name, test := range map[string]struct {
		evidenceCoverage float64
		// staleSites is nil if the packets were not read.
		staleSites []int
		// spent is that of the first sample after the answer. A later sample has the whole limit of 100 spent.
		spent       int64
		isViolation bool
	}{
		"unsent bound near the limit":   {0.95, []int{0}, 66, false},
		"unread packets near the limit": {0.95, nil, 66, false},
		"unsent bound of another site":  {0.95, []int{1}, 66, true},
		"full coverage":                 {1, nil, 66, true},
		"near the limit only later":     {0.95, []int{0}, 65, true},
	} {
		in := buildValidInput()
		addLaterAnswer(in, 3, 2)
		in.answers[1].EvidenceCoverage = test.evidenceCoverage
		if test.staleSites != nil {
			packets := *in.packets[0]
			packets.QueryID, packets.StaleSites = "later", test.staleSites
			in.packets = append(in.packets, &packets)
		}
		for _, sample := range in.budgets[:3] {
			sample.Limit = 100
		}
		in.budgets = append(in.budgets, &budgetSample{Site: "s0", Start: 3000, Limit: 100, Spent: test.spent}, &budgetSample{Site: "s0", Start: 4000, Limit: 100, Spent: 100})
		if found := checkPromises(in); (len(found["disclosure/version"]) > 0) != test.isViolation {
			t.Errorf("%s: violations = %v, expected disclosure/version: %t", name, found, test.isViolation)
		}
	}
}

func TestVersionMayFallAcrossDefinitionSwitch(t *testing.T) {
	for switchTime, expectedCount := range map[int64]int{50: 1, 1000: 0, 2050: 0, 3000: 1} {
		in := buildValidInput()
		addLaterAnswer(in, 3, 1)
		in.faults = append(in.faults, fault{IsRedefined: true, Start: switchTime, End: switchTime})
		if found := checkPromises(in); len(found["disclosure/version"]) != expectedCount {
			t.Errorf("switch at %d: violations = %v, expected %d", switchTime, found, expectedCount)
		}
	}
}

func TestReplaysAreComparedByTherapyName(t *testing.T) {
	first := &release{Therapies: []string{"platinum", "taxane", "retired"}, Responders: []int{1, 2, 1}, NonResponders: []int{0, 1, 0}}
	replay := &release{Therapies: []string{"taxane", "platinum"}, Responders: []int{2, 1}, NonResponders: []int{1, 0}}
	if replay.contradicts(first) {
		t.Error("reordered therapies count as different content")
	}
	if replay.addTherapies(first); !replay.contradicts(&release{Therapies: []string{"retired"}, Responders: []int{0}, NonResponders: []int{0}}) {
		t.Error("a therapy that the first release lacked may change its count")
	}
	if replay.NonResponders[1]++; !replay.contradicts(first) {
		t.Error("a changed count passes as the same content")
	}
}

func TestValidHistoryPasses(t *testing.T) {
	if found := checkPromises(buildValidInput()); len(found) > 0 {
		t.Fatalf("violations = %v, expected none", found)
	}
}

func TestEachCheckCanFail(t *testing.T) {
	for check, corrupt := range map[string]func(*checkInput){
		"saved/lost":       func(in *checkInput) { in.requests[1].Start = 201 },
		"saved/late":       func(in *checkInput) { *in = *buildSavedAfter503() },
		"saved/changed":    func(in *checkInput) { in.requests[4].Digest = "other" },
		"saved/conflict":   func(in *checkInput) { in.requests[2].Profile = "LUAD" },
		"saved/profile":    func(in *checkInput) { in.requests[2].Status, in.requests[2].Digest = 200, "body" },
		"saved/unreadable": func(in *checkInput) { in.requests[4].Status = 503 },
		"saved/foreign":    func(in *checkInput) { in.answers[0].BodyQueryID = "other" },
		"saved/packets":    func(in *checkInput) { in.packets[0].Digest = "other" },
		"saved/quorum":     func(in *checkInput) { in.faults[0] = fault{Down: "store-1", End: 200} },
		"saved/absent":     func(in *checkInput) { in.faults[1].Down = "store-1" },

		"once/roster":       func(in *checkInput) { in.answers[0].States, in.faults[0].Down = "iiia2", "" },
		"once/packets":      func(in *checkInput) { in.packets[0].States = "ii2.." },
		"once/sum":          func(in *checkInput) { in.answers[0].Ranking[0].PatientCount = 15 },
		"once/verification": func(in *checkInput) { in.requests[3].Detail = "false" },

		"budget/decreased": func(in *checkInput) { in.budgets[1].Spent = 16 },
		"budget/exceeded":  func(in *checkInput) { in.budgets[2].Spent = 21 },
		"budget/uncharged": func(in *checkInput) { in.budgets[2].Spent = 14 },
		"budget/refusal": func(in *checkInput) {
			in.answers[0].ExhaustedSites, in.budgets[5].Spent = []int{3}, 10
		},
		"budget/unreadable": func(in *checkInput) { in.budgets = in.budgets[:len(in.budgets)-1] },

		"withheld/listed": func(in *checkInput) { in.answers[0].WithheldSiteCount = 1 },
		"withheld/share":  func(in *checkInput) { addWithheldSites(in, 1000, 51) },
		"withheld/rare":   func(in *checkInput) { addWithheldSites(in, 999, 4) },

		"coverage/site":       func(in *checkInput) { in.answers[0].SiteCoverage = 1 },
		"coverage/evidence":   func(in *checkInput) { in.packets[0].UnheardBound = 4 },
		"coverage/suggestion": func(in *checkInput) { in.answers[0].States, in.answers[0].SiteCoverage = "iiimm", 0.6 },
		"coverage/escalation": func(in *checkInput) { in.answers[0].Status = statusEscalation },
		"coverage/true":       func(in *checkInput) { addAnswerWithLastSite(in, "LUAD") },
		"coverage/closed":     func(in *checkInput) { in.answers[0].LateHolderCount = 1 },
		"coverage/fair": func(in *checkInput) {
			answer := in.answers[0]
			answer.Status, answer.Message, answer.Reasons, answer.Ranking = statusEscalation, escalationMessage, []string{"decisive_site_missing"}, nil
			answer.ClosedBy, answer.LateHolderCount = "deadline", 1
		},
		"coverage/holder": func(in *checkInput) {
			other := *in.answers[0]
			other.QueryID, other.States = "other", "iiiai"
			other.SiteCoverage = 1
			in.answers = append(in.answers, &other)
		},

		"disclosure/floor":   func(in *checkInput) { in.tracedReleases[1].PatientCount = 2 },
		"disclosure/ranking": func(in *checkInput) { in.answers[0].Ranking[0].SiteCount = 1 },
		"disclosure/replay":  func(in *checkInput) { in.tracedReleases[0].PatientCount = 4 },
		"disclosure/role":    func(in *checkInput) { in.requests[5].Status = 200 },
		"disclosure/version": func(in *checkInput) { addLaterAnswer(in, 3, 2) },
		"disclosure/cached":  func(in *checkInput) { in.faults[1].Start = 50 },

		"privacy/marker":  func(in *checkInput) { in.scans = []*scanResult{{HasMarker: true}} },
		"privacy/schema":  func(in *checkInput) { in.packets[0].SchemaError = "unknown field" },
		"privacy/probe":   func(in *checkInput) { addProbeAnswer(in, "aaaai", 0) },
		"privacy/catalog": func(in *checkInput) { addProbeAnswer(in, "aaaaa", 2) },

		"rollback/cause": func(in *checkInput) { in.faults[3].MustSuspend = true },
		"rollback/served": func(in *checkInput) {
			addRollback(in)
			in.requests = append(in.requests, &request{Operation: operationRead, QueryID: "q", Start: 460, End: 470, Status: 200, Digest: "body"})
		},

		"token/refused": func(in *checkInput) { addRevocation(in, map[int64]int{1000: 200, 1500: 401, 8000: 401}) },
		"token/revoked": func(in *checkInput) { addRevocation(in, map[int64]int{1000: 200, 3000: 401, 7000: 200}) },
		"token/unused":  func(in *checkInput) { addRevocation(in, map[int64]int{1000: 503, 6999: 200, 8000: 401}) },

		"available/deadline": func(in *checkInput) { in.faults[3].MayFail = false },
		"available/suspended": func(in *checkInput) {
			in.requests[1].Status, in.requests[1].Detail = 503, "the operator must run `oncopool token resume`"
		},
		"available/response": func(in *checkInput) { in.requests[1].Status, in.faults[2].MustRespond = 0, true },
		"available/status":   func(in *checkInput) { in.requests[1].Status = 500 },
	} {
		t.Run(check, func(t *testing.T) {
			in := buildValidInput()
			corrupt(in)
			if failed := slices.Collect(maps.Keys(checkPromises(in))); !slices.Equal(failed, []string{check}) {
				t.Fatalf("failed checks = %q, expected only %q", failed, check)
			}
		})
	}
}

func TestBudgetIsComparedAtEachSample(t *testing.T) {
	in := buildValidInput()
	in.budgets[1].Spent = 9
	if found := checkPromises(in); len(found["budget/uncharged"]) != 1 {
		t.Fatalf("violations = %v, expected budget/uncharged once", found)
	}
}

func TestSummariesMarkRepeatedAndUnlistedSites(t *testing.T) {
	sites := []string{"s0", "s1", "s2", "s3"}
	answer, err := summarizeAnswer("q", []byte(`{"included": [{"site": "s0"}, {"site": "s1", "evidence_version": 2}], "abstained": ["s0", "other"],
		"missing": [{"site": "s3", "reason": "late", "may_hold_cases": true}]}`), sites)
	if err != nil || answer.States != "2i.M" || answer.UnknownSiteCount != 1 || answer.LateHolderCount != 1 || !maps.Equal(answer.RefreshedSites, map[int]int{1: 2}) {
		t.Errorf("answer = %+v, err = %v", answer, err)
	}
	packet := `{"site": "s1", "patient_count": 3, "responders": [1], "non_responders": [2]}`
	packets, releases, err := summarizePackets("q", []byte(`{"therapies": ["platinum"], "packets": [`+packet+`,`+packet+`]}`), sites)
	if err != nil || packets.States != ".2.." || packets.Courses["platinum"] != 6 || len(releases) != 2 {
		t.Errorf("packets = %+v, releases = %v, err = %v", packets, releases, err)
	}
}

func TestOfflineSiteIsExemptOnlyWithoutSamplesAndReleases(t *testing.T) {
	found := violations{}
	checkBudgets(found, &checkInput{
		sites: []string{"stopped", "sampled", "releasing"}, offlineSites: []string{"stopped", "sampled", "releasing"},
		budgets: []*budgetSample{{Site: "sampled", Limit: 1, Spent: 2}}, releases: []*release{{Site: "releasing", PatientCount: 3}},
	})
	if len(found["budget/exceeded"]) != 1 || len(found["budget/unreadable"]) != 1 {
		t.Errorf("violations = %v, expected one exceeded and one unreadable budget", found)
	}
}
