package document

import (
	"encoding/binary"
	"encoding/hex"
	"slices"
	"strconv"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// AppendPackets appends the packets document, which holds every input of the answer.
func (q *Query) AppendPackets(buffer []byte, renderer Renderer) []byte {
	buffer = AppendStringMember(append(buffer, '{'), "query_id", q.QueryID)
	buffer = AppendInt(AppendKey(buffer, "method_version"), q.MethodVersion)
	buffer = AppendStringMember(buffer, "hospital", q.Hospital)
	buffer = appendTime(AppendKey(buffer, "created_at"), q.CreatedAt.Unix())
	buffer = AppendStringMember(buffer, "closed_by", q.ClosedBy)
	buffer = q.appendProfile(AppendKey(buffer, "profile"))
	buffer = AppendStringsMember(buffer, "therapies", q.Therapies)
	if q.hasDrugs() {
		buffer = append(buffer, `,"drugs":[`...)
		for _, names := range q.Drugs {
			buffer = appendStrings(AppendSeparator(buffer), names)
		}
		buffer = append(buffer, ']')
	}
	buffer = renderer.AppendGuidance(buffer, q)
	buffer = appendWarnings(AppendKey(buffer, "warnings"), q.Warnings)

	buffer = append(buffer, `,"sites":[`...)
	for index := range q.Sites {
		buffer = append(AppendSeparator(buffer), q.SiteTable.getEntryStart(index)...)
		buffer = q.appendSiteState(buffer, &q.Sites[index])
	}
	if q.hasVersion4Layout() {
		buffer = q.appendWithheld(append(buffer, `],"withheld":[`...))
	}
	buffer = append(buffer, `],"packets":[`...)
	for index := range q.Sites {
		if site := &q.Sites[index]; site.State == evidence.Included {
			buffer = append(AppendSeparator(buffer), q.SiteTable.getObjectStart(index)...)
			buffer = q.appendPacket(buffer, &site.Packet)
		}
	}
	return append(buffer, ']', '}')
}

// hasReason reports whether q records the reason of site.
func (q *Query) hasReason(site *evidence.SiteResult) bool {
	return !site.IsHeard() || q.hasVersion4Layout() && isAbstentionWithReason(site.State, site.Reason)
}

func isAbstentionWithReason(state evidence.State, reason evidence.Reason) bool {
	return state == evidence.Abstained && reason.IsAbstentionReason()
}

// appendSiteState completes a site's entry.
func (q *Query) appendSiteState(buffer []byte, site *evidence.SiteResult) []byte {
	buffer = append(append(append(buffer, '"'), stateNames[site.State]...), '"')
	if q.hasReason(site) {
		buffer = AppendStringMember(buffer, "reason", site.Reason.String())
	}
	if q.isVersion1() || !site.IsHeard() {
		buffer = AppendInt(append(buffer, `,"catalog_bound":`...), site.Bound)
	}
	return append(buffer, '}')
}

// zeroCounts stands for an empty array of a packet.
var zeroCounts [MaxTherapyCount]int32

// PrerenderPacket stores the text of packet in it, so that each document only copies that.
func PrerenderPacket(packet *evidence.Packet) {
	var scratch [2048]byte
	packet.Rendered = append([]byte(nil), appendWholePacket(scratch[:0], packet)...)
}

// appendPacket completes a packet's entry.
func (q *Query) appendPacket(buffer []byte, packet *evidence.Packet) []byte {
	switch {
	case q.isVersion1():
		return append(appendTotals(buffer, packet), '}')
	case packet.HasSections() && !q.hasVersion4Layout(): // The site learned of a raised network version before the coordinator.
		return append(appendCaseMix(appendTotals(buffer, packet), packet), '}')
	case packet.Rendered != nil:
		return append(buffer, packet.Rendered...)
	}
	return appendWholePacket(buffer, packet)
}

func appendWholePacket(buffer []byte, packet *evidence.Packet) []byte {
	return append(appendSections(appendCaseMix(appendTotals(buffer, packet), packet), packet), '}')
}

// appendTotals appends the members that a packet has in every method version.
func appendTotals(buffer []byte, packet *evidence.Packet) []byte {
	buffer = appendOutcomes(appendRelease(append(buffer, ','), packet), packet)
	buffer = appendStandardErrors(append(buffer, `,"std_error":[`...), packet)
	return AppendInt(append(buffer, `],"noise_variance":`...), packet.NoiseVariance)
}

// appendRelease appends no leading comma.
func appendRelease(buffer []byte, packet *evidence.Packet) []byte {
	buffer = appendUint(append(buffer, `"evidence_version":`...), packet.EvidenceVersion)
	return append(hex.AppendEncode(append(buffer, `,"release_id":"`...), packet.ReleaseID[:]), '"')
}

func appendOutcomes(buffer []byte, packet *evidence.Packet) []byte {
	buffer = AppendInt(append(buffer, `,"patient_count":`...), packet.PatientCount)
	buffer = appendCounts(append(buffer, `,"responders":[`...), packet.Responders)
	return append(appendCounts(append(buffer, `],"non_responders":[`...), packet.NonResponders), ']')
}

func appendCaseMix(buffer []byte, packet *evidence.Packet) []byte {
	starts := [...]string{`,"excess":[`, `],"overlap":[`, `],"combination_courses":[`}
	for index, counts := range [...][]int32{packet.Excess, packet.Overlap, packet.CombinationCourses} {
		if len(counts) == 0 {
			counts = zeroCounts[:len(packet.Responders)]
		}
		buffer = appendCounts(append(buffer, starts[index]...), counts)
	}
	return append(buffer, ']')
}

// minTabulatedCount is the count of countTexts[0].
const minTabulatedCount = -512

// countTexts holds the usual counts, each with a comma.
var countTexts = func() (texts [2048]shortText) {
	for index := range texts {
		texts[index] = newShortText(strconv.Itoa(minTabulatedCount+index) + ",")
	}
	return texts
}()

// appendCounts reserves the space once, because counts are most of a packets document.
func appendCounts(buffer []byte, counts []int32) []byte {
	length := len(buffer)
	buffer = slices.Grow(buffer, len("-2147483648,")*len(counts))
	buffer = buffer[:cap(buffer)]
	for _, count := range counts {
		if index := uint32(count - minTabulatedCount); index < uint32(len(countTexts)) {
			text := uint64(countTexts[index])
			binary.LittleEndian.PutUint64(buffer[length:length+8], text)
			length += int(text >> 56)
		} else {
			length = len(append(AppendInt(buffer[:length], count), ','))
		}
	}
	return buffer[:length-min(len(counts), 1)]
}

// formatStandardError returns the text after the leading 0: a standard error is below 1.
func formatStandardError(responders, nonResponders int32) shortText {
	return formatFraction(uint32(ToMillionths(pooling.ComputeStandardError(responders, nonResponders))))
}

// smallStandardErrors caches formatStandardError for small counts, which most packets have.
var smallStandardErrors = func() (texts [32][32]shortText) {
	for responders := range texts {
		for nonResponders := range texts[responders] {
			texts[responders][nonResponders] = formatStandardError(int32(responders), int32(nonResponders))
		}
	}
	return texts
}()

func appendStandardErrors(buffer []byte, packet *evidence.Packet) []byte {
	for therapy, responders := range packet.Responders {
		var fraction shortText
		if nonResponders := packet.NonResponders[therapy]; uint32(responders|nonResponders) < uint32(len(smallStandardErrors)) {
			fraction = smallStandardErrors[responders][nonResponders]
		} else {
			fraction = formatStandardError(responders, nonResponders)
		}
		buffer = append(fraction.appendTo(append(buffer, '0')), ',')
	}
	return buffer[:len(buffer)-min(len(packet.Responders), 1)]
}
