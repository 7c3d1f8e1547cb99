package answer_test

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

func newRecord(inputs *answer.Inputs) *answer.Record {
	return answer.NewRecord(inputs, answer.Decide(inputs), gather.ClosedByComplete)
}

func newCommonInputs() *answer.Inputs {
	return answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{SiteCount: 400, TherapyCount: 12, MaxPatientCount: 300, UnheardPercent: 2, FilterFactor: 1})
}

func TestRecordsRoundTripAndVerify(t *testing.T) {
	for _, methodVersion := range []int{answer.MethodVersion2, answer.MethodVersion3, answer.MethodVersion4} {
		t.Run(fmt.Sprint("method version ", methodVersion), func(t *testing.T) { checkRoundTrips(t, methodVersion) })
	}
}

func checkRoundTrips(t *testing.T, methodVersion int) {
	seen := map[string]bool{}
	for index := range 1000 {
		record := answergen.DrawRecord(methodVersion, 2, index)
		decoded, err := answer.DecodeRecord(record.Encode())
		if err != nil {
			t.Fatalf("record %d: %v", index, err)
		}
		if !bytes.Equal(decoded.AnswerJSON(), record.AnswerJSON()) || !bytes.Equal(decoded.PacketsJSON(), record.PacketsJSON()) ||
			!decoded.Inputs.Profile.Equal(record.Inputs.Profile) || decoded.Inputs.Hospital != record.Inputs.Hospital ||
			decoded.Inputs.Requester != record.Inputs.Requester || decoded.Inputs.MethodVersion != methodVersion {
			t.Fatalf("record %d changed in storage", index)
		}
		if err := answer.Verify(record.AnswerJSON(), record.PacketsJSON()); err != nil {
			t.Fatalf("record %d: %v", index, err)
		}
		checkAnswerDocument(t, record)
		for _, word := range strings.Fields(strings.Trim(summarize(record.Decision), "[]")) {
			seen[word[strings.Index(word, ":")+1:]] = true
		}
	}
	ownWords := "case_mix few_patients"
	if methodVersion == answer.MethodVersion4 {
		ownWords = "partner_not_ranked negative_predictor"
	}
	for _, word := range strings.Fields(ownWords + " clear close sites flagged failed off_target site_coverage evidence_coverage " +
		"budget_exhausted decisive_site_missing too_few_sites too_few_patients no_clear_benefit") {
		if !seen[word] {
			t.Errorf("no generated record has %q", word)
		}
	}
}

// checkAnswerDocument reads the answer as the public client does, and checks the API's promises.
func checkAnswerDocument(t *testing.T, record *answer.Record) {
	t.Helper()
	var document client.Answer
	decoder := json.NewDecoder(bytes.NewReader(record.AnswerJSON()))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&document); err != nil {
		t.Fatal(err)
	}
	if digest := sha256.Sum256(record.PacketsJSON()); document.PacketsSHA256 != hex.EncodeToString(digest[:]) {
		t.Fatal("packets_sha256 is not the digest of the packets document")
	}
	isEscalation := document.Status == answer.StatusInsufficientEvidence
	if isEscalation != (len(document.Ranking) == 0) || isEscalation != (len(document.Reasons) > 0) ||
		isEscalation != (document.Message == "insufficient evidence, escalate") ||
		!isEscalation && (document.Coverage.Site < 0.8 || document.Coverage.Evidence < 0.9) ||
		document.Separation == answer.SeparationClear && len(document.ReversalPossible) > 0 {
		t.Fatalf("inconsistent answer: %s", record.AnswerJSON())
	}
	if document.Method["version"] == float64(answer.MethodVersion4) {
		checkLeadingSet(t, &document)
	}
	names := slices.Clone(document.Abstained)
	for _, site := range document.Included {
		names = append(names, site.Site)
	}
	for _, site := range slices.Concat(document.Refused, document.Missing) {
		names = append(names, site.Site)
	}
	slices.Sort(names)
	if !slices.EqualFunc(names, record.Inputs.Sites, func(name string, site evidence.SiteResult) bool { return name == site.Name }) {
		t.Fatalf("the answer lists sites %q, expected each enrolled site once", names)
	}
	if hasFigures := !isEscalation || slices.Equal(document.Reasons, []string{answer.ReasonNoClearBenefit}); hasFigures != (len(document.Ranking)+len(document.Unranked) > 0) {
		t.Fatalf("figures do not follow the reasons: %s", record.AnswerJSON())
	}
	for index, entry := range document.Ranking {
		// A leading set is chosen by probability and includes partners, so a member can have a lower rate than the next row.
		startsGroup := len(document.LeadingSet) > 1 && (index == 1 || index == len(document.LeadingSet))
		if previous := document.Ranking[max(index-1, 0)]; entry.ResponseRate > previous.ResponseRate && !startsGroup || entry.Rank < previous.Rank {
			t.Fatalf("row %d contradicts the order: %+v", index, document.Ranking)
		}
		if expected := record.Decision.Frozen.Ranking[index]; entry.ResponseRate != expected.ResponseRate || entry.Lower != expected.Lower || entry.Upper != expected.Upper {
			t.Fatalf("rendered %+v, expected %+v", entry, expected)
		}
	}
}

