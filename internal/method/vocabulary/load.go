package vocabulary

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/csv"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"

	"tolvera.example/oncopool/internal/method/profile"
)

var (
	//go:embed cancer_types.txt
	builtinCancerTypes string // OncoTree 2025-10-03 (CC BY 4.0): one "CODE=RETIRED_CODE name" per line, indented by one space per level
	//go:embed genes.txt
	builtinGenes string // words of the form SYMBOL or SYMBOL=ALIAS=ALIAS
)

// BuiltinVocabulary returns the whole OncoTree and the common cancer genes.
func BuiltinVocabulary() *Vocabulary { return builtinVocabulary() }

var builtinVocabulary = sync.OnceValue(func() *Vocabulary {
	return newVocabulary(parseBuiltinCancerTypes(), nil)
})

// LoadVocabulary returns the built-in vocabulary with its cancer types replaced
// by oncoTreeJSON (OncoTree's nested format) and its genes extended by aliasCSV
// (columns symbol and aliases, the latter joined by "|"). Either may be nil.
func LoadVocabulary(oncoTreeJSON, aliasCSV io.Reader) (*Vocabulary, error) {
	cancerTypes := BuiltinVocabulary().CancerTypes
	var aliases map[string][]string
	var err error
	if oncoTreeJSON != nil {
		if cancerTypes, err = parseOncoTree(oncoTreeJSON); err != nil {
			return nil, fmt.Errorf("OncoTree table: %w", err)
		}
	}
	if aliasCSV != nil {
		if aliases, err = ParseAliasTable(aliasCSV); err != nil {
			return nil, fmt.Errorf("gene alias table: %w", err)
		}
	}
	return newVocabulary(cancerTypes, aliases), nil
}

// newVocabulary builds the lookup tables. A spelling of higher priority
// overwrites one of lower priority, so an alias never shadows a symbol or a code.
func newVocabulary(cancerTypes map[string]cancerType, aliasesBySymbol map[string][]string) *Vocabulary {
	v := &Vocabulary{CancerTypes: cancerTypes, GeneSpellings: map[string]string{}, FoldedGeneSpellings: map[string]string{}, AmbiguousAliases: maps.Clone(ambiguousGeneNames)}
	v.getFingerprints, v.nameCache = sync.OnceValue(v.computeFingerprints), &cancerNameCache{}
	v.getParentTypes, v.getNamesDigest = sync.OnceValue(v.findParentTypes), sync.OnceValue(v.computeNamesDigest)
	symbols := slices.Sorted(maps.Keys(aliasesBySymbol))
	symbolsByAlias := map[string][]string{}
	for _, symbol := range symbols {
		for _, alias := range aliasesBySymbol[symbol] {
			symbolsByAlias[alias] = slices.Compact(append(symbolsByAlias[alias], symbol))
		}
	}
	for alias, aliasSymbols := range symbolsByAlias {
		if len(aliasSymbols) == 1 {
			v.GeneSpellings[alias] = aliasSymbols[0]
		} else {
			v.AmbiguousAliases[alias] = aliasSymbols
		}
	}
	for word := range strings.FieldsSeq(builtinGenes) {
		spellings := strings.Split(word, "=")
		symbols = append(symbols, spellings[0])
		for _, alias := range spellings[1:] {
			v.GeneSpellings[alias] = spellings[0]
		}
	}
	for _, symbol := range slices.AppendSeq(slices.AppendSeq(symbols, maps.Keys(profile.MarkerVariants)), maps.Keys(profile.GeneFamilies)) {
		v.GeneSpellings[symbol] = symbol
	}
	for _, spelling := range slices.Sorted(maps.Keys(v.GeneSpellings)) {
		// Without its hyphen, a spelling can be another gene: TTF-1 is NKX2-1, and TTF1 is not.
		folded, symbol := strings.ReplaceAll(strings.ReplaceAll(spelling, "-", ""), "/", ""), v.GeneSpellings[spelling]
		if other := v.FindGene(folded); other == symbol || other == "" && v.AmbiguousAliases[folded] == nil {
			v.FoldedGeneSpellings[folded] = symbol
		}
	}
	return v
}

