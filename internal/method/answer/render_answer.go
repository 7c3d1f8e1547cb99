package answer

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"strings"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// EscalationMessage is the message of every escalation.
const EscalationMessage = "insufficient evidence, escalate"

// estimateAnswerBytes returns a little more than the usual size of the answer document.
func (r *Record) estimateAnswerBytes() int {
	const fixedBytes, rankBytes, warningBytes, regionBytes = 1200, 160, 300, 100
	bytesByState := [...]int{evidence.Missing: 80, evidence.Included: 34, evidence.Abstained: 1, evidence.Refused: 90}
	byteCount := fixedBytes + len(methodJSON) + rankBytes*len(r.Decision.Ranking) + warningBytes*len(r.Decision.Warnings) + regionBytes*len(r.siteTable.regions)
	for index := range r.Inputs.Sites {
		byteCount += len(r.siteTable.getQuotedName(index)) + bytesByState[r.Inputs.Sites[index].State]
	}
	return byteCount
}

func (r *Record) appendAnswer(buffer []byte, packetsDigest [sha256.Size]byte) []byte {
	decision := r.Decision
	buffer = appendStringMember(append(buffer, '{'), "query_id", r.Inputs.QueryID)
	buffer = appendTime(appendKey(buffer, "created_at"), r.Inputs.CreatedAt.Unix())
	buffer = appendProfile(appendKey(buffer, "profile"), &r.Inputs.Profile)
	buffer = appendStringMember(buffer, "status", decision.Status)
	buffer = appendStringMember(buffer, "message", decision.formatMessage(&r.Inputs.Profile))
	buffer = appendStringsMember(buffer, "reasons", decision.Reasons)
	buffer = appendRanking(appendKey(buffer, "ranking"), decision.Ranking)
	buffer = appendStringsMember(buffer, "withheld", decision.Withheld)
	buffer = appendStringMember(buffer, "separation", decision.Separation)
	buffer = strconv.AppendBool(appendKey(buffer, "reordered_within_sites"), decision.IsReorderedWithinSites)
	buffer = appendStringsMember(buffer, "reversal_possible", decision.ReversalPossible)
	buffer = strconv.AppendBool(appendKey(buffer, "missing_could_change_top"), decision.MissingCouldChangeTop)
	buffer = appendWarnings(appendKey(buffer, "warnings"), decision.Warnings)
	buffer = appendRate(append(buffer, `,"coverage":{"site":`...), decision.SiteCoverage)
	buffer = appendRate(appendKey(buffer, "evidence"), decision.EvidenceCoverage)
	buffer = appendRate(appendKey(buffer, "required_site"), RequiredSiteCoverage)
	buffer = appendRate(appendKey(buffer, "required_evidence"), RequiredEvidenceCoverage)
	buffer = appendStringMember(append(buffer, '}'), "closed_by", r.ClosedBy)
	buffer = r.appendEvidenceAge(buffer)
	buffer = r.appendRegions(appendKey(buffer, "regions"))
	for _, state := range [...]evidence.State{evidence.Included, evidence.Abstained, evidence.Refused, evidence.Missing} {
		buffer = r.appendSitesInState(appendKey(buffer, stateNames[state]), state)
	}
	buffer = append(appendKey(buffer, "method"), methodJSON...)
	buffer = hex.AppendEncode(append(buffer, `,"packets_sha256":"`...), packetsDigest[:])
	return append(buffer, '"', '}')
}

var stateNames = [...]string{
	evidence.Missing: "missing", evidence.Included: "included", evidence.Abstained: "abstained", evidence.Refused: "refused",
}

func (d *Decision) formatMessage(p *profile.Profile) string {
	if d.Status != StatusSuggestion {
		return EscalationMessage
	}
	message := d.Ranking[0].Therapy + " ranks first on observed response rates, which are not proof of benefit"
	if d.IsReorderedWithinSites {
		message += "; it did better than " + d.Ranking[1].Therapy + " at the sites that gave both"
	} else if slices.ContainsFunc(d.Ranking, func(entry RankedTherapy) bool { return entry.IsTiedWithLeader }) {
		message += "; another therapy is tied with it"
	}
	if len(d.ReversalPossible) > 0 {
		message += "; differences in " + strings.Join(d.ReversalPossible, " or ") + " could reverse the order"
	} else if p.Stage == "" || p.Line == 0 {
		message += "; giving both stage and line would compare more similar patients"
	}
	for _, therapy := range d.Withheld {
		message += "; " + therapy + " is not ranked, because the profile lacks its target and few matching patients received it"
	}
	if d.MissingCouldChangeTop {
		message += "; sites that were not heard could change the order"
	}
	return message
}