// Replies reach the entry through any relays, in any order, some twice and some in two versions.
func checkLeadingSet(t *testing.T, document *client.Answer) {
	t.Helper()
	memberCount, probability := len(document.LeadingSet), document.LeadingProbability
	for promise, isKept := range map[string]bool{
		"ranking begins with the leading set":           slices.Equal(document.LeadingSet, document.ListLeadingSet()),
		"a tentative answer names one therapy":          !document.Tentative || memberCount == 1,
		"only a set of one is clear":                    document.Separation != answer.SeparationClear || memberCount == 1 && !document.Tentative,
		"an escalation has no probability":              (memberCount == 0) == (probability == 0),
		"a suggestion has a probability of 0.8 to 0.95": memberCount == 0 || 0.8 <= probability && probability <= 0.95,
	} {
		if !isKept {
			t.Fatalf("expected that %s: %+v", promise, document)
		}
	}
}

func TestAnswerIsIndependentOfOrderDuplicatesAndRelays(t *testing.T) {
	type delivery struct {
		siteIndex int
		reply     evidence.Reply
	}
	rapid.Check(t, func(t *rapid.T) {
		random := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		source := answergen.DrawInputs(random, answergen.DrawShape(random))
		var deliveries []delivery
		for index, site := range source.Sites {
			if site.State == evidence.Missing {
				continue
			}
			deliveries = append(deliveries, delivery{index, site.Reply})
			if site.State == evidence.Included && random.IntN(4) == 0 {
				site.Packet.EvidenceVersion += random.Uint64N(2)
				site.Packet.Responders, site.Packet.NonResponders = site.Packet.NonResponders, site.Packet.Responders
				deliveries = append(deliveries, delivery{index, site.Reply})
			}
		}
		startGather := func() (*gather.Gather, *answer.Inputs) {
			inputs := *source
			inputs.Sites = slices.Clone(source.Sites)
			return gather.New(&inputs, func(_, index int) int32 { return source.Sites[index].Bound }), &inputs
		}
		renderThroughRelays := func(relays [][]delivery) []byte {
			entry, inputs := startGather()
			for _, received := range relays {
				relay, merged := startGather()
				for _, next := range received {
					relay.Merge(next.siteIndex, &next.reply)
				}
				for index, site := range merged.Sites {
					if site.State != evidence.Missing {
						entry.Merge(index, &site.Reply)
					}
				}
			}
			decision, closedBy := entry.TryClose(true)
			return answer.NewRecord(inputs, decision, closedBy).AnswerJSON()
		}

		relays := make([][]delivery, rapid.IntRange(1, 8).Draw(t, "relay count"))
		for _, index := range random.Perm(len(deliveries)) {
			for range 1 + random.IntN(3) {
				relay := random.IntN(len(relays))
				relays[relay] = append(relays[relay], deliveries[index])
			}
		}
		if actual, expected := renderThroughRelays(relays), renderThroughRelays([][]delivery{deliveries}); !bytes.Equal(actual, expected) {
			t.Fatalf("answer = %s\nexpected %s", actual, expected)
		}
	})
}

