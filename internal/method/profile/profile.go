// Package profile defines the canonical tumor profile and the vocabulary that
// imports and queries share. It performs no I/O of its own and reads no clock.
package profile

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Limits of a profile.
const (
	MaxBiomarkerCount = 2  // matched biomarkers
	MaxContextCount   = 32 // context biomarkers
	MaxLine           = 3  // stands for the third and every later line
)

// Profile describes one tumor. Sites match on CancerType, Biomarkers, Stage and
// Line, and count Endpoint. Context and PriorTherapies only annotate the answer and never reach a site.
type Profile struct {
	CancerType     string      `json:"cancer_type,omitempty"`
	Biomarkers     []Biomarker `json:"biomarkers,omitempty"`
	Stage          string      `json:"stage,omitempty"`
	Line           int         `json:"line,omitempty"`
	Endpoint       Endpoint    `json:"endpoint,omitempty" enum:"response,no_next_treatment_6m,alive_12m"`
	Context        []Biomarker `json:"context,omitempty"`
	PriorTherapies []string    `json:"prior_therapies,omitempty"`
}

// Key returns the text form of the matched fields of a canonical profile, such
// as "LUAD|EGFR:L858R;TP53|IV|2". It is all that a site learns of the profile.
// An endpoint other than response is a fifth field.
func (p Profile) Key() string {
	key := append(make([]byte, 0, 64), p.CancerType...)
	key = append(key, '|')
	for index, biomarker := range p.Biomarkers {
		if index > 0 {
			key = append(key, ';')
		}
		key = append(key, biomarker.Gene...)
		if biomarker.Variant != "" {
			key = append(append(key, ':'), biomarker.Variant...)
		}
	}
	key = append(append(append(key, '|'), p.Stage...), '|')
	if p.Line != 0 {
		key = strconv.AppendInt(key, int64(p.Line), 10)
	}
	if p.Endpoint.Index() != 0 {
		key = append(append(key, '|'), p.Endpoint...)
	}
	return string(key)
}

// ParseKey is the inverse of Profile.Key. It checks the structure of key, not its vocabulary.
func ParseKey(key string) (Profile, error) { return ParseKeyInto(key, nil) }

// ParseKeyInto is ParseKey that appends the biomarkers to buffer. It does not
// allocate for a valid key if buffer has a capacity of MaxBiomarkerCount.
func ParseKeyInto(key string, buffer []Biomarker) (Profile, error) {
	cancerType, rest, _ := strings.Cut(key, "|")
	biomarkers, rest, _ := strings.Cut(rest, "|")
	stage, rest, hasLineField := strings.Cut(rest, "|")
	line, endpoint, hasEndpointField := strings.Cut(rest, "|")
	endpointIndex := Endpoint(endpoint).Index()
	if !hasLineField || (hasEndpointField && endpointIndex == 0) {
		return Profile{}, fmt.Errorf("profile key %s: expected 4 fields, and a fifth only for an endpoint other than response", quoteTerm(key))
	}
	parsed := Profile{CancerType: cancerType, Biomarkers: buffer, Stage: stage, Endpoint: Endpoints[endpointIndex]}
	if biomarkers != "" {
		for item := range strings.SplitSeq(biomarkers, ";") {
			gene, variant, hasVariant := strings.Cut(item, ":")
			if gene == "" || (hasVariant && variant == "") || len(parsed.Biomarkers) == MaxBiomarkerCount {
				return Profile{}, fmt.Errorf("profile key %s: invalid biomarkers", quoteTerm(key))
			}
			parsed.Biomarkers = append(parsed.Biomarkers, Biomarker{gene, variant})
		}
	}
	if parsed.Stage != "" && !slices.Contains(stages, parsed.Stage) {
		return Profile{}, fmt.Errorf("profile key %s: invalid stage", quoteTerm(key))
	}
	if line != "" {
		if len(line) != 1 || line[0] < '1' || line[0] > '0'+MaxLine {
			return Profile{}, fmt.Errorf("profile key %s: invalid line", quoteTerm(key))
		}
		parsed.Line = int(line[0] - '0')
	}
	if parsed.CancerType == "" && len(parsed.Biomarkers) == 0 {
		return Profile{}, fmt.Errorf("profile key %s: no cancer type and no biomarker", quoteTerm(key))
	}
	return parsed, nil
}

// Equal reports whether two canonical profiles agree in every field, including
// Context and PriorTherapies.
func (p Profile) Equal(other Profile) bool {
	return p.CancerType == other.CancerType && p.Stage == other.Stage && p.Line == other.Line && p.Endpoint.Index() == other.Endpoint.Index() &&
		slices.Equal(p.Biomarkers, other.Biomarkers) && slices.Equal(p.Context, other.Context) &&
		slices.Equal(p.PriorTherapies, other.PriorTherapies)
}