func parseBuiltinCancerTypes() map[string]cancerType {
	cancerTypes := map[string]cancerType{}
	var lineage []string
	for line := range strings.Lines(builtinCancerTypes) {
		depth := len(line) - len(strings.TrimLeft(line, " "))
		word, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		codes := strings.Split(word, "=")
		code := codes[0]
		lineage = slices.Concat([]string{code}, lineage[len(lineage)-depth:])
		cancerTypes[code] = cancerType{name, slices.Clip(lineage), codes[1:]}
	}
	return cancerTypes
}

type oncoTreeNode struct {
	Name     string                  `json:"name"`
	Children map[string]oncoTreeNode `json:"children"`
	// These list the node's earlier codes, and those of the removed nodes that it replaces.
	History     []string `json:"history"`
	Precursors  []string `json:"precursors"`
	Revocations []string `json:"revocations"`
}

func parseOncoTree(reader io.Reader) (map[string]cancerType, error) {
	var roots map[string]oncoTreeNode
	if err := json.NewDecoder(reader).Decode(&roots); err != nil {
		return nil, fmt.Errorf("expected the nested JSON format: %w", err)
	}
	tissues := roots["TISSUE"].Children
	if len(tissues) == 0 {
		return nil, errors.New("expected a root named TISSUE that has children")
	}
	cancerTypes := map[string]cancerType{}
	if err := addOncoTreeNodes(cancerTypes, tissues, nil); err != nil {
		return nil, err
	}
	resolveRetiredCodes(cancerTypes)
	return cancerTypes, nil
}

// resolveRetiredCodes retires each absent built-in code to the type with its name, and keeps only the retired codes that have one successor.
func resolveRetiredCodes(cancerTypes map[string]cancerType) {
	codesByName, successors := map[string][]string{}, map[string][]string{}
	for code, entry := range cancerTypes {
		codesByName[entry.Name] = append(codesByName[entry.Name], code)
		for _, retired := range entry.RetiredCodes {
			successors[retired] = slices.Compact(append(successors[retired], code))
		}
		entry.RetiredCodes = nil
		cancerTypes[code] = entry
	}
	for code, entry := range BuiltinVocabulary().CancerTypes {
		if successors[code] == nil {
			successors[code] = codesByName[entry.Name]
		}
	}
	for _, retired := range slices.Sorted(maps.Keys(successors)) {
		if _, isCurrent := cancerTypes[retired]; !isCurrent && len(successors[retired]) == 1 {
			entry := cancerTypes[successors[retired][0]]
			entry.RetiredCodes = append(entry.RetiredCodes, retired)
			cancerTypes[successors[retired][0]] = entry
		}
	}
}

// maxOncoTreeDepth bounds the length of a lineage. The published tree has 6 levels.
const maxOncoTreeDepth = 16

func addOncoTreeNodes(cancerTypes map[string]cancerType, nodes map[string]oncoTreeNode, ancestors []string) error {
	for code, node := range nodes {
		code = strings.ToUpper(code)
		if _, exists := cancerTypes[code]; exists || code == "" || strings.ContainsAny(code, "|;") {
			return fmt.Errorf("code %s is repeated or malformed", profile.QuoteTerm(code))
		}
		if len(ancestors) == maxOncoTreeDepth {
			return fmt.Errorf("code %s is nested deeper than %d levels", profile.QuoteTerm(code), maxOncoTreeDepth)
		}
		lineage := slices.Clip(slices.Concat([]string{code}, ancestors))
		retiredCodes := slices.Concat(BuiltinVocabulary().CancerTypes[code].RetiredCodes, node.History, node.Precursors, node.Revocations)
		for index, retired := range retiredCodes {
			retiredCodes[index] = strings.ToUpper(retired)
		}
		cancerTypes[code] = cancerType{node.Name, lineage, retiredCodes}
		if err := addOncoTreeNodes(cancerTypes, node.Children, lineage); err != nil {
			return err
		}
	}
	return nil
}

