package definition

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// normalizeNamedDimensions sets After, ECOG and TherapyLevel of canonical. After takes the place of the line.
func (d *Definition) normalizeNamedDimensions(input profile.Profile, canonical *profile.Profile) error {
	var afterErr, ecogErr, levelErr error
	canonical.After, afterErr = d.NormalizeAfter(input.After)
	canonical.ECOG, ecogErr = notation.NormalizeECOG(input.ECOG)
	canonical.TherapyLevel, levelErr = notation.NormalizeTherapyLevel(input.TherapyLevel)
	if canonical.After != "" {
		if canonical.Line == 1 {
			return profile.NewFieldError("line", nil, "line 1 contradicts after, which names a therapy of an earlier line")
		}
		canonical.Line = 0
	}
	return cmp.Or(afterErr, ecogErr, levelErr, canonical.CheckExclusions())
}

// NormalizeAfter returns the generic name or the class that text spells, "" for blank text, or a *profile.FieldError.
func (d *Definition) NormalizeAfter(text string) (string, error) {
	if strings.TrimSpace(text) == "" {
		return "", nil
	}
	drugs := d.listAnticancerDrugs(text)
	var values []string
	for _, given := range drugs {
		if ownValues := given.AppendAfterValues(nil); len(ownValues) > 0 {
			values = append(values, ownValues[0])
		}
	}
	switch {
	case len(values) == 0:
		return "", profile.NewFieldError("after", d.suggestDrugs(text), "%s is no known anticancer drug or class", profile.QuoteTerm(text))
	case len(drugs) > 1:
		return "", profile.NewFieldError("after", values, "%s has several drugs; give one, and the regimen as a prior therapy", profile.QuoteTerm(text))
	}
	return values[0], nil
}

func (d *Definition) suggestDrugs(text string) []string {
	if suggestions := profile.FindSuggestions(strings.ToLower(strings.TrimSpace(text)), loadDrugSpellings()); len(suggestions) > 0 {
		return suggestions
	}
	return d.suggestTherapies(text)
}

// listAnticancerDrugs returns the distinct drugs of a therapy, drug or regimen, or nil if text is unknown.
func (d *Definition) listAnticancerDrugs(text string) (drugs []drug.Drug) {
	for _, given := range resolveDrugs(d.GetOriginalName(cmp.Or(d.findTherapy(text), text))) {
		if !given.IsSupportive() && !slices.Contains(drugs, given) {
			drugs = append(drugs, given)
		}
	}
	return drugs
}

// relaxDimension returns the function that makes a profile match every value of dimension, and returns the change in words.
// What the clinical rules or the reader need of the value stays in the profile.
func (d *Definition) relaxDimension(dimension profile.Dimension) func(*profile.Profile) []string {
	return func(p *profile.Profile) []string {
		value := p.GetValue(dimension)
		if value == "" {
			return nil
		}
		p.SetValue(dimension, "")
		if dimension == profile.DimensionAfter {
			d.replaceAfter(p, value)
		} else {
			p.Qualifiers = append(slices.Clone(p.Qualifiers), dimension.FormatQualifier(value))
		}
		return []string{profile.Dimensions[dimension].Unrestricted}
	}
}

// replaceAfter makes after a prior therapy of p, and matches the line whose place it had taken.
func (d *Definition) replaceAfter(p *profile.Profile, after string) {
	names, _ := d.ParsePriorTherapy(after) // a canonical value is valid
	names = append(names, eligibility.ListSalvageNames(*p, d.Therapies, drug.FindListedDrugs(after))...)
	p.PriorTherapies = slices.Compact(slices.Sorted(slices.Values(append(names, p.PriorTherapies...))))
	for _, line := range profile.Dimensions[profile.DimensionLine].Values {
		if index := slices.Index(p.Qualifiers, profile.DimensionLine.FormatQualifier(line)); index >= 0 {
			p.Qualifiers = slices.Delete(slices.Clone(p.Qualifiers), index, index+1)
			p.SetValue(profile.DimensionLine, line)
		}
	}
	*p = d.omitIndifferentDrugs(*p)
}

// listCriteria returns the dimensions that select patients, in the order in which they are relaxed.
func listCriteria() (criteria []profile.Dimension) {
	for dimension, schema := range slices.Backward(profile.Dimensions[:]) {
		if schema.Unrestricted != "" {
			criteria = append(criteria, profile.Dimension(dimension))
		}
	}
	return criteria
}
