package document

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"sync"
	"time"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// Stratum holds the result of every enrolled site for one profile, sorted by name.
type Stratum struct {
	profile.Stratum
	Sites []evidence.SiteResult
}

// Submission identifies a consultation.
type Submission struct {
	QueryID       string `json:"query_id"`
	MethodVersion int    `json:"method_version"`
	Hospital      string `json:"hospital"`
	// CreatedAt is recorded in whole seconds.
	CreatedAt time.Time `json:"created_at"`
	ClosedBy  string    `json:"closed_by"`
	// Warnings holds those of the clinical rules.
	Warnings []profile.Warning `json:"warnings"`
	// Requester and RequestDigest are stored, and are in neither document.
	Requester     string `json:"-"`
	RequestDigest string `json:"-"`
}

// Guidance is the inputs of a consultation that depend only on its profile and on the definition.
type Guidance struct {
	// Profile is the patient's.
	Profile Profile `json:"profile"`
	// MatchedProfile is that of the first stratum, with every unmatched statement. The clinical rules assess it.
	MatchedProfile Profile    `json:"matched_profile"`
	Therapies      []string   `json:"therapies"`
	Drugs          [][]string `json:"drugs,omitzero"`
	RulesVersion   string     `json:"rules_version"`
	// Decision has no sites.
	Decision decision.Inputs `json:"decision_inputs"`
}

// Profile is a profile.Profile whose JSON always has the member biomarkers.
type Profile struct {
	profile.Profile
	Biomarkers []profile.Biomarker `json:"biomarkers"`
}

// NewProfile returns the recorded form of p.
func NewProfile(p profile.Profile) Profile {
	return Profile{p, append([]profile.Biomarker{}, p.Biomarkers...)}
}

// Unwrap is the inverse of NewProfile.
func (p Profile) Unwrap() profile.Profile {
	p.Profile.Biomarkers = append([]profile.Biomarker(nil), p.Biomarkers...)
	return p.Profile
}

// newMatchedProfile returns the fields of p that a site receives.
func newMatchedProfile(p profile.Profile) Profile {
	matched := profile.Profile{CancerType: p.CancerType, Biomarkers: p.Biomarkers, Endpoint: p.Endpoint}
	for dimension := range profile.DimensionCount {
		matched.SetValue(dimension, p.GetValue(dimension))
	}
	return NewProfile(matched)
}

// stratumHeader starts an element of the member strata of the packets document.
type stratumHeader struct {
	Role    profile.Role `json:"role"`
	Profile Profile      `json:"profile"`
}

// GuidanceText is the text of a Guidance and of its strata. It is immutable, so consultations of one profile share it.
type GuidanceText struct {
	// Therapies is Guidance.Therapies.
	Therapies []string
	// members and each of stratumHeaders are JSON objects without their braces.
	members        []byte
	stratumHeaders [][]byte
	// getChunk returns the stored form.
	getChunk func() []byte
}

// NewGuidanceText marshals guidance and the profiles of strata.
func NewGuidanceText(guidance *Guidance, strata []Stratum) *GuidanceText {
	text := &GuidanceText{Therapies: guidance.Therapies, members: marshalMembers(guidance)}
	for _, stratum := range strata {
		header := stratumHeader{stratum.Role, newMatchedProfile(stratum.Profile)}
		text.stratumHeaders = append(text.stratumHeaders, marshalMembers(header))
	}
	text.getChunk = sync.OnceValue(text.encodeChunk)
	return text
}

// marshalMembers returns the JSON object of value without its braces.
func marshalMembers(value any) []byte {
	encoded, err := json.Marshal(value)
	if err != nil {
		panic("marshal a document: " + err.Error()) // Only a rate that is no number can cause it.
	}
	return encoded[1 : len(encoded)-1]
}

// answerStart is the text of an answer, which precedes its lists.
type answerStart struct {
	QueryID   string    `json:"query_id"`
	CreatedAt time.Time `json:"created_at"`
	Profile   Profile   `json:"profile"`
	decision.Members
	Strata   []stratumSummary `json:"strata"`
	ClosedBy string           `json:"closed_by"`
}

type stratumSummary struct {
	decision.StratumSummary
	Profile Profile `json:"profile"`
}

