package answer_test

import (
	"bytes"
	"encoding/json"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

// readVersion4Answer returns the answer to inputs as a client reads it from the store, after verifying it.
func readVersion4Answer(t *testing.T, inputs *answer.Inputs) (document client.Answer) {
	t.Helper()
	inputs.MethodVersion, inputs.PatientBlock = answer.MethodVersion4, vocabulary.BuiltinVocabulary().FindPatientBlock(inputs.Profile)
	saved := require.Value(answer.DecodeRecord(newRecord(inputs).Encode()))
	require.NoError(t, answer.Verify(saved.AnswerJSON(), saved.PacketsJSON()))
	require.NoError(t, json.Unmarshal(saved.AnswerJSON(), &document))
	return document
}

func requireLeadingSet(t *testing.T, inputs *answer.Inputs, expected, expectedText string) {
	t.Helper()
	if actual := readVersion4Answer(t, inputs); strings.Join(actual.LeadingSet, " ") != expected || !strings.Contains(actual.Headline, expectedText) {
		t.Errorf("leading set = %q with the headline %q, expected %q with %q", actual.LeadingSet, actual.Headline, expected, expectedText)
	}
}

// Sites omit the courses of idh_inhibitor, since their patients have a recorded IDH1 alteration.
func TestGliomaQueryAsksForItsIDHFinding(t *testing.T) {
	inputs := newInputs(profile.Profile{CancerType: "ASTR2"}, newIncluded(12, 8, 12, 2, 18))
	inputs.Therapies = require.Value(eligibility.ParseTherapies(strings.NewReader("temozolomide\nplatinum\nidh_inhibitor IDH1 IDH2\nanti_pd1")))
	for _, packet := range evidence.ListPackets(inputs.Sites) {
		packet.Excluded, packet.MostlyAltered = 1<<2, 1<<2
	}
	requireLeadingSet(t, inputs, "", "Enter the result for IDH1 or IDH2")
}

func TestUnusedTherapyOfAUsualTargetCausesNoEscalation(t *testing.T) {
	requireLeadingSet(t, newHairyCellInputs(0), "cladribine", "")
}

// egfr_inhibitor has 80% responses, in 14% of the patients.
func TestRareOffTargetTherapyHidesNoLead(t *testing.T) {
	requireLeadingSet(t, newInputs(profile.Profile{CancerType: "LUAD"}, newIncluded(12, 24, 36, 6, 24, 12, 3)), "platinum", "")
}

func TestTherapyOfOneSiteYieldsToNoWorseOne(t *testing.T) {
	inputs := newLungInputs(newIncluded(1, 4, 36, 14, 26, 0, 0, 45, 15), newIncluded(13, 0, 0, 1, 2), newIncluded(26, 0, 3))
	requireLeadingSet(t, inputs, "", "Only one site gave anti_pd1")
}

func newTwoTypeInputs(p profile.Profile, minorityType, majorityType string) *answer.Inputs {
	minority, majority := newStratum(4, 16, 14, 6), newStratum(60, 20, 16, 64)
	inputs := newInputs(p, newStratified(12, minority, majority))
	for _, packet := range evidence.ListPackets(inputs.Sites) {
		packet.Blocks = []evidence.Block{
			{CancerType: minorityType, Packet: answergen.NewPacket(minority)}, {CancerType: majorityType, Packet: answergen.NewPacket(majority)},
		}
	}
	return inputs
}

func TestBroadenedProfileIsEstimatedForThePatientsType(t *testing.T) {
	requireLeadingSet(t, newTwoTypeInputs(profile.Profile{CancerType: "NSCLC"}, "LUAD", "LUSC"), "platinum", "")
	requireLeadingSet(t, newTwoTypeInputs(profile.Profile{CancerType: "NSCLC", ContextCancerType: "LUAD"}, "LUAD", "LUSC"), "taxane", "estimated for LUAD")
	anyType := profile.Profile{Biomarkers: []profile.Biomarker{{Gene: "TP53"}}, ContextCancerType: "LUAD"}
	requireLeadingSet(t, newTwoTypeInputs(anyType, "LUNG", "OVARY"), "taxane", "estimated for LUNG")
}

func TestTypeWithoutBlocksRedrawsNoOffset(t *testing.T) {
	expected := readVersion4Answer(t, newTwoTypeInputs(profile.Profile{CancerType: "NSCLC"}, "LUAD", "LUSC")).Ranking
	for _, ownType := range []string{"LCLC", "LUAS", "LUPC", "NSCLCPD"} {
		inputs := newTwoTypeInputs(profile.Profile{CancerType: "NSCLC", ContextCancerType: ownType}, "LUAD", "LUSC")
		if actual := readVersion4Answer(t, inputs).Ranking; inputs.PatientBlock != ownType || !reflect.DeepEqual(actual, expected) {
			t.Errorf("block %q: ranking = %+v, expected %+v for %s", inputs.PatientBlock, actual, expected, ownType)
		}
	}
}

func TestAnswerNamesWhatSelectedNoPatients(t *testing.T) {
	p := egfrProfile
	p.Qualifiers, p.PriorTherapies, p.Context = []string{"brain metastases"}, []string{"taxane"}, []profile.Biomarker{{Gene: "TP53", Variant: "R175H"}}
	expected := []string{"brain metastases", "prior therapy: taxane", "context: TP53:R175H"}
	if actual := readVersion4Answer(t, newInputs(p, commonSites)); !slices.Equal(actual.NotMatched, expected) || !slices.Equal(actual.Profile.Qualifiers, p.Qualifiers) {
		t.Errorf("not_matched = %q for the profile %+v, expected %q", actual.NotMatched, actual.Profile, expected)
	}
}

// A site can learn of a raised network version before a coordinator, whose record the previous release must still read.
func TestVersion3RecordsNothingOfVersion4(t *testing.T) {
	newVersion3Inputs := func() *answer.Inputs { return newLungInputs(commonSites, newAbstained(1)) }
	extended := newVersion3Inputs()
	extended.Profile.Qualifiers, extended.Sites[len(commonSites)].Reason = []string{"brain metastases"}, evidence.ReasonEndpointNotRecorded
	extended.Sites[0].Packet.Excluded = 1 << 2
	frozen.PrerenderPacket(&extended.Sites[0].Packet)
	decision := answer.Decide(newVersion3Inputs())
	expectedBody, expectedChunks := answer.NewRecord(newVersion3Inputs(), decision, "complete").Encode()
	body, chunks := answer.NewRecord(extended, decision, "complete").Encode()
	if !bytes.Equal(body, expectedBody) || !slices.EqualFunc(chunks, expectedChunks, bytes.Equal) {
		t.Error("the stored record differs from that without sections, qualifiers and the reason of an abstention")
	}
}