// tools/check-exactness.sh runs this test for other processors.
func TestDocumentsAreFrozen(t *testing.T) {
	t.Parallel()
	for expected, drawAnswer := range map[string]func(index int) []byte{
		"21f16117ceda8622f85d16a8fb529aa82cf183a4c3013e9cece3d484e053f1b6": func(index int) []byte {
			answerJSON, _ := answergen.DrawVersion1Documents(1, index, 0)
			return answerJSON
		},
		"6aee8d3c5b3b654cbe6cbc7b4cea544015a535c3fec4f9b278e4a4cd2a181358": func(index int) []byte {
			return answergen.DrawRecord(answer.MethodVersion2, 1, index).AnswerJSON()
		},
		"77a57692d991723c712d92eedec502821fe84b65e0278460507b1568b7736cfd": func(index int) []byte {
			return answergen.DrawRecord(answer.MethodVersion3, 1, index).AnswerJSON()
		},
		"8895bf93567ca4bb532a92bf656943feceaabf015ca0e561e07f6ad330b917b3": func(index int) []byte {
			return answergen.DrawRecord(answer.MethodVersion4, 1, index).AnswerJSON()
		},
		"520a975c2f8d541d3a165d553b4a1150ddb7b766331ccc62d863cfb013ae8463": func(index int) []byte {
			return answergen.DrawRecord(answer.MethodVersion5, 1, index).AnswerJSON()
		},
	} {
		hash := sha256.New()
		for index := range 1000 {
			hash.Write(drawAnswer(index))
		}
		if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
			t.Errorf("digest = %s, expected %s: saved answers would no longer verify", actual, expected)
		}
	}
}

func TestVersion1DocumentsVerify(t *testing.T) {
	for index := range 100 {
		if err := answer.Verify(answergen.DrawVersion1Documents(2, index, index%3)); err != nil {
			t.Fatalf("documents %d: %v", index, err)
		}
	}
}

// Each file holds records as the release of its method version stored them. Never regenerate one.
func TestSavedRecordsStayReadable(t *testing.T) {
	for methodVersion := 1; methodVersion <= answer.MethodVersion; methodVersion++ {
		path := fmt.Sprintf("testdata/records_v%d.json", methodVersion)
		t.Run(path, func(t *testing.T) { checkSavedRecords(t, path) })
	}
}

func checkSavedRecords(t *testing.T, path string) {
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	var savedRecords []struct {
		Body   []byte
		Chunks [][]byte
		Answer string
	}
	if err := json.Unmarshal(content, &savedRecords); err != nil || len(savedRecords) == 0 {
		t.Fatalf("%d records, error %v", len(savedRecords), err)
	}
	for _, saved := range savedRecords {
		record, err := answer.DecodeRecord(saved.Body, saved.Chunks)
		if err != nil {
			t.Fatal(err)
		}
		if string(record.AnswerJSON()) != saved.Answer {
			t.Errorf("answer = %s\nexpected %s", record.AnswerJSON(), saved.Answer)
		}
		if err := answer.Verify([]byte(saved.Answer), record.PacketsJSON()); err != nil {
			t.Error(err)
		}
	}
}

func TestRepeatedProfileSharesItsChunks(t *testing.T) {
	first, second := newCommonInputs(), newCommonInputs()
	second.QueryID = "another-query"
	// An abstainer goes missing, which changes no packet.
	index := slices.IndexFunc(second.Sites, func(site evidence.SiteResult) bool { return site.State == evidence.Abstained })
	second.Sites[index].State, second.Sites[index].Reason = evidence.Missing, evidence.ReasonLate
	_, firstChunks := newRecord(first).Encode()
	body, secondChunks := newRecord(second).Encode()
	if !slices.EqualFunc(firstChunks, secondChunks, bytes.Equal) {
		t.Error("the chunks differ")
	}
	if byteCount := len(body) + sha256.Size*len(secondChunks); byteCount > 1500 {
		t.Errorf("a repeated answer stores %d bytes, expected at most 1500", byteCount)
	}
}

