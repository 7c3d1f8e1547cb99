package mapping

// Values of [routes].
const (
	RouteSystemic = "systemic"
	RouteOral     = "oral"
	RouteLocal    = "local"
)

var routesByWord = map[string]string{
	"oral": RouteOral, "po": RouteOral,
	"intravenous": RouteSystemic, "iv": RouteSystemic, "subcutaneous": RouteSystemic, "sc": RouteSystemic,
	"intramuscular": RouteSystemic, "im": RouteSystemic, "systemic": RouteSystemic,
	"topical": RouteLocal, "cutaneous": RouteLocal, "intravesical": RouteLocal, "ophthalmic": RouteLocal,
	"intravitreal": RouteLocal, "local": RouteLocal,
}

// ResolveRoute returns the value of [routes] for the cell of a table, "" for a missing value, or a *review.Item.
func (m *Mapping) ResolveRoute(text string) (string, error) {
	// A spreadsheet removes the leading zero of a code such as 02.
	if route, isMapped := m.LookupEntry(Routes, Term{Names: []string{text, "0" + text}}); isMapped {
		return route, nil
	}
	if route, isKnown := routesByWord[Fold(text)]; isKnown || IsMissingValue(text) {
		return route, nil
	}
	return "", Routes.NewItem(NewTerm(text))
}
