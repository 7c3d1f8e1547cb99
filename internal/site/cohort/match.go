package cohort

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/profile"
)

// Query is a profile in terms of one Index. A zero cancer type, stage, line, criterion or refinement means "any".
type Query struct {
	cancerType uint16
	stratum    uint8
	endpoint   uint8     // an index into profile.Endpoints
	criteria   [2]uint32 // the rarer one first
	refinement uint16    // an index into Table.Refinements
	listID     uint8
}

// GetListID returns the result of Row.GetListID for the rows that the query counts.
func (q Query) GetListID() uint8 { return q.listID }

// IsNamed reports whether the query is in ScopeNamed.
func (q Query) IsNamed() bool { return q.listID != 0 || q.refinement != 0 }

// IsRefined reports whether the query has "after" or "ecog".
func (q Query) IsRefined() bool { return q.refinement != 0 }

// WithoutRefinement returns the query without its "after" or "ecog".
func (q Query) WithoutRefinement() Query {
	q.refinement = 0
	return q
}

// HasTwoBiomarkers reports whether the query has two different criteria.
func (q Query) HasTwoBiomarkers() bool { return q.criteria[1] != 0 }

// getLevel returns 0 for the class level, and 1 for the regimen level.
func (q Query) getLevel() uint8 { return min(q.listID, 1) }

// GetEndpoint returns the index of the query's endpoint.
func (q Query) GetEndpoint() uint8 { return q.endpoint }

// StratumCount is the limit of Query.GetStratum.
const StratumCount = stratumCount

// GetStratum returns a number that identifies the query's stage and line.
func (q Query) GetStratum() uint8 { return q.stratum }

// WithEndpoint returns the query with another endpoint.
func (q Query) WithEndpoint(endpoint profile.Endpoint) Query {
	q.endpoint = uint8(endpoint.Index())
	return q
}

// WithStratumAndEndpointOf returns the query with the stage, line and endpoint of other, which can be of another Index.
func (q Query) WithStratumAndEndpointOf(other Query) Query {
	q.stratum, q.endpoint = other.stratum, other.endpoint
	return q
}

// GetHash returns a uniform hash of the query that is stable for its Table.
func (q Query) GetHash() uint64 {
	var encoded [16]byte
	binary.LittleEndian.PutUint32(encoded[:], uint32(q.cancerType)<<16|uint32(q.endpoint)<<8|uint32(q.stratum))
	binary.LittleEndian.PutUint64(encoded[4:], uint64(q.criteria[0])<<32|uint64(q.criteria[1]))
	if !q.IsNamed() { // Evidence formats 3 and 4 store this hash.
		return xxhash.Sum64(encoded[:12])
	}
	binary.LittleEndian.PutUint32(encoded[12:], uint32(q.listID)<<16|uint32(q.refinement))
	return xxhash.Sum64(encoded[:])
}

// Resolve converts a canonical profile to a Query. maxPatientCount is the size of the
// smallest posting list among the profile's criteria and refinement, whatever its stage and line. It is 0, and
// query is invalid, if the profile is malformed or one of those is below MinPatientCount.
func (x *Index) Resolve(p profile.Profile) (query Query, maxPatientCount int) {
	cancerType, isKnown := x.cancerTypeOf[p.CancerType]
	stage := slices.Index(stages, p.Stage)
	if !isKnown || stage < 0 || p.Line < 0 || p.Line > lineMask || len(p.Biomarkers) > len(query.criteria) {
		return Query{}, 0
	}
	query.stratum, query.endpoint = uint8(stage<<stageShift|p.Line), uint8(p.Endpoint.Index())
	for index, biomarker := range p.Biomarkers {
		query.criteria[index] = x.criterionOf[hashCriterion(biomarker)]
		if query.criteria[index] == 0 {
			return Query{}, 0
		}
	}
	if first, second := query.criteria[0], query.criteria[1]; second == first {
		query.criteria[1] = 0
	} else if second != 0 && second < first {
		query.criteria = [2]uint32{second, first}
	}
	if cancerType == 0 && query.criteria[0] == 0 || !x.resolveNamedDimensions(&query, &p, cancerType) {
		return Query{}, 0
	}
	// Cancer types with the same rows resolve to one query, as in ListParts.
	list := x.findList(query.getLevel(), cancerType, query.criteria[0])
	query.cancerType, maxPatientCount = list.ownerType, int(list.patientCount)
	for _, term := range x.listFurtherTerms(query) {
		if maxPatientCount > 0 && term != 0 {
			maxPatientCount = min(maxPatientCount, int(x.findList(query.getLevel(), cancerType, term).patientCount))
		}
	}
	return query, maxPatientCount
}

