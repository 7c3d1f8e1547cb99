package eligibility

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/vocabulary"
)

// MaxTherapyCount is the most therapies that a network can define.
const MaxTherapyCount = 64

// OtherName names the row for the courses that match no regimen of a list.
const OtherName = "other"

const maxTherapiesFileSize = 256 << 10

// Therapy is one of a network's therapies.
type Therapy struct {
	Name        string   `json:"name"`
	TargetGenes []string `json:"target_genes,omitempty"`
	// Prerequisites are alternatives: the therapy suits a tumor that meets any of them.
	Prerequisites []profile.Biomarker `json:"prerequisites,omitempty"`
	// Indication is nil unless the therapies file states a rule other than requires.
	Indication *Indication `json:"-"`
	// FormerName is empty, or the first name of a renamed therapy.
	FormerName string `json:"-"`

	// Slots is nil except in a row of a regimen list, whose courses have a drug of each slot.
	Slots   [][]drug.Drug `json:"-"`
	regimen *regimenRules
	// IsRemainder is set only in the row OtherName of a regimen list.
	IsRemainder bool `json:"-"`

	// Vocabulary is set by NewDefinition. Without it, the rules know only the built-in cancer types.
	Vocabulary *vocabulary.Vocabulary
	// NetworkTherapies lets the rows of a regimen list resolve the prior therapies that only the network's therapies file names.
	NetworkTherapies []Therapy `json:"-"`

	// RegimenLists is set by a definition. Without it, no objection with IsUnlisted holds.
	RegimenLists RegimenLists `json:"-"`

	// FilesDigest is empty, or identifies the network's own files on which an assessment depends.
	FilesDigest string `json:"-"`

	cache *componentCache
}

// RegimenLists is what the clinical rules read of a network's regimen lists.
type RegimenLists interface {
	// OmitsClass reports whether cancerType has a list other than the general one, and no regimen of it has a drug of class.
	OmitsClass(cancerType, class string) bool
	// ListRegimens returns the rows of the list of cancerType, without OtherName. The caller must not modify them.
	ListRegimens(cancerType string) []Therapy
}

// componentCache is shared by the copies of a therapy. once sets components.
type componentCache struct {
	once       sync.Once
	components []component
}

// CacheRules makes t bind its rules once, and not for each query. The caller must not change t afterwards.
func (t *Therapy) CacheRules() { t.cache = &componentCache{} }

// Indication holds a network's own rules for a therapy. They replace its built-in uses and resistances, and are not part of the digest.
type Indication struct {
	CancerTypes    []string            // the tumors that it treats; empty means any
	StandardIn     []string            // the tumors in which it is used without an altered target
	Variants       []profile.Biomarker // for each gene named here, the only variants that it targets
	ExceptVariants []profile.Biomarker // variants that it does not target
	Resistance     []profile.Biomarker // findings that confer resistance to some or all of its drugs
}

// GetOriginalName returns the name under which courses, the drug dictionary and the guard's history know the therapy.
func (t Therapy) GetOriginalName() string { return cmp.Or(t.FormerName, t.Name) }

// IsNamedIn reports whether one of texts spells the therapy's name or its former one.
func (t Therapy) IsNamedIn(texts []string) bool { return slices.ContainsFunc(texts, t.HasName) }

// HasName reports whether text spells the therapy's name or its former one.
func (t Therapy) HasName(text string) bool {
	folded := profile.FoldTherapyName(text)
	return profile.FoldTherapyName(t.Name) == folded || t.FormerName != "" && profile.FoldTherapyName(t.FormerName) == folded
}

// DefaultTherapies returns the therapies of a network that configures none.
func DefaultTherapies() []Therapy {
	return []Therapy{
		{Name: "platinum"},
		{Name: "taxane"},
		{Name: "fluoropyrimidine"},
		{Name: "anti_pd1"},
		{Name: "anti_vegf"},
		{Name: "egfr_inhibitor", TargetGenes: []string{"EGFR"}},
		{Name: "alk_inhibitor", TargetGenes: []string{"ALK"}},
		{Name: "braf_mek_inhibitor", TargetGenes: []string{"BRAF"}},
		{Name: "her2_therapy", TargetGenes: []string{"ERBB2"}},
		{Name: "parp_inhibitor", TargetGenes: []string{"BRCA1", "BRCA2"}},
		{Name: "kras_inhibitor", TargetGenes: []string{"KRAS"}},
		{Name: "endocrine", Prerequisites: []profile.Biomarker{{Gene: "ER", Variant: "positive"}, {Gene: "PR", Variant: "positive"}}},
	}
}

