package boardlist

import (
	"strings"
	"testing"
)

func TestOrdinaryListIsReadOrItsDoubtIsNamed(t *testing.T) {
	for content, expected := range map[string]string{
		"Dx,Biomarker,Mutation\nCOAD,MSI-H,none":                           "[findings] Row 2 COAD|MSI:high",
		"Dx,Biomarker,Mutation\nCOAD,MSI-H,none\nCOAD,KRAS,G12C":           "!findings",
		"Dx,Stage at dx,Current stage\nLUAD,II,IV":                         "[? ?]",
		"Label,Dx,Findings,Stage\nA,TBD,pending,TBD\nB,LUAD,EGFR L858R,IV": "B LUAD|EGFR:L858R",
		"Label,Dx,Mutations,Biomarkers\nA,COAD,none detected,MSI-H":        "A COAD|MSI:high",
		"Dx,Findings,Method\nLUAD,ALK fusion,FISH":                         "[detail] Row 2 LUAD|ALK:fusion",
		compoundFileSignature + "\x00\x00":                                 "save it as .xlsx",
	} {
		if actual := describeList(content); !strings.Contains(actual, expected) {
			t.Errorf("%q gives %q, expected %q", content, actual, expected)
		}
	}
}