// resolveNamedDimensions sets the refinement and list of query. It returns false if no course can match p.
func (x *Index) resolveNamedDimensions(query *Query, p *profile.Profile, cancerType uint16) bool {
	for _, dimension := range refiningDimensions {
		if value := p.GetValue(dimension); value != "" {
			// The guard has not ruled on a profile with dimensions that exclude each other.
			query.refinement = x.findRefinement(Refinement{dimension, value})
			if query.refinement == 0 || p.CheckExclusions() != nil {
				return false
			}
		}
	}
	if p.IsRegimenLevel() {
		if len(x.CancerTypeLists) == 0 {
			return false
		}
		query.listID = x.CancerTypeLists[cancerType]
	}
	return true
}

// listFurtherTerms returns the terms of the second criterion and of the refinement, with 0 for an absent one.
func (x *Index) listFurtherTerms(query Query) [2]uint32 {
	if query.refinement == 0 {
		return [2]uint32{query.criteria[1]}
	}
	return [2]uint32{query.criteria[1], x.getRefinementTerm(query.refinement)}
}

// GetCancerTypeIndex returns the index of code in Table.CancerTypes, or 0 if it is absent.
func (x *Index) GetCancerTypeIndex(code string) uint16 { return x.cancerTypeOf[code] }

// ResolveCancerType returns the query with another cancer type. HasSameList must hold, and at least MinPatientCount patients must match.
func (x *Index) ResolveCancerType(query Query, cancerType uint16) Query {
	query.cancerType = x.findList(query.getLevel(), cancerType, query.criteria[0]).ownerType
	return query
}

// HasSameList reports whether the query would count the same therapies under cancerType.
func (x *Index) HasSameList(query Query, cancerType uint16) bool {
	return query.listID == 0 || x.CancerTypeLists[cancerType] == query.listID
}

// Match appends to rows the courses that query counts, sorted by patient: for
// each patient and therapy the first row that has an outcome and meets every criterion
// and the target-gene rule. It may append nothing if they are of fewer than
// MinPatientCount patients.
func (x *Index) Match(rows []Row, query Query) []Row {
	return x.appendMatching(rows, query, x.getNamedTherapies(query))
}

// termPostings holds the postings of one term of a query.
type termPostings struct {
	term     uint32
	postings []posting
}

// selectPostings returns the postings of each term of query, the shortest first.
func (x *Index) selectPostings(query Query) (lists [3]termPostings, listCount int) {
	addTerm := func(term uint32) {
		lists[listCount] = termPostings{term, x.getPostings(x.findList(query.getLevel(), query.cancerType, term))}
		if len(lists[listCount].postings) < len(lists[0].postings) {
			lists[0], lists[listCount] = lists[listCount], lists[0]
		}
		listCount++
	}
	if query.criteria[0] != 0 || query.refinement == 0 { // Every row meets term 0.
		addTerm(query.criteria[0])
	}
	for _, term := range x.listFurtherTerms(query) {
		if term != 0 {
			addTerm(term)
		}
	}
	return lists, listCount
}

