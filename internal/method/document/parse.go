package document

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"reflect"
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
	if err := errors.Join(p.validateTherapies(), p.validateStrata()); err != nil {
		return err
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

// validateTherapies returns an error unless therapies, drugs and decision_inputs describe the same rows.
func (p *Packets) validateTherapies() error {
	if len(p.Therapies) == 0 || len(slices.Compact(slices.Sorted(slices.Values(p.Therapies)))) != len(p.Therapies) {
		return errors.New("therapies is empty or has a repeated name")
	}
	var names []string
	var drugs [][]string
	for _, therapy := range p.Decision.Therapies {
		if therapy.Standing == "" {
			return fmt.Errorf("therapy %q has no standing", therapy.Name)
		}
		names = append(names, therapy.Name)
		if p.Decision.IsRegimenLevel {
			drugs = append(drugs, append([]string{}, therapy.Drugs...))
		} else if len(therapy.Drugs) > 0 {
			return fmt.Errorf("therapy %q has drugs without regimen_level", therapy.Name)
		}
	}
	if !slices.Equal(names, p.Therapies) || !reflect.DeepEqual(drugs, p.Drugs) {
		return fmt.Errorf("%w: decision_inputs has other therapies or drugs than the document", evidence.ErrMismatch)
	}
	return nil
}

// validateStrata returns an error unless decision_inputs describes the profiles, which the answer shows.
func (p *Packets) validateStrata() error {
	stated := &p.Decision
	matched := p.Strata[0].Profile
	hasProfile := func(stated decision.Stratum, stratum Stratum) bool {
		return stated.Role == stratum.Role && stated.Line == stratum.Profile.Line &&
			stated.Endpoint == stratum.Profile.Endpoint
	}
	if stated.Endpoint != p.Profile.Endpoint || stated.HasCancerType != (matched.CancerType != "") ||
		stated.HasFindings != (len(matched.Biomarkers) > 0) || stated.HasStage != (matched.Stage != "") ||
		stated.IsRegimenLevel != matched.IsRegimenLevel() || stated.NotMatched == nil ||
		!slices.EqualFunc(stated.Strata, p.Strata, hasProfile) {
		return fmt.Errorf("%w: decision_inputs does not describe the profiles of the document", evidence.ErrMismatch)
	}
	for index, stratum := range stated.Strata {
		isKnown := slices.Contains(profile.Endpoints[:], stratum.Endpoint)
		if !isKnown || (stratum.Endpoint != stated.Endpoint) != (stratum.Role == profile.RoleOtherEndpoint) {
			return fmt.Errorf("stratum %d of role %q cannot have endpoint %q", index, stratum.Role, stratum.Endpoint)
		}
	}
	return nil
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
