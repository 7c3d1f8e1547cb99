package mapping

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/definition"
)

func parseCodes(t *testing.T, entries string) *Mapping {
	t.Helper()
	terms, err := Parse(strings.NewReader("version = 1\n[codes]\n"+entries), &definition.Definition{})
	if err != nil {
		t.Fatal(err)
	}
	return terms
}

// parseConcept reads "system|code|name", of which each part can be empty.
func parseConcept(text string) (concept Concept) {
	parts := strings.Split(text+"||", "|")
	if parts[1] != "" {
		concept.Codings = []Coding{{parts[0], parts[1]}}
	}
	if parts[2] != "" {
		concept.Names = []string{parts[2]}
	}
	return concept
}

func TestStatementHasAMeaningOrAnItem(t *testing.T) {
	terms := parseCodes(t, `
"VS" = "death"
"VS: 2" = "ignore"
"Site: *" = "metastasis"
"Outcome" = "response"
"Exit" = "value"
"Observation category laboratory" = "ignore"
"Observation code 12-*" = "ignore"
"Observation system urn:nursing" = "ignore"
`)
	for _, test := range []struct{ code, value, category, expected string }{
		{"local|X1|Status", "local|9|Gone", "", "item X1 Status: 9 Gone"},
		{"local|X1|Status", "||dead", "", "item X1 Status: dead"},
		{"", "", "", "item Observation without a code"},
		{"local|VS|Died", "", "", "death"},
		{"local|VS|Died", "||Yes", "", "death"},
		{"local|VS|Died", "||No", "", "ignore"},
		{"local|VS|Died", "||2", "", "ignore"},
		{"local|VS|Died", "||3", "", "item VS Died: 3"},
		{"local|VS|Died", "||Yes", "laboratory", "death"},
		{"||Site", "||Liver", "", "metastasis"},
		{"||Outcome", "||anything", "", "response"},
		{"||Exit", "||Deceased", "", "dead"},
		{"||Exit", "||Yes", "", "item Exit: Yes"},
		{"local|U1", "||cloudy", "laboratory", "ignore"},
		{"local|12-7", "||cloudy", "", "ignore"},
		{"urn:nursing|N4", "||independent", "", "ignore"},
		{"SNOMED|385421009", "||Liver", "laboratory", "metastasis"},
		{"http://snomed.info/sct|385421009", "||None", "", "ignore"},
		{"LOINC|67162-8", "https://example.org/Vitalstatus|T", "", "dead"},
		{"LOINC|67162-8", "SNOMED|438949009", "", "alive"},
		{"LOINC|67162-8", "local|7", "", "item 67162-8: 7"},
		{"local|385421009", "", "", "item 385421009"},
		{"OPS|5-870.1", "", "", "ignore"},
		{"OPS|8-543.11", "", "", "treatment"},
		{"OPS|8-530", "", "", "item 8-530"},
	} {
		statement := Statement{Source: "Observation", Code: parseConcept(test.code), Value: parseConcept(test.value)}
		if test.category != "" {
			statement.Categories = []Coding{{Code: test.category}}
		}
		meaning, item := terms.ResolveStatement(&statement)
		actual := string(meaning)
		if item != nil {
			actual += "item " + item.Key
		}
		if actual != test.expected {
			t.Errorf("%+v gives %q", test, actual)
		}
	}
}

func TestKnownCodesHaveValidMeanings(t *testing.T) {
	for key, meaning := range loadKnownCodes() {
		isAnswer := key[0] == "answers" && (meaning == meaningYes || meaning == meaningNo)
		if !slices.Contains(declarableMeanings, meaning) && !isAnswer {
			t.Errorf("%q has the meaning %q", key, meaning)
		}
	}
}

func TestCodeWithManyValuesIsOneItem(t *testing.T) {
	for entries, expectedCount := range map[string]int{"": 1, `"Note" = "value"`: 100, `"Note" = "unknown"`: 0} {
		terms := parseCodes(t, entries)
		list := review.List{IsAnswered: terms.IsDeclaredUnknown}
		for index := range 100 {
			value := parseConcept(fmt.Sprint("||", index))
			_, item := terms.ResolveStatement(&Statement{Code: parseConcept("||Note"), Value: value})
			list.Add(item, "", "")
		}
		listed := list.ListEntries()
		if len(listed) != expectedCount || expectedCount > 0 && listed[0].OccurrenceCount != 100/expectedCount {
			t.Errorf("entries %q give %+v, expected %d items", entries, listed, expectedCount)
		}
	}
}

func TestHarmlessCodesLeaveRoomInTheReviewFile(t *testing.T) {
	var entries []review.Entry
	for index := range 4000 {
		key := fmt.Sprint(strings.Repeat("x", 1000), index)
		entries = append(entries, review.Entry{Item: review.Item{Table: Codes.Name, Key: key}})
	}
	var text []byte
	for range 4 {
		var err error
		if text, _, err = addReviewEntries(bytes.NewReader(text), entries); err != nil {
			t.Fatal(err)
		}
	}
	if len(text) > MaxFileSize/2 {
		t.Errorf("the file has %d bytes after four refreshes, expected at most half of %d", len(text), MaxFileSize)
	}
}
