package mcode

import (
	"cmp"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
	"time"
	"unique"

	"tolvera.example/oncopool/internal/ingest/timeline"
)

// record is what a Collector keeps of a resource until the end of the export, when references
// can be resolved. The parts that repeat across resources are interned.
type record struct {
	key     string // "Type/id"
	version version
	// issueTime is Observation.issued in Unix seconds, or 0.
	issueTime  int64
	references unique.Handle[references]
	dates      unique.Handle[dates]
	content    unique.Handle[content]
}

// references holds the unresolved references of a resource.
type references struct {
	subject, medication, specimen string
	// links holds the MedicationRequest and the partOf of a medication, or is empty if it has neither.
	links stringList
	// focus holds the focus of an Observation, the reasons of a medication, or the variants that an implication classifies.
	focus stringList
}

func newLinks(order, parent string) stringList {
	if order == "" && parent == "" {
		return ""
	}
	return newStringList([]string{order, parent})
}

func (r references) getOrder() string {
	order, _, _ := strings.Cut(string(r.links), itemTerminator)
	return order
}

func (r references) getParent() string {
	_, parent, _ := strings.Cut(string(r.links), itemTerminator)
	return strings.TrimSuffix(parent, itemTerminator)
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

func (r *record) getType() string {
	resourceType, _, _ := strings.Cut(r.key, "/")
	return resourceType
}

func (r *record) hasType(resourceType string) bool { return r.getType() == resourceType }

func (r *record) concernsCancer() bool { return r.content.Value().concernsCancer(r.getType()) }

// version orders the copies of one resource. A part that the resource does not state is zero.
type version struct {
	// updateTime is meta.lastUpdated in Unix microseconds.
	updateTime int64
	// number is meta.versionId, if that is an integer.
	number uint32
	// serverHash identifies the server's base URL in the fullUrl.
	serverHash uint32
}

func readVersion(item *resource, fullURL string) (read version) {
	if updateTime, err := time.Parse(time.RFC3339, cmp.Or(item.Meta.LastUpdated, "1970-01-01T00:00:00Z")); err == nil {
		read.updateTime = updateTime.UnixMicro()
	}
	if number, err := strconv.ParseUint(cmp.Or(item.Meta.VersionID, "0"), 10, 32); err == nil {
		read.number = uint32(number)
	}
	if baseURL, _, isREST := strings.Cut(fullURL, "/"+item.ResourceType+"/"); isREST {
		read.serverHash = crc32.ChecksumIEEE([]byte(baseURL))
	}
	return read
}

// compare returns a positive number if v is newer than other, a negative one if it is older, and 0 if they have no order.
func (v version) compare(other version) int {
	switch {
	case areKnownToDiffer(v.serverHash, other.serverHash):
		return 0
	case v.number != 0 && other.number != 0:
		return cmp.Compare(v.number, other.number)
	}
	return cmp.Compare(v.updateTime, other.updateTime)
}

// newRecord returns nil for a resource that no chart uses. It is safe for concurrent use. The key of a resource without an id or fullUrl ends with the slash.
func (c *Collector) newRecord(item *resource, parent bundleContext, stated *account) (*record, error) {
	read, isUsed := c.readContent(item, parent.isTestData, stated)
	if !isUsed {
		return nil, nil
	}
	targets := slices.Concat(item.Focus, c.inheritFromContainedOrders(item, &read))
	if read.kind == kindImplication {
		targets = item.DerivedFrom
	}
	var focus []string
	for _, target := range targets {
		focus = append(focus, target.Reference)
	}
	itemDates, issueTime := item.readDates(), int64(0)
	if issued, err := time.Parse(time.RFC3339, item.Issued); err == nil {
		issueTime = issued.Unix()
	} else if day := timeline.ParseISODay(item.Issued); day.IsKnown {
		issueTime = day.GetFirstTime().Unix()
	}
	if !read.concernsCancer(item.ResourceType) {
		itemDates = dates{}
	}
	err := truncateDates(&itemDates.start, &itemDates.end, &itemDates.recorded)
	return &record{
		key: item.ResourceType + "/" + cmp.Or(item.ID, parent.fullURL), version: readVersion(item, parent.fullURL), issueTime: issueTime,
		references: unique.Make(references{
			subject: item.Subject.Reference, medication: item.MedicationReference.Reference,
			specimen: item.Specimen.Reference, links: newLinks(item.findOrderReference(), item.findParentReference()),
			focus: newStringList(focus),
		}),
		dates:   unique.Make(itemDates),
		content: unique.Make(read),
	}, err
}
