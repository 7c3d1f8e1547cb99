package profile

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
)

// NormalizeProfile returns the canonical form of input, or a *FieldError. A symbol that is neither HGNC's nor
// in the vocabulary is accepted if isKnownGene, which may be nil, reports it. PriorTherapies is copied unchanged.
func (v *Vocabulary) NormalizeProfile(input Profile, isKnownGene func(string) bool) (Profile, error) {
	if len(input.Biomarkers) > MaxBiomarkerCount {
		return Profile{}, newBiomarkerLimitError(input.Biomarkers)
	}
	return (&Definition{Vocabulary: v}).normalizeTumor(input, isKnownGene)
}

// NormalizeProfile is Vocabulary.NormalizeProfile, and also applies DefaultEndpoint and normalizes PriorTherapies.
func (d *Definition) NormalizeProfile(input Profile, isKnownGene func(string) bool) (Profile, error) {
	if len(input.Biomarkers) > MaxBiomarkerCount {
		return Profile{}, newBiomarkerLimitError(input.Biomarkers)
	}
	return d.NormalizeReport(input, isKnownGene)
}

// NormalizeReport is NormalizeProfile for more than MaxBiomarkerCount biomarkers. ChooseFindings selects those to match.
func (d *Definition) NormalizeReport(input Profile, isKnownGene func(string) bool) (Profile, error) {
	canonical, err := d.normalizeTumor(input, isKnownGene)
	if err != nil {
		return Profile{}, err
	}
	var names []string
	for index, text := range input.PriorTherapies[:min(len(input.PriorTherapies), MaxTherapyCount)] {
		textNames, err := d.ParsePriorTherapy(text)
		if acronym := d.FindAmbiguousAcronym(text, canonical.CancerType); acronym != "" {
			err = newFieldError("prior_therapies", nil, "%s has several meanings in this cancer type; give the names of the drugs", strings.ToUpper(acronym))
		}
		if err != nil {
			err.Field = fmt.Sprintf("prior_therapies[%d]", index)
			return Profile{}, err
		}
		names = append(names, textNames...)
	}
	names = d.appendDecisiveDrugs(names, input.PriorTherapies[:min(len(input.PriorTherapies), MaxTherapyCount)])
	slices.Sort(names)
	canonical.PriorTherapies = slices.Compact(names)
	if count := max(len(input.PriorTherapies), len(canonical.PriorTherapies)); count > MaxTherapyCount {
		return Profile{}, newFieldError("prior_therapies", nil, "%d therapies given; the limit is %d", count, MaxTherapyCount)
	}
	return canonical, nil
}

// ParsePriorTherapy returns the network therapies of a therapy, drug or regimen.
// An anticancer drug that belongs to none keeps its generic name, so that the answer shows it.
func (d *Definition) ParsePriorTherapy(text string) ([]string, *FieldError) {
	if name := d.findTherapy(text); name != "" {
		return []string{name}, nil
	}
	drugs, unknownNames := drug.ParseRegimen(text)
	if len(unknownNames) > 0 || len(drugs) == 0 {
		return nil, newFieldError("prior_therapies", d.suggestPriorTherapies(text, unknownNames), "%s is not one of the network's therapies, or a known drug or regimen", quoteTerm(text))
	}
	if err := checkPriorTherapyText(text, drugs); err != nil {
		return nil, err
	}
	return d.listTherapiesOfDrugs(drugs), nil
}

func (d *Definition) listTherapiesOfDrugs(drugs []drug.Drug) (names []string) {
	for _, given := range drugs {
		count := len(names)
		for _, therapy := range d.Therapies {
			if given.BelongsTo(therapy.GetOriginalName()) {
				names = append(names, therapy.Name)
			}
		}
		if len(names) == count && (!given.IsSupportive() || len(drugs) == 1) {
			names = append(names, given.Name)
		}
	}
	return names
}

