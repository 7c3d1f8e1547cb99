package attestation

import (
	"cmp"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
)

const (
	// BundleVersion is the format of a saved Bundle.
	BundleVersion = 1
	// gatherSeconds exceeds the time between any two sends of one gather, after rounding to seconds.
	gatherSeconds = 5
	// gapMarginSeconds keeps a drift of a site's clock from turning a lost row into a discrepancy.
	gapMarginSeconds = 60
)

// Bundle is the statements that an auditor has collected on one answer. The auditor sets Nonce and RequestedAt.
type Bundle struct {
	Version     int                      `json:"version"`
	QueryID     string                   `json:"query_id"`
	Nonce       string                   `json:"nonce"`
	RequestedAt time.Time                `json:"requested_at"`
	Sites       []client.SiteAttestation `json:"sites"`
	// Strata has the statements on the further strata of a consultation. Sites has those on its first.
	Strata [][]client.SiteAttestation `json:"strata,omitempty"`
}

// Verdict is the result of comparing one site's statement with an answer.
type Verdict string

// The verdicts. Only VerdictDiscrepancy is evidence against a node.
const (
	VerdictConfirmed   Verdict = "confirmed"
	VerdictNotIncluded Verdict = "sent, not included"
	VerdictUnconfirmed Verdict = "unconfirmed"
	VerdictDiscrepancy Verdict = "discrepancy"
)

// Finding is the verdict on one site of an answer.
type Finding struct {
	Site    string
	Verdict Verdict
	Detail  string
}

// verdictsBySeverity ends with the worst one.
var verdictsBySeverity = []Verdict{VerdictConfirmed, VerdictNotIncluded, VerdictUnconfirmed, VerdictDiscrepancy}

// CheckAnswer returns a finding for each site of query: the worst among its strata. roots holds the network's root certificate.
func (b *Bundle) CheckAnswer(query *answer.Inputs, roots *x509.CertPool) ([]Finding, error) {
	if b.QueryID != query.QueryID {
		return nil, fmt.Errorf("the attestations are those of query %q, and the answer is that of %q", b.QueryID, query.QueryID)
	}
	if query.MethodVersion < answer.MethodVersion3 {
		return nil, fmt.Errorf("the answer has method version %d, and sites can recompute their packets from version 3 on", query.MethodVersion)
	}
	strata := query.ListStrata()
	if len(b.Strata) != len(strata)-1 {
		return nil, fmt.Errorf("the attestations cover %d strata, and the answer has %d", 1+len(b.Strata), len(strata))
	}
	findings := b.checkStratum(query, &strata[0], b.Sites, roots)
	for stratumIndex, signed := range b.Strata {
		for index, further := range b.checkStratum(query, &strata[1+stratumIndex], signed, roots) {
			if slices.Index(verdictsBySeverity, further.Verdict) > slices.Index(verdictsBySeverity, findings[index].Verdict) {
				further.Detail = fmt.Sprintf("for %s, %s", strata[1+stratumIndex].Profile, further.Detail)
				findings[index] = further
			}
		}
	}
	return findings, nil
}

// checkStratum compares the statements of signedSites with the sites of stratum.
func (b *Bundle) checkStratum(
	inputs *answer.Inputs, stratum *answer.Stratum, signedSites []client.SiteAttestation, roots *x509.CertPool,
) []Finding {
	query := *inputs
	query.Sites = stratum.Sites
	request := wire.AttestationRequest{
		QueryHash: wire.NewQueryHash(query.QueryID), ProfileKey: stratum.Profile.Key(), CreatedAt: query.CreatedAt.Unix(), Nonce: b.Nonce,
	}
	signedBySite := map[string]client.SiteAttestation{}
	for _, signed := range signedSites {
		signedBySite[signed.Site] = signed
	}
	findings, statements := make([]Finding, len(query.Sites)), make([]*Statement, len(query.Sites))
	for index := range query.Sites {
		name := query.Sites[index].Name
		signed := signedBySite[name]
		if len(signed.Statement) == 0 {
			findings[index] = Finding{name, VerdictUnconfirmed, cmp.Or(signed.Problem, "there is no statement")}
			continue
		}
		statement, err := verifyStatement(&signed, roots, b.RequestedAt)
		if err == nil && statement.Request != request {
			err = errors.New("it answers another request")
		}
		if err != nil {
			findings[index] = Finding{name, VerdictDiscrepancy, "the statement is invalid: " + err.Error()}
			continue
		}
		statements[index] = statement
	}
	c := newComparison(&query, statements)
	for index, statement := range statements {
		if site := &query.Sites[index]; statement != nil {
			verdict, detail := c.judgeSite(site, statement)
			findings[index] = Finding{site.Name, verdict, detail}
		}
	}
	return findings
}

// comparison tells the gather of an answer from the other submissions of its id, for which the sites were asked too.
type comparison struct {
	hasSections bool
	// omitsSections is true if the query asked for no section. The log cannot show that for a section without a release of its own.
	omitsSections bool
	// gatheredAt and requestedAt are medians of the sites' times, so that a coordinator cannot move the gather.
	gatheredAt, requestedAt int64
}

