package mapping

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2/unstable"
)

// isTermTable reports whether the table with that name can have a key for each of a hospital's terms.
func isTermTable(name string) bool {
	name = strings.ToLower(name)
	return slices.Contains([]string{"drugs", "diagnoses", "outcomes", "settings", "genes", "patients"}, name) ||
		slices.ContainsFunc(textTables, func(table *Table) bool { return table.Name == name })
}

// scannedFile is a mapping file after one pass over its syntax. Table names are in lower case.
type scannedFile struct {
	// tables holds the string entries of every table.
	tables map[string]map[string]string
	// bodyOffsets holds the offset of the line after each table's header.
	bodyOffsets map[string]int
}

// scanFile also returns text with spaces in place of the term tables.
// The decoder of go-toml compares each key with all earlier ones, so it gets only the rest, with unchanged line numbers.
func scanFile(text []byte) (_ scannedFile, rest []byte, err error) {
	tables, bodyOffsets, rest := map[string]map[string]string{}, map[string]int{}, bytes.Clone(text)
	var parser unstable.Parser
	var tablePath []string
	addEntry := func(path []string, value *unstable.Node) bool {
		if len(path) != 2 || value.Kind != unstable.String {
			return false
		}
		name := strings.ToLower(path[0])
		if _, isRepeated := tables[name][path[1]]; isRepeated && err == nil {
			err = fmt.Errorf("line %d: [%s] has the key %.128q twice", parser.Shape(value.Raw).Start.Line, name, path[1])
		} else if tables[name] == nil {
			tables[name] = map[string]string{}
		}
		tables[name][path[1]] = string(value.Data)
		return true
	}
	eraseRange := func(start, end int) {
		for offset := start; offset < end; offset++ {
			if rest[offset] != '\n' {
				rest[offset] = ' '
			}
		}
	}
	for parser.Reset(text); parser.NextExpression(); { // The decoder reports a syntax error.
		expression := parser.Expression()
		if expression.Kind != unstable.KeyValue {
			tablePath = appendKey(nil, expression)
			key := expression.Child().Raw
			bodyOffsets[strings.ToLower(strings.Join(tablePath, "."))] = int(key.Offset) + bytes.IndexByte(text[key.Offset:], '\n') + 1
			if expression.Kind == unstable.Table && len(tablePath) == 1 && isTermTable(tablePath[0]) {
				eraseRange(bytes.LastIndexByte(text[:key.Offset], '['), int(key.Offset)+bytes.IndexByte(text[key.Offset:], ']')+1)
			}
			continue
		}
		path, value := appendKey(slices.Clip(tablePath), expression), expression.Value()
		isExtracted := addEntry(path, value)
		if value.Kind == unstable.InlineTable && len(path) == 1 {
			for entries := value.Children(); entries.Next(); {
				isExtracted = addEntry(appendKey(slices.Clip(path), entries.Node()), entries.Node().Value())
				if !isExtracted {
					break
				}
			}
		}
		if isExtracted && isTermTable(path[0]) {
			eraseRange(int(expression.Raw.Offset), int(expression.Raw.Offset+expression.Raw.Length))
		} else if isTermTable(path[0]) && err == nil && (len(path) > 1 || value.Kind != unstable.InlineTable || value.Child() != nil) {
			err = fmt.Errorf("line %d: the value of %.128q must be a string", parser.Shape(expression.Raw).Start.Line, strings.Join(path, "."))
		}
	}
	return scannedFile{tables, bodyOffsets}, rest, err
}

func appendKey(path []string, expression *unstable.Node) []string {
	for parts := expression.Key(); parts.Next(); {
		path = append(path, string(parts.Node().Data))
	}
	return path
}
