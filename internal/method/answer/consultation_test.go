package answer_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestConsultationsReadIdenticallyAndVerify(t *testing.T) {
	t.Parallel()
	countsByKind := map[string]int{}
	for index := range 300 {
		record := newRecord(answergen.DrawConsultation(1, index))
		answerJSON, packetsJSON := record.AnswerJSON(), record.PacketsJSON()
		decoded := require.Value(answer.DecodeRecord(record.Encode()))
		if !bytes.Equal(decoded.AnswerJSON(), answerJSON) || !bytes.Equal(decoded.PacketsJSON(), packetsJSON) {
			t.Fatalf("consultation %d reads differently", index)
		}
		if !reflect.DeepEqual(decoded.Decision.Summary, record.Decision.Summary) || !decoded.Inputs.Profile.Equal(record.Inputs.Profile) {
			t.Fatalf("consultation %d reads as %+v, expected %+v", index, decoded.Decision.Summary, record.Decision.Summary)
		}
		for stratumIndex, stratum := range decoded.Inputs.Strata {
			hasSameAccount := func(a, b evidence.SiteResult) bool { return a.GetAccount() == b.GetAccount() }
			if !slices.EqualFunc(stratum.Sites, record.Inputs.Strata[stratumIndex].Sites, hasSameAccount) {
				t.Fatalf("stratum %d of consultation %d has other accounts after a read", stratumIndex, index)
			}
		}
		err := errors.Join(answer.Verify(answerJSON, packetsJSON), answer.VerifyAssessments(answerJSON, packetsJSON, definition.DefaultDefinition()))
		if err != nil {
			t.Fatalf("consultation %d: %v", index, err)
		}
		checkConsultationLists(t, answerJSON, packetsJSON)
		countsByKind[strings.Join(append([]string{record.Decision.Status}, record.Decision.Reasons...), " ")]++
	}
	for _, kind := range []string{"suggestion", "insufficient_evidence no_clear_benefit", "insufficient_evidence evidence_coverage"} {
		if countsByKind[kind] < 3 {
			t.Errorf("the sample has %d answers of the kind %q: %v", countsByKind[kind], kind, countsByKind)
		}
	}
}

// A read calls no method, so these records stay valid when the decision changes. They pin the stored form and the lists.
func TestStoredConsultationsKeepTheirBytes(t *testing.T) {
	t.Parallel()
	var savedRecords []struct {
		Body                        []byte
		Chunks                      [][]byte
		AnswerSHA256, PacketsSHA256 string
	}
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile("testdata/consultations.json")), &savedRecords))
	require.Equal(t, len(savedRecords), 12)
	for _, saved := range savedRecords {
		record := require.Value(answer.DecodeRecord(saved.Body, saved.Chunks))
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(record.AnswerJSON())), saved.AnswerSHA256)
		require.Equal(t, fmt.Sprintf("%x", sha256.Sum256(record.PacketsJSON())), saved.PacketsSHA256)
	}
}

// checkConsultationLists requires that the client's types have every member of the answer, and that its lists follow the packets.
func checkConsultationLists(t *testing.T, answerJSON, packetsJSON []byte) {
	t.Helper()
	var saved client.Answer
	var packets client.Packets
	decoder := json.NewDecoder(bytes.NewReader(answerJSON))
	decoder.DisallowUnknownFields()
	require.NoError(t, errors.Join(decoder.Decode(&saved), json.Unmarshal(packetsJSON, &packets)))
	if digest := sha256.Sum256(packetsJSON); saved.PacketsSHA256 != hex.EncodeToString(digest[:]) {
		t.Fatalf("packets_sha256 is %s, expected %x", saved.PacketsSHA256, digest)
	}
	var senders, included []string
	for _, stratum := range append(packets.Strata, client.StratumPackets{Packets: packets.Packets}) {
		for _, packet := range stratum.Packets {
			senders = append(senders, packet.Site)
		}
	}
	for _, site := range saved.Included {
		included = append(included, site.Site)
	}
	if slices.Sort(senders); !slices.Equal(slices.Compact(senders), included) {
		t.Fatalf("included is %v, and the packets are those of %v", included, senders)
	}
	heardCount := len(saved.Included) + len(saved.Abstained)
	expected := float64(heardCount) / float64(max(heardCount+len(saved.Refused)+len(saved.Missing), 1))
	if math.Abs(saved.Coverage.Site-expected) > 1e-6 {
		t.Fatalf("coverage.site is %v, and the lists give %v", saved.Coverage.Site, expected)
	}
}

