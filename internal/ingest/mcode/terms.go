package mcode

import (
	"errors"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/ingest/review"
	"tolvera.example/oncopool/internal/method/notation"
	"tolvera.example/oncopool/internal/method/profile"
)

// maxCacheEntryCount bounds the memory of a cache whose keys are free text.
const maxCacheEntryCount = 1 << 16

// cache holds the results of a pure function, because an export repeats a few terms for all its patients. It is safe for concurrent use.
type cache[K comparable, V any] struct {
	mutex  sync.RWMutex
	values map[K]V
}

func (c *cache[K, V]) getValue(key K, compute func() V) V {
	c.mutex.RLock()
	value, isCached := c.values[key]
	c.mutex.RUnlock()
	if isCached {
		return value
	}
	value = compute()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.values == nil || len(c.values) == maxCacheEntryCount {
		c.values = map[K]V{}
	}
	c.values[key] = value
	return value
}

type fieldText struct {
	field *lexicon
	text  string
}

// maxCachedTextLength excludes narratives, which do not repeat, from the cache of tokens.
const maxCachedTextLength = 256

// tokenizeTexts returns the tokens of texts. The caller must not modify them.
func (c *Collector) tokenizeTexts(field *lexicon, texts ...string) (tokens tokenList) {
	for _, text := range texts {
		if len(text) > maxCachedTextLength {
			tokens = append(tokens, field.tokenizeText(text)...)
		} else if next := c.tokenLists.getValue(fieldText{field, text}, func() tokenList { return field.tokenizeText(text) }); tokens == nil {
			tokens = next
		} else {
			tokens = append(tokens, next...)
		}
	}
	return tokens
}

// tokenizeConcept returns the tokens of the names and known codes of value. A concept is understood
// if every word of its names is known. Without a name, it needs a known code or no code.
func (c *Collector) tokenizeConcept(field *lexicon, value concept) (tokens tokenList, isUnderstood bool) {
	term := value.toTerm()
	tokens = c.tokenizeTexts(field, term.Names...)
	for _, code := range term.Codes {
		if role := field.loadRoles()["#"+code]; role != roleUnknown {
			tokens = append(tokens, token{role: role})
		}
	}
	return tokens, !tokens.hasRole(roleUnknown) && (len(tokens) > 0 || len(term.Codes) == 0)
}

// resolveConcept is tokenizeConcept for a table of keywords. The keyword of a mapping entry is the role of the only token.
func (c *Collector) resolveConcept(table *mapping.Table, field *lexicon, value concept) (tokens tokenList, isUnderstood bool) {
	if value.isEmpty() {
		return nil, true
	}
	if keyword, isMapped := c.mapping.LookupEntry(table, value.toMappingKeys()); isMapped {
		return tokenList{{role: keyword}}, true
	}
	return c.tokenizeConcept(field, value)
}

// applyEntry returns the text that a table of replacements has for keys, or else value. An ignored value becomes empty.
func (c *Collector) applyEntry(table *mapping.Table, keys mapping.Term, value concept) (replacement concept, isIgnored bool) {
	switch text, isMapped := c.mapping.LookupEntry(table, keys); {
	case text == mapping.Ignore:
		return concept{}, true
	case isMapped:
		return concept{Text: text}, false
	}
	return value, false
}

// toMappingKeys returns the keys under which a mapping can resolve c. The first, which a review item has, joins all codes and names,
// so that its entry resolves no other name of the same code.
func (c concept) toMappingKeys() mapping.Term {
	term := c.toTerm()
	names := strings.Join(slices.Compact(term.Names), " | ")
	return mapping.Term{Names: append([]string{strings.TrimSpace(strings.Join(term.Codes, " ") + " " + names), names}, term.Codes...)}
}

// addReviewItem records that table lacks an entry for keys.
func (c *content) addReviewItem(table *mapping.Table, keys mapping.Term) {
	c.addItem(table.NewItem(keys))
}

func (c *content) addItem(item *review.Item) {
	const maxListLength = 1 << 16 // bytes; it bounds the cost of concatenation
	if len(c.reviewItems) < maxListLength {
		c.reviewItems += newStringList([]string{item.Table, item.Key, item.Hint})
	}
}

// UnresolvedTerm is one occurrence of a term that is neither understood nor mapped.
type UnresolvedTerm struct {
	// Key is the "Type/id" of the resource.
	Key  string
	Item *review.Item
	// IsLoss is true if the chart lacks a fact because of the term. It is false if the other elements of the resource establish that fact.
	IsLoss bool
}