// Record is a closed consultation.
type Record struct {
	Submission
	Guidance *GuidanceText
	// Strata begins with the stratum whose packets are the member packets of the packets document.
	Strata []Stratum
	// Sites has the result by which the answer lists each site: a copy of the one from its first stratum with a packet,
	// if there is one. Its Bound is the largest among the deciding strata.
	Sites     []evidence.SiteResult
	SiteTable *SiteTable

	// answerStart and packetsStart are JSON objects without their braces.
	answerStart, packetsStart []byte
	methodJSON                []byte
	packetsDigest             [sha256.Size]byte
}

// scratchBuffers holds the space in which NewRecord renders the packets document.
var scratchBuffers = sync.Pool{New: func() any { return new([]byte) }}

// NewRecord returns the record of members, which decision.Decide has returned for the strata of patient.
// It keeps its arguments, so the caller must not modify them afterwards.
func NewRecord(
	submission Submission, patient profile.Profile, guidance *GuidanceText, strata []Stratum, sites *SiteTable,
	members decision.Members,
) *Record {
	submission.CreatedAt = submission.CreatedAt.Truncate(time.Second).UTC()
	submission.Warnings = append([]profile.Warning{}, submission.Warnings...)
	members.Warnings = append(append([]profile.Warning{}, members.Warnings...), submission.Warnings...)
	start := answerStart{
		QueryID: submission.QueryID, CreatedAt: submission.CreatedAt, Profile: NewProfile(patient),
		Members: members, ClosedBy: submission.ClosedBy,
	}
	for index, summary := range members.Strata {
		start.Strata = append(start.Strata, stratumSummary{summary, newMatchedProfile(strata[index].Profile)})
	}
	r := &Record{
		Submission: submission, Guidance: guidance, Strata: strata, Sites: listSites(strata), SiteTable: sites,
		answerStart: marshalMembers(&start), packetsStart: marshalMembers(&submission), methodJSON: decision.MethodJSON(),
	}
	scratch := scratchBuffers.Get().(*[]byte)
	defer scratchBuffers.Put(scratch)
	*scratch = r.appendPackets((*scratch)[:0])
	r.packetsDigest = sha256.Sum256(*scratch)
	return r
}

// listSites returns the value of Record.Sites. A site without a packet is listed by its first unheard result in a
// stratum with the findings, or else by a withheld one, or else by its first.
func listSites(strata []Stratum) []evidence.SiteResult {
	sites := make([]evidence.SiteResult, len(strata[0].Sites))
	for siteIndex := range sites {
		listed := &strata[0].Sites[siteIndex]
		var maxBound int32
		for index := 0; index < len(strata) && listed.State != evidence.Included; index++ {
			site, role := &strata[index].Sites[siteIndex], strata[index].Role
			isDeciding := role != profile.RoleOtherEndpoint
			if isDeciding && !site.IsHeard() {
				maxBound = max(maxBound, site.Bound)
			}
			isMoreSpecific := !site.IsHeard() && role.HasFindings() || site.IsWithheld() && isDeciding
			if site.State == evidence.Included || listed.IsHeard() && isMoreSpecific {
				listed = site
			}
		}
		sites[siteIndex] = *listed
		sites[siteIndex].Bound = maxBound
	}
	return sites
}

// RenderAnswer returns the answer document.
func (r *Record) RenderAnswer() []byte {
	const bytesPerSite = 64
	buffer := make([]byte, 0, len(r.answerStart)+len(r.methodJSON)+bytesPerSite*len(r.Sites)+512)
	buffer = r.appendSiteLists(append(append(buffer, '{'), r.answerStart...))
	buffer = append(append(buffer, `,"method":`...), r.methodJSON...)
	buffer = hex.AppendEncode(append(buffer, `,"packets_sha256":"`...), r.packetsDigest[:])
	return append(buffer, `"}`...)
}

// RenderPackets returns the packets document.
func (r *Record) RenderPackets() []byte { return r.appendPackets(nil) }

func (r *Record) appendPackets(buffer []byte) []byte {
	buffer = append(append(append(append(buffer, '{'), r.packetsStart...), ','), r.Guidance.members...)
	buffer = r.appendStratum(r.appendRoster(buffer), r.Strata[0].Sites)
	buffer = append(buffer, `,"strata":[`...)
	for index := 1; index < len(r.Strata); index++ {
		buffer = append(append(appendSeparator(buffer), '{'), r.Guidance.stratumHeaders[index]...)
		buffer = append(r.appendStratum(buffer, r.Strata[index].Sites), '}')
	}
	return append(buffer, "]}"...)
}
