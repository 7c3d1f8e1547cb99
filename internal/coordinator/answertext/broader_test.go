package answertext

import (
	"strings"
	"testing"

	"tolvera.example/oncopool/client"
)

func TestBroaderProfilesAreWrittenAsShellArguments(t *testing.T) {
	var output strings.Builder
	err := WriteBroaderProfiles(&output, []client.BroaderProfile{{Profile: client.Profile{
		Biomarkers: []client.Biomarker{{Gene: "TP53", Variant: "R213*"}}, Stage: "IV",
		Context: []client.Biomarker{{Gene: "KRAS"}, {Gene: "MSI", Variant: "high"}}, PriorTherapies: []string{"a';b"},
	}}})
	expected := "\nBroader profiles:\n" + `  --biomarker 'TP53:R213*' --stage IV --context KRAS,MSI:high --prior-therapy 'a'\'';b'` + "\n"
	if err != nil || output.String() != expected {
		t.Errorf("output is %q, %v; expected %q", output.String(), err, expected)
	}
}
