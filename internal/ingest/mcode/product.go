package mcode

import (
	"cmp"
	"encoding/json"
	"slices"
	"strings"
	"unicode"

	"tolvera.example/oncopool/internal/platform/lazyregexp"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/ingest/timeline"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/site/cohort"
)

// Medication is the translation of a drug product. Doses share it.
type Medication struct {
	// Name is the product's first name or code.
	Name string
	// Drugs is empty for a supportive or ignored drug. It has a drug without a class for each entry of Missing.
	Drugs   []timeline.Drug
	Missing []*review.Item

	// unresolvedNames holds an item for each unknown name of a product that another name identifies.
	unresolvedNames []*review.Item
	// parts holds the terms of a product with ingredients, and of those.
	parts []mapping.Term
	// mayBeAnticancer is false for an unknown name in which nothing suggests an anticancer drug.
	mayBeAnticancer         bool
	isLocalForm, isOralForm bool
}

// anticancerNamePattern matches the stems of the generic names of anticancer drugs, and words of their formulary entries.
var anticancerNamePattern = lazyregexp.New(`(?i)([^c]itinib|[^i]tinib|[ae]nib|mab|platin|taxel|rubicin|tecan|parib|ciclib|lisib|rasib|zomib|degib|sertib|toclax|lutamide|estrant|` +
	`domide|citabine|leucel|dotin)\b|\bchemo|investigational|study drug|clinical trial|` +
	`\bATC (?:L0[12]|V10)`)

// minDrugWordLength excludes the acronyms of regimens, which are also ordinary words.
const minDrugWordLength = 6

func (c *Collector) resolveMedication(product mapping.Term) *Medication {
	c.mapping.RecordText(cohort.ReadingTherapy, product, "")
	key := newStoredTerm(product)
	if cached := c.medications[key]; cached != nil {
		return cached
	}
	names := strings.Join(product.Names, " ")
	form := routeLexicon.tokenizeText(names)
	resolved := &Medication{Name: slices.Concat(product.Names, product.Codes)[0], isLocalForm: form.hasRole("local"), isOralForm: form.hasRole("oral")}
	resolved.Drugs, resolved.Missing = c.mapping.ResolveDrugs(product)
	if len(resolved.Drugs) > 0 && len(resolved.Missing) == 0 {
		resolved.unresolvedNames = listUnresolvedNames(c.mapping.Drugs, product, func(name mapping.Term) *review.Item {
			_, missing := c.mapping.ResolveDrugs(name)
			return cmp.Or(missing...)
		})
	}
	isAnticancerWord := func(word string) bool {
		if len(word) < minDrugWordLength {
			return false
		}
		drugs, missing := c.mapping.ResolveDrugs(mapping.NewTerm(word))
		return len(drugs) > len(missing)
	}
	resolved.mayBeAnticancer = len(resolved.Drugs) > len(resolved.Missing) || len(resolved.Missing) > 0 && (names == "" || anticancerNamePattern.MatchString(names) ||
		slices.ContainsFunc(strings.FieldsFunc(names, func(r rune) bool { return !unicode.IsLetter(r) }), isAnticancerWord))
	c.medications[key] = resolved
	return resolved
}

// toDrugTerm is toTerm for a medication. An ATC code is its last name, because another name can state the formulation.
// The ATC codes of different drugs are a combination, as the German registry profiles write one.
func (c concept) toDrugTerm() mapping.Term {
	term := c.toTerm()
	var names, drugNames []string
	for _, item := range c.Coding {
		system := strings.ToLower(strings.TrimSuffix(item.System, "/"))
		if !strings.HasSuffix(system, "/atc") && system != "urn:oid:2.16.840.1.113883.6.73" {
			continue
		}
		name := drug.ATCPrefix + item.Code
		listed := drug.FindImportName(name)
		isGroup := len(item.Code) < len("L01XA02")
		if (listed != "" || anticancerNamePattern.MatchString(name) && (!isGroup || len(c.Coding) == 1)) &&
			!slices.Contains(drugNames, cmp.Or(listed, name)) {
			drugNames = append(drugNames, cmp.Or(listed, name))
			names = append(names, name)
		}
	}
	if len(names) > 1 {
		return mapping.Term{Codes: []string{strings.Join(term.Codes, "+")}, Names: []string{strings.Join(names, "+")}}
	}
	term.Names = append(term.Names, names...)
	return term
}

