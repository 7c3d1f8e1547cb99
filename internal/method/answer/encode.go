package answer

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A stored record is a body and chunks. The store keeps each distinct chunk once, so a chunk holds
// only what repeats between answers. Numbers are varints; strings and lists start with a length.
//
//	chunk 0  family 0; therapy names; regions; per site: name, region index, import time
//	segment  family: a hash of the profile plus the segment's index; evidence.AppendSegment of consecutive sites
//	body     format, method version, query id, hospital, creation time, closed_by, profile,
//	         guidance, decision; per missing or refusing site: index, state, reason;
//	         sites per segment; per segment: 0 for the next chunk, or 1 and the segment without its family;
//	         xxHash of the answer document, which contains the digest of the packets document
//
// A segment does not say whether a site without a packet replied, so it changes only when the packets
// or the catalogs do. The store then keeps its difference from an earlier chunk of the same family.
const (
	recordFormat = 1
	// familyBytes is kv.ChunkFamilyBytes. Readers skip the family.
	familyBytes = 8
	// A new chunk costs the store the same whatever its size, so segments are long, and short ones stay in the body.
	segmentSiteCount = 100
	minChunkBytes    = 64

	segmentInChunk = 0
	segmentInBody  = 1
)

// Encode returns the stored form of r.
func (r *Record) Encode() (body []byte, chunks [][]byte) {
	sites := r.Inputs.Sites
	body = r.appendHeader(make([]byte, 0, 1024))
	body = appendDecision(body, r.Decision)

	var unheardIndexes []int
	for index := range sites {
		if sites[index].State == evidence.Missing || sites[index].State == evidence.Refused {
			unheardIndexes = append(unheardIndexes, index)
		}
	}
	body = appendList(body, unheardIndexes, func(buffer []byte, index int) []byte {
		return append(varint.AppendCount(buffer, index), byte(sites[index].State), byte(sites[index].Reason))
	})

	roster := appendList(make([]byte, familyBytes, 256), allTherapies.listNames(r.Inputs.Therapies), varint.AppendBytes)
	chunks = append(make([][]byte, 0, 2+len(sites)/segmentSiteCount), append(roster, r.siteTable.encoded...))
	body = varint.AppendCount(body, segmentSiteCount)
	family := xxhash.Sum64String(r.Inputs.Profile.Key())
	var scratch [64 * segmentSiteCount]byte
	for segmentSites := range slices.Chunk(sites, segmentSiteCount) {
		chunk := evidence.AppendSegment(binary.BigEndian.AppendUint64(scratch[:0], family), segmentSites)
		if len(chunk) < minChunkBytes {
			body = varint.AppendBytes(append(body, segmentInBody), chunk[familyBytes:])
		} else {
			body, chunks = append(body, segmentInChunk), append(chunks, slices.Clone(chunk))
		}
		family++
	}
	return binary.BigEndian.AppendUint64(body, xxhash.Sum64(r.answerJSON)), chunks
}

func (r *Record) appendHeader(buffer []byte) []byte {
	inputs, p := r.Inputs, &r.Inputs.Profile
	buffer = appendTexts(append(buffer, recordFormat, MethodVersion), inputs.QueryID, inputs.Hospital, r.ClosedBy)
	buffer = binary.AppendVarint(buffer, inputs.CreatedAt.Unix())
	buffer = varint.AppendCount(appendTexts(buffer, p.CancerType, p.Stage), p.Line)
	for _, biomarkers := range [...][]profile.Biomarker{p.Biomarkers, p.Context} {
		buffer = appendList(buffer, biomarkers, func(buffer []byte, b profile.Biomarker) []byte {
			return appendTexts(buffer, b.Gene, b.Variant)
		})
	}
	return appendList(buffer, p.PriorTherapies, varint.AppendBytes)
}

func appendDecision(buffer []byte, d *Decision) []byte {
	for _, set := range [...]therapySet{d.guidance.excluded, d.guidance.targeted, d.guidance.offTarget} {
		buffer = binary.AppendUvarint(buffer, uint64(set))
	}
	buffer = appendList(buffer, d.Warnings, func(buffer []byte, w profile.Warning) []byte {
		return appendTexts(buffer, w.Code, w.Therapy, w.Gene, w.Message)
	})
	buffer = appendTexts(buffer, d.Status, d.Separation)
	for _, texts := range [...][]string{d.Reasons, d.ReversalPossible, d.Withheld} {
		buffer = appendList(buffer, texts, varint.AppendBytes)
	}
	buffer = appendFlag(appendFlag(buffer, d.IsReorderedWithinSites), d.MissingCouldChangeTop)
	buffer = appendMillionths(buffer, d.SiteCoverage, d.EvidenceCoverage)
	return appendList(buffer, d.Ranking, func(buffer []byte, entry RankedTherapy) []byte {
		buffer = appendMillionths(appendTexts(buffer, entry.Therapy), entry.ResponseRate, entry.Lower, entry.Upper)
		buffer = binary.AppendVarint(binary.AppendVarint(buffer, entry.PatientCount), entry.SiteCount)
		return appendFlag(buffer, entry.IsTiedWithLeader)
	})
}

func appendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = varint.AppendCount(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

func appendTexts(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = varint.AppendBytes(buffer, text)
	}
	return buffer
}

func appendMillionths(buffer []byte, rates ...float64) []byte {
	for _, rate := range rates {
		buffer = binary.AppendVarint(buffer, toMillionths(rate))
	}
	return buffer
}

func appendFlag(buffer []byte, isSet bool) []byte {
	if isSet {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}
