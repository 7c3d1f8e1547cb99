package definition

import (
	"slices"
	"sync"

	lru "github.com/hashicorp/golang-lru/v2"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/regimen"
)

// GetRegimenLists returns the network's own lists, or else the built-in ones.
func (d *Definition) GetRegimenLists() *regimen.Lists {
	if d.OwnRegimens != nil {
		return d.OwnRegimens
	}
	return regimen.LoadBuiltin()
}

// FindRegimenList returns the list for a profile that matches cancerType, which can be empty.
func (d *Definition) FindRegimenList(cancerType string) *regimen.List {
	return d.GetRegimenLists().FindList(d.Vocabulary.Lineage(cancerType))
}

// OmitsClass implements eligibility.RegimenLists.
func (d *Definition) OmitsClass(cancerType, class string) bool {
	list := d.FindRegimenList(cancerType)
	return len(list.CancerTypes) > 0 && !list.HasClass(class)
}

// ListRegimens implements eligibility.RegimenLists.
func (d *Definition) ListRegimens(cancerType string) []eligibility.Therapy {
	list := d.FindRegimenList(cancerType)
	return list.Rows[:list.GetOtherIndex()]
}

// bindRegimenLists lets the clinical rules of d.Therapies read the lists of d, and returns d.
func (d *Definition) bindRegimenLists() *Definition {
	for index := range d.Therapies {
		d.Therapies[index].RegimenLists = d
	}
	ratings, _ := lru.New[ratingKey, findingRating](maxRatingCount) // it fails only for a size below 1
	d.cache = &resultCache{owner: d, ratings: ratings}
	return d
}

// ListRows returns the therapies that the packets for the canonical profile p count. The caller must not modify them.
func (d *Definition) ListRows(p profile.Profile) []eligibility.Therapy {
	if p.IsRegimenLevel() {
		return d.FindRegimenList(p.CancerType).Rows
	}
	return d.Therapies
}

// resultCache holds results that depend only on the definition.
type resultCache struct {
	// owner tells a copy of the definition, whose fields can differ, that the cache is not its own.
	owner *Definition
	// rowsByList maps a *regimen.List to the result of ListAssessedRows. The queries of one list thus get the same
	// slice, by which answer.RuleCache recognizes the rows.
	rowsByList sync.Map
	ratings    *lru.Cache[ratingKey, findingRating]
}

// ListAssessedRows is ListRows with what the clinical rules need of the network.
func (d *Definition) ListAssessedRows(p profile.Profile) []eligibility.Therapy {
	if !p.IsRegimenLevel() {
		return d.Therapies
	}
	list, cache := d.FindRegimenList(p.CancerType), d.cache
	if cache == nil || cache.owner != d {
		return d.bindRows(list)
	}
	rows, isCached := cache.rowsByList.Load(list)
	if !isCached {
		rows, _ = cache.rowsByList.LoadOrStore(list, d.bindRows(list))
	}
	return rows.([]eligibility.Therapy)
}

func (d *Definition) bindRows(list *regimen.List) []eligibility.Therapy {
	rows := slices.Clone(list.Rows)
	for index := range rows {
		rows[index].Vocabulary, rows[index].NetworkTherapies, rows[index].RegimenLists = d.Vocabulary, d.Therapies, d
		rows[index].FilesDigest = d.Therapies[0].FilesDigest
	}
	return rows
}

// withRowsOf returns the definition that rates the findings of p. At regimen level, a finding can select a row that no class
// of the network covers, as a RET fusion does. The result only rates findings: its therapies are no rows of a packet.
func (d *Definition) withRowsOf(p profile.Profile) *Definition {
	if !p.IsRegimenLevel() {
		return d
	}
	return &Definition{Vocabulary: d.Vocabulary, Therapies: slices.Concat(d.Therapies, d.ListAssessedRows(p))}
}
