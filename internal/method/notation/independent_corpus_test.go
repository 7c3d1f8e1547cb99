package notation_test

import (
	"bytes"
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// checkIndependentCorpus compares the sorted terms that parse returns, with "-" for a refusal, to a file in testdata.
func checkIndependentCorpus(t *testing.T, name string, parse func(text string) (terms []string, isRefused bool)) {
	t.Helper()
	for text, expected := range iterateCorpus(t, name) {
		terms, isRefused := parse(text)
		if isRefused {
			terms = append(terms, "-")
		}
		slices.Sort(terms)
		if actual := strings.Join(slices.Compact(terms), " "); actual != expected {
			t.Errorf("%q is %q, expected %q", text, actual, expected)
		}
	}
}

func TestIndependentCorpusOfFindings(t *testing.T) {
	for _, name := range []string{"independent_findings.txt", "fourth_corpus_findings.txt", "fifth_corpus_findings.txt"} {
		checkIndependentCorpus(t, name, func(text string) ([]string, bool) {
			parsed := notation.ParseFindings(vocabulary.BuiltinVocabulary(), text, nil)
			return strings.Fields(profile.JoinBiomarkers(parsed.Findings, " ")), len(parsed.Errors)+len(parsed.NonAlterations) > 0
		})
	}
}

func TestIndependentCorpusOfCancerTypes(t *testing.T) {
	checkIndependentCorpus(t, "independent_cancer_types.txt", func(text string) ([]string, bool) {
		diagnosis, err := notation.ParseDiagnosis(vocabulary.BuiltinVocabulary(), text)
		return strings.Fields(diagnosis.CancerType), err != nil
	})
}

func TestIndependentCorpusOfDrugs(t *testing.T) {
	data, err := os.ReadFile("../../../docs/examples/all-drug-classes.txt")
	if err != nil {
		t.Fatal(err)
	}
	therapies, err := eligibility.ParseTherapies(bytes.NewReader(data))
	if err != nil {
		t.Fatal(err)
	}
	definition := definition.Definition{Vocabulary: vocabulary.BuiltinVocabulary(), Therapies: therapies}
	checkIndependentCorpus(t, "independent_drugs.txt", func(text string) ([]string, bool) {
		names, err := definition.ParsePriorTherapy(text)
		// The corpus labels a drug by its class, where that is a therapy. It has no label for a setting or a generation.
		for index, name := range names {
			if drugs := drug.ParseNames(name); drug.FindListedDrugs(name) == nil && len(drugs) == 1 {
				names[index] = drugs[0].Class
			}
		}
		isInListedClass := func(name string) bool {
			drugs := drug.FindListedDrugs(name)
			return len(drugs) == 1 && drugs[0].Class != name && slices.Contains(names, drugs[0].Class)
		}
		return slices.DeleteFunc(slices.Clone(names), isInListedClass), err != nil
	})
}
