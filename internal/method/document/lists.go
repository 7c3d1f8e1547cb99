package document

import (
	"math"
	"strconv"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
)

var stateNames = [...]string{
	evidence.Missing:   "missing",
	evidence.Included:  "included",
	evidence.Abstained: "abstained",
	evidence.Refused:   "refused",
}

// listedStates is the order of the lists of an answer.
var listedStates = [...]evidence.State{evidence.Included, evidence.Abstained, evidence.Refused, evidence.Missing}

// appendSeparator appends a comma unless buffer ends with the start of an array.
func appendSeparator(buffer []byte) []byte {
	if buffer[len(buffer)-1] == '[' {
		return buffer
	}
	return append(buffer, ',')
}

// appendKey starts a further member of an object. key needs no escaping.
func appendKey(buffer []byte, key string) []byte {
	return append(append(append(buffer, `,"`...), key...), `":`...)
}

func appendNumber[T int | int32 | int64](buffer []byte, key string, value T) []byte {
	return strconv.AppendInt(appendKey(buffer, key), int64(value), 10)
}

// appendWord appends a member whose value needs no escaping.
func appendWord(buffer []byte, key, word string) []byte {
	return append(append(append(appendKey(buffer, key), '"'), word...), '"')
}

// appendSiteLists appends the members of the answer from evidence_age to withheld_site_count.
func (r *Record) appendSiteLists(buffer []byte) []byte {
	buffer = r.appendRegions(r.appendEvidenceAge(buffer))
	withheldCount := 0
	for _, state := range listedStates {
		buffer = append(appendKey(buffer, stateNames[state]), '[')
		for index := range r.Sites {
			if site := &r.Sites[index]; site.State == state {
				buffer = r.appendListedSite(buffer, index)
				if site.IsWithheld() {
					withheldCount++
				}
			}
		}
		buffer = append(buffer, ']')
	}
	return appendNumber(buffer, "withheld_site_count", withheldCount)
}

func (r *Record) appendListedSite(buffer []byte, index int) []byte {
	site := &r.Sites[index]
	if site.State == evidence.Abstained {
		return append(appendSeparator(buffer), r.SiteTable.quotedNames[index]...)
	}
	buffer = r.SiteTable.appendObjectStart(buffer, index)
	if site.State == evidence.Included {
		buffer = strconv.AppendUint(appendKey(buffer, "evidence_version"), site.Packet.EvidenceVersion, 10)
	} else {
		buffer = appendWord(r.SiteTable.appendRegion(buffer, index), "reason", site.Reason.String())
		buffer = strconv.AppendBool(appendKey(buffer, "may_hold_cases"), site.Bound > 0)
	}
	return append(buffer, '}')
}

// appendEvidenceAge appends the range of the included sites' import times, if there are any.
func (r *Record) appendEvidenceAge(buffer []byte) []byte {
	var oldest, newest int64 = math.MaxInt64, math.MinInt64
	for index := range r.Sites {
		if site := &r.Sites[index]; site.State == evidence.Included {
			oldest = min(oldest, site.ImportedAt)
			newest = max(newest, site.ImportedAt)
		}
	}
	if oldest > newest {
		return buffer
	}
	buffer = time.Unix(oldest, 0).UTC().AppendFormat(append(buffer, `,"evidence_age":{"oldest":"`...), time.RFC3339)
	buffer = time.Unix(newest, 0).UTC().AppendFormat(append(buffer, `","newest":"`...), time.RFC3339)
	return append(buffer, `"}`...)
}

func (r *Record) appendRegions(buffer []byte) []byte {
	siteCounts := make([][len(stateNames)]int, len(r.SiteTable.quotedRegions))
	for index, regionIndex := range r.SiteTable.regionIndexes {
		siteCounts[regionIndex][r.Sites[index].State]++
	}
	buffer = append(buffer, `,"regions":[`...)
	for index, counts := range siteCounts {
		buffer = append(append(appendSeparator(buffer), `{"region":`...), r.SiteTable.quotedRegions[index]...)
		buffer = appendNumber(buffer, "enrolled", counts[0]+counts[1]+counts[2]+counts[3])
		for _, state := range listedStates {
			buffer = appendNumber(buffer, stateNames[state], counts[state])
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, ']')
}

// appendRoster appends the member sites of the packets document, which lists each site as the answer does.
func (r *Record) appendRoster(buffer []byte) []byte {
	buffer = append(buffer, `,"sites":[`...)
	for index := range r.Sites {
		buffer = r.SiteTable.appendRegion(r.SiteTable.appendObjectStart(buffer, index), index)
		buffer = appendState(appendNumber(buffer, "imported_at", r.Sites[index].ImportedAt), &r.Sites[index])
	}
	return append(buffer, ']')
}

// appendState completes the object of site.
func appendState(buffer []byte, site *evidence.SiteResult) []byte {
	buffer = appendWord(buffer, "state", stateNames[site.State])
	if hasReason(site) {
		buffer = appendWord(buffer, "reason", site.Reason.String())
	}
	if !site.IsHeard() {
		buffer = appendNumber(buffer, "catalog_bound", site.Bound)
	}
	return append(buffer, '}')
}

// hasReason is false for a site that has sent a packet, or is below its floor.
func hasReason(site *evidence.SiteResult) bool { return site.Reason != evidence.ReasonNone }

// appendStratum appends the members reasons, withheld and packets. A site in none of them has abstained.
func (r *Record) appendStratum(buffer []byte, sites []evidence.SiteResult) []byte {
	buffer = append(buffer, `,"reasons":[`...)
	for index := range sites {
		if site := &sites[index]; hasReason(site) && !site.IsWithheld() {
			buffer = appendState(r.SiteTable.appendObjectStart(buffer, index), site)
		}
	}
	buffer = append(buffer, `],"withheld":[`...)
	for index := range sites {
		if site := &sites[index]; site.IsWithheld() {
			buffer = append(appendNumber(r.SiteTable.appendObjectStart(buffer, index), "bound", site.WithheldBound), '}')
		}
	}
	buffer = append(buffer, `],"packets":[`...)
	for index := range sites {
		if site := &sites[index]; site.State == evidence.Included {
			buffer = appendPacket(r.SiteTable.appendObjectStart(buffer, index), &site.Packet)
		}
	}
	return append(buffer, ']')
}