func appendProfile(buffer []byte, p *profile.Profile) []byte {
	buffer = appendOptionalMember(append(buffer, '{'), "cancer_type", p.CancerType)
	buffer = appendBiomarkers(appendKey(buffer, "biomarkers"), p.Biomarkers)
	buffer = appendOptionalMember(buffer, "stage", p.Stage)
	if p.Line != 0 {
		buffer = appendInt(appendKey(buffer, "line"), p.Line)
	}
	if len(p.Context) > 0 {
		buffer = appendBiomarkers(appendKey(buffer, "context"), p.Context)
	}
	if len(p.PriorTherapies) > 0 {
		buffer = appendStringsMember(buffer, "prior_therapies", p.PriorTherapies)
	}
	return append(buffer, '}')
}

func appendBiomarkers(buffer []byte, biomarkers []profile.Biomarker) []byte {
	buffer = append(buffer, '[')
	for _, biomarker := range biomarkers {
		buffer = appendStringMember(append(appendSeparator(buffer), '{'), "gene", biomarker.Gene)
		buffer = append(appendOptionalMember(buffer, "variant", biomarker.Variant), '}')
	}
	return append(buffer, ']')
}

func appendRanking(buffer []byte, ranking []RankedTherapy) []byte {
	buffer = append(buffer, '[')
	for _, entry := range ranking {
		buffer = appendStringMember(append(appendSeparator(buffer), '{'), "therapy", entry.Therapy)
		buffer = appendRate(appendKey(buffer, "response_rate"), entry.ResponseRate)
		buffer = appendRate(appendKey(buffer, "lower"), entry.Lower)
		buffer = appendRate(appendKey(buffer, "upper"), entry.Upper)
		buffer = appendInt(appendKey(buffer, "patient_count"), entry.PatientCount)
		buffer = appendInt(appendKey(buffer, "site_count"), entry.SiteCount)
		buffer = append(strconv.AppendBool(appendKey(buffer, "tied_with_leader"), entry.IsTiedWithLeader), '}')
	}
	return append(buffer, ']')
}

func appendWarnings(buffer []byte, warnings []profile.Warning) []byte {
	buffer = append(buffer, '[')
	for _, warning := range warnings {
		buffer = appendStringMember(append(appendSeparator(buffer), '{'), "code", warning.Code)
		buffer = appendOptionalMember(buffer, "therapy", warning.Therapy)
		buffer = appendOptionalMember(buffer, "gene", warning.Gene)
		buffer = append(appendStringMember(buffer, "message", warning.Message), '}')
	}
	return append(buffer, ']')
}

// appendEvidenceAge appends the range of the included sites' import times, if there are any.
func (r *Record) appendEvidenceAge(buffer []byte) []byte {
	oldest, newest := int64(math.MaxInt64), int64(math.MinInt64)
	for index := range r.Inputs.Sites {
		if site := &r.Inputs.Sites[index]; site.State == evidence.Included {
			oldest, newest = min(oldest, site.ImportedAt), max(newest, site.ImportedAt)
		}
	}
	if oldest > newest {
		return buffer
	}
	buffer = appendTime(append(buffer, `,"evidence_age":{"oldest":`...), oldest)
	return append(appendTime(appendKey(buffer, "newest"), newest), '}')
}

func (r *Record) appendRegions(buffer []byte) []byte {
	siteCounts := make([][len(stateNames)]int, len(r.siteTable.regions))
	for index, row := range r.siteTable.rows {
		siteCounts[row.regionIndex][r.Inputs.Sites[index].State]++
	}
	buffer = append(buffer, '[')
	for index, counts := range siteCounts {
		buffer = appendStringMember(append(appendSeparator(buffer), '{'), "region", r.siteTable.regions[index])
		buffer = appendInt(appendKey(buffer, "enrolled"), counts[0]+counts[1]+counts[2]+counts[3])
		buffer = appendInt(appendKey(buffer, "included"), counts[evidence.Included])
		buffer = appendInt(appendKey(buffer, "abstained"), counts[evidence.Abstained])
		buffer = appendInt(appendKey(buffer, "refused"), counts[evidence.Refused])
		buffer = append(appendInt(appendKey(buffer, "missing"), counts[evidence.Missing]), '}')
	}
	return append(buffer, ']')
}

func (r *Record) appendSitesInState(buffer []byte, state evidence.State) []byte {
	buffer = append(buffer, '[')
	for index := range r.Inputs.Sites {
		site := &r.Inputs.Sites[index]
		if site.State != state {
			continue
		}
		buffer = appendSeparator(buffer)
		if state == evidence.Abstained {
			buffer = append(buffer, r.siteTable.getQuotedName(index)...)
			continue
		}
		buffer = append(buffer, r.siteTable.getObjectStart(index)...)
		if state == evidence.Included {
			buffer = appendUint(append(buffer, `,"evidence_version":`...), site.Packet.EvidenceVersion)
		} else {
			buffer = appendStringMember(buffer, "region", site.Region)
			buffer = appendStringMember(buffer, "reason", site.Reason.String())
			buffer = strconv.AppendBool(appendKey(buffer, "may_hold_cases"), site.CatalogBound > 0)
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, ']')
}
