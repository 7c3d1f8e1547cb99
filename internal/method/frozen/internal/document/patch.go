package document

import (
	"bytes"
	"fmt"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A patch turns the segment of an earlier answer into that of this one, so that a late site costs no new chunk:
// the list of the indexes whose packets are dropped, and then the segment of the packets that are added.
// minPatchRatio is how many times smaller than its base a patch must be, since every answer stores it again.
const minPatchRatio = 8

// appendPatch returns false if base is too different, or is no segment of these sites and therapies.
func (q *Query) appendPatch(buffer, base []byte, sites []evidence.SiteResult) (patched []byte, isPatched bool) {
	var packetBuffer, addedBuffer [1024]byte
	var droppedBuffer [32]int
	dropped, added, maxPatchBytes := droppedBuffer[:0], addedBuffer[:0], max(len(base)/minPatchRatio, minChunkBytes)
	// Both segments count the sites that they skip from these indexes.
	nextBaseIndex, nextAddedIndex := 0, 0
	for index := range sites {
		var packet []byte
		if sites[index].State == evidence.Included {
			packet = q.appendStoredPacket(packetBuffer[:0], &sites[index].Packet)
		}
		if reader := varint.NewReader(base); len(base) > 0 && reader.ReadUint() == uint64(index-nextBaseIndex) {
			nextBaseIndex = index + 1
			// A packet delimits itself, so an equal prefix is an equal packet.
			if rest, isEqual := bytes.CutPrefix(base[len(base)-reader.Len():], packet); isEqual && packet != nil {
				base = rest
				continue
			}
			err := q.readStoredPacket(&reader, &evidence.Packet{})
			base, dropped = reader.ReadRest(), append(dropped, index)
			if err != nil || reader.Finish() != nil {
				return nil, false
			}
		}
		if packet != nil {
			added, nextAddedIndex = append(varint.AppendCount(added, index-nextAddedIndex), packet...), index+1
		}
		if len(dropped)+len(added) > maxPatchBytes {
			return nil, false
		}
	}
	return varint.AppendBytes(AppendList(buffer, dropped, varint.AppendCount), added), len(base) == 0
}

// applyPatch reads a patch of sites, which hold the packets of its base.
func (q *Query) applyPatch(reader *varint.Reader, sites []evidence.SiteResult) error {
	for _, index := range ReadList(reader, (*varint.Reader).ReadUint) {
		if index >= uint64(len(sites)) {
			return fmt.Errorf("patch drops site %d of %d", index, len(sites))
		}
		sites[index].Reply = evidence.Reply{State: evidence.Abstained}
	}
	return q.parseSegment(reader.ReadBytes(), sites)
}
