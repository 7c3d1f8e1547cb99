package definition

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// NormalizeProfile returns the canonical form of input, or a *FieldError. A symbol that is neither HGNC's nor
// in the vocabulary is accepted if isKnownGene, which may be nil, reports it. PriorTherapies is copied unchanged.
func NormalizeProfile(v *vocabulary.Vocabulary, input profile.Profile, isKnownGene func(string) bool) (profile.Profile, error) {
	if len(input.Biomarkers) > profile.MaxBiomarkerCount {
		return profile.Profile{}, newBiomarkerLimitError(input.Biomarkers)
	}
	return (&Definition{Vocabulary: v}).normalizeTumor(input, isKnownGene)
}

// NormalizeProfile is Vocabulary.NormalizeProfile, and also applies DefaultEndpoint and normalizes PriorTherapies.
func (d *Definition) NormalizeProfile(input profile.Profile, isKnownGene func(string) bool) (profile.Profile, error) {
	if len(input.Biomarkers) > profile.MaxBiomarkerCount {
		return profile.Profile{}, newBiomarkerLimitError(input.Biomarkers)
	}
	return d.NormalizeReport(input, isKnownGene)
}

// NormalizeReport is NormalizeProfile for more than MaxBiomarkerCount biomarkers. ChooseFindings selects those to match.
func (d *Definition) NormalizeReport(input profile.Profile, isKnownGene func(string) bool) (profile.Profile, error) {
	canonical, err := d.normalizeTumor(input, isKnownGene)
	if err != nil {
		return profile.Profile{}, err
	}
	if canonical.PriorTherapies, err = d.normalizePriorTherapies(input, canonical); err != nil {
		return profile.Profile{}, err
	}
	if count := max(len(input.PriorTherapies), len(canonical.PriorTherapies)); count > eligibility.MaxTherapyCount {
		return profile.Profile{}, profile.NewFieldError("prior_therapies", nil, "%d therapies given; the limit is %d", count, eligibility.MaxTherapyCount)
	}
	return d.omitIndifferentDrugs(canonical), nil
}

// omitIndifferentDrugs returns p without the prior drugs that it lists beside their therapies, unless they can change an assessment.
func (d *Definition) omitIndifferentDrugs(p profile.Profile) profile.Profile {
	if p.IsRegimenLevel() {
		return p
	}
	brief := p
	brief.PriorTherapies = slices.DeleteFunc(slices.Clone(p.PriorTherapies), func(name string) bool {
		return d.findTherapy(name) == "" && isDrugOfAny(name, p.PriorTherapies)
	})
	hasDrugs := len(brief.PriorTherapies) < len(p.PriorTherapies)
	if hasDrugs && eligibility.AreAssessedAlike(brief, p, d.Therapies) {
		return brief
	}
	return p
}

func (d *Definition) normalizeTumor(input profile.Profile, isKnownGene func(string) bool) (profile.Profile, error) {
	if len(input.Context) > profile.MaxContextCount {
		return profile.Profile{}, newContextLimitError(input.Context)
	}
	if input.Line < 0 || input.Line > notation.MaxInputLine {
		return profile.Profile{}, notation.NewLineError(strconv.Itoa(input.Line))
	}
	v, canonical := d.Vocabulary, profile.Profile{Line: min(input.Line, profile.MaxLine), PriorTherapies: input.PriorTherapies}
	var diagnosis notation.Diagnosis
	var err error
	if strings.TrimSpace(input.CancerType) != "" {
		if diagnosis, err = notation.ParseQueryDiagnosis(v, input.CancerType); err != nil {
			return profile.Profile{}, err
		}
	} else if len(input.Biomarkers) == 0 {
		return profile.Profile{}, profile.NewFieldError("cancer_type", nil, "a cancer type or at least one biomarker is required")
	}
	if canonical.Endpoint, err = profile.NormalizeEndpoint(string(input.Endpoint)); err != nil {
		return profile.Profile{}, err
	}
	canonical.Endpoint = cmp.Or(canonical.Endpoint, d.DefaultEndpoint)
	if canonical.Stage, err = notation.NormalizeStage(input.Stage); err != nil {
		return profile.Profile{}, err
	} else if canonical.Stage == "" && strings.Contains(input.Stage, "0") {
		return profile.Profile{}, profile.NewFieldError("stage", slices.Clone(profile.Stages), "stage 0 cannot be matched; omit the stage to match every stage")
	}
	canonical.CancerType, canonical.Stage = diagnosis.CancerType, cmp.Or(canonical.Stage, diagnosis.Stage)
	if diagnosis.Stage != "" && diagnosis.Stage != canonical.Stage {
		return profile.Profile{}, profile.NewFieldError("stage", []string{diagnosis.Stage}, "stage %s contradicts stage %s in the cancer type", canonical.Stage, diagnosis.Stage)
	}
	texts := parseQueryBiomarkers(v, slices.Concat(input.Biomarkers, input.Context), isKnownGene)
	matchedTextCount := min(len(input.Biomarkers), len(texts))
	if canonical.Biomarkers, err = collectQueryFindings("biomarkers", texts[:matchedTextCount]); err != nil {
		return profile.Profile{}, err
	}
	if canonical.Context, err = collectQueryFindings("context", texts[matchedTextCount:]); err != nil {
		return profile.Profile{}, err
	}
	if canonical.ContextCancerType, err = d.normalizeContextCancerType(input.ContextCancerType, canonical.CancerType); err != nil {
		return profile.Profile{}, err
	}
	if err := d.normalizeNamedDimensions(input, &canonical); err != nil {
		return profile.Profile{}, err
	}
	if canonical.Qualifiers, err = notation.ListQualifiers(v, input, canonical); err != nil {
		return profile.Profile{}, err
	}
	if err := notation.CheckPatientTerms(v, canonical.GetPatientCancerType(), canonical.Qualifiers); err != nil {
		return profile.Profile{}, err
	}
	return d.arrangeFindings(canonical, diagnosis.Findings)
}

