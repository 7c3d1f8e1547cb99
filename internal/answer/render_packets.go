package answer

import (
	"encoding/hex"
	"strconv"

	"tolvera.example/oncopool/internal/evidence"
	"tolvera.example/oncopool/internal/pooling"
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
		buffer = appendSite(appendSeparator(buffer), &inputs.Sites[index])
	}
	buffer = append(buffer, `],"packets":[`...)
	for index := range inputs.Sites {
		if site := &inputs.Sites[index]; site.State == evidence.Included {
			buffer = appendPacket(appendSeparator(buffer), site)
		}
	}
	return append(buffer, ']', '}')
}

func appendSite(buffer []byte, site *evidence.SiteResult) []byte {
	buffer = appendString(append(buffer, `{"site":`...), site.Name)
	buffer = appendString(append(buffer, `,"region":`...), site.Region)
	buffer = appendInt(append(buffer, `,"imported_at":`...), site.ImportedAt)
	buffer = append(append(append(buffer, `,"state":"`...), stateNames[site.State]...), '"')
	if site.State == evidence.Refused || site.State == evidence.Missing {
		buffer = appendStringMember(buffer, "reason", site.Reason.String())
	}
	return append(appendInt(append(buffer, `,"catalog_bound":`...), site.CatalogBound), '}')
}

func appendPacket(buffer []byte, site *evidence.SiteResult) []byte {
	packet := &site.Packet
	buffer = appendString(append(buffer, `{"site":`...), site.Name)
	buffer = strconv.AppendUint(append(buffer, `,"evidence_version":`...), packet.EvidenceVersion, 10)
	buffer = hex.AppendEncode(append(buffer, `,"release_id":"`...), packet.ReleaseID[:])
	buffer = appendInt(append(buffer, `","patient_count":`...), packet.PatientCount)
	buffer = appendCounts(append(buffer, `,"responders":[`...), packet.Responders)
	buffer = appendCounts(append(buffer, `],"non_responders":[`...), packet.NonResponders)
	buffer = append(buffer, `],"std_error":[`...)
	for therapy, responders := range packet.Responders {
		buffer = appendStandardError(appendSeparator(buffer), responders, packet.NonResponders[therapy])
	}
	return append(appendInt(append(buffer, `],"noise_variance":`...), packet.NoiseVariance), '}')
}

func appendCounts(buffer []byte, counts []int32) []byte {
	for index, count := range counts {
		if index > 0 {
			buffer = append(buffer, ',')
		}
		buffer = appendInt(buffer, count)
	}
	return buffer
}

// standardErrorTexts caches the rendering for small counts, which most packets have.
var standardErrorTexts = func() (texts [32][32]string) {
	for responders := range texts {
		for nonResponders := range texts[responders] {
			texts[responders][nonResponders] = string(appendRate(nil, pooling.ComputeStandardError(int32(responders), int32(nonResponders))))
		}
	}
	return texts
}()

func appendStandardError(buffer []byte, responders, nonResponders int32) []byte {
	if min(responders, nonResponders) >= 0 && int(max(responders, nonResponders)) < len(standardErrorTexts) {
		return append(buffer, standardErrorTexts[responders][nonResponders]...)
	}
	return appendRate(buffer, pooling.ComputeStandardError(responders, nonResponders))
}
