package evidence

import (
	"cmp"
	"fmt"

	"tolvera.example/oncopool/internal/platform/varint"
)

// A segment entry starts with one varint that has these fields, from the low bits up.
const (
	entryBoundMask  = 1<<5 - 1
	entryHasPacket  = 1 << 5
	entrySkipOffset = 6
)

// AppendSegment appends the packets and catalog bounds of consecutive sites. Answer records
// store it, so the format never changes. Each site with a packet or a positive bound has an entry:
//
//	catalog bound, whether there is a packet, the number of sites skipped before it; AppendOutcomes
func AppendSegment(buffer []byte, sites []SiteResult) []byte {
	nextIndex := 0
	for index := range sites {
		site := &sites[index]
		header := (index-nextIndex)<<entrySkipOffset | int(encodeBound(site.CatalogBound))
		switch {
		case site.State == Included:
			buffer = AppendOutcomes(varint.AppendCount(buffer, header|entryHasPacket), &site.Packet)
		case site.CatalogBound > 0:
			buffer = varint.AppendCount(buffer, header)
		default:
			continue
		}
		nextIndex = index + 1
	}
	return buffer
}

// ParseSegment sets the catalog bounds and packets of sites, and marks those with a packet as Included.
func ParseSegment(segment []byte, sites []SiteResult, therapyCount int) error {
	reader := varint.NewReader(segment)
	for reader.Len() > 0 {
		header := reader.ReadUint()
		skipCount, boundCode := header>>entrySkipOffset, byte(header&entryBoundMask)
		if skipCount >= uint64(len(sites)) || boundCode > maxBoundCode {
			return fmt.Errorf("segment skips %d of %d sites or has catalog bound code %d", skipCount, len(sites), boundCode)
		}
		site := &sites[skipCount]
		site.CatalogBound, sites = decodeBound(boundCode), sites[skipCount+1:]
		if header&entryHasPacket != 0 {
			site.State = Included
			if err := cmp.Or(ReadOutcomes(&reader, &site.Packet, make([]int32, 2*therapyCount)), site.Packet.Validate()); err != nil {
				return fmt.Errorf("packet of site %q: %w", site.Name, err)
			}
		}
	}
	return reader.Finish()
}