// ParseAliasTable reads a CSV file with the columns symbol and aliases.
func ParseAliasTable(reader io.Reader) (map[string][]string, error) {
	data, err := io.ReadAll(reader)
	if err != nil {
		return nil, err
	}
	text := strings.NewReplacer("\ufeff", "", "\r\n", "\n", "\r", "\n").Replace(string(data))
	var syntaxError error
	for _, separator := range ",;\t" {
		table := csv.NewReader(strings.NewReader(text))
		table.Comma, table.FieldsPerRecord = separator, -1
		rows, err := table.ReadAll()
		syntaxError = cmp.Or(syntaxError, err)
		for headerIndex, header := range rows {
			findColumn := func(name string) int {
				return slices.IndexFunc(header, func(field string) bool { return strings.EqualFold(strings.TrimSpace(field), name) })
			}
			if symbolColumn, aliasColumn := findColumn("symbol"), findColumn("aliases"); symbolColumn >= 0 && aliasColumn >= 0 {
				return parseAliasRows(rows, headerIndex, symbolColumn, aliasColumn)
			}
		}
	}
	return nil, errors.Join(errors.New("expected CSV with the columns symbol and aliases"), syntaxError)
}

func parseAliasRows(rows [][]string, headerIndex, symbolColumn, aliasColumn int) (map[string][]string, error) {
	aliasesBySymbol := map[string][]string{}
	for index, row := range rows {
		if index <= headerIndex || strings.TrimSpace(strings.Join(row, "")) == "" {
			continue
		}
		if len(row) != len(rows[headerIndex]) {
			return nil, fmt.Errorf("row %d: field count is %d, but the header has %d", index+1, len(row), len(rows[headerIndex]))
		}
		symbol := strings.ToUpper(strings.TrimSpace(row[symbolColumn]))
		if !IsWellFormedSymbol(symbol) {
			return nil, fmt.Errorf("row %d: malformed symbol %s", index+1, profile.QuoteTerm(symbol))
		}
		aliases := aliasesBySymbol[symbol]
		for alias := range strings.SplitSeq(strings.ToUpper(row[aliasColumn]), "|") {
			alias = strings.TrimSpace(alias)
			if alias != "" {
				aliases = append(aliases, alias)
			}
		}
		aliasesBySymbol[symbol] = aliases
	}
	return aliasesBySymbol, nil
}

// NewSymbolSuffix turns a symbol into an alias that no text can spell.
const NewSymbolSuffix = "#"

// MarkNewSymbols returns the alias table aliasCSV with a placeholder alias for each symbol that is not built in and has no alias.
// Digests and summaries cover only aliases, so a node of any release then sees that the symbol changes how findings are read.
// A table without such a symbol is returned unchanged.
func MarkNewSymbols(aliasCSV []byte) ([]byte, error) {
	aliasesBySymbol, err := ParseAliasTable(bytes.NewReader(aliasCSV))
	if err != nil {
		return nil, err
	}
	aliasedGenes := newVocabulary(nil, aliasesBySymbol).getFingerprints().genes
	rows, hasNewSymbol := [][]string{{"symbol", "aliases"}}, false
	for _, symbol := range slices.Sorted(maps.Keys(aliasesBySymbol)) {
		aliases := aliasesBySymbol[symbol]
		if _, hasAlias := aliasedGenes[symbol]; !hasAlias && !isBuiltinSymbol(symbol) {
			aliases, hasNewSymbol = append(aliases, symbol+NewSymbolSuffix), true
		}
		rows = append(rows, []string{symbol, strings.Join(aliases, "|")})
	}
	if !hasNewSymbol {
		return aliasCSV, nil
	}
	var marked bytes.Buffer
	err = csv.NewWriter(&marked).WriteAll(rows)
	return marked.Bytes(), err
}

func isBuiltinSymbol(symbol string) bool { return BuiltinVocabulary().FindGene(symbol) == symbol }