func (b *chartBuilder) addUnresolvedTerms(key string, reviewItems stringList, isLoss bool) {
	for fields := range slices.Chunk(reviewItems.listItems(), 3) {
		b.UnresolvedTerms = append(b.UnresolvedTerms, UnresolvedTerm{key, &review.Item{Table: fields[0], Key: fields[1], Hint: fields[2]}, isLoss})
	}
}

// listUnresolvedNames returns the items of the names of term that resolveName rejects, unless table maps its code.
// The translations of package mapping accept the first known name, and do not read the others.
func listUnresolvedNames(table map[string]string, term mapping.Term, resolveName func(mapping.Term) *review.Item) (items []*review.Item) {
	if _, isMapped := mapping.Lookup(table, mapping.Term{Codes: term.Codes}); isMapped || len(term.Names) < 2 {
		return nil
	}
	for _, name := range term.Names {
		if item := resolveName(mapping.NewTerm(name)); item != nil {
			item.IsRequired = false
			items = append(items, item)
		}
	}
	if len(items) == len(term.Names) { // The translation reports the whole term.
		return nil
	}
	return items
}

func (b *chartBuilder) addUnresolvedNames(key string, items []*review.Item) {
	for _, item := range items {
		b.UnresolvedTerms = append(b.UnresolvedTerms, UnresolvedTerm{Key: key, Item: item})
	}
}

// statement is what the profile grammar reads in a text. It is empty unless the grammar understands all of it.
type statement struct {
	findings []profile.Biomarker
	// reason is that of the first item that is no finding, or "".
	reason notation.NonAlterationReason
	// qualifiers holds what the text states beyond findings, such as "cps under 10".
	qualifiers []string
}

func (s statement) isEmpty() bool { return len(s.findings) == 0 && s.reason == "" }

func (s statement) hasAlteration() bool {
	return slices.ContainsFunc(s.findings, profile.Biomarker.IsAlteration)
}

// parseStatement passes text to the profile grammar. gene is "" unless a field of its own names the gene.
func (c *Collector) parseStatement(gene, text string) statement {
	return c.statements.getValue([2]string{gene, text}, func() (parsed statement) {
		terms, joined := c.mapping.Definition.Vocabulary, strings.TrimSpace(gene+" "+text)
		c.mapping.AliasRecorder.RecordText(joined)
		if gene != "" {
			biomarker, err := notation.NormalizeBiomarker(terms, gene, text)
			if err == nil {
				return statement{findings: []profile.Biomarker{biomarker}}
			}
			if other, isUnderstood := errors.AsType[*notation.NonAlteration](err); isUnderstood {
				return statement{reason: other.Reason}
			}
		}
		items := notation.ParseFindings(terms, joined, nil)
		if len(items.Errors) > 0 {
			return statement{}
		}
		parsed.findings, parsed.qualifiers = slices.Clip(items.Findings), notation.ListFindingQualifiers(terms, joined)
		if len(items.NonAlterations) > 0 {
			parsed.reason = items.NonAlterations[0].Reason
		}
		return parsed
	})
}

type diagnosisTranslation struct {
	notation.Diagnosis
	err error
}

// resolveDiagnosis returns the entry of [diagnoses], or else the most specific type that a name or the ICD codes state.
func (c *Collector) resolveDiagnosis(diagnosis storedTerm) diagnosisTranslation {
	return c.diagnoses.getValue(diagnosis, func() (resolved diagnosisTranslation) {
		term := diagnosis.toTerm()
		resolved.Diagnosis, resolved.err = c.mapping.ParseDiagnosis(term)
		if _, isMapped := mapping.Lookup(c.mapping.Diagnoses, term); isMapped {
			return resolved
		}
		terms := c.mapping.Definition.Vocabulary
		for _, name := range term.Names {
			if resolved.err != nil { // ParseDiagnosis has rejected every name.
				break
			}
			stated, err := notation.ParseDiagnosis(terms, name)
			if err == nil && slices.Contains(terms.Lineage(stated.CancerType), resolved.CancerType) {
				resolved.CancerType = stated.CancerType
			}
		}
		return c.applyCodedType(resolved, diagnosis.coded, term)
	})
}

// isDiagnosisName reports whether the vocabulary or [diagnoses] translates the whole of name.
func (c *Collector) isDiagnosisName(name string) bool {
	return c.resolveDiagnosis(newStoredTerm(mapping.NewTerm(name))).err == nil
}