// findSuggestion returns a drawn consultation with a suggestion, a borrowed stratum and at least siteCount sites.
func findSuggestion(siteCount int) *answer.Inputs {
	isBorrowed := func(stratum answer.Stratum) bool { return stratum.Role == profile.RoleBorrowed }
	for index := 0; ; index++ {
		inputs := answergen.DrawConsultation(2, index)
		if len(inputs.Sites) >= siteCount && slices.ContainsFunc(inputs.Strata, isBorrowed) && len(answer.Decide(inputs).LeadingSet) > 0 {
			return inputs
		}
	}
}

func TestVerifyRejectsAnAlteredConsultation(t *testing.T) {
	t.Parallel()
	record := newRecord(findSuggestion(8))
	answerJSON, packetsJSON := string(record.AnswerJSON()), string(record.PacketsJSON())
	_, lastPacket, _ := strings.Cut(packetsJSON[strings.LastIndex(packetsJSON, `{"site":`)-1:], "")
	for name, replacement := range map[string][2]string{
		"a count":             {`"responders":[`, `"responders":[1`},
		"a role":              {`"role":"borrowed"`, `"role":"other_endpoint"`},
		"a site's state":      {`"state":"included"`, `"state":"abstained"`},
		"a standing":          {`"standing":"`, `"standing":"x`},
		"a repeated packet":   {lastPacket, strings.TrimSuffix(lastPacket, "]}]}") + "," + lastPacket[1:]},
		"a standard error":    {`"std_error":[0.`, `"std_error":[0.1`},
		"an unknown member":   {`"reasons":[`, `"other":1,"reasons":[`},
		"the stratum's stage": {`"role":"borrowed","profile":{`, `"role":"borrowed","profile":{"after":"taxane",`},
	} {
		altered := strings.Replace(packetsJSON, replacement[0], replacement[1], 1)
		if altered == packetsJSON || answer.Verify([]byte(answerJSON), []byte(altered)) == nil {
			t.Errorf("a change of %s is not detected", name)
		}
	}
	altered := strings.Replace(answerJSON, `"options":["`, `"options":["x`, 1)
	if err := answer.Verify([]byte(altered), []byte(packetsJSON)); !errors.Is(err, answer.ErrMismatch) {
		t.Errorf("a changed option gives the error %v", err)
	}
}

// A forger can recompute the answer from the altered packets, so the parser itself must reject them.
func TestParseRejectsDecisionInputsThatContradictTheProfiles(t *testing.T) {
	t.Parallel()
	record := newRecord(findSuggestion(8))
	packetsJSON := string(record.PacketsJSON())
	endpoint := record.Inputs.Profile.Endpoint
	otherEndpoint := profile.Endpoints[(endpoint.Index()+1)%len(profile.Endpoints)]
	invertFlag := func(name string) string {
		return strings.NewReplacer(name+`":true`, name+`":false`, name+`":false`, name+`":true`).Replace(packetsJSON)
	}
	replaceEndpoint := func(prefix string, replacement profile.Endpoint, count int) string {
		prefix += `"endpoint":"`
		return strings.Replace(packetsJSON, prefix+string(endpoint), prefix+string(replacement), count)
	}
	for name, altered := range map[string]string{
		"has_cancer_type":        invertFlag("has_cancer_type"),
		"has_findings":           invertFlag("has_findings"),
		"has_stage":              invertFlag("has_stage"),
		"regimen_level":          invertFlag("regimen_level"),
		"the patient's endpoint": replaceEndpoint("", otherEndpoint, 1),
		"the deciding endpoint":  replaceEndpoint(`"decision_inputs":{`, otherEndpoint, 1),
		"every endpoint":         replaceEndpoint("", "unknown", -1),
	} {
		if _, err := answer.ParsePackets([]byte(altered)); err == nil {
			t.Errorf("a change of %s is not detected", name)
		}
	}
}

