package mcode

import (
	"cmp"
	"slices"
	"strings"
	"time"
	"unique"
)

// record is what a Collector keeps of a resource until the end of the export, when references
// can be resolved. The parts that repeat across resources are interned.
type record struct {
	key string // "Type/id"
	// updateTime is meta.lastUpdated in Unix microseconds.
	updateTime int64
	references unique.Handle[references]
	dates      unique.Handle[period]
	content    unique.Handle[content]
}

// references holds the unresolved references of a resource.
type references struct {
	subject, medication string
	focus               stringList
}

// stringList is a comparable list. Each item is followed by itemTerminator.
type stringList string

// itemTerminator is invalid UTF-8, which JSON decoding never produces.
const itemTerminator = "\xff"

func newStringList(items []string) stringList {
	if len(items) == 0 {
		return ""
	}
	return stringList(strings.Join(items, itemTerminator) + itemTerminator)
}

func (l stringList) listItems() []string {
	if l == "" {
		return nil
	}
	return strings.Split(string(l[:len(l)-len(itemTerminator)]), itemTerminator)
}

func (r *record) hasType(resourceType string) bool {
	prefix, _, _ := strings.Cut(r.key, "/")
	return prefix == resourceType
}

// newRecord is safe for concurrent use. The key of a resource without an id or fullURL ends with the slash.
func (c *Collector) newRecord(item *resource, fullURL string) *record {
	var focus []string
	for _, target := range slices.Concat(item.Focus, item.ReasonReference) {
		focus = append(focus, target.Reference)
	}
	var updateTime time.Time // zero if it is absent or invalid
	if item.Meta.LastUpdated != "" {
		updateTime, _ = time.Parse(time.RFC3339, item.Meta.LastUpdated)
	}
	return &record{
		key: item.ResourceType + "/" + cmp.Or(item.ID, fullURL), updateTime: updateTime.UnixMicro(),
		references: unique.Make(references{item.Subject.Reference, item.MedicationReference.Reference, newStringList(focus)}),
		dates:      unique.Make(period{item.getDate(), truncateToDate(item.EffectivePeriod.End)}),
		content:    unique.Make(c.readContent(item)),
	}
}
