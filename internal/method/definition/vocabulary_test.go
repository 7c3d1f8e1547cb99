package definition

import (
	"encoding/csv"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

const smallOncoTree = `{"TISSUE": {"children": {"LUNG": {"name": "Lung", "children": {"NEW": {"name": "New Type", "children": {}}}}}}}`

func TestLineage(t *testing.T) {
	if lineage := vocabulary.BuiltinVocabulary().Lineage("LUAD"); !slices.Equal(lineage, []string{"LUAD", "NSCLC", "LUNG"}) {
		t.Errorf("lineage of LUAD is %q", lineage)
	}
	loaded, err := vocabulary.LoadVocabulary(strings.NewReader(smallOncoTree), nil)
	if err != nil {
		t.Fatal(err)
	}
	if code, err := notation.NormalizeCancerType(loaded, "new type"); err != nil || !slices.Equal(loaded.Lineage(code), []string{"NEW", "LUNG"}) {
		t.Errorf("code is %q with lineage %q, %v", code, loaded.Lineage(code), err)
	}
	if code, err := notation.NormalizeCancerType(loaded, "GBM"); err == nil {
		t.Errorf("an abbreviation resolved to %q, which the loaded tree lacks", code)
	}
}

func TestAliasNeverShadowsSymbol(t *testing.T) {
	vocabulary, err := vocabulary.LoadVocabulary(nil, strings.NewReader("\ufeffSymbol,aliases\nAAA1,KRAS|BBB2|SHARED|only-a|MSI|HER2\nBBB2,SHARED\nNEU,\n"))
	if err != nil {
		t.Fatal(err)
	}
	for gene, expected := range map[string]string{"KRAS": "KRAS", "BBB2": "BBB2", "ONLY-A": "AAA1", "MSI": "MSI", "HER2": "ERBB2", "NEU": "NEU"} {
		if actual, err := notation.NormalizeBiomarker(vocabulary, gene, ""); err != nil || actual.Gene != expected {
			t.Errorf("%s is %q, %v; expected %s", gene, actual.Gene, err, expected)
		}
	}
	_, err = notation.NormalizeBiomarker(vocabulary, "shared", "")
	if invalid, ok := errors.AsType[*profile.FieldError](err); !ok || !slices.Equal(invalid.Suggestions, []string{"AAA1", "BBB2"}) {
		t.Errorf("error for an ambiguous alias is %v", err)
	}
}

func TestMalformedTablesAreRejected(t *testing.T) {
	for _, tree := range []string{"", "[]", "{}", `{"TISSUE":{"children":{"A|B":{}}}}`, `{"TISSUE":{"children":{"A":{"children":{"A":{}}}}}}`} {
		if _, err := vocabulary.LoadVocabulary(strings.NewReader(tree), nil); err == nil {
			t.Errorf("tree %q was accepted", tree)
		}
	}
	for _, table := range []string{"", "symbol,aliases\nAA,BB,CC\n", "symbol,aliases\nA B,C\n", "symbol,aliases\nAA\n"} {
		if _, err := vocabulary.LoadVocabulary(nil, strings.NewReader(table)); err == nil {
			t.Errorf("table %q was accepted", table)
		}
	}
}

func TestAliasTableAsSpreadsheetsSaveIt(t *testing.T) {
	for _, table := range []string{
		"symbol;aliases\r\nAA;BB|CC\r\n;\r\n", "Aliases\tSymbol\rBB|CC\tAA\r", "Gene aliases\n\nsymbol,aliases\n  \nAA,BB|CC\n", "\ufeff\"symbol\";\"aliases\"\n\"AA\";\"BB|CC\"\n",
	} {
		if aliases, err := vocabulary.ParseAliasTable(strings.NewReader(table)); err != nil || len(aliases) != 1 || strings.Join(aliases["AA"], " ") != "BB CC" {
			t.Errorf("table %q: aliases = %v, error = %v", table, aliases, err)
		}
	}
}

func TestDigestCoversEverythingThatAffectsMatching(t *testing.T) {
	withTree, treeError := vocabulary.LoadVocabulary(strings.NewReader(smallOncoTree), nil)
	withAlias, aliasError := vocabulary.LoadVocabulary(nil, strings.NewReader("symbol,aliases\nKRAS,RASK\n"))
	reloaded, reloadError := vocabulary.LoadVocabulary(nil, nil)
	if err := errors.Join(treeError, aliasError, reloadError); err != nil {
		t.Fatal(err)
	}
	reordered, retargeted := DefaultDefinition(), DefaultDefinition()
	slices.Reverse(reordered.Therapies)
	retargeted.Therapies[0].TargetGenes = []string{"KRAS"}
	expected := DefaultDefinition().Digest()
	for index, changed := range []*Definition{reordered, retargeted, {Therapies: eligibility.DefaultTherapies(), Vocabulary: withTree}, {Therapies: eligibility.DefaultTherapies(), Vocabulary: withAlias}} {
		if changed.Digest() == expected {
			t.Errorf("change %d keeps the digest", index)
		}
	}
	if (&Definition{Therapies: eligibility.DefaultTherapies(), Vocabulary: reloaded}).Digest() != expected {
		t.Error("an equal definition has another digest")
	}
}

func TestCompletionPutsBestMatchFirst(t *testing.T) {
	definition := DefaultDefinition()
	for expected, terms := range map[notation.Term][]notation.Term{
		{Value: "LUAD", Label: "Lung Adenocarcinoma"}:         notation.CompleteCancerType(definition.Vocabulary, "lung adenoc", 20),
		{Value: "NSCLC", Label: "Non-Small Cell Lung Cancer"}: notation.CompleteCancerType(definition.Vocabulary, "lung non small", 20),
		{Value: "ERBB2", Label: "HER2"}:                       notation.CompleteGene(definition.Vocabulary, "her2"),
		{Value: "MET", Label: ""}:                             notation.CompleteGene(definition.Vocabulary, "met"),
		{Value: "exon14skip", Label: ""}:                      notation.CompleteVariant(definition.Vocabulary, "met", "exon"),
		{Value: "stable", Label: ""}:                          notation.CompleteVariant(definition.Vocabulary, "MSI", "s"),
		{Value: "osimertinib", Label: "tagrisso"}:             definition.CompleteTherapy("Tagri"),
	} {
		if len(terms) == 0 || terms[0] != expected {
			t.Errorf("terms are %v, expected %v first", terms, expected)
		}
	}
}

func findPublicFiles(t *testing.T, pattern string) []string {
	t.Helper()
	paths, _ := filepath.Glob(filepath.Join("..", "..", "..", "..", "shared", "data", pattern))
	if len(paths) == 0 {
		t.Skipf("../shared/data/%s is absent", pattern)
	}
	return paths
}

func openFile(t *testing.T, path string) *os.File {
	t.Helper()
	file, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = file.Close() })
	return file
}

