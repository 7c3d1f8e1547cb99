package form

import "testing"

func TestNegativeResultMarksATrailingGene(t *testing.T) {
	expectItems(t, nil, map[string]string{
		"EGFR ex19|no mutations detected":                  "!EGFR ex19,!no mutations detected",
		"KRAS G12C, EGFR|no mutations or fusions detected": "!KRAS G12C, EGFR,!no mutations or fusions detected",
		"Detected: KRAS G12C, ALK|no fusions detected":     "+KRAS:G12C,+ALK,~no fusions detected",
	})
}

func TestStainDoesNotChangeAReopenedGene(t *testing.T) {
	expectItems(t, []Entry{{Text: "ERBB2", Origin: Reopened}}, map[string]string{"IHC 3+": "!ERBB2 alteration; IHC 3+", "TP53 R175H": "+ERBB2,+TP53:R175H"})
	expectItems(t, []Entry{{Text: "EGFR", Origin: Reopened}}, map[string]string{"IHC 3+": "+EGFR,!IHC 3+"})
}
