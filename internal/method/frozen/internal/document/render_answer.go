package document

import (
	"crypto/sha256"
	"encoding/hex"
	"math"
	"slices"
	"strconv"
	"sync"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
)

// The coverages below which an answer has no figures.
const (
	RequiredSiteCoverage     = 0.8
	RequiredEvidenceCoverage = 0.9
)

// Renderer writes the members in which the documents of method versions differ.
type Renderer interface {
	// AppendGuidance appends the members of the packets document between therapies and warnings.
	AppendGuidance(buffer []byte, q *Query) []byte
	// AppendDecision appends the members of the answer between status and missing_could_change_top.
	AppendDecision(buffer []byte, q *Query) []byte
	GetOutcome() *Outcome
	// ListWarnings returns the warnings of the answer: the method's own, and then q.Warnings.
	ListWarnings(q *Query) []Warning
	// GetMethodJSON returns the result of FormatMethod.
	GetMethodJSON() []byte
}

// Constant is a member of an answer's method object.
type Constant struct {
	Name  string
	Value float64
}

var poolingConstants = []Constant{
	{"prior_strength", pooling.PriorStrength},
	{"prior_rate", pooling.PriorRate},
	{"initial_tau_squared", pooling.InitialTauSquared},
	{"tau_prior_weight", pooling.TauPriorWeight},
	{"min_tau_squared", pooling.MinTauSquared},
	{"max_tau_squared", pooling.MaxTauSquared},
	{"min_working_rate", pooling.MinWorkingRate},
	{"max_working_rate", pooling.MaxWorkingRate},
	{"iteration_count", pooling.IterationCount},
	{"interval_z", pooling.IntervalZ},
}

// FormatMethod returns an answer's method object: the constants of pooling.Pool, and then constants.
func FormatMethod(version int, constants []Constant) []byte {
	return FormatConstants(version, slices.Concat(poolingConstants, constants))
}

// FormatConstants returns the method object of a version that does not use pooling.Pool.
func FormatConstants(version int, constants []Constant) []byte {
	buffer := AppendInt([]byte(`{"version":`), version)
	for _, constant := range constants {
		buffer = strconv.AppendFloat(AppendKey(buffer, constant.Name), constant.Value, 'f', -1, 64)
	}
	return append(buffer, '}')
}

// scratchBuffers holds the space in which RenderAnswer renders both documents.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// RenderAnswer returns the answer document, which contains the digest of the packets document.
func (q *Query) RenderAnswer(renderer Renderer) []byte {
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	*scratch = q.AppendPackets((*scratch)[:0], renderer)
	packetsDigest := sha256.Sum256(*scratch)
	*scratch = q.appendAnswer((*scratch)[:0], renderer, packetsDigest)
	return append([]byte(nil), *scratch...)
}

func (q *Query) appendAnswer(buffer []byte, renderer Renderer, packetsDigest [sha256.Size]byte) []byte {
	buffer = AppendStringMember(append(buffer, '{'), "query_id", q.QueryID)
	buffer = appendTime(AppendKey(buffer, "created_at"), q.CreatedAt.Unix())
	buffer = q.appendProfile(AppendKey(buffer, "profile"))
	outcome := renderer.GetOutcome()
	buffer = renderer.AppendDecision(AppendStringMember(buffer, "status", outcome.Status), q)
	buffer = strconv.AppendBool(AppendKey(buffer, "missing_could_change_top"), outcome.MissingCouldChangeTop)
	buffer = appendWarnings(AppendKey(buffer, "warnings"), renderer.ListWarnings(q))
	buffer = AppendRate(append(buffer, `,"coverage":{"site":`...), outcome.SiteCoverage)
	buffer = AppendRate(AppendKey(buffer, "evidence"), outcome.EvidenceCoverage)
	buffer = AppendRate(AppendKey(buffer, "required_site"), RequiredSiteCoverage)
	buffer = AppendRate(AppendKey(buffer, "required_evidence"), RequiredEvidenceCoverage)
	buffer = AppendStringMember(append(buffer, '}'), "closed_by", q.ClosedBy)
	buffer = q.appendEvidenceAge(buffer)
	buffer = q.appendRegions(AppendKey(buffer, "regions"))
	for _, state := range [...]evidence.State{evidence.Included, evidence.Abstained, evidence.Refused, evidence.Missing} {
		buffer = q.appendSitesInState(AppendKey(buffer, stateNames[state]), state)
	}
	if q.hasVersion4Layout() {
		buffer = AppendInt(AppendKey(buffer, "withheld_site_count"), q.countWithheld())
	}
	buffer = append(AppendKey(buffer, "method"), renderer.GetMethodJSON()...)
	buffer = hex.AppendEncode(append(buffer, `,"packets_sha256":"`...), packetsDigest[:])
	return append(buffer, '"', '}')
}

var stateNames = [...]string{
	evidence.Missing: "missing", evidence.Included: "included", evidence.Abstained: "abstained", evidence.Refused: "refused",
}

// Figures is the part of a therapy's row that every method version shows.
type Figures struct {
	Therapy                    string
	ResponseRate, Lower, Upper float64
	PatientCount, SiteCount    int64
	// IsTiedWithLeader is set for a rival that the evidence does not separate from the leader.
	IsTiedWithLeader bool
}

// SetCounts rounds courseCount to 5, because an exact difference between two answers would prove that it is one patient.
func (f *Figures) SetCounts(courseCount int64, siteCount int) {
	const step = 5
	f.PatientCount = (max(courseCount, 0) + step/2) / step * step
	f.SiteCount = min(int64(siteCount), f.PatientCount)
}