func TestVerifyRejectsStrataThatThePatientDoesNotHave(t *testing.T) {
	t.Parallel()
	inputs := findSuggestion(8)
	for index := range inputs.Strata {
		if inputs.Strata[index].Role == profile.RoleBorrowed {
			inputs.Strata[index].Profile.Stage = "I"
		}
	}
	record := newRecord(inputs)
	require.NoError(t, answer.Verify(record.AnswerJSON(), record.PacketsJSON()))
	err := answer.VerifyAssessments(record.AnswerJSON(), record.PacketsJSON(), definition.DefaultDefinition())
	require.ErrorContains(t, err, "the strata are not those")
}

func TestLateSiteCostsAConsultationNoNewChunk(t *testing.T) {
	t.Parallel()
	first := findSuggestion(400)
	_, chunks := newRecord(first).Encode()
	getBase := func(family uint64) []byte {
		if index := slices.IndexFunc(chunks, func(chunk []byte) bool { return binary.BigEndian.Uint64(chunk) == family }); index >= 0 {
			return chunks[index]
		}
		return nil
	}
	second := first.CloneSites()
	lateIndex := slices.IndexFunc(second.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Included })
	for _, stratum := range second.Strata {
		stratum.Sites[lateIndex].Reply = evidence.Reply{Reason: evidence.ReasonLate}
	}
	record := newRecord(second)
	body, secondChunks := record.EncodeWithBases(getBase)
	if !slices.EqualFunc(chunks, secondChunks, bytes.Equal) {
		t.Error("the chunks differ")
	}
	if decoded := require.Value(answer.DecodeRecord(body, secondChunks)); !bytes.Equal(decoded.PacketsJSON(), record.PacketsJSON()) {
		t.Error("the patched packets read differently")
	}
}

func FuzzDecodeConsultation(f *testing.F) {
	record := newRecord(findSuggestion(8))
	body, chunks := record.Encode()
	f.Add(body, chunks[0], chunks[1], uint8(len(chunks)))
	f.Add(body[:len(body)-1], chunks[0][:9], chunks[0], uint8(2))
	f.Fuzz(func(t *testing.T, body, roster, guidance []byte, chunkCount uint8) {
		altered := append([][]byte{roster, guidance}, chunks[2:]...)
		decoded, err := answer.DecodeRecord(body, altered[:min(int(chunkCount), len(altered))])
		if err == nil && !bytes.Equal(decoded.AnswerJSON(), record.AnswerJSON()) {
			t.Error("an altered record reads as another answer")
		}
	})
}

func TestConsultationDoesNotAdviseMatchingAFinding(t *testing.T) {
	t.Parallel()
	network := definition.DefaultDefinition()
	patient, strata := network.PlanConsultation(require.Value(network.NormalizeProfile(profile.Profile{
		CancerType: "IDC", Biomarkers: []profile.Biomarker{{Gene: "ERBB2", Variant: "low"}}, Stage: "IV", Line: 3,
	}, func(string) bool { return true })))
	inputs := &answer.Inputs{Profile: patient, Therapies: network.ListAssessedRows(strata[0].Profile)}
	for _, stratum := range strata {
		inputs.Strata = append(inputs.Strata, answer.Stratum{Stratum: stratum})
	}
	expected := profile.Warning{
		Code: "target_gene_in_context", Therapy: "her2_therapy", Gene: "ERBB2",
		Message: "her2_therapy is given for ERBB2:low, but the counted patients were not selected by that finding.",
	}
	if warnings := answer.Decide(inputs).Warnings; !slices.Contains(warnings, expected) {
		t.Errorf("the warnings are %+v, expected %+v among them", warnings, expected)
	}
}