// IsTargetGene reports whether gene, or a member of that family, is a target of one of therapies.
func IsTargetGene(therapies []Therapy, gene string) bool {
	return slices.ContainsFunc(therapies, func(t Therapy) bool { return t.IsTargetNamedBy(profile.Biomarker{Gene: gene}) })
}

// ParseTherapies reads one therapy per line: its name, then its target genes and
// any "requires=GENE:variant,GENE:variant", separated by spaces. "#" starts a comment.
func ParseTherapies(reader io.Reader) ([]Therapy, error) {
	var therapies []Therapy
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(reader, unicode.BOMOverride(transform.Nop)), maxTherapiesFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxTherapiesFileSize {
		return nil, fmt.Errorf("file size exceeds the limit of %d KiB", maxTherapiesFileSize>>10)
	}
	for index, line := range strings.Split(strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(text)), "\n") {
		lineNumber := index + 1
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		therapy, err := parseTherapy(words)
		switch {
		case err != nil:
			return nil, fmt.Errorf("line %d: %w", lineNumber, err)
		case slices.ContainsFunc(therapies, func(other Therapy) bool {
			return other.HasName(therapy.Name) || other.HasName(therapy.GetOriginalName())
		}):
			return nil, fmt.Errorf("line %d: therapy %q is listed twice", lineNumber, therapy.Name)
		case len(therapies) == MaxTherapyCount:
			return nil, fmt.Errorf("line %d: more than %d therapies", lineNumber, MaxTherapyCount)
		}
		therapies = append(therapies, therapy)
	}
	if len(therapies) == 0 {
		return nil, errors.New("no therapy is listed")
	}
	return therapies, nil
}

func parseTherapy(words []string) (Therapy, error) {
	therapy := Therapy{Name: words[0]}
	const nameCharacters = "abcdefghijklmnopqrstuvwxyz0123456789_-+./"
	if len(therapy.Name) > profile.MaxTermLength || strings.Trim(strings.ToLower(therapy.Name), nameCharacters) != "" {
		return Therapy{}, fmt.Errorf("therapy name %s must be at most %d letters, digits and _-+./", profile.QuoteTerm(therapy.Name), profile.MaxTermLength)
	}
	for _, word := range words[1:] {
		if name, isRenamed := strings.CutPrefix(word, "formerly="); isRenamed {
			therapy.FormerName = name
			continue
		}
		list, isPrerequisite := strings.CutPrefix(word, "requires=")
		key, ruleList, isRule := strings.Cut(list, "=")
		if isRule {
			list, therapy.Indication = ruleList, cmp.Or(therapy.Indication, &Indication{})
		}
		for item := range strings.SplitSeq(strings.TrimSuffix(list, ","), ",") {
			if isRule {
				if err := therapy.Indication.addRule(key, item); err != nil {
					return Therapy{}, err
				}
				continue
			}
			input := profile.SplitBiomarker(item)
			biomarker, err := notation.NormalizeBiomarker(vocabulary.BuiltinVocabulary(), input.Gene, input.Variant)
			switch {
			case err != nil:
				return Therapy{}, err
			case isPrerequisite:
				therapy.Prerequisites = append(therapy.Prerequisites, biomarker)
			case biomarker.Variant != "":
				return Therapy{}, fmt.Errorf("target %s must be a gene without a variant", profile.QuoteTerm(item))
			case !vocabulary.BuiltinVocabulary().IsListedGene(item) && item != strings.ToUpper(item):
				return Therapy{}, fmt.Errorf("target %s is not a known gene; write one therapy per line, without spaces in its name, "+
					"and an unlisted gene in upper case", profile.QuoteTerm(item))
			default:
				therapy.TargetGenes = append(therapy.TargetGenes, biomarker.Gene)
			}
		}
	}
	return therapy, nil
}

// addRule adds one item of a therapies file's "key=item,item".
func (i *Indication) addRule(key, item string) error {
	if codes := map[string]*[]string{"cancer_types": &i.CancerTypes, "standard_in": &i.StandardIn}[key]; codes != nil {
		code, err := notation.NormalizeStoredCode(vocabulary.BuiltinVocabulary(), item)
		*codes = append(*codes, code)
		return err
	}
	biomarkers := map[string]*[]profile.Biomarker{"variants": &i.Variants, "except": &i.ExceptVariants, "resistance": &i.Resistance}[key]
	if biomarkers == nil {
		return fmt.Errorf("unknown rule %s; expected requires, cancer_types, standard_in, variants, except or resistance", profile.QuoteTerm(key))
	}
	input := profile.SplitBiomarker(item)
	biomarker, err := notation.NormalizeBiomarker(vocabulary.BuiltinVocabulary(), input.Gene, input.Variant)
	*biomarkers = append(*biomarkers, biomarker)
	return err
}
