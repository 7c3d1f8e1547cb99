package document

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/varint"
)

// A stored record is a body and chunks. The store keeps each distinct chunk once, so a chunk holds
// only what repeats between answers. Numbers are varints; strings and lists start with a length.
//
//	chunk 0  family 0; therapy names; at regimen level their drugs; regions; per site: name, region index, import time
//	segment  family: a hash of the profile plus the segment's index; per packet of consecutive sites:
//	         the number of sites skipped before it, and the packet, from method version 4 on with its sections
//	body     format, method version, query id, hospital, closed_by, creation time, profile, requester,
//	         from format 2 on the request digest, in format 3 after, ecog and therapy_level; the method's decision;
//	         per site with a reason: index, state, reason, bound;
//	         from method version 5 on, the indexes of the sites with unpaid evidence for which no further request would make them pay;
//	         sites per segment; per segment: 0 for the next chunk, 1 and the segment without its family, or 2 and a patch of the next chunk;
//	         xxHash of the answer document, which contains the digest of the packets document
//
// A segment does not say whether a site without a packet replied, so it changes only when the packets do.
// A patched chunk can hold packets that are no part of the answer.
// Method version 1 has no endpoint or requester, and has the bounds in its segments: see readVersion1Entry.
const (
	recordFormat = 1
	// recordFormatWithDigest is unknown to the releases before method version 3.
	recordFormatWithDigest = 2
	// recordFormatWithDimensions is unknown to the releases before method version 4.
	recordFormatWithDimensions = 3
	// familyBytes is kv.ChunkFamilyBytes. Readers skip the family.
	familyBytes = 8
	// A new chunk costs the store the same whatever its size, so segments are long, and short ones stay in the body.
	segmentSiteCount = 512
	minChunkBytes    = 256

	segmentInChunk = 0
	segmentInBody  = 1
	segmentPatched = 2
)

// ListFamilies returns the family of each segment of an answer with siteCount sites. See Encode for family.
func ListFamilies(family uint64, siteCount int) []uint64 {
	families := make([]uint64, (siteCount+segmentSiteCount-1)/segmentSiteCount)
	for index := range families {
		families[index] = family + uint64(index)
	}
	return families
}

// Encode returns the stored form of an answer of method version 2 or later. decision is the
// method's own part of the body, and family is equal for the queries of one profile.
// getBase returns a stored chunk of a family, or nil. Its content affects only the size of the result.
func (q *Query) Encode(decision, answerJSON []byte, family uint64, getBase func(family uint64) []byte) (body []byte, chunks [][]byte) {
	body = append(q.appendHeader(make([]byte, 0, 512+len(decision))), decision...)
	reasonIndexes := make([]int, 0, 64)
	for index := range q.Sites {
		if q.hasReason(&q.Sites[index]) {
			reasonIndexes = append(reasonIndexes, index)
		}
	}
	body = AppendList(body, reasonIndexes, func(buffer []byte, index int) []byte {
		site := &q.Sites[index]
		return varint.AppendCount(append(varint.AppendCount(buffer, index), byte(site.State), byte(site.Reason)), int(getStoredBound(site)))
	})

	if q.hasUnsentAccount() {
		body = q.appendUnpayableSites(body)
	}

	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	roster := AppendList(make([]byte, familyBytes, 256), q.Therapies, varint.AppendBytes)
	for index := 0; q.hasDrugs() && index < len(q.Therapies); index++ {
		roster = AppendList(roster, q.Drugs[index], varint.AppendBytes)
	}
	chunks = append(make([][]byte, 0, 2+len(q.Sites)/segmentSiteCount), append(roster, q.SiteTable.encoded...))
	body = varint.AppendCount(body, segmentSiteCount)
	for segmentSites := range slices.Chunk(q.Sites, segmentSiteCount) {
		chunk, base := binary.BigEndian.AppendUint64((*scratch)[:0], family), getBase(family)
		family++
		if len(base) > familyBytes {
			if patched, isPatched := q.appendPatch(append(body, segmentPatched), base[familyBytes:], segmentSites); isPatched {
				body, chunks = patched, append(chunks, base)
				continue
			}
		}
		chunk = q.appendSegment(chunk, segmentSites)
		if len(chunk) < minChunkBytes {
			body = varint.AppendBytes(append(body, segmentInBody), chunk[familyBytes:])
		} else {
			body, chunks = append(body, segmentInChunk), append(chunks, append([]byte(nil), chunk...))
		}
	}
	return binary.BigEndian.AppendUint64(body, xxhash.Sum64(answerJSON)), chunks
}

