package input

import (
	"cmp"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// anyHistory is a stated After that means none. Links and drafts of earlier releases have it.
const anyHistory = "any"

// NormalizeConsultation is Definition.NormalizeReport for the profile of a consultation.
// Beside After, ECOG becomes a qualifier.
func (p *Parser) NormalizeConsultation(stated profile.Profile) (profile.Profile, error) {
	ecog, err := notation.NormalizeECOG(stated.ECOG)
	if err != nil {
		return profile.Profile{}, err
	}
	if IsPlaceholder(stated.After) || strings.EqualFold(strings.TrimSpace(stated.After), anyHistory) {
		stated.After = ""
	}
	if p.RefinesProfiles && stated.TherapyLevel == "" {
		stated.TherapyLevel = profile.LevelRegimen
	}
	if stated.After != "" && ecog != "" {
		stated.Qualifiers = slices.Concat(stated.Qualifiers, notation.ListECOGQualifiers(stated.ECOG), []string{profile.DimensionECOG.FormatQualifier(ecog)})
		stated.ECOG = ""
	}
	return p.Definition.NormalizeReport(stated, p.IsCatalogGene)
}

// FindECOG returns the value of Profile.ECOG if a statement among the findings is one such as "ECOG 1", and otherwise "".
func FindECOG(statement string) string {
	if !notation.IsECOGField(statement) {
		return ""
	}
	value, _ := notation.NormalizeECOG(statement) // the grammar reports any other text
	return value
}

// MergeECOG sets an empty tumor.ECOG to the canonical value. It fails if tumor.ECOG is in the other group.
func MergeECOG(tumor *profile.Profile, value string) error {
	tumor.ECOG = cmp.Or(tumor.ECOG, value)
	if stated, _ := notation.NormalizeECOG(tumor.ECOG); stated != value {
		return profile.NewFieldError("ecog", nil, "ECOG %s contradicts ECOG %s", value, tumor.ECOG)
	}
	return nil
}