// AppendRowStart appends an array element with the figures, without its closing brace.
func (f *Figures) AppendRowStart(buffer []byte) []byte {
	buffer = AppendStringMember(append(AppendSeparator(buffer), '{'), "therapy", f.Therapy)
	buffer = AppendRate(AppendKey(buffer, "response_rate"), f.ResponseRate)
	buffer = AppendRate(AppendKey(buffer, "lower"), f.Lower)
	buffer = AppendRate(AppendKey(buffer, "upper"), f.Upper)
	buffer = AppendInt(AppendKey(buffer, "patient_count"), f.PatientCount)
	buffer = AppendInt(AppendKey(buffer, "site_count"), f.SiteCount)
	return strconv.AppendBool(AppendKey(buffer, "tied_with_leader"), f.IsTiedWithLeader)
}

func (q *Query) appendProfile(buffer []byte) []byte {
	p := &q.Profile
	buffer = AppendOptionalMember(append(buffer, '{'), "cancer_type", p.CancerType)
	buffer = appendBiomarkers(AppendKey(buffer, "biomarkers"), p.Biomarkers)
	buffer = AppendOptionalMember(buffer, "stage", p.Stage)
	if p.Line != 0 {
		buffer = AppendInt(AppendKey(buffer, "line"), p.Line)
	}
	if !q.isVersion1() {
		buffer = AppendStringMember(buffer, "endpoint", p.Endpoint)
	}
	if len(p.Context) > 0 {
		buffer = appendBiomarkers(AppendKey(buffer, "context"), p.Context)
	}
	if len(p.PriorTherapies) > 0 {
		buffer = AppendStringsMember(buffer, "prior_therapies", p.PriorTherapies)
	}
	if q.hasVersion4Layout() {
		if len(p.Qualifiers) > 0 {
			buffer = AppendStringsMember(buffer, "qualifiers", p.Qualifiers)
		}
		buffer = AppendOptionalMember(buffer, "context_cancer_type", p.ContextCancerType)
		buffer = AppendOptionalMember(buffer, "after", p.After)
		buffer = AppendOptionalMember(buffer, "ecog", p.ECOG)
		buffer = AppendOptionalMember(buffer, "therapy_level", p.TherapyLevel)
	}
	return append(buffer, '}')
}

func appendBiomarkers(buffer []byte, biomarkers []Biomarker) []byte {
	buffer = append(buffer, '[')
	for _, biomarker := range biomarkers {
		buffer = AppendStringMember(append(AppendSeparator(buffer), '{'), "gene", biomarker.Gene)
		buffer = append(AppendOptionalMember(buffer, "variant", biomarker.Variant), '}')
	}
	return append(buffer, ']')
}

func appendWarnings(buffer []byte, warnings []Warning) []byte {
	buffer = append(buffer, '[')
	for _, warning := range warnings {
		buffer = AppendStringMember(append(AppendSeparator(buffer), '{'), "code", warning.Code)
		buffer = AppendOptionalMember(buffer, "therapy", warning.Therapy)
		buffer = AppendOptionalMember(buffer, "gene", warning.Gene)
		buffer = append(AppendStringMember(buffer, "message", warning.Message), '}')
	}
	return append(buffer, ']')
}

// appendEvidenceAge appends the range of the included sites' import times, if there are any.
func (q *Query) appendEvidenceAge(buffer []byte) []byte {
	oldest, newest := int64(math.MaxInt64), int64(math.MinInt64)
	for index := range q.Sites {
		if site := &q.Sites[index]; site.State == evidence.Included {
			oldest, newest = min(oldest, site.ImportedAt), max(newest, site.ImportedAt)
		}
	}
	if oldest > newest {
		return buffer
	}
	buffer = appendTime(append(buffer, `,"evidence_age":{"oldest":`...), oldest)
	return append(appendTime(AppendKey(buffer, "newest"), newest), '}')
}

func (q *Query) appendRegions(buffer []byte) []byte {
	siteCounts := make([][len(stateNames)]int, len(q.SiteTable.regions))
	for index, row := range q.SiteTable.rows {
		siteCounts[row.regionIndex][q.Sites[index].State]++
	}
	buffer = append(buffer, '[')
	for index, counts := range siteCounts {
		buffer = AppendStringMember(append(AppendSeparator(buffer), '{'), "region", q.SiteTable.regions[index])
		buffer = AppendInt(AppendKey(buffer, "enrolled"), counts[0]+counts[1]+counts[2]+counts[3])
		buffer = AppendInt(AppendKey(buffer, "included"), counts[evidence.Included])
		buffer = AppendInt(AppendKey(buffer, "abstained"), counts[evidence.Abstained])
		buffer = AppendInt(AppendKey(buffer, "refused"), counts[evidence.Refused])
		buffer = append(AppendInt(AppendKey(buffer, "missing"), counts[evidence.Missing]), '}')
	}
	return append(buffer, ']')
}

func (q *Query) appendSitesInState(buffer []byte, state evidence.State) []byte {
	buffer = append(buffer, '[')
	for index := range q.Sites {
		site := &q.Sites[index]
		if site.State != state {
			continue
		}
		buffer = AppendSeparator(buffer)
		if state == evidence.Abstained {
			buffer = append(buffer, q.SiteTable.getQuotedName(index)...)
			continue
		}
		buffer = append(buffer, q.SiteTable.getObjectStart(index)...)
		if state == evidence.Included {
			buffer = appendUint(append(buffer, `,"evidence_version":`...), site.Packet.EvidenceVersion)
		} else {
			buffer = AppendStringMember(buffer, "region", site.Region)
			buffer = AppendStringMember(buffer, "reason", site.Reason.String())
			buffer = strconv.AppendBool(AppendKey(buffer, "may_hold_cases"), site.GetUnheardBound(q.MethodVersion) > 0)
		}
		buffer = append(buffer, '}')
	}
	return append(buffer, ']')
}
