package notation_test

import (
	"errors"
	"iter"
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// iterateCorpus yields each text of a file in testdata with its expected reading.
func iterateCorpus(t testing.TB, name string) iter.Seq2[string, string] {
	data, err := os.ReadFile("testdata/" + name)
	if err != nil {
		t.Fatal(err)
	}
	return func(yield func(string, string) bool) {
		for line := range strings.Lines(string(data)) {
			if expected, texts, isEntry := strings.Cut(strings.TrimSpace(line), " <= "); isEntry && line[0] != '#' {
				for text := range strings.SplitSeq(texts, " ¦ ") {
					if !yield(strings.ReplaceAll(text, `\n`, "\n"), expected) {
						return
					}
				}
			}
		}
	}
}

func formatParsedFindings(parsed notation.ParsedFindings) string {
	text := profile.JoinBiomarkers(parsed.Findings, " ")
	for _, item := range parsed.NonAlterations {
		text += " !" + string(item.Reason)
	}
	return strings.TrimSpace(text + strings.Repeat(" error", len(parsed.Errors)))
}

func TestParseFindingsReadsTheCorpus(t *testing.T) {
	for text, expected := range iterateCorpus(t, "findings.txt") {
		parsed := notation.ParseFindings(vocabulary.BuiltinVocabulary(), text, nil)
		if actual := formatParsedFindings(parsed); actual != expected {
			t.Errorf("%q is %q %v, expected %q", text, actual, parsed.Errors, expected)
		}
	}
}

func TestParseDiagnosisReadsTheCorpus(t *testing.T) {
	for text, expected := range iterateCorpus(t, "cancer_types.txt") {
		diagnosis, err := notation.ParseDiagnosis(vocabulary.BuiltinVocabulary(), text)
		actual := strings.Join(strings.Fields(diagnosis.CancerType+" "+diagnosis.Stage+" "+profile.JoinBiomarkers(diagnosis.Findings, " ")), " ")
		if err != nil {
			actual = "error"
		}
		if actual != expected {
			t.Errorf("%q is %q, expected %q", text, actual, expected)
		}
	}
}

func TestNoOncoTreeNameIsReadAsAnotherType(t *testing.T) {
	v, readCount := vocabulary.BuiltinVocabulary(), 0
	for code, entry := range v.CancerTypes {
		if actual, err := notation.ParseDiagnosis(v, strings.ToUpper(entry.Name)); err == nil && actual.CancerType != code {
			t.Errorf("%q is %s, expected %s", entry.Name, actual.CancerType, code)
		} else if err == nil {
			readCount++
		}
	}
	if readCount*100 < len(v.CancerTypes)*95 {
		t.Errorf("%d of %d names are read", readCount, len(v.CancerTypes))
	}
}

func TestCancerTypeSuggestionsStayInTheOrgan(t *testing.T) {
	for text, expected := range map[string]string{
		"LAUD": "LUAD", "glioblastma": "GB", "bladder sarcomatosis": "BLADDER", "Bladdder Cancer": "BLADDER", "gall bladder sarcoma": "",
		"Malignant neoplasm of ascending colon": "COAD", "Malignant neoplasm of anus, unspecified": "ANSC",
		"XUAD": "", "FIBC": "", "liver metastases": "", "lung or breast cancer": "",
	} {
		_, err := notation.NormalizeCancerType(vocabulary.BuiltinVocabulary(), text)
		if invalid, ok := errors.AsType[*profile.FieldError](err); !ok || strings.Join(invalid.Suggestions, " ") != expected {
			t.Errorf("%q: error is %v, expected the suggestion %q", text, err, expected)
		}
	}
}

func TestRenormalizeFindingMigratesVersion1Forms(t *testing.T) {
	for stored, expected := range map[string]string{
		"APC:Y628Tfs*3": "APC:Y628fs", "TRAF2:SF455fs": "TRAF2:S455fs", "ATM:-922fs": "ATM:-922fs", "BCL2L11:80_81insT": "BCL2L11:80_81insT",
		"ALK:positive": "ALK:fusion", "ALK:ALK::EML4": "ALK:EML4::ALK", "EML4:EML4::ALK": "ALK:EML4::ALK", "ALK:ZZZ9::ALK": "ALK:ZZZ9::ALK",
		"PGR:positive": "PR:positive", "TERT:C228T": "TERT:promoter", "BRAFV600E": "BRAF:V600E", "EGFRM": "EGFR", "GBRCA1": "BRCA1", "KRAS.G12D": "KRAS:G12D",
		"HER2NEU:positive": "ERBB2:positive", "MICROSATELLITE:stable": "MSI:stable", "ROS-1:fusion": "ROS1:fusion", "METEX14": "MET:exon14skip",
		"RAS:wildtype": "KRAS:wildtype NRAS:wildtype", "HR:positive": "HORMONE-RECEPTOR:positive", "MSI:negative": "MSI:stable", "TMB:negative": "TMB:low",
		"EGFR:2235_2249del": "EGFR:2235_2249del", "ER": "ER", "ZZZ9:amp": "ZZZ9:amp", "WAS": "WAS", "EGFR:Q787Q": "", "PENDING": "", "SEP-09": "",
	} {
		if actual := profile.JoinBiomarkers(notation.RenormalizeFinding(vocabulary.BuiltinVocabulary(), profile.SplitBiomarker(stored)), " "); actual != expected {
			t.Errorf("%s is %q, expected %q", stored, actual, expected)
		}
	}
}

func TestEveryHGNCSymbolImportsWithAProteinChange(t *testing.T) {
	v := vocabulary.BuiltinVocabulary()
	for word := range strings.FieldsSeq(vocabulary.HgncSymbols) {
		name, _, _ := strings.Cut(word, "=")
		if v.AmbiguousAliases[name] != nil {
			continue
		}
		if actual := formatParsedFindings(notation.ParseFindings(v, name+":A12V", nil)); actual != v.FindGene(name)+":A12V" {
			t.Errorf("%s:A12V is %q", name, actual)
		}
	}
}

// checkCanonicalForm checks what indexes rely on: each criterion of finding parses to
// itself from fields, from text and from a profile key, and class membership is transitive.
func checkCanonicalForm(t *testing.T, finding profile.Biomarker) {
	t.Helper()
	v := vocabulary.BuiltinVocabulary()
	for _, criterion := range profile.MatchedCriteria(finding) {
		if again, err := notation.NormalizeBiomarker(v, criterion.Gene, criterion.Variant); err != nil || again != criterion {
			t.Fatalf("criterion %q of %q normalizes to %q, %v", criterion, finding, again, err)
		}
		if parsed := notation.ParseFindings(v, criterion.String(), func(string) bool { return true }); !slices.Equal(parsed.Findings, []profile.Biomarker{criterion}) {
			t.Fatalf("criterion %q of %q parses to %+v", criterion, finding, parsed)
		}
		original := profile.Profile{Biomarkers: []profile.Biomarker{criterion}}
		if parsed, err := profile.ParseKey(original.Key()); err != nil || !parsed.Equal(original) {
			t.Fatalf("key %q parses to %+v, %v", original.Key(), parsed, err)
		}
		for _, broader := range profile.MatchedCriteria(criterion) {
			if !finding.Matches(broader) {
				t.Fatalf("%q matches %q but not its class %q", finding, criterion, broader)
			}
		}
	}
}

func FuzzParseFindings(f *testing.F) {
	for _, name := range []string{"findings.txt", "cancer_types.txt"} {
		for text := range iterateCorpus(f, name) {
			f.Add(text)
		}
	}
	f.Fuzz(checkText)
}

func checkText(t *testing.T, text string) {
	v := vocabulary.BuiltinVocabulary()
	parsed, input := notation.ParseFindings(v, text, nil), profile.SplitBiomarker(text)
	if formatParsedFindings(parsed) == "" && strings.ContainsAny(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz") {
		t.Fatalf("%q is dropped without a report", text)
	}
	for _, finding := range slices.Concat(parsed.Findings, notation.RenormalizeFinding(v, input)) {
		checkCanonicalForm(t, finding)
	}
	for _, original := range []profile.Profile{{Biomarkers: []profile.Biomarker{input}}, {CancerType: text}} {
		if canonical, err := definition.NormalizeProfile(v, original, nil); err == nil {
			eligibility.AssessTherapies(canonical, eligibility.DefaultTherapies()) // must not panic
			if again, err := definition.NormalizeProfile(v, canonical, nil); err != nil || !again.Equal(canonical) {
				t.Fatalf("canonical profile %#v normalizes to %#v, %v", canonical, again, err)
			}
		}
	}
}

// FuzzWordSequences reaches the parser more often than byte mutations do: each two bytes select a word of the corpus and a separator.
func FuzzWordSequences(f *testing.F) {
	var words []string
	for text := range iterateCorpus(f, "findings.txt") {
		words = append(words, strings.Fields(text)...)
	}
	slices.Sort(words)
	words, separators := slices.Compact(words), []string{" ", " ", " ", " ", ":", "-", "/", "::"}
	f.Add([]byte("seed text"))
	f.Fuzz(func(t *testing.T, data []byte) {
		var text strings.Builder
		for index := 0; index+1 < len(data); index += 2 {
			number := int(data[index])<<8 | int(data[index+1])
			if index > 0 {
				text.WriteString(separators[number%len(separators)])
			}
			text.WriteString(words[number/len(separators)%len(words)])
		}
		t.Log(text.String())
		checkText(t, text.String())
	})
}

func BenchmarkParseFindings(b *testing.B) {
	v := vocabulary.BuiltinVocabulary()
	for _, text := range []string{"EGFR:L858R;TP53:R273H;MET:amp", "APC:Y628Tfs*3", "TTN:A12V", "ER+/PR+/HER2-", "BRAF c.1799T>A (p.V600E), VAF 31%"} {
		b.Run(text, func(b *testing.B) {
			for b.Loop() {
				if parsed := notation.ParseFindings(v, text, nil); parsed.Errors != nil {
					b.Fatal(parsed.Errors)
				}
			}
		})
	}
}

func TestEmptyCellOfAPastedTableIsNoAlteration(t *testing.T) {
	for text, expected := range map[string]string{"EGFR\t\nKRAS\tG12C\nBRAF\t\n": "error", "TP53\t\nKRAS G12C\t\n": "TP53 KRAS:G12C"} {
		parsed := notation.ParseFindings(vocabulary.BuiltinVocabulary(), text, nil)
		if actual := formatParsedFindings(parsed); !strings.HasSuffix(actual, expected) || slices.Contains(parsed.Findings, profile.Biomarker{Gene: "EGFR"}) {
			t.Errorf("%q is %q, expected the suffix %q", text, actual, expected)
		}
	}
}

func TestEmptyCellAfterAVariantIsNoAlteration(t *testing.T) {
	for _, name := range []string{"BRCA1/2", "BRAF V600E", "MET exon 14 skipping"} {
		const expected = "KRAS:G12C TP53:R175H error"
		if actual := formatParsedFindings(notation.ParseFindings(vocabulary.BuiltinVocabulary(), "KRAS\tG12C\n"+name+"\t\nTP53\tR175H", nil)); actual != expected {
			t.Errorf("the table with an empty result of %s is %q, expected %q", name, actual, expected)
		}
	}
}

func TestEmptyLastCellIsNoAlteration(t *testing.T) {
	for lastRow, expected := range map[string]string{
		"EGFR\t": "KRAS:G12C error", "ALK fusion\t": "KRAS:G12C error", "MSS": "KRAS:G12C MSI:stable", "MSI-H": "KRAS:G12C MSI:high", "EGFR not detected": "KRAS:G12C EGFR:wildtype",
		"HER-2\t": "KRAS:G12C error", "PD-L1\t": "KRAS:G12C error", "ROS-1 fusion\t": "KRAS:G12C error", "HER2-low": "KRAS:G12C ERBB2:low",
	} {
		if actual := formatParsedFindings(notation.ParseBiomarker(vocabulary.BuiltinVocabulary(), profile.Biomarker{Gene: "KRAS\tG12C\n" + lastRow}, nil)); actual != expected {
			t.Errorf("the table with the last row %q is %q, expected %q", lastRow, actual, expected)
		}
	}
}

func TestDefiniteTextOutsideTheGrammarIsRefused(t *testing.T) {
	for _, test := range []struct{ text, expected string }{
		{"BRCA1/2 negative (sequencing and CNV)", "!absent"},
		{"EGFR: no CNV or mutations", "!absent"},
		{"SNV/CNV: TP53 mutation", "error"},
		{"HER2 2+ with amplification on FISH analysis", "error"},
		{"KRAS\tG12C\nMSS\t\nTP53\tR175H", "KRAS:G12C TP53:R175H error"},
		{"EGFR-, ALK- and TMB high", "error"},
		{"ER+ HER2- pathogenic BRCA2 variant", "error"},
		{"Loss of BAP1, MTAP and NF2 expression", "error"},
		{"Loss of ATRX, IDH1 and TP53 mutated", "error"},
		{"EGFR and MET amplification (MET CN 12)", "error"},
	} {
		t.Run(test.text, func(t *testing.T) {
			if actual := formatParsedFindings(notation.ParseFindings(vocabulary.BuiltinVocabulary(), test.text, nil)); actual != test.expected {
				t.Errorf("result is %q, expected %q", actual, test.expected)
			}
		})
	}
	for _, text := range []string{"Uveal, metastatic melanoma", "Prostate, metastatic castration-resistant adenocarcinoma"} {
		if diagnosis, err := notation.ParseDiagnosis(vocabulary.BuiltinVocabulary(), text); err == nil {
			t.Errorf("%q is read as %+v", text, diagnosis)
		}
	}
}

func TestDeniedT790MIsAQualifierWithoutItsGene(t *testing.T) {
	for _, text := range []string{"EGFR L858R; T790M negative", "no T790M"} {
		if terms := notation.ListFindingQualifiers(vocabulary.BuiltinVocabulary(), text); !slices.Contains(terms, "absence of t790m") {
			t.Errorf("%q has the qualifiers %q, expected the absence of T790M", text, terms)
		}
	}
}
