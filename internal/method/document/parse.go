package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/decision"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
)

// Packets is a parsed packets document.
type Packets struct {
	Submission
	Guidance
	// Strata has the MatchedProfile in its first element.
	Strata []Stratum `json:"-"`
}

type siteObject struct {
	Site         string `json:"site"`
	Region       string `json:"region"`
	ImportedAt   int64  `json:"imported_at"`
	State        string `json:"state"`
	Reason       string `json:"reason"`
	CatalogBound int32  `json:"catalog_bound"`
	Bound        int32  `json:"bound"`
}

// stratumLists holds what appendStratum wrote.
type stratumLists struct {
	Reasons  []siteObject   `json:"reasons"`
	Withheld []siteObject   `json:"withheld"`
	Packets  []packetObject `json:"packets"`
}

// ParsePackets reads a packets document, and validates every input of the decision.
func ParsePackets(packetsJSON []byte) (*Packets, error) {
	var parsed struct {
		Packets
		Sites         []siteObject `json:"sites"`
		FurtherStrata []struct {
			stratumHeader
			stratumLists
		} `json:"strata"`
	}
	var first stratumLists
	if err := errors.Join(json.Unmarshal(packetsJSON, &parsed), json.Unmarshal(packetsJSON, &first)); err != nil {
		return nil, err
	}
	p := &parsed.Packets
	roster, err := parseRoster(parsed.Sites)
	if err != nil {
		return nil, err
	}
	if len(parsed.FurtherStrata) >= profile.MaxStratumCount {
		return nil, fmt.Errorf("strata has %d items, expected under %d", len(parsed.FurtherStrata), profile.MaxStratumCount)
	}
	err = p.addStratum(stratumHeader{profile.RoleOwn, p.MatchedProfile}, &first, roster)
	for index := 0; index < len(parsed.FurtherStrata) && err == nil; index++ {
		further := &parsed.FurtherStrata[index]
		err = p.addStratum(further.stratumHeader, &further.stratumLists, roster)
	}
	if err != nil {
		return nil, fmt.Errorf("stratum %d: %w", len(p.Strata), err)
	}
	return p, p.validate()
}

// parseRoster returns sites that abstain.
func parseRoster(objects []siteObject) ([]evidence.SiteResult, error) {
	const maxImportTime = 253402300799 // the end of the year 9999
	sites := make([]evidence.SiteResult, len(objects))
	for index, object := range objects {
		if index > 0 && object.Site <= objects[index-1].Site {
			return nil, fmt.Errorf("site %q is repeated or out of order", object.Site)
		}
		if object.ImportedAt < 0 || object.ImportedAt > maxImportTime {
			return nil, fmt.Errorf("imported_at %d of site %q is out of range", object.ImportedAt, object.Site)
		}
		sites[index] = evidence.SiteResult{Name: object.Site, Region: object.Region, ImportedAt: object.ImportedAt}
		sites[index].State = evidence.Abstained
	}
	return sites, nil
}

func (p *Packets) addStratum(header stratumHeader, lists *stratumLists, roster []evidence.SiteResult) error {
	sites := slices.Clone(roster)
	setResult := func(siteName string, reply evidence.Reply, bound int32, err error) error {
		index, isFound := slices.BinarySearchFunc(sites, siteName, func(site evidence.SiteResult, name string) int {
			return strings.Compare(site.Name, name)
		})
		if err == nil && (!isFound || sites[index].State != evidence.Abstained || hasReason(&sites[index])) {
			err = errors.New("it is repeated or not enrolled")
		}
		if err != nil {
			return fmt.Errorf("site %q: %w", siteName, err)
		}
		sites[index].Reply = reply
		sites[index].Bound = bound
		return nil
	}
	var errs []error
	for _, object := range lists.Reasons {
		reply, err := object.parseReason()
		errs = append(errs, setResult(object.Site, reply, object.CatalogBound, err))
	}
	for _, object := range lists.Withheld {
		reply := evidence.Reply{State: evidence.Abstained, Reason: evidence.ReasonWithheld, WithheldBound: object.Bound}
		errs = append(errs, setResult(object.Site, reply, 0, evidence.ValidateWithheldBound(object.Bound)))
	}
	for index := range lists.Packets {
		object := &lists.Packets[index]
		packet, err := object.parse(len(p.Therapies))
		errs = append(errs, setResult(object.Site, evidence.Reply{State: evidence.Included, Packet: packet}, 0, err))
	}
	if err := errors.Join(errs...); err != nil {
		return err
	}
	p.Strata = append(p.Strata, Stratum{profile.Stratum{Role: header.Role, Profile: header.Profile.Unwrap()}, sites})
	return nil
}