func newComparison(query *answer.Inputs, statements []*Statement) comparison {
	createdAt := query.CreatedAt.Unix()
	compareDistances := func(first, second int64) int {
		return cmp.Compare(max(first-createdAt, createdAt-first), max(second-createdAt, createdAt-second))
	}
	var gatherTimes, requestTimes []int64
	for index, statement := range statements {
		if statement == nil {
			continue
		}
		requestTimes = append(requestTimes, statement.ReceivedAt)
		if sendTimes := statement.listSendTimes(); len(sendTimes) > 0 && query.Sites[index].State == evidence.Included {
			gatherTimes = append(gatherTimes, slices.MinFunc(sendTimes, compareDistances))
		}
	}
	return comparison{
		hasSections:   query.MethodVersion >= answer.MethodVersion4,
		omitsSections: query.MethodVersion >= answer.MethodVersion6,
		gatheredAt:    cmp.Or(computeMedian(gatherTimes), createdAt), requestedAt: computeMedian(requestTimes),
	}
}

// computeMedian returns 0 without values.
func computeMedian(values []int64) int64 {
	if len(values) == 0 {
		return 0
	}
	return slices.Sorted(slices.Values(values))[len(values)/2]
}

func (s *Statement) listSendTimes() (times []int64) {
	for _, sent := range s.Packets {
		times = append(times, sent.SendTimes...)
	}
	return times
}

// isNearGather takes period on the clock of statement's site, which may or may not have had its present offset then.
func (c comparison) isNearGather(statement *Statement, period Period, marginSeconds int64) bool {
	contains := func(instant int64) bool {
		return period.Start-marginSeconds <= instant && instant <= period.End+marginSeconds
	}
	return contains(c.gatheredAt) || contains(c.gatheredAt+statement.ReceivedAt-c.requestedAt)
}

const gapDetail = "its audit log has a gap at the time of the query"

func (c comparison) hasGap(statement *Statement) bool {
	return slices.ContainsFunc(statement.Gaps, func(gap Period) bool { return c.isNearGather(statement, gap, gapMarginSeconds) })
}

func (c comparison) judgeSite(site *evidence.SiteResult, statement *Statement) (_ Verdict, detail string) {
	isIncluded := site.State == evidence.Included
	if isIncluded {
		if verdict, detail := c.matchPacket(&site.Packet, statement); verdict != "" {
			return verdict, detail
		}
	} else if len(statement.Packets) > 0 {
		return c.judgeOmission(site, statement)
	}
	switch {
	case c.hasGap(statement):
		return VerdictUnconfirmed, gapDetail
	case !isIncluded:
		return VerdictConfirmed, ""
	case len(statement.Packets) == 0:
		return VerdictDiscrepancy, "the answer includes a packet, but the site sent none"
	}
	return VerdictDiscrepancy, "the answer includes another packet than the site sent"
}

// matchPacket returns no verdict if statement excludes that the site's log holds included.
func (c comparison) matchPacket(included *evidence.Packet, statement *Statement) (verdict Verdict, detail string) {
	digest, totalsDigest := ComputeDigest(included), ComputeTotalsDigest(included)
	for _, sent := range statement.Packets {
		switch {
		case slices.Contains(sent.Digests, digest), !c.hasSections && sent.TotalsDigest == totalsDigest:
			return VerdictConfirmed, ""
		case slices.Contains(sent.ReducedDigests, digest):
			if c.omitsSections {
				return VerdictConfirmed, ""
			}
			verdict, detail = VerdictNotIncluded, "the packet is included without an optional section that the site has logged"
		case len(sent.Digests) == 0 && verdict == "":
			verdict, detail = VerdictUnconfirmed, "the site sent a packet, but can no longer recompute it"
		}
	}
	return verdict, detail
}

// judgeOmission takes a site that has logged a packet, and that the answer does not include.
func (c comparison) judgeOmission(site *evidence.SiteResult, statement *Statement) (_ Verdict, detail string) {
	sendTimes := statement.listSendTimes()
	isInGather := func(sentAt int64) bool { return c.isNearGather(statement, Period{sentAt, sentAt}, gatherSeconds) }
	switch {
	case site.State == evidence.Missing:
		return VerdictNotIncluded, fmt.Sprintf("the answer lists the site as missing (%s)", site.Reason)
	case site.Reason == evidence.ReasonDuplicate:
		return VerdictNotIncluded, "the answer lists the site as a duplicate of another"
	case site.IsWithheld(): // Another query can pay for the packet between two copies of one request.
		return VerdictNotIncluded, "the answer lists the packet as withheld"
	case !slices.ContainsFunc(sendTimes, isInGather):
		sentAt := time.Unix(sendTimes[0], 0).UTC().Format(time.RFC3339)
		return VerdictNotIncluded, "the site sent its packet for another submission of the query id, at " + sentAt
	case site.State == evidence.Refused && slices.ContainsFunc(statement.RefusalTimes, isInGather):
		return VerdictNotIncluded, "the site refused one request of the query id, and sent its packet for another"
	case slices.ContainsFunc(statement.SwitchTimes, isInGather):
		return VerdictNotIncluded, "the site changed its evidence version, mode or definition during the query"
	case c.hasGap(statement): // The lost rows can hold such a refusal or change.
		return VerdictUnconfirmed, gapDetail
	case site.State == evidence.Refused:
		return VerdictDiscrepancy, fmt.Sprintf("the site sent a packet, but the answer lists it as refused (%s)", site.Reason)
	}
	return VerdictDiscrepancy, "the site sent a packet, but the answer lists it as abstained"
}
