package document

import (
	"encoding/binary"
	"maps"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

const siteEntryPrefix = `{"site":`

// SiteTable holds the parts of the documents and of the stored record that depend only on the
// sites' names, regions and import times. It is immutable, so the queries of one roster share it.
type SiteTable struct {
	// regions holds the distinct regions, sorted.
	regions []string
	rows    []siteRow
	// text holds each site's entry in the packets document, up to the value of its state.
	text []byte
	// encoded is the table's part of a stored record.
	encoded []byte
}

// siteRow has offsets into SiteTable.text.
type siteRow struct{ start, nameEnd, end, regionIndex int32 }

// NewSiteTable returns the table of sites. It ignores their replies.
func NewSiteTable(sites []evidence.SiteResult) *SiteTable {
	const typicalTextBytes, typicalEncodedBytes = 80, 20
	indexByRegion := map[string]int{}
	for index := range sites {
		indexByRegion[sites[index].Region] = 0
	}
	regions := slices.Sorted(maps.Keys(indexByRegion))
	for index, region := range regions {
		indexByRegion[region] = index
	}
	rows, text := make([]siteRow, len(sites)), make([]byte, 0, typicalTextBytes*len(sites))
	encoded := varint.AppendCount(AppendList(make([]byte, 0, typicalEncodedBytes*len(sites)), regions, varint.AppendBytes), len(sites))
	for index := range sites {
		site, row := &sites[index], &rows[index]
		row.start, row.regionIndex = int32(len(text)), int32(indexByRegion[site.Region])
		text = AppendString(append(text, siteEntryPrefix...), site.Name)
		row.nameEnd = int32(len(text))
		text = AppendString(append(text, `,"region":`...), site.Region)
		text = append(AppendInt(append(text, `,"imported_at":`...), site.ImportedAt), `,"state":`...)
		row.end = int32(len(text))
		encoded = binary.AppendVarint(varint.AppendCount(varint.AppendBytes(encoded, site.Name), int(row.regionIndex)), site.ImportedAt)
	}
	return &SiteTable{regions: regions, rows: rows, text: text, encoded: encoded}
}

// getQuotedName returns the site's name as a JSON string.
func (t *SiteTable) getQuotedName(siteIndex int) []byte {
	return t.getObjectStart(siteIndex)[len(siteEntryPrefix):]
}

// getObjectStart returns the start of a JSON object whose first member names the site.
func (t *SiteTable) getObjectStart(siteIndex int) []byte {
	return t.text[t.rows[siteIndex].start:t.rows[siteIndex].nameEnd]
}

// getEntryStart returns the site's entry in the packets document, up to the value of its state.
func (t *SiteTable) getEntryStart(siteIndex int) []byte {
	return t.text[t.rows[siteIndex].start:t.rows[siteIndex].end]
}