// The store keeps the difference between the chunks of one family.
func TestChunkFamilyNamesProfileAndSegment(t *testing.T) {
	listFamilies := func(inputs *answer.Inputs) (families []string) {
		body, chunks := newRecord(inputs).Encode()
		if _, err := answer.DecodeRecord(body, chunks); err != nil {
			t.Error(err)
		}
		for _, chunk := range chunks[1:] {
			families = append(families, string(chunk[:kv.ChunkFamilyBytes]))
		}
		return families
	}
	newLargeInputs := func() *answer.Inputs {
		return answergen.DrawInputs(rand.New(rand.NewPCG(1, 1)), answergen.Shape{SiteCount: 2000, TherapyCount: 12, MaxPatientCount: 300, UnheardPercent: 2, FilterFactor: 1})
	}
	refreshed, otherProfile := newLargeInputs(), newLargeInputs()
	for index := range refreshed.Sites {
		refreshed.Sites[index].Packet.EvidenceVersion++
	}
	otherProfile.Profile.Line = otherProfile.Profile.Line%3 + 1
	families := listFamilies(newLargeInputs())
	if !slices.Equal(families, listFamilies(refreshed)) {
		t.Error("new evidence versions change the families")
	}
	if all := slices.Sorted(slices.Values(append(listFamilies(otherProfile), families...))); len(slices.Compact(all)) != 8 {
		t.Errorf("two profiles with 4 segments each have the families %x", all)
	}
}

func TestCorruptRecordIsRefused(t *testing.T) {
	record := newRecord(newInputs(egfrProfile, newIncluded(5, 1, 3, 0, 0, 5, 1), newUnheard(1, evidence.ReasonOffline, 0)))
	body, chunks := record.Encode()
	for _, part := range append([][]byte{body}, chunks...) {
		for index := range part {
			part[index] ^= 0x41
			if decoded, err := answer.DecodeRecord(body, chunks); err == nil && !bytes.Equal(decoded.AnswerJSON(), record.AnswerJSON()) {
				t.Errorf("a change of byte %d gives another answer", index)
			}
			part[index] ^= 0x41
		}
	}
	for length := range chunks {
		if _, err := answer.DecodeRecord(body, chunks[:length]); err == nil {
			t.Errorf("%d of %d chunks are accepted", length, len(chunks))
		}
	}
}

func FuzzDecodeRecord(f *testing.F) {
	body, chunks := newRecord(newInputs(egfrProfile, newIncluded(15, 1, 3, 0, 0, 5, 1), newUnheard(1, evidence.ReasonOffline, 4))).Encode()
	f.Add(body, chunks[0], chunks[1])
	f.Fuzz(func(t *testing.T, body, roster, segment []byte) {
		if record, err := answer.DecodeRecord(body, [][]byte{roster, segment}); err == nil && !json.Valid(record.AnswerJSON()) {
			t.Errorf("answer is not JSON: %s", record.AnswerJSON())
		}
	})
}

func BenchmarkQuery(b *testing.B) {
	inputs := newCommonInputs()
	inputs.SiteTable = answer.NewSiteTable(inputs.Sites)
	record := newRecord(inputs)
	body, chunks := record.Encode()
	var replies [][]byte
	for _, packet := range evidence.ListPackets(inputs.Sites) {
		replies = append(replies, evidence.AppendReply(nil, &evidence.Reply{State: evidence.Included, Packet: *packet}))
	}
	received := newRecord(reparseReplies(inputs))
	for name, run := range map[string]func(){
		"EncodeReceived": func() { received.Encode() },
		"ParseReplies": func() {
			for _, reply := range replies {
				_, _ = evidence.ParseReply(reply, len(inputs.Therapies))
			}
		},
		"Decide":       func() { answer.Decide(inputs) },
		"NewRecord":    func() { answer.NewRecord(inputs, record.Decision, record.ClosedBy) },
		"Encode":       func() { record.Encode() },
		"DecodeRecord": func() { _, _ = answer.DecodeRecord(body, chunks) },
	} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				run()
			}
		})
	}
}

func TestRequestDigestIsStored(t *testing.T) {
	for digest, expectedFormat := range map[string]byte{"": 1, "digest": 2} {
		inputs := newCommonInputs()
		inputs.RequestDigest = digest
		body, chunks := newRecord(inputs).Encode()
		if decoded, err := answer.DecodeRecord(body, chunks); err != nil || body[0] != expectedFormat || decoded.Inputs.RequestDigest != digest {
			t.Errorf("digest %q: format is %d, error %v; expected format %d", digest, body[0], err, expectedFormat)
		}
	}
}
