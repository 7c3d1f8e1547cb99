package answer

import (
	"crypto/sha256"
	"maps"
	"slices"
	"sync"
)

// Record is a closed query. It is immutable and safe for concurrent use.
type Record struct {
	Inputs   *Inputs
	Decision *Decision
	ClosedBy string

	// regions holds the distinct regions of Inputs.Sites, sorted; regionIndexes is indexed by site.
	regions       []string
	regionIndexes []int
	answerJSON    []byte
}

// renderBuffers holds scratch space for documents that are hashed or copied and then dropped.
var renderBuffers = sync.Pool{New: func() any { return new([]byte) }}

// NewRecord renders the answer of decision, which Decide returned for inputs. The record keeps
// both, so the caller must not modify them afterwards.
func NewRecord(inputs *Inputs, decision *Decision, closedBy string) *Record {
	record := &Record{Inputs: inputs, Decision: decision, ClosedBy: closedBy}
	record.indexRegions()
	buffer := renderBuffers.Get().(*[]byte)
	defer renderBuffers.Put(buffer)
	*buffer = record.appendPackets((*buffer)[:0])
	packetsDigest := sha256.Sum256(*buffer)
	*buffer = record.appendAnswer((*buffer)[:0], packetsDigest)
	record.answerJSON = slices.Clone(*buffer)
	return record
}

// AnswerJSON returns the answer document. The caller must not modify it.
func (r *Record) AnswerJSON() []byte { return r.answerJSON }

// PacketsJSON renders the packets document, which holds every input of the answer.
func (r *Record) PacketsJSON() []byte { return r.appendPackets(nil) }

func (r *Record) indexRegions() {
	sites := r.Inputs.Sites
	indexByRegion := map[string]int{}
	for index := range sites {
		if index == 0 || sites[index].Region != sites[index-1].Region {
			indexByRegion[sites[index].Region] = 0
		}
	}
	r.regions = slices.Sorted(maps.Keys(indexByRegion))
	for index, region := range r.regions {
		indexByRegion[region] = index
	}
	r.regionIndexes = make([]int, len(sites))
	for index := range sites {
		r.regionIndexes[index] = indexByRegion[sites[index].Region]
	}
}
