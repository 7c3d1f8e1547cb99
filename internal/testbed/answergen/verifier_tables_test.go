package answergen

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
	"tolvera.example/oncopool/internal/testbed/require"
)

const verifierTablesPath = "../../../tools/answer_verifier/clinical/tables.json"

var writesTables = flag.Bool("write-tables", false, "regenerate "+verifierTablesPath)

func filterKeys[V any](values map[string]V, isIncluded func(string) bool) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(values)), func(key string) bool { return !isIncluded(key) })
}

// listVerifierTables returns the tables that the clinical rules read and that are in no data file.
func listVerifierTables() map[string]any {
	furtherClasses, cytotoxicClasses := map[string][]string{}, map[string]bool{}
	for _, d := range drug.ListDrugs() {
		if classes := d.ListClasses()[1:]; len(classes) > 0 {
			furtherClasses[d.Name] = slices.Sorted(slices.Values(classes))
		}
		if d.IsCytotoxic() {
			cytotoxicClasses[d.Class] = true
		}
	}

	terms, listSet := vocabulary.BuiltinVocabulary(), func(set map[string]bool) []string { return slices.Sorted(maps.Keys(set)) }
	return map[string]any{
		"rules_version": eligibility.RulesVersion, "further_classes": furtherClasses, "cytotoxic_classes": listSet(cytotoxicClasses),
		"therapies": eligibility.DefaultTherapies(), "ambiguous_codes": filterKeys(terms.CancerTypes, notation.IsAmbiguousCode),
		"driver_genes": filterKeys(terms.GeneSpellings, profile.IsDriverGene), "genotyped_genes": filterKeys(terms.GeneSpellings, profile.IsGenotyped),
		"gene_families": profile.GeneFamilies, "markers": slices.Sorted(maps.Keys(profile.MarkerVariants)),
		"exon_ranges": profile.ExonRanges, "rule_exon_ranges": profile.RuleExonRanges,
		"oncogenes": listSet(profile.Oncogenes), "mutation_class_genes": listSet(profile.MutationClassGenes),
		"protein_marker_genes": listSet(profile.ProteinMarkerGenes), "unstained_genes": listSet(profile.UnstainedGenes),
	}
}

func TestVerifierTablesAreCurrent(t *testing.T) {
	tables := listVerifierTables()
	var lines [][]byte
	for _, name := range slices.Sorted(maps.Keys(tables)) {
		lines = append(lines, fmt.Appendf(nil, "%q: %s", name, require.Value(json.Marshal(tables[name]))))
	}
	expected := fmt.Appendf(nil, "{\n%s\n}\n", bytes.Join(lines, []byte(",\n")))
	if *writesTables {
		require.NoError(t, os.WriteFile(verifierTablesPath, expected, 0o600))
	}
	if !bytes.Equal(require.Value(os.ReadFile(verifierTablesPath)), expected) {
		t.Errorf("%s is outdated; run this test with -write-tables", verifierTablesPath)
	}
}
