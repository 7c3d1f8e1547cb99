// Package document holds what the answers of every method version share: the inputs, their JSON,
// their stored form and the comparison of documents. Saved answers depend on every byte that it
// writes, so it has its own types instead of those of package profile, which change between releases.
//
// A stored answer is a body and chunks of varints. A chunk holds the roster or the packets of consecutive sites.
// An answer can also refer to a similar chunk of an earlier answer, and list the packets to drop and to add.
package document

import (
	"iter"
	"math/bits"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/evidence"
)

// Query is the inputs of an answer, apart from the clinical rules' view of each therapy.
type Query struct {
	QueryID       string `json:"query_id"`
	MethodVersion int    `json:"method_version"`
	Hospital      string `json:"hospital"`
	// CreatedAt is recorded in whole seconds.
	CreatedAt time.Time `json:"created_at"`
	ClosedBy  string    `json:"closed_by"`
	Profile   Profile   `json:"profile"`
	Therapies []string  `json:"therapies"`
	// Drugs holds the generic names of each therapy at regimen level, and is otherwise nil.
	Drugs    [][]string `json:"drugs"`
	Warnings []Warning  `json:"warnings"`
	// Requester and RequestDigest are stored, and are in neither document.
	Requester     string `json:"-"`
	RequestDigest string `json:"-"`
	// Sites holds every enrolled site once, sorted by name.
	Sites []evidence.SiteResult `json:"-"`
	// SiteTable is NewSiteTable(Sites).
	SiteTable *SiteTable `json:"-"`
}

// isVersion1 reports whether q has a bound for every site, and has no endpoint and no case mix.
func (q *Query) isVersion1() bool { return q.MethodVersion == 1 }

// hasVersion4Layout reports whether q records the sections of packets, the reasons of abstentions, and the profile's
// qualifiers and context cancer type, and whether it stores words by index.
func (q *Query) hasVersion4Layout() bool { return q.MethodVersion >= 4 }

// hasDrugs reports whether q records Drugs.
func (q *Query) hasDrugs() bool { return q.hasVersion4Layout() && q.Profile.TherapyLevel != "" }

// Profile is the recorded form of a profile.Profile.
type Profile struct {
	CancerType     string      `json:"cancer_type"`
	Biomarkers     []Biomarker `json:"biomarkers"`
	Stage          string      `json:"stage"`
	Line           int         `json:"line"`
	Endpoint       string      `json:"endpoint"`
	Context        []Biomarker `json:"context"`
	PriorTherapies []string    `json:"prior_therapies"`
	// Method versions before 4 ignore the remaining fields.
	Qualifiers        []string `json:"qualifiers"`
	ContextCancerType string   `json:"context_cancer_type"`
	After             string   `json:"after"`
	ECOG              string   `json:"ecog"`
	TherapyLevel      string   `json:"therapy_level"`
}

// Biomarker is the recorded form of a profile.Biomarker.
type Biomarker struct {
	Gene    string `json:"gene"`
	Variant string `json:"variant"`
}

// Warning is the recorded form of a profile.Warning.
type Warning struct {
	Code    string `json:"code"`
	Message string `json:"message"`
	Therapy string `json:"therapy"`
	Gene    string `json:"gene"`
}

// TherapySet is a bit mask of therapy indexes.
type TherapySet uint64

// MaxTherapyCount is the capacity of a TherapySet.
const MaxTherapyCount = evidence.MaxTherapyCount

// NewTherapySet returns the set of the therapies that names lists.
func NewTherapySet(therapies, names []string) (s TherapySet) {
	for index, name := range therapies {
		s.AddIf(index, slices.Contains(names, name))
	}
	return s
}

// Contains reports whether therapy is a member.
func (s TherapySet) Contains(therapy int) bool { return s&(1<<therapy) != 0 }

// AddIf adds therapy if isMember.
func (s *TherapySet) AddIf(therapy int, isMember bool) {
	if isMember {
		*s |= 1 << therapy
	}
}

// Count returns the number of members.
func (s TherapySet) Count() int { return bits.OnesCount64(uint64(s)) }

// All iterates over the members in ascending order.
func (s TherapySet) All() iter.Seq[int] {
	return func(yield func(int) bool) {
		for rest := uint64(s); rest != 0; rest &= rest - 1 {
			if !yield(bits.TrailingZeros64(rest)) {
				return
			}
		}
	}
}

// ListNames returns the members' elements of therapies.
func (s TherapySet) ListNames(therapies []string) (names []string) {
	for index, name := range therapies {
		if s.Contains(index) {
			names = append(names, name)
		}
	}
	return names
}
