package document

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

// SiteTable holds the parts of the documents and of the stored form that depend only on the
// sites' names, regions and import times. It is immutable, so the consultations of one roster share it.
type SiteTable struct {
	// quotedRegions holds the distinct regions, sorted, and quotedNames the sites, as JSON strings.
	quotedRegions, quotedNames [][]byte
	regionIndexes              []int
	encoded                    []byte
}

// NewSiteTable returns the table of sites. It ignores their replies.
func NewSiteTable(sites []evidence.SiteResult) *SiteTable {
	regions := make([]string, len(sites))
	for index := range sites {
		regions[index] = sites[index].Region
	}
	slices.Sort(regions)
	regions = slices.Compact(regions)
	t := &SiteTable{quotedNames: make([][]byte, len(sites)), regionIndexes: make([]int, len(sites))}
	for _, region := range regions {
		t.quotedRegions = append(t.quotedRegions, quoteText(region))
	}
	t.encoded = varint.AppendCount(appendTexts(nil, regions), len(sites))
	for index := range sites {
		site := &sites[index]
		t.quotedNames[index] = quoteText(site.Name)
		t.regionIndexes[index], _ = slices.BinarySearch(regions, site.Region)
		t.encoded = varint.AppendCount(varint.AppendBytes(t.encoded, site.Name), t.regionIndexes[index])
		t.encoded = binary.AppendVarint(t.encoded, site.ImportedAt)
	}
	return t
}

func quoteText(text string) []byte {
	quoted, _ := json.Marshal(text) // A string cannot fail.
	return quoted
}

// readSites reads SiteTable.encoded, and returns sites that abstain.
func readSites(reader *varint.Reader) ([]evidence.SiteResult, error) {
	regions := readTexts[string](reader)
	sites := make([]evidence.SiteResult, readLength(reader))
	for index := range sites {
		site := &sites[index]
		site.Name = string(reader.ReadBytes())
		regionIndex := reader.ReadUint()
		if regionIndex >= uint64(len(regions)) {
			return nil, fmt.Errorf("region index %d is not below %d", regionIndex, len(regions))
		}
		site.Region = regions[regionIndex]
		site.ImportedAt = reader.ReadInt()
		site.State = evidence.Abstained
	}
	return sites, nil
}

// appendObjectStart appends an array element whose first member names the site, without its closing brace.
func (t *SiteTable) appendObjectStart(buffer []byte, siteIndex int) []byte {
	return append(append(appendSeparator(buffer), `{"site":`...), t.quotedNames[siteIndex]...)
}

func (t *SiteTable) appendRegion(buffer []byte, siteIndex int) []byte {
	return append(append(buffer, `,"region":`...), t.quotedRegions[t.regionIndexes[siteIndex]]...)
}