type ingredient struct {
	ItemCodeableConcept concept   `json:"itemCodeableConcept"`
	ItemReference       reference `json:"itemReference"`
	IsActive            *bool     `json:"isActive"`
}

// encodeIngredients returns the active ingredients in a comparable form, which decodeList reads.
func encodeIngredients(ingredients []ingredient) string {
	active := slices.DeleteFunc(slices.Clone(ingredients), func(part ingredient) bool { return part.IsActive != nil && !*part.IsActive })
	if len(active) == 0 {
		return ""
	}
	encoded, _ := json.Marshal(active) // The type has only strings and Booleans.
	return string(encoded)
}

// resolveMixture returns the translation of product, or that of its ingredients if they name more anticancer drugs.
// It returns nil if neither has a code or a name.
func (c *Collector) resolveMixture(product mapping.Term, encodedIngredients string) *Medication {
	key := storedTerm{codes: newStringList(append(slices.Clone(product.Codes), encodedIngredients)), names: newStringList(product.Names)}
	if cached := c.mixtures[key]; cached != nil {
		for _, term := range cached.parts {
			c.mapping.RecordText(cohort.ReadingTherapy, term, "")
		}
		return cached
	}
	mixture := &Medication{}
	var names []string
	parts := []mapping.Term{product}
	for _, part := range decodeList[ingredient](json.RawMessage(encodedIngredients)) {
		term := part.ItemCodeableConcept.toDrugTerm()
		term.Names = appendName(term.Names, part.ItemReference.Display)
		term = c.addReferencedProduct(term, part.ItemReference.Reference)
		if len(term.Codes)+len(term.Names) == 0 {
			continue
		}
		resolved := c.resolveMedication(term)
		names, parts = append(names, resolved.Name), append(parts, term)
		// A code without a name can be any excipient. It needs a mapping only if nothing else names the product.
		if resolved.mayBeAnticancer && (len(resolved.Missing) == 0 || len(term.Names) > 0 || len(product.Codes)+len(product.Names) == 0) {
			mixture.Drugs = append(mixture.Drugs, slices.DeleteFunc(slices.Clone(resolved.Drugs), func(given timeline.Drug) bool { return slices.Contains(mixture.Drugs, given) })...)
			mixture.Missing, mixture.mayBeAnticancer, mixture.isLocalForm = append(mixture.Missing, resolved.Missing...), true, mixture.isLocalForm || resolved.isLocalForm
		}
	}
	mixture.Name = strings.Join(names, " + ")
	if len(product.Codes)+len(product.Names) > 0 {
		whole := c.resolveMedication(product)
		_, isMapped := mapping.Lookup(c.mapping.Drugs, product)
		knownCount, partCount := len(whole.Drugs)-len(whole.Missing), len(mixture.Drugs)-len(mixture.Missing)
		if isMapped || knownCount > 0 && knownCount >= partCount || len(mixture.Drugs) == 0 && (whole.mayBeAnticancer && len(product.Names) > 0 || len(names) == 0) {
			mixture = new(*whole)
		} else {
			mixture.isOralForm = whole.isOralForm
			mixture.Name, mixture.isLocalForm = whole.Name, mixture.isLocalForm || whole.isLocalForm
		}
	} else if len(names) == 0 {
		return nil
	}
	mixture.parts, c.mixtures[key] = parts, mixture
	return mixture
}

// addReferencedProduct returns term with the codes and names of the Medication that target refers to, if there is one.
func (c *Collector) addReferencedProduct(term mapping.Term, target string) mapping.Term {
	if medication := c.findMedication(target); medication != nil {
		referenced := medication.content.Value().term.toTerm()
		term.Codes, term.Names = referenced.Codes, append(referenced.Names, term.Names...)
	}
	return term
}

func (c *Collector) findMedication(target string) *record {
	medication := c.records.findRecord(c.resolveReference(target))
	if medication != nil && medication.hasType("Medication") {
		return medication
	}
	return nil
}