// normalizeContextCancerType accepts only a code, because a name could state more. It returns "" for cancerType itself.
func (d *Definition) normalizeContextCancerType(text, cancerType string) (string, error) {
	code := strings.ToUpper(strings.TrimSpace(text))
	switch lineage := d.Vocabulary.Lineage(code); {
	case code == "" || code == cancerType:
		return "", nil
	case lineage == nil:
		return "", profile.NewFieldError("context_cancer_type", nil, "%s is no OncoTree code", profile.QuoteTerm(text))
	case cancerType != "" && !slices.Contains(lineage, cancerType):
		return "", profile.NewFieldError("context_cancer_type", nil, "%s is no subtype of the cancer_type %s", code, cancerType)
	}
	return code, nil
}

func newBiomarkerLimitError(biomarkers []profile.Biomarker) error {
	return profile.NewFieldError("biomarkers", nil, "%d biomarkers given, but at most %d are matched; put the others in context", len(biomarkers), profile.MaxBiomarkerCount)
}

func newContextLimitError(context []profile.Biomarker) error {
	return profile.NewFieldError("context", nil, "%d biomarkers given; the limit is %d", len(context), profile.MaxContextCount)
}

// parseQueryBiomarkers returns the readings of inputs, up to the first one that collectQueryFindings is certain to refuse.
func parseQueryBiomarkers(v *vocabulary.Vocabulary, inputs []profile.Biomarker, isKnownGene func(string) bool) (texts []notation.ParsedFindings) {
	itemCount := 0
	for _, input := range inputs {
		parsed := notation.ParseBiomarker(v, input, isKnownGene)
		texts, itemCount = append(texts, parsed), itemCount+len(parsed.Findings)+len(parsed.NonAlterations)
		if itemCount > 2*(profile.MaxBiomarkerCount+profile.MaxContextCount) {
			return texts
		} else if len(parsed.Errors) > 0 {
			break
		}
	}
	notation.OmitSeparateMutationDenials(texts)
	return texts
}

// collectQueryFindings returns the findings of texts, each of which can state several.
func collectQueryFindings(field string, texts []notation.ParsedFindings) (findings []profile.Biomarker, _ error) {
	for index, parsed := range texts {
		if len(parsed.NonAlterations) > 0 {
			parsed.Errors = append(parsed.Errors, profile.NewFieldError("variant", nil, "%s; remove it", &parsed.NonAlterations[0]))
		}
		if len(parsed.Errors) > 0 {
			err := parsed.Errors[0]
			if notation.IsECOGField(err.Text) {
				err = profile.NewFieldError("gene", nil, "%s is no finding; give it as ecog", profile.QuoteTerm(err.Text))
			} else if terms := notation.ListPatientTerms(err.Text); terms != nil {
				err = profile.NewFieldError("gene", nil, "%s is no finding; give \"%s\" as a qualifier", profile.QuoteTerm(err.Text), strings.Join(terms, `" and "`))
			}
			err.Field = fmt.Sprintf("%s[%d].%s", field, index, err.Field)
			return nil, err
		}
		findings = append(findings, parsed.Findings...)
		if len(findings) > profile.MaxBiomarkerCount+profile.MaxContextCount {
			return nil, newContextLimitError(findings)
		}
	}
	return findings, nil
}

// arrangeFindings reduces the biomarkers of p to the MaxBiomarkerCount that decide most, moves the others to
// the context, and sorts both.
func (d *Definition) arrangeFindings(p profile.Profile, diagnosisFindings []profile.Biomarker) (profile.Profile, error) {
	stated := slices.Concat(p.Biomarkers, p.Context)
	if finding, _, isFound := notation.FindContradiction(stated, diagnosisFindings); isFound {
		return profile.Profile{}, profile.NewFieldError("cancer_type", nil, "the cancer type contradicts the finding %s", finding)
	}
	if a, b, isFound := notation.FindContradiction(stated, stated); isFound {
		return profile.Profile{}, notation.NewContradictionError("biomarkers", a, b)
	}
	if err := notation.FindTypeContradiction(d.Vocabulary, p.GetPatientCancerType(), stated); err != nil {
		return profile.Profile{}, err
	}
	rater := d
	if len(p.Biomarkers)+len(diagnosisFindings) > profile.MaxBiomarkerCount { // otherwise all are matched
		rater = d.withRowsOf(p)
	}
	matched, others := rater.ChooseFindings(p.GetPatientCancerType(), p.Biomarkers, diagnosisFindings)
	p.Biomarkers, p.Context = matched, append(p.Context, others...)
	p = d.resolvePartialNegatives(p)
	slices.SortFunc(p.Biomarkers, profile.CompareBiomarkers)
	slices.SortFunc(p.Context, profile.CompareBiomarkers)
	p.Context = slices.DeleteFunc(slices.Compact(p.Context), func(b profile.Biomarker) bool { return slices.Contains(p.Biomarkers, b) })
	if len(p.Context) > profile.MaxContextCount {
		return profile.Profile{}, newContextLimitError(p.Context)
	} else if len(p.Context) == 0 {
		p.Context = nil
	}
	return p, nil
}
