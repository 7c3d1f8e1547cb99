package cohort

import (
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/drug"
	"tolvera.example/oncopool/internal/method/regimen"
)

// The therapy id of a regimen is the id of its list, and then the id of its name in that list.
const (
	regimenIDBitCount = 8
	regimenIDLimit    = 1 << regimenIDBitCount
	// firstListID keeps these therapy ids above those of the classes, whose list id is 0.
	firstListID = therapyIDLimit / regimenIDLimit
	listIDLimit = 1 << (16 - regimenIDBitCount)
)

// RegimenList is a regimen.List in the terms of a Table. The fields are exported for encoding/gob.
type RegimenList struct {
	Name string
	// RegimenNames maps the low bits of a therapy id to a name. The next generation continues it, so ids stay comparable.
	RegimenNames []string
	// TherapyIDs follows the list's rows. It is empty for a list that the generation does not use.
	TherapyIDs []uint16
	// NamedRegimens is indexed by the values of Table.CriterionTargets.
	NamedRegimens []targetMasks
}

// GetListID returns an index into Table.RegimenLists, or 0 for a row at class level.
func (r *Row) GetListID() uint8 {
	if r.therapyID < therapyIDLimit {
		return 0
	}
	return uint8(r.therapyID >> regimenIDBitCount)
}

// ListTherapyIDs returns the therapy id of each element of the arrays of a packet under listID.
func (t *Table) ListTherapyIDs(listID uint8) []uint16 {
	if listID == 0 {
		return t.TherapyIDs
	}
	return t.RegimenLists[listID].TherapyIDs
}

// resolvedList is what a builder needs of one list.
type resolvedList struct {
	// rowIndexes follows Source.Regimens.
	rowIndexes []uint8
	// nameHashes and ruleIndexes follow the list's rows. A rule index refers to builder.targetRules.
	nameHashes  []uint64
	ruleIndexes [][]int
}

// assignID returns the index of name in names, from firstID on, and adds name if it is absent.
// If names has idLimit elements, name replaces one that isCurrent rejects, which must exist.
func assignID(names *[]string, name string, firstID, idLimit int, isCurrent func(string) bool) int {
	if index := slices.Index((*names)[firstID:], name); index >= 0 {
		return firstID + index
	}
	if len(*names) < idLimit {
		*names = append(*names, name)
		return len(*names) - 1
	}
	id := firstID + slices.IndexFunc((*names)[firstID:], func(listed string) bool { return !isCurrent(listed) })
	(*names)[id] = name
	return id
}

// resolveRegimenLists sets the list of each cancer type of the table. It follows resolveCancerTypes.
func (b *builder) resolveRegimenLists(definition *definition.Definition, previous *Table) {
	t := b.table
	t.RegimenLists = make([]RegimenList, listIDLimit)
	listNames := make([]string, max(len(previous.RegimenLists), firstListID))
	for id, list := range previous.RegimenLists {
		t.RegimenLists[id], listNames[id] = RegimenList{Name: list.Name, RegimenNames: slices.Clone(list.RegimenNames)}, list.Name
	}
	isCurrent := func(name string) bool {
		return slices.ContainsFunc(definition.GetRegimenLists().All, func(list *regimen.List) bool { return list.Name == name })
	}
	if slices.ContainsFunc(b.source.Regimens, func(r treatment) bool { return len(r.Regimen) > 0 }) {
		for _, lineage := range t.Lineages {
			list := t.findRegimenList(definition, lineage)
			id := assignID(&listNames, list.Name, firstListID, listIDLimit, isCurrent)
			t.CancerTypeLists = append(t.CancerTypeLists, uint8(id))
			if t.RegimenLists[id].TherapyIDs == nil {
				b.resolveRegimenList(id, list)
			}
		}
	}
	t.RegimenLists = t.RegimenLists[:len(listNames)]
}

func (t *Table) findRegimenList(definition *definition.Definition, lineage []uint16) *regimen.List {
	codes := make([]string, len(lineage))
	for index, cancerType := range lineage {
		codes[index] = t.CancerTypes[cancerType]
	}
	return definition.GetRegimenLists().FindList(codes)
}

func (b *builder) resolveRegimenList(listID int, list *regimen.List) {
	stored, resolved := &b.table.RegimenLists[listID], &b.lists[listID]
	stored.Name = list.Name
	isCurrent := map[string]bool{}
	for _, row := range list.Rows {
		isCurrent[row.Name] = true
	}
	for _, row := range list.Rows {
		id := assignID(&stored.RegimenNames, row.Name, 0, regimenIDLimit, func(name string) bool { return isCurrent[name] })
		stored.TherapyIDs = append(stored.TherapyIDs, uint16(listID<<regimenIDBitCount|id))
		resolved.nameHashes = append(resolved.nameHashes, xxhash.Sum64String(list.Name+"\n"+row.Name))
		resolved.ruleIndexes = append(resolved.ruleIndexes, b.targetRules.addRules(row))
	}
	for _, r := range b.source.Regimens {
		resolved.rowIndexes = append(resolved.rowIndexes, uint8(FindRegimenRow(list, r.Regimen)))
	}
}

// FindRegimenRow returns the index in list.Rows of the row for a course whose Course.Regimen is drugNames.
func FindRegimenRow(list *regimen.List, drugNames []string) int {
	var given []drug.Drug
	for _, name := range drugNames {
		listed := drug.FindListedDrugs(name)
		if len(listed) == 0 {
			return list.GetOtherIndex()
		}
		given = append(given, listed...)
	}
	return list.FindRow(given)
}

// listCountingLists returns, for each cancer type, the ids of the lists of the profiles that match it.
func (t *Table) listCountingLists() [][]uint8 {
	listIDs := make([][]uint8, len(t.CancerTypes))
	for cancerType := range t.CancerTypeLists {
		for _, ancestor := range t.Lineages[cancerType] {
			if id := t.CancerTypeLists[ancestor]; !slices.Contains(listIDs[cancerType], id) {
				listIDs[cancerType] = append(listIDs[cancerType], id)
			}
		}
	}
	return listIDs
}