// appendMatching is Match for a query that names the targets of namedTherapies.
func (x *Index) appendMatching(rows []Row, query Query, namedTherapies targetMasks) []Row {
	if len(x.EndpointRows[query.endpoint]) == 0 {
		return rows
	}
	lists, listCount := x.selectPostings(query)
	endpointRows := x.EndpointRows[query.endpoint]
	stratum, mask := uint32(query.stratum), getStratumMask(uint32(query.stratum))
	var bitmaps [len(lists)]rowBitmap
	for index := 1; index < listCount; index++ {
		bitmaps[index] = x.denseRows[lists[index].term]
	}
	var buffer [gatherSize]posting
	for chunk := range slices.Chunk(lists[0].postings, gatherSize) {
		count := 0
		for _, candidate := range chunk {
			// The unconditional store lets this compile without an unpredictable branch.
			buffer[count%gatherSize] = candidate
			if candidate&mask == stratum {
				count++
			}
		}
		selected := buffer[:count]
		for index := 1; index < listCount; index++ {
			if bitmaps[index] != nil {
				selected = bitmaps[index].filterPostings(selected)
			} else {
				selected, lists[index].postings = intersectPostings(selected, lists[index].postings)
			}
		}
		rows = slices.Grow(rows, len(selected))
		gathered := gatherRows(rows[len(rows):], endpointRows, selected)
		for index := range gathered {
			if row := &gathered[index]; row.canMatch(namedTherapies) {
				rows = appendCounted(rows, row)
			}
		}
	}
	return rows
}

// intersectPostings keeps those of candidates that others has, and drops the lower ones from others.
func intersectPostings(candidates, others []posting) (selected, rest []posting) {
	selected = candidates[:0]
	for _, candidate := range candidates {
		others = skipBelow(others, candidate)
		if len(others) > 0 && others[0] == candidate {
			selected = append(selected, candidate)
		}
	}
	return selected, others
}

// gatherSize is the number of postings whose rows are loaded together.
const gatherSize = 64

// gatherRows copies the rows of postings into buffer, which has the capacity. The loop has no
// branch on a row, so the processor overlaps its cache misses.
func gatherRows(buffer, rows []Row, postings []posting) []Row {
	buffer = buffer[:len(postings)]
	for index, entry := range postings {
		buffer[index] = rows[entry>>stratumBitCount]
	}
	return buffer
}

// targetMasks holds the therapies of which a query names a target gene, and those that it names by a criterion that can be a fully targeted variant.
type targetMasks struct{ Named, FullyNamed uint64 }

func (x *Index) getNamedTherapies(query Query) (masks targetMasks) {
	for _, criterion := range query.criteria {
		if query.listID != 0 {
			own := x.RegimenLists[query.listID].NamedRegimens[x.CriterionTargets[criterion]]
			masks = targetMasks{masks.Named | own.Named, masks.FullyNamed | own.FullyNamed}
			continue
		}
		named := x.NamedTherapies[criterion]
		masks.Named |= named
		if len(x.PartlyNamedTherapies) > 0 {
			named &^= x.PartlyNamedTherapies[criterion]
		}
		masks.FullyNamed |= named
	}
	return masks
}

// getAllowedBit returns 1 if a row with attributes passes the target-gene rule, and otherwise 0. It has no branch.
func (m targetMasks) getAllowedBit(attributes Attributes) uint64 {
	therapy := attributes.GetTherapy()
	return (uint64(^attributes/targetAlteredBit) | m.Named>>therapy) & (uint64(^attributes/fullyTargetedBit) | m.FullyNamed>>therapy) & 1
}

// getStratumMask returns the bits of the fields that stratum specifies.
func getStratumMask(stratum uint32) uint32 {
	var mask uint32
	if stratum&stageMask != 0 {
		mask |= stageMask
	}
	if stratum&lineMask != 0 {
		mask |= lineMask
	}
	return mask
}

// skipBelow drops the leading postings below target, by exponential search.
func skipBelow(postings []posting, target posting) []posting {
	step := 1
	for step <= len(postings) && postings[step-1] < target {
		postings = postings[step:]
		step *= 2
	}
	for step /= 2; step > 0; step /= 2 {
		if step <= len(postings) && postings[step-1] < target {
			postings = postings[step:]
		}
	}
	return postings
}

// canMatch reports whether the row is counted, and passes the target-gene rule for a profile with namedTherapies.
func (r *Row) canMatch(namedTherapies targetMasks) bool {
	return r.isCounted() && namedTherapies.getAllowedBit(r.Attributes) != 0
}

// appendCounted appends row unless its patient and therapy are already counted.
func appendCounted(rows []Row, row *Row) []Row {
	if last := len(rows) - 1; last >= 0 && (rows[last].Patient^row.Patient)|uint32(rows[last].therapyID^row.therapyID) == 0 {
		return rows
	}
	return append(rows, *row)
}