func getStoredBound(site *evidence.SiteResult) int32 {
	if site.IsWithheld() {
		return site.WithheldBound
	}
	return site.Bound
}

func (q *Query) appendSegment(buffer []byte, sites []evidence.SiteResult) []byte {
	nextIndex := 0
	for index := range sites {
		if sites[index].State == evidence.Included {
			buffer = q.appendStoredPacket(varint.AppendCount(buffer, index-nextIndex), &sites[index].Packet)
			nextIndex = index + 1
		}
	}
	return buffer
}

func (q *Query) appendStoredPacket(buffer []byte, packet *evidence.Packet) []byte {
	if q.hasVersion4Layout() {
		return evidence.AppendPacketWithSections(buffer, packet)
	}
	return evidence.AppendPacket(buffer, packet)
}

func (q *Query) appendHeader(buffer []byte) []byte {
	p, format, submission := &q.Profile, byte(recordFormat), []string{q.Profile.Endpoint, q.Requester}
	if q.RequestDigest != "" {
		format, submission = recordFormatWithDigest, append(submission, q.RequestDigest)
	}
	if q.hasVersion4Layout() && p.After+p.ECOG+p.TherapyLevel != "" {
		format, submission = recordFormatWithDimensions, append(submission[:2], q.RequestDigest, p.After, p.ECOG, p.TherapyLevel)
	}
	buffer = AppendTexts(varint.AppendCount(append(buffer, format), q.MethodVersion), q.QueryID, q.Hospital, q.ClosedBy)
	buffer = binary.AppendVarint(buffer, q.CreatedAt.Unix())
	buffer = varint.AppendCount(AppendTexts(buffer, p.CancerType, p.Stage), p.Line)
	for _, biomarkers := range [...][]Biomarker{p.Biomarkers, p.Context} {
		buffer = AppendList(buffer, biomarkers, func(buffer []byte, b Biomarker) []byte { return AppendTexts(buffer, b.Gene, b.Variant) })
	}
	buffer = AppendList(buffer, p.PriorTherapies, varint.AppendBytes)
	if q.hasVersion4Layout() {
		buffer = AppendTexts(AppendList(buffer, p.Qualifiers, varint.AppendBytes), p.ContextCancerType)
	}
	return AppendTexts(buffer, submission...)
}

// AppendWarning appends the stored form of w.
func AppendWarning(buffer []byte, w Warning) []byte {
	return AppendTexts(buffer, w.Code, w.Therapy, w.Gene, w.Message)
}

// appendFigures appends the stored form of f.
func (q *Query) appendFigures(buffer []byte, f *Figures) []byte {
	buffer = AppendMillionths(q.AppendWords(buffer, f.Therapy), f.ResponseRate, f.Lower, f.Upper)
	return AppendFlag(binary.AppendVarint(binary.AppendVarint(buffer, f.PatientCount), f.SiteCount), f.IsTiedWithLeader)
}

// AppendList appends the number of items and then each item.
func AppendList[T any](buffer []byte, items []T, appendItem func([]byte, T) []byte) []byte {
	buffer = varint.AppendCount(buffer, len(items))
	for _, item := range items {
		buffer = appendItem(buffer, item)
	}
	return buffer
}

// AppendTexts appends each text with its length.
func AppendTexts(buffer []byte, texts ...string) []byte {
	for _, text := range texts {
		buffer = varint.AppendBytes(buffer, text)
	}
	return buffer
}

// AppendMillionths appends each rate in millionths.
func AppendMillionths(buffer []byte, rates ...float64) []byte {
	for _, rate := range rates {
		buffer = binary.AppendVarint(buffer, ToMillionths(rate))
	}
	return buffer
}

// AppendFlag appends 1 or 0.
func AppendFlag(buffer []byte, isSet bool) []byte {
	if isSet {
		return append(buffer, 1)
	}
	return append(buffer, 0)
}