// String returns the matched fields for display, such as "LUAD, EGFR:L858R, stage IV, line 2".
func (p Profile) String() string {
	parts := []string{p.CancerType}
	if p.CancerType == "" {
		parts[0] = "any cancer type"
	}
	for _, biomarker := range p.Biomarkers {
		parts = append(parts, biomarker.String())
	}
	if p.Stage != "" {
		parts = append(parts, "stage "+p.Stage)
	}
	if p.Line >= MaxLine {
		parts = append(parts, "line 3 or later")
	} else if p.Line > 0 {
		parts = append(parts, "line "+strconv.Itoa(p.Line))
	}
	if p.Endpoint.Index() != 0 {
		parts = append(parts, "endpoint "+string(p.Endpoint))
	}
	return strings.Join(parts, ", ")
}

// NormalizeProfile returns the canonical form of input, or a *FieldError. A gene
// outside the vocabulary is accepted if isKnownGene, which may be nil, reports it.
// PriorTherapies is copied unchanged: Definition.NormalizeProfile also checks it.
func (v *Vocabulary) NormalizeProfile(input Profile, isKnownGene func(string) bool) (Profile, error) {
	if len(input.Biomarkers) > MaxBiomarkerCount {
		return Profile{}, newFieldError("biomarkers", nil,
			"%d biomarkers given, but at most %d are matched; put the others in context", len(input.Biomarkers), MaxBiomarkerCount)
	}
	if len(input.Context) > MaxContextCount {
		return Profile{}, newFieldError("context", nil, "%d biomarkers given; the limit is %d", len(input.Context), MaxContextCount)
	}
	if input.Line < 0 || input.Line > maxInputLine {
		return Profile{}, newLineError(strconv.Itoa(input.Line))
	}
	canonical := Profile{Line: min(input.Line, MaxLine), PriorTherapies: input.PriorTherapies}
	var err error
	hasNegativeReceptors := isTripleNegative(input.CancerType)
	if hasNegativeReceptors {
		input.CancerType = "BREAST"
	}
	if strings.TrimSpace(input.CancerType) != "" {
		if canonical.CancerType, err = v.NormalizeCancerType(input.CancerType); err != nil {
			return Profile{}, err
		}
	} else if len(input.Biomarkers) == 0 {
		return Profile{}, newFieldError("cancer_type", nil, "a cancer type or at least one biomarker is required")
	}
	if canonical.Endpoint, err = NormalizeEndpoint(string(input.Endpoint)); err != nil {
		return Profile{}, err
	}
	if canonical.Stage, err = NormalizeStage(input.Stage); err != nil {
		return Profile{}, err
	}
	if canonical.Biomarkers, err = v.normalizeQueryBiomarkers("biomarkers", input.Biomarkers, isKnownGene); err != nil {
		return Profile{}, err
	}
	canonical.Biomarkers = removeImpliedCriterion(canonical.Biomarkers)
	if canonical.Context, err = v.normalizeQueryBiomarkers("context", input.Context, isKnownGene); err != nil {
		return Profile{}, err
	}
	canonical.Context = slices.DeleteFunc(canonical.Context, func(b Biomarker) bool { return slices.Contains(canonical.Biomarkers, b) })
	if len(canonical.Context) == 0 {
		canonical.Context = nil
	}
	if hasNegativeReceptors {
		return addTripleNegativeFindings(canonical)
	}
	return canonical, nil
}

// normalizeQueryBiomarkers returns inputs in canonical form, sorted and without duplicates.
func (v *Vocabulary) normalizeQueryBiomarkers(field string, inputs []Biomarker, isKnownGene func(string) bool) ([]Biomarker, error) {
	var biomarkers []Biomarker
	for index, input := range inputs {
		biomarker, err := v.normalizeBiomarker(input.Gene, input.Variant, func(gene string) bool {
			return isKnownGene != nil && isKnownGene(gene)
		})
		if err != nil {
			err.Field = fmt.Sprintf("%s[%d].%s", field, index, err.Field)
			return nil, err
		}
		biomarkers = append(biomarkers, biomarker)
	}
	slices.SortFunc(biomarkers, CompareBiomarkers)
	return slices.Compact(biomarkers), nil
}

// removeImpliedCriterion reduces a pair such as EGFR and EGFR:L858R to its more
// specific member, so that equivalent profiles have one key.
func removeImpliedCriterion(biomarkers []Biomarker) []Biomarker {
	if len(biomarkers) == 2 && biomarkers[0].Gene == biomarkers[1].Gene {
		if biomarkers[0].Matches(biomarkers[1]) {
			return biomarkers[:1]
		}
		if biomarkers[1].Matches(biomarkers[0]) {
			return biomarkers[1:]
		}
	}
	return biomarkers
}
