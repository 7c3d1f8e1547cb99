package disclosure

import (
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/site/cohort"
)

// TestStoredFormatsResume in testbed/endtoend/formats migrates real files of format 2.

func TestFormat2TherapiesAreNamedOnlyByTheirOwnList(t *testing.T) {
	vocabulary := format2Definition[strings.Index(format2Definition, "\ntype ")+1:]
	for _, test := range []struct {
		imported, configured string
		expected             []string // the first two
	}{
		{format2Definition, "taxane\nplatinum", []string{"platinum", "taxane"}},
		{"version 1\ntherapy a [] []\ntherapy b [] []\n" + vocabulary, "a\nb", []string{"a", "b"}},
		{"version 1\ntherapy a [] []\ntherapy b [] []\n" + vocabulary, "b\na", nil},
		{"version 1\ntherapy egfr_inhibitor [EGFR] []\ntherapy endocrine [] []\n" + vocabulary, "egfr_inhibitor EGFR\nendocrine", []string{"egfr_inhibitor", "endocrine"}},
		{"version 1\ntherapy a [] [ER:positive]\ntherapy b [] []\n" + vocabulary, "a requires=ER:positive\nb", []string{"a", "b"}},
	} {
		digest := sha256.Sum256([]byte(test.imported))
		stored := storedVersion{DefinitionDigest: hex.EncodeToString(digest[:]), Table: &cohort.Table{TargetGenes: make([][]string, 2)}}
		if names := stored.findFormat2Therapies(parseDefinition(test.configured)); !slices.Equal(names[:min(len(names), 2)], test.expected) {
			t.Errorf("under the list %q: got %v, expected %v", test.configured, names, test.expected)
		}
	}
}