func (o *siteObject) parseReason() (evidence.Reply, error) {
	state, reason := slices.Index(stateNames[:], o.State), slices.Index(evidence.ReasonNames[:], o.Reason)
	reply := evidence.Reply{State: evidence.State(state), Reason: evidence.Reason(reason)}
	isValid := state >= 0 && reason > 0 && reply.State != evidence.Included && reply.Reason != evidence.ReasonWithheld &&
		(reply.State == evidence.Abstained) == reply.Reason.IsAbstentionReason()
	if !isValid || o.CatalogBound < 0 || o.CatalogBound > evidence.UnknownBound {
		return reply, fmt.Errorf("state %q, reason %q or catalog_bound %d is invalid", o.State, o.Reason, o.CatalogBound)
	}
	return reply, nil
}

// validate returns an error unless the members that repeat each other agree, and the withheld bounds keep their limit.
func (p *Packets) validate() error {
	if year := p.CreatedAt.UTC().Year(); year < 1 || year > 9999 {
		return fmt.Errorf("created_at has the year %d", year)
	}
	if len(slices.Compact(slices.Sorted(slices.Values(p.Therapies)))) != len(p.Therapies) {
		return errors.New("therapies has a repeated name")
	}
	hasName := func(therapy decision.Therapy, name string) bool { return therapy.Name == name }
	hasProfile := func(stated decision.Stratum, stratum Stratum) bool {
		return stated.Role == stratum.Role && stated.Line == stratum.Profile.Line && stated.Endpoint == stratum.Profile.Endpoint
	}
	if !slices.EqualFunc(p.Decision.Therapies, p.Therapies, hasName) || !slices.EqualFunc(p.Decision.Strata, p.Strata, hasProfile) {
		return fmt.Errorf("%w: decision_inputs has other therapies or strata than the document", evidence.ErrMismatch)
	}
	for _, isMember := range DecidingGroups {
		var boundSum, patientCount int64
		for _, stratum := range p.Strata {
			for index := 0; index < len(stratum.Sites) && isMember(stratum.Role); index++ {
				boundSum += int64(stratum.Sites[index].WithheldBound)
				patientCount += int64(stratum.Sites[index].Packet.PatientCount)
			}
		}
		if 100*boundSum > evidence.MaxWithheldPercent*patientCount {
			return fmt.Errorf("%w: the withheld bounds total %d, which is over %d%% of the %d patients in the packets",
				evidence.ErrMismatch, boundSum, evidence.MaxWithheldPercent, patientCount)
		}
	}
	return p.BindSites(p.Strata).Validate()
}

// DecidingGroups selects the strata with the findings, and the borrowed ones.
// The coverage rules and the limit on withheld packets apply to each group by itself.
var DecidingGroups = [...]func(profile.Role) bool{
	profile.Role.HasFindings,
	func(role profile.Role) bool { return role == profile.RoleBorrowed },
}

// BindSites returns g.Decision with the sites of strata.
func (g *Guidance) BindSites(strata []Stratum) *decision.Inputs {
	inputs := g.Decision
	inputs.Strata = slices.Clone(inputs.Strata)
	for index := range inputs.Strata {
		inputs.Strata[index].Sites = strata[index].Sites
	}
	return &inputs
}

// Verify returns nil only if both documents are those of r, apart from whitespace between JSON tokens.
func (r *Record) Verify(answerJSON, packetsJSON []byte) error {
	if err := compareDocuments("packets", packetsJSON, r.RenderPackets()); err != nil {
		return err
	}
	return compareDocuments("answer", answerJSON, r.RenderAnswer())
}

// compareDocuments names the members in which the actual document differs from the expected one.
func compareDocuments(name string, actual, expected []byte) error {
	var compacted bytes.Buffer
	if err := json.Compact(&compacted, actual); err != nil {
		return fmt.Errorf("%s document: %w", name, err)
	}
	if bytes.Equal(compacted.Bytes(), expected) {
		return nil
	}
	var actualMembers, differing map[string]json.RawMessage
	if err := errors.Join(json.Unmarshal(compacted.Bytes(), &actualMembers), json.Unmarshal(expected, &differing)); err != nil {
		return fmt.Errorf("%s document: %w", name, err)
	}
	maps.DeleteFunc(differing, func(key string, value json.RawMessage) bool { return bytes.Equal(value, actualMembers[key]) })
	if len(differing) == 0 {
		return fmt.Errorf("%w: the %s document has additional or reordered members", evidence.ErrMismatch, name)
	}
	return fmt.Errorf("%w: the %s document differs from the recomputed one in %q",
		evidence.ErrMismatch, name, slices.Sorted(maps.Keys(differing)))
}
