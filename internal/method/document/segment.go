package document

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A segment is the packets of one stratum at up to segmentSiteCount consecutive sites. It is stored as an optional chunk
// and a patch. The chunk has a length and an encoded packet, or the length 0, for each site. The patch has an index and
// such an entry for each site that differs. A late site or an import therefore costs no new chunk, and consultations
// that share a stratum share its chunks. A chunk can hold packets that are no part of the answer.
const (
	// A new chunk costs the store the same whatever its size, so segments are long, and short ones are only a patch.
	segmentSiteCount = 512
	minChunkBytes    = 256
	// minPatchRatio is how many times smaller than its chunk a patch must be, since every answer stores it again.
	minPatchRatio = 8
	// familyBytes is kv.ChunkFamilyBytes.
	familyBytes = 8
)

// ListChunkFamilies returns the families for which Record.Encode calls getBase.
func ListChunkFamilies(strata []profile.Stratum, siteCount int) (families []uint64) {
	for _, stratum := range strata {
		for index := range (siteCount + segmentSiteCount - 1) / segmentSiteCount {
			families = append(families, computeFamily(stratum.Profile, index))
		}
	}
	return families
}

func computeFamily(matched profile.Profile, segmentIndex int) uint64 {
	return xxhash.Sum64(matched.AppendKey([]byte("stratum "))) + uint64(segmentIndex)
}

// appendSegment appends whether the segment has a chunk, and its patch. It returns that chunk, or nil.
func appendSegment(body []byte, sites []evidence.SiteResult, family uint64, base []byte) (_, chunk []byte) {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	whole := binary.BigEndian.AppendUint64((*scratch)[:0], family)
	var packet []byte
	for index := range sites {
		packet = packet[:0]
		if sites[index].State == evidence.Included {
			packet = evidence.AppendPacketWithSections(packet, &sites[index].Packet)
		}
		whole = varint.AppendBytes(whole, packet)
	}
	*scratch = whole
	if patch, isSmall := computePatch(make([]byte, len(sites)), whole[familyBytes:]); isSmall {
		return varint.AppendBytes(append(body, 0), patch), nil
	}
	if len(base) > familyBytes {
		if patch, isSmall := computePatch(base[familyBytes:], whole[familyBytes:]); isSmall {
			return varint.AppendBytes(append(body, 1), patch), base
		}
	}
	return append(body, 1, 0), slices.Clone(whole)
}

// computePatch returns false if base is too different from target, or has another number of entries.
func computePatch(base, target []byte) (patch []byte, isSmall bool) {
	baseReader, targetReader := varint.NewReader(base), varint.NewReader(target)
	for index := 0; targetReader.Len() > 0; index++ {
		if entry := targetReader.ReadBytes(); !bytes.Equal(baseReader.ReadBytes(), entry) {
			patch = varint.AppendBytes(varint.AppendCount(patch, index), entry)
		}
		if len(patch) > max(len(base)/minPatchRatio, minChunkBytes) {
			return nil, false
		}
	}
	return patch, baseReader.Finish() == nil
}

// readSegment sets the packets of sites, and returns the chunks that it has not used.
func readSegment(reader *varint.Reader, chunks [][]byte, sites []evidence.SiteResult, therapyCount int) ([][]byte, error) {
	entries := make([][]byte, len(sites))
	if hasChunk := reader.ReadUint() != 0; hasChunk {
		if len(chunks) == 0 {
			return nil, errors.New("the chunk of a segment is absent")
		}
		chunk := varint.NewReader(chunks[0][familyBytes:])
		for index := range entries {
			entries[index] = chunk.ReadBytes()
		}
		if err := chunk.Finish(); err != nil {
			return nil, fmt.Errorf("chunk of %d sites: %w", len(sites), err)
		}
		chunks = chunks[1:]
	}
	for patch := varint.NewReader(reader.ReadBytes()); patch.Len() > 0; {
		index := patch.ReadUint()
		if index >= uint64(len(sites)) {
			return nil, fmt.Errorf("a patch names site %d of %d", index, len(sites))
		}
		entries[index] = patch.ReadBytes()
	}
	for index, entry := range entries {
		if len(entry) == 0 {
			continue
		}
		packet := varint.NewReader(entry)
		sites[index].State = evidence.Included
		err := evidence.ReadPacketWithSections(&packet, &sites[index].Packet, therapyCount)
		if err := errors.Join(err, packet.Finish()); err != nil {
			return nil, fmt.Errorf("packet of site %q: %w", sites[index].Name, err)
		}
	}
	return chunks, nil
}