func (d *Definition) normalizeTumor(input Profile, isKnownGene func(string) bool) (Profile, error) {
	if len(input.Context) > MaxContextCount {
		return Profile{}, newContextLimitError(input.Context)
	}
	if input.Line < 0 || input.Line > maxInputLine {
		return Profile{}, newLineError(strconv.Itoa(input.Line))
	}
	v, canonical := d.Vocabulary, Profile{Line: min(input.Line, MaxLine), PriorTherapies: input.PriorTherapies}
	var diagnosis Diagnosis
	var err error
	if strings.TrimSpace(input.CancerType) != "" {
		if diagnosis, err = v.ParseDiagnosis(input.CancerType); err != nil {
			return Profile{}, err
		}
	} else if len(input.Biomarkers) == 0 {
		return Profile{}, newFieldError("cancer_type", nil, "a cancer type or at least one biomarker is required")
	}
	if canonical.Endpoint, err = NormalizeEndpoint(string(input.Endpoint)); err != nil {
		return Profile{}, err
	}
	canonical.Endpoint = cmp.Or(canonical.Endpoint, d.DefaultEndpoint)
	if canonical.Stage, err = NormalizeStage(input.Stage); err != nil {
		return Profile{}, err
	} else if canonical.Stage == "" && strings.Contains(input.Stage, "0") {
		return Profile{}, newFieldError("stage", slices.Clone(stages), "stage 0 cannot be matched; omit the stage to match every stage")
	}
	canonical.CancerType, canonical.Stage = diagnosis.CancerType, cmp.Or(canonical.Stage, diagnosis.Stage)
	if diagnosis.Stage != "" && diagnosis.Stage != canonical.Stage {
		return Profile{}, newFieldError("stage", []string{diagnosis.Stage}, "stage %s contradicts stage %s in the cancer type", canonical.Stage, diagnosis.Stage)
	}
	texts := v.parseQueryBiomarkers(slices.Concat(input.Biomarkers, input.Context), isKnownGene)
	matchedTextCount := min(len(input.Biomarkers), len(texts))
	if canonical.Biomarkers, err = collectQueryFindings("biomarkers", texts[:matchedTextCount]); err != nil {
		return Profile{}, err
	}
	if canonical.Context, err = collectQueryFindings("context", texts[matchedTextCount:]); err != nil {
		return Profile{}, err
	}
	return d.arrangeFindings(canonical, diagnosis.Findings)
}

func newBiomarkerLimitError(biomarkers []Biomarker) error {
	return newFieldError("biomarkers", nil, "%d biomarkers given, but at most %d are matched; put the others in context", len(biomarkers), MaxBiomarkerCount)
}

func newContextLimitError(context []Biomarker) error {
	return newFieldError("context", nil, "%d biomarkers given; the limit is %d", len(context), MaxContextCount)
}

// parseQueryBiomarkers returns the readings of inputs, up to the first one that collectQueryFindings is certain to refuse.
func (v *Vocabulary) parseQueryBiomarkers(inputs []Biomarker, isKnownGene func(string) bool) (texts []ParsedFindings) {
	itemCount := 0
	for _, input := range inputs {
		parsed := v.parseBiomarker(input, isKnownGene)
		texts, itemCount = append(texts, parsed), itemCount+len(parsed.Findings)+len(parsed.NonAlterations)
		if itemCount > 2*(MaxBiomarkerCount+MaxContextCount) {
			return texts
		} else if len(parsed.Errors) > 0 {
			break
		}
	}
	omitSeparateMutationDenials(texts)
	return texts
}

// collectQueryFindings returns the findings of texts, each of which can state several.
func collectQueryFindings(field string, texts []ParsedFindings) (findings []Biomarker, _ error) {
	for index, parsed := range texts {
		if len(parsed.NonAlterations) > 0 {
			parsed.Errors = append(parsed.Errors, newFieldError("variant", nil, "%s; remove it", &parsed.NonAlterations[0]))
		}
		if len(parsed.Errors) > 0 {
			err := parsed.Errors[0]
			err.Field = fmt.Sprintf("%s[%d].%s", field, index, err.Field)
			return nil, err
		}
		if findings = append(findings, parsed.Findings...); len(findings) > MaxBiomarkerCount+MaxContextCount {
			return nil, newContextLimitError(findings)
		}
	}
	return findings, nil
}

// arrangeFindings reduces the biomarkers of p to the MaxBiomarkerCount that decide most, moves the others to
// the context, and sorts both.
func (d *Definition) arrangeFindings(p Profile, diagnosisFindings []Biomarker) (Profile, error) {
	stated := slices.Concat(p.Biomarkers, p.Context)
	if finding, _, isFound := findContradiction(stated, diagnosisFindings); isFound {
		return Profile{}, newFieldError("cancer_type", nil, "the cancer type contradicts the finding %s", finding)
	}
	if a, b, isFound := findContradiction(stated, stated); isFound {
		return Profile{}, newContradictionError("biomarkers", a, b)
	}
	if err := d.Vocabulary.findTypeContradiction(p.CancerType, stated); err != nil {
		return Profile{}, err
	}
	matched, others := d.ChooseFindings(p.Biomarkers, diagnosisFindings)
	p.Biomarkers, p.Context = matched, append(p.Context, others...)
	p = d.resolvePartialNegatives(p)
	slices.SortFunc(p.Biomarkers, CompareBiomarkers)
	slices.SortFunc(p.Context, CompareBiomarkers)
	p.Context = slices.DeleteFunc(slices.Compact(p.Context), func(b Biomarker) bool { return slices.Contains(p.Biomarkers, b) })
	if len(p.Context) > MaxContextCount {
		return Profile{}, newContextLimitError(p.Context)
	} else if len(p.Context) == 0 {
		p.Context = nil
	}
	return p, nil
}
