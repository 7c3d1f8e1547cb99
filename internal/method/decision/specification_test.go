package decision

import (
	"bytes"
	"os"
	"testing"
)

func TestSpecificationHasTheConstantsAndNotes(t *testing.T) {
	specification, err := os.ReadFile("../../../tools/answer_verifier/method-6-answer.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, text := range append(endpointNotes[:], string(MethodJSON()), observedNote, offsetNote, omissionNote) {
		if !bytes.Contains(specification, []byte(text)) {
			t.Errorf("method-6-answer.md lacks %s", text)
		}
	}
}
