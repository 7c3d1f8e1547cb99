package frozen

import (
	"fmt"

	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/suggestion"
	"tolvera.example/oncopool/internal/method/frozen/internal/version1"
	"tolvera.example/oncopool/internal/method/frozen/internal/version2"
	"tolvera.example/oncopool/internal/method/frozen/internal/version3"
	"tolvera.example/oncopool/internal/platform/varint"
)

// method is what every frozen method version provides for as long as its answers are saved.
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
