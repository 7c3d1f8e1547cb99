package answer

import (
	"encoding/binary"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/profile"
	"tolvera.example/oncopool/internal/varint"
)

// A stored record is a body and chunks. The store keeps each distinct chunk once, so a chunk holds
// only what repeats between answers. Numbers are varints; strings and lists start with a length.
//
//	chunk 0  therapy names; regions; per site: name, region index, import time
//	segment  for a run of consecutive sites, per site with a packet or a positive catalog bound:
//	         offset in the run, evidence.AppendReply as Included or Abstained
//	body     format, method version, query id, hospital, creation time, closed_by, profile,
//	         guidance, decision; per missing or refusing site: index, state, reason;
//	         sites per segment; per segment: 0 for the next chunk, or 1 and the segment itself;
//	         xxHash of the answer document, which contains the digest of the packets document
//
// A segment does not say whether a site without a packet replied, so it changes only when the
// packets or the catalogs do.
const (
	recordFormat = 1
	// A chunk costs each answer a hash, so there are few segments, and short ones stay in the body.
	minSegmentSiteCount = 25
	maxSegmentCount     = 24
	minChunkBytes       = 64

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

	chunks = append(make([][]byte, 0, 1+maxSegmentCount), r.encodeRoster())
	segmentSiteCount := max(minSegmentSiteCount, (len(sites)+maxSegmentCount-1)/maxSegmentCount)
	body = varint.AppendCount(body, segmentSiteCount)
	var segment []byte
	for start := 0; start < len(sites); start += segmentSiteCount {
		segment = appendSegment(segment[:0], sites[start:min(start+segmentSiteCount, len(sites))])
		if len(segment) < minChunkBytes {
			body = varint.AppendBytes(append(body, segmentInBody), segment)
		} else {
			body = append(body, segmentInChunk)
			chunks = append(chunks, append([]byte(nil), segment...))
		}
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

func (r *Record) encodeRoster() []byte {
	const typicalSiteBytes = 20
	sites := r.Inputs.Sites
	buffer := make([]byte, 0, 512+typicalSiteBytes*len(sites))
	buffer = appendList(buffer, allTherapies.listNames(r.Inputs.Therapies), varint.AppendBytes)
	buffer = varint.AppendCount(appendList(buffer, r.regions, varint.AppendBytes), len(sites))
	for index := range sites {
		buffer = varint.AppendCount(varint.AppendBytes(buffer, sites[index].Name), r.regionIndexes[index])
		buffer = binary.AppendVarint(buffer, sites[index].ImportedAt)
	}
	return buffer
}

func appendSegment(buffer []byte, sites []evidence.SiteResult) []byte {
	var scratch [128]byte
	for offset := range sites {
		reply := &sites[offset].Reply
		if reply.State != evidence.Included {
			if reply.CatalogBound == 0 {
				continue
			}
			reply = &evidence.Reply{State: evidence.Abstained, CatalogBound: reply.CatalogBound}
		}
		buffer = varint.AppendBytes(varint.AppendCount(buffer, offset), evidence.AppendReply(scratch[:0], reply))
	}
	return buffer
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
