package answer

import (
	"fmt"

	"tolvera.example/oncopool/internal/method/document"
	"tolvera.example/oncopool/internal/method/suggestion"
	"tolvera.example/oncopool/internal/method/version1"
	"tolvera.example/oncopool/internal/method/version2"
	"tolvera.example/oncopool/internal/method/version3"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A method version identifies the operations, the constants and the document layout.
const (
	MethodVersion2 = version2.MethodVersion
	MethodVersion3 = version3.MethodVersion
	MethodVersion4 = suggestion.MethodVersion4
	MethodVersion5 = suggestion.MethodVersion5
	// MethodVersion is the newest one.
	MethodVersion = MethodVersion5
)

// GetMethodVersion returns the newest method version that every node of a network with networkVersion can read.
func GetMethodVersion(networkVersion int) int {
	if networkVersion < 5 {
		return MethodVersion4
	}
	return MethodVersion
}

// method is what every method version provides for as long as its answers are saved.
// Neither operation reads a vocabulary or a clinical rule.
type method interface {
	// ReadDecision returns the stored decision, without recomputing it. It is a document.DecisionReader.
	ReadDecision(reader *varint.Reader, q *document.Query) (document.Renderer, error)
	// Recompute decides on q, with the results of the clinical rules that packetsJSON records.
	Recompute(q *document.Query, packetsJSON []byte) (document.Renderer, error)
}

var methodsByVersion = map[int]method{
	version1.MethodVersion:    version1.Method{},
	version2.MethodVersion:    version2.Method{},
	version3.MethodVersion:    version3.Method{},
	suggestion.MethodVersion4: suggestion.Method{},
	suggestion.MethodVersion5: suggestion.Method{},
}

func findMethod(version int) (method, error) {
	if found, isKnown := methodsByVersion[version]; isKnown {
		return found, nil
	}
	return nil, fmt.Errorf("method_version %d is unknown to this release", version)
}
