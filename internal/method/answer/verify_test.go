package answer_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/inspect"
)

func newDocuments() (answerJSON, packetsJSON string) {
	record := newRecord(newInputs(egfrProfile, newIncluded(5, 1, 3, 0, 0, 5, 1), newUnheard(1, evidence.ReasonOffline, 0)))
	return string(record.AnswerJSON()), string(record.PacketsJSON())
}

func TestVerifyNamesWhatWasChanged(t *testing.T) {
	answerJSON, packetsJSON := newDocuments()
	for _, test := range []struct {
		isAnswer                      bool
		original, changed, expectedIn string
	}{
		{true, `"therapy":"egfr_inhibitor"`, `"therapy":"taxane"`, `answer document differs from the recomputed one in ["ranking"]`},
		{true, `"prior_strength":6`, `"prior_strength":7`, `["method"]`},
		{true, `{"query_id"`, `{"note":1,"query_id"`, "additional or reordered members"},
		{true, `{"query_id"`, `"query_id"`, "answer document: invalid character"},
		{false, `"responders":[1,0,5,0]`, `"responders":[1,0,4,1]`, `packets document differs from the recomputed one in ["packets"]`},
		{false, `0","patient_count"`, `1","patient_count"`, `["packets_sha256"]`},
		{false, `"catalog_bound":0`, `"catalog_bound":512`, `"status"`},
		{false, `"release_id":"00`, `"release_id":"`, "release_id"},
		{false, `"responders":[1,0,5,0]`, `"responders":[1]`, "have 1 and 4 counts, expected 4"},
		{false, `"responders":[1,0,5,0]`, `"responders":[1,0,50,0]`, "50 responders"},
		{false, `"site":"site-001","region"`, `"site":"site-000","region"`, `site "site-000" is repeated`},
		{false, `"site":"site-001","evidence_version"`, `"site":"site-000","evidence_version"`, `included site "site-001" is absent`},
		{false, `"state":"missing"`, `"state":"asleep"`, `state "asleep"`},
		{false, `"method_version":3`, `"method_version":99`, "method_version 99 is unknown"},
		{false, `"method_version":3`, `"method_version":2`, `"method"`},
		{false, `"method_version":3`, `"method_version":1`, "packets document differs"},
		{false, `"overlap":[38,0,38,0]`, `"overlap":[38]`, "has 1 counts, expected 4"},
		{false, `"excess":[-22,0,22,0]`, `"excess":[38,0,-38,0]`, `"ranking"`},
		{false, `"standings":["eligible",`, `"standings":[`, "have 3 and 4 items"},
		{false, `"targeted"`, `"failed"`, `"status"`},
		{false, `"targeted"`, `""`, `the standing of "egfr_inhibitor" is empty`},
		{false, `"endpoint":"response"`, `"endpoint":"cure"`, `endpoint "cure" is unknown`},
		{false, `"egfr_inhibitor"`, `"taxane"`, "therapies has a repeated name"},
		{false, `"imported_at":`, `"imported_at":-100000000000,"other":`, "before the year 1"},
		{false, `"therapies":[`, `"therapies":[` + strings.Repeat(`"a",`, 64), "68 therapies exceed the limit"},
	} {
		changedAnswer, changedPackets := answerJSON, packetsJSON
		if test.isAnswer {
			changedAnswer = strings.Replace(answerJSON, test.original, test.changed, 1)
		} else {
			changedPackets = strings.Replace(packetsJSON, test.original, test.changed, 1)
		}
		err := answer.Verify([]byte(changedAnswer), []byte(changedPackets))
		if err == nil || !strings.Contains(err.Error(), test.expectedIn) {
			t.Errorf("with %s: error %v, expected one with %q", test.changed, err, test.expectedIn)
		}
	}
	if err := answer.Verify([]byte("{}"), []byte(packetsJSON)); !errors.Is(err, answer.ErrMismatch) {
		t.Errorf("error %v, expected ErrMismatch", err)
	}
}

func TestVerifyAcceptsIndentedFiles(t *testing.T) {
	answerJSON, packetsJSON := newDocuments()
	var indented bytes.Buffer
	if err := json.Indent(&indented, []byte(packetsJSON), "", "  "); err != nil {
		t.Fatal(err)
	}
	if err := answer.Verify([]byte(answerJSON+"\r\n"), indented.Bytes()); err != nil {
		t.Error(err)
	}
}

func FuzzVerify(f *testing.F) {
	answerJSON, packetsJSON := newDocuments()
	f.Add(packetsJSON)
	f.Fuzz(func(t *testing.T, changedPackets string) {
		if answer.Verify([]byte(answerJSON), []byte(changedPackets)) == nil && strings.Join(strings.Fields(changedPackets), "") != packetsJSON {
			t.Errorf("other packets verify: %s", changedPackets)
		}
	})
}

func FuzzTextStaysText(f *testing.F) {
	f.Add("</script>\"\\\x00\xff\u2028é&")
	f.Fuzz(func(t *testing.T, text string) {
		inputs := newInputs(egfrProfile, newIncluded(3, 1, 3))
		inputs.Hospital, inputs.Sites[0].Region = text, text
		record := newRecord(inputs)
		var document struct{ Hospital string }
		if err := json.Unmarshal(record.PacketsJSON(), &document); err != nil || document.Hospital != string([]rune(text)) {
			t.Errorf("hospital = %q with error %v, expected %q", document.Hospital, err, text)
		}
		if bytes.ContainsAny(record.AnswerJSON(), "<>&") {
			t.Errorf("answer has unescaped markup: %s", record.AnswerJSON())
		}
	})
}

func TestVerifyRejectsASiteThatCountsTwice(t *testing.T) {
	for _, methodVersion := range []int{answer.MethodVersion1, answer.MethodVersion2, answer.MethodVersion} {
		inputs := newInputs(egfrProfile, newIncluded(3, 1, 3, 0, 0, 5, 1))
		inputs.MethodVersion, inputs.Sites[1].Name = methodVersion, inputs.Sites[0].Name
		query := answer.NewQuery(inputs, nil, "complete")
		decision := inspect.DecideVersion1(&query, inspect.Version1Guidance{})
		answerJSON, packetsJSON := query.RenderAnswer(decision), query.AppendPackets(nil, decision)
		if methodVersion != answer.MethodVersion1 {
			record := answer.NewRecord(inputs, decideWithAnyVersion(inputs), "complete")
			answerJSON, packetsJSON = record.AnswerJSON(), record.PacketsJSON()
		}
		if err := answer.Verify(answerJSON, packetsJSON); err == nil || !strings.Contains(err.Error(), "is repeated") {
			t.Errorf("method version %d: error %v, expected a repeated site", methodVersion, err)
		}
	}
}
