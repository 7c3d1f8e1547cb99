package answer

import (
	"encoding/hex"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/pooling"
)

func (r *Record) appendPackets(buffer []byte) []byte {
	inputs, guidance := r.Inputs, &r.Decision.guidance
	buffer = appendStringMember(append(buffer, '{'), "query_id", inputs.QueryID)
	buffer = appendInt(appendKey(buffer, "method_version"), MethodVersion)
	buffer = appendStringMember(buffer, "hospital", inputs.Hospital)
	buffer = appendTime(appendKey(buffer, "created_at"), inputs.CreatedAt.Unix())
	buffer = appendStringMember(buffer, "closed_by", r.ClosedBy)
	buffer = appendProfile(appendKey(buffer, "profile"), &inputs.Profile)
	buffer = appendStringsMember(buffer, "therapies", allTherapies.listNames(inputs.Therapies))
	buffer = appendStringsMember(buffer, "excluded_therapies", guidance.excluded.listNames(inputs.Therapies))
	buffer = appendStringsMember(buffer, "targeted_therapies", guidance.targeted.listNames(inputs.Therapies))
	buffer = appendStringsMember(buffer, "off_target_therapies", guidance.offTarget.listNames(inputs.Therapies))
	buffer = appendWarnings(appendKey(buffer, "warnings"), r.Decision.Warnings)

	buffer = append(buffer, `,"sites":[`...)
	for index := range inputs.Sites {
		buffer = append(appendSeparator(buffer), r.siteTable.getEntryStart(index)...)
		buffer = appendSiteState(buffer, &inputs.Sites[index].Reply)
	}
	buffer = append(buffer, `],"packets":[`...)
	for index := range inputs.Sites {
		if site := &inputs.Sites[index]; site.State == evidence.Included {
			buffer = append(appendSeparator(buffer), r.siteTable.getObjectStart(index)...)
			buffer = appendPacket(buffer, &site.Packet)
		}
	}
	return append(buffer, ']', '}')
}

// appendSiteState completes a site's entry.
func appendSiteState(buffer []byte, reply *evidence.Reply) []byte {
	buffer = append(append(append(buffer, '"'), stateNames[reply.State]...), '"')
	if reply.State == evidence.Refused || reply.State == evidence.Missing {
		buffer = appendStringMember(buffer, "reason", reply.Reason.String())
	}
	return append(appendInt(append(buffer, `,"catalog_bound":`...), reply.CatalogBound), '}')
}

// appendPacket completes a packet's entry.
func appendPacket(buffer []byte, packet *evidence.Packet) []byte {
	buffer = appendUint(append(buffer, `,"evidence_version":`...), packet.EvidenceVersion)
	buffer = hex.AppendEncode(append(buffer, `,"release_id":"`...), packet.ReleaseID[:])
	buffer = appendInt(append(buffer, `","patient_count":`...), packet.PatientCount)
	buffer = appendCounts(append(buffer, `,"responders":[`...), packet.Responders)
	buffer = appendCounts(append(buffer, `],"non_responders":[`...), packet.NonResponders)
	buffer = appendStandardErrors(append(buffer, `],"std_error":[`...), packet)
	return append(appendInt(append(buffer, `],"noise_variance":`...), packet.NoiseVariance), '}')
}

func appendCounts(buffer []byte, counts []int32) []byte {
	for _, count := range counts {
		if uint32(count) < uint32(len(smallNumbers)) {
			buffer = append(smallNumbers[count].appendTo(buffer), ',')
		} else {
			buffer = append(appendInt(buffer, count), ',')
		}
	}
	return buffer[:len(buffer)-min(len(counts), 1)]
}

// formatStandardError returns the text after the leading 0: a standard error is below 1.
func formatStandardError(responders, nonResponders int32) shortText {
	return formatFraction(uint32(toMillionths(pooling.ComputeStandardError(responders, nonResponders))))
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
