package omop

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// drugUse is the anticancer content of an exposure or a treatment episode.
type drugUse struct {
	// name is the text that gave drugs, and product the most detailed one.
	name, product string
	drugs         []timeline.Drug
	// items lists what is unresolved in drugs. doubt is a text that can name a drug that drugs lacks.
	items []*review.Item
	doubt *review.Item
	// mayBeNoDrug is set for an unresolved treatment that can be surgery or radiotherapy.
	mayBeNoDrug bool
	// isDoubtNoted is set once a chart has the note for doubt.
	isDoubtNoted                bool
	isOral, isLocal, isReported bool
}

var (
	localRoutePattern = lazyregexp.New(
		`(?i)\b(topical|cutaneous|ophthalmic|intravitreal|intraocular|intravesical|pyelocal[iy]ceal)`)
	injectionRoutePattern = lazyregexp.New(`(?i)(sub|per)[- ]cutaneous`)
	oralPattern           = lazyregexp.New(`(?i)\boral\b`)
	reportedTypePattern   = lazyregexp.New(`(?i)self.?report|survey`)
)

// ingredientNames has the ingredients whose ATC class misleads. Ethinyl estradiol is mostly a contraceptive,
// and trifluridine treats a cancer only together with tipiracil.
var ingredientNames = map[string]string{
	"ethinyl estradiol": "", "trifluridine": "", "tipiracil": "trifluridine-tipiracil",
}

func (r *Reader) resolveDrugName(name string) *drugUse {
	use := &drugUse{name: name, product: name}
	use.drugs, use.items = r.terms.ResolveDrugs(mapping.NewTerm(name))
	for _, item := range use.items {
		item.IsRequired = false // Like a regimen of a case file, the text has a long tail of trial drugs.
	}
	return use
}

// interpretDrug returns nil for an exposure that is known to be no anticancer drug.
func (r *Reader) interpretDrug(stated *record) *drugUse {
	ingredient, product := stated.standard, stated.value
	name := cmp.Or(stated.source.name, ingredient.name, stated.sourceText, ingredient.code)
	if renamed, isListed := ingredientNames[strings.ToLower(name)]; isListed {
		name = renamed
	}
	if name == "" && !ingredient.isAbsent() {
		return nil
	}
	use := r.resolveDrugName(cmp.Or(name, "drug_exposure without a concept or a source value"))
	if use.items != nil && !ingredient.hasTrait("anticancer") {
		if !ingredient.hasTrait("classified") {
			use.doubt = use.items[0]
		}
		use.drugs, use.items = nil, nil
	}
	if stated.sourceText != "" && stated.sourceText != name {
		use = r.applySourceText(use, stated.sourceText, product == ingredient && stated.source.isAbsent())
	}
	if use.drugs == nil && use.doubt == nil {
		return nil
	}
	route := stated.qualifierText + " " + product.name
	use.product = cmp.Or(product.name, use.product)
	use.isLocal = localRoutePattern.MatchString(injectionRoutePattern.ReplaceAllString(route, ""))
	use.isOral = oralPattern.MatchString(route) || ingredient.hasTrait("oral")
	use.isReported = reportedTypePattern.MatchString(stated.qualifier.name)
	return use
}

// applySourceText returns the drugs of an exposure whose concept gives coded. An ETL can map a conjugate to its
// antibody, so a text that names another drug overrides the concept.
// isIngredientOnly is set if the concept is no product.
func (r *Reader) applySourceText(coded *drugUse, text string, isIngredientOnly bool) *drugUse {
	written := r.resolveDrugName(text)
	_, isMapped := mapping.Lookup(r.terms.Drugs, mapping.NewTerm(text))
	isCoded := func(name string) bool {
		return slices.ContainsFunc(coded.drugs, func(given timeline.Drug) bool { return given.Key == name })
	}
	if written.items == nil {
		namesCodedDrug := slices.ContainsFunc(written.drugs, func(given timeline.Drug) bool {
			return isCoded(given.Key)
		})
		// The text of a combination is repeated for each ingredient, and that of a product can be less exact.
		isConceptVague := isIngredientOnly || coded.drugs == nil || coded.items != nil
		if isMapped || !namesCodedDrug && len(written.drugs) == 1 && isConceptVague {
			return written
		}
		return coded
	}
	if !isIngredientOnly || coded.drugs == nil || coded.items != nil || !strings.ContainsFunc(text, unicode.IsLetter) {
		return coded
	}
	mentioned := slices.DeleteFunc(drug.ParseNames(text), drug.Drug.IsSupportive)
	mentionsCodedDrug := slices.ContainsFunc(mentioned, func(other drug.Drug) bool { return isCoded(other.Name) })
	if len(mentioned) > 0 && !mentionsCodedDrug {
		return written
	}
	coded.doubt = written.items[0]
	coded.doubt.Hint = fmt.Sprintf("without an entry it counts as its concept, %s; %s", coded.name, coded.doubt.Hint)
	return coded
}