func TestBuiltinVocabularyAgreesWithPublicTables(t *testing.T) {
	full, err := vocabulary.LoadVocabulary(openFile(t, findPublicFiles(t, "oncotree/*.json")[0]), openFile(t, findPublicFiles(t, "gene-aliases/*.csv")[0]))
	if err != nil {
		t.Fatal(err)
	}
	builtin := vocabulary.BuiltinVocabulary()
	for code := range full.CancerTypes {
		if !slices.Equal(builtin.Lineage(code), full.Lineage(code)) {
			t.Errorf("lineage of %s is %q; OncoTree has %q", code, builtin.Lineage(code), full.Lineage(code))
		}
	}
	for spelling, symbol := range builtin.GeneSpellings {
		if full.GeneSpellings[spelling] != symbol {
			t.Errorf("%s is %s; with the alias table it is %s", spelling, symbol, full.GeneSpellings[spelling])
		}
	}
}

func TestBuiltinVocabularyAcceptsTCGA(t *testing.T) {
	var contradictions []string
	for _, path := range findPublicFiles(t, "tcga/cases/*/*.csv") {
		rows, err := csv.NewReader(openFile(t, path)).ReadAll()
		if err != nil {
			t.Fatal(err)
		}
		for _, row := range rows[1:] {
			for item := range strings.SplitSeq(row[6], ";") {
				_, err := NormalizeProfile(vocabulary.BuiltinVocabulary(), profile.Profile{CancerType: row[1], Biomarkers: splitList(item)}, nil)
				switch {
				case err == nil || strings.Contains(err.Error(), "synonymous"):
				case strings.Contains(err.Error(), "contradicts the finding"):
					contradictions = append(contradictions, row[1]+" "+item)
				default:
					t.Errorf("%s: %v", path, err)
				}
			}
		}
	}
	// TCGA has IDH-mutant tumors under the code that now means IDH-wildtype.
	if expected := slices.Repeat([]string{"GB IDH1:R132H"}, 3); !slices.Equal(contradictions, expected) {
		t.Errorf("contradictions are %q, expected %q", contradictions, expected)
	}
}
