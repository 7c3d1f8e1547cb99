package attestation

import (
	"crypto/tls"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/identity/pki"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

const sentAt = 1_800_000_000

// testSite is a site's entry in an answer, and its statement before the signature.
type testSite struct {
	query *answer.Inputs
	*evidence.SiteResult
	Statement
	signer       transport.Identity
	authority    *pki.Authority
	afterSigning func(*client.SiteAttestation)
}

func (s *testSite) signStatement() client.SiteAttestation {
	key := require.Value(pki.GenerateKey())
	certificate := require.Value(s.authority.Sign(pki.Request{Identity: s.signer, Lifetime: time.Hour}, key.Public()))
	signed := require.Value(SignStatement(&s.Statement, &tls.Certificate{Certificate: [][]byte{certificate.Raw}, PrivateKey: key}))
	result := client.SiteAttestation{Site: s.Name, Statement: signed.Statement, Signature: signed.Signature, Certificate: signed.Certificate}
	s.afterSigning(&result)
	return result
}

// judgeChangedSite returns the finding on one of three honestly included sites, after change.
func judgeChangedSite(change func(*testSite)) Finding {
	authority := require.Value(pki.NewAuthority("test"))
	query := &answer.Inputs{QueryID: "q", Profile: profile.Profile{CancerType: "LUAD"}, MethodVersion: answer.MethodVersion4, CreatedAt: time.Unix(sentAt, 0), Sites: make([]evidence.SiteResult, 3)}
	bundle := &Bundle{QueryID: "q", Nonce: "nonce", RequestedAt: time.Now()}
	for index, name := range []string{"a", "b", "c"} {
		totals := evidence.Packet{EvidenceVersion: 1, ReleaseID: evidence.ReleaseID{name[0]}, PatientCount: 9, Responders: []int32{4}, NonResponders: []int32{5}}
		packet := totals
		packet.Earlier = &totals
		query.Sites[index] = evidence.SiteResult{Name: name, Reply: evidence.Reply{State: evidence.Included, Packet: packet}}
		site := &testSite{
			query: query, SiteResult: &query.Sites[index], authority: authority, afterSigning: func(*client.SiteAttestation) {},
			signer: transport.Identity{Role: transport.RoleSite, Name: name, Region: "r"},
		}
		site.Request = wire.AttestationRequest{QueryHash: wire.NewQueryHash("q"), ProfileKey: "LUAD|||", Nonce: "nonce"}
		site.Packets = []SentPacket{{
			SendTimes: []int64{sentAt}, TotalsDigest: ComputeTotalsDigest(&packet),
			Digests: []Digest{ComputeDigest(&packet)}, ReducedDigests: []Digest{ComputeDigest(&totals)},
		}}
		if index == 0 {
			change(site)
		}
		site.Request.CreatedAt = query.CreatedAt.Unix()
		bundle.Sites = append(bundle.Sites, site.signStatement())
	}
	return require.Value(bundle.CheckAnswer(query, pki.NewPool(authority.Certificate)))[0]
}

func TestVerdicts(t *testing.T) {
	listAs := func(state evidence.State, reason evidence.Reason) func(*testSite) {
		return func(s *testSite) { s.Reply = evidence.Reply{State: state, Reason: reason} }
	}
	hidePacket := listAs(evidence.Abstained, evidence.ReasonNone)
	for name, test := range map[string]struct {
		expected       Verdict
		expectedDetail string
		change         func(*testSite)
	}{
		"honest packet":     {VerdictConfirmed, "", func(*testSite) {}},
		"honest abstention": {VerdictConfirmed, "", func(s *testSite) { hidePacket(s); s.Packets = nil }},
		"method version 3":  {VerdictConfirmed, "", func(s *testSite) { s.query.MethodVersion, s.Packet.Earlier = 3, nil }},

		"forged":            {VerdictDiscrepancy, "sent none", func(s *testSite) { s.Packets = nil }},
		"altered count":     {VerdictDiscrepancy, "another packet", func(s *testSite) { s.Packet.Responders = []int32{3} }},
		"altered exclusion": {VerdictDiscrepancy, "another packet", func(s *testSite) { s.Packet.Excluded = 1 }},
		"as abstained":      {VerdictDiscrepancy, "abstained", hidePacket},
		"as refused":        {VerdictDiscrepancy, "refused", listAs(evidence.Refused, evidence.ReasonPaused)},
		"hidden in a backdated answer": {VerdictDiscrepancy, "abstained", func(s *testSite) {
			hidePacket(s)
			s.query.CreatedAt = s.query.CreatedAt.Add(-time.Hour)
		}},
		"hidden at a site with a wrong clock": {VerdictDiscrepancy, "abstained", func(s *testSite) {
			hidePacket(s)
			s.ReceivedAt, s.Packets[0].SendTimes = 600, []int64{sentAt + 600}
		}},
		"hidden long after an import": {VerdictDiscrepancy, "abstained", func(s *testSite) { hidePacket(s); s.SwitchTimes = []int64{sentAt - 60} }},
		"refusal listed as abstained": {VerdictDiscrepancy, "abstained", func(s *testSite) { hidePacket(s); s.RefusalTimes = []int64{sentAt} }},
		"forged long after a gap":     {VerdictDiscrepancy, "sent none", func(s *testSite) { s.Packets, s.Gaps = nil, []Period{{0, sentAt - 600}} }},

		"late":      {VerdictNotIncluded, "missing", listAs(evidence.Missing, evidence.ReasonLate)},
		"duplicate": {VerdictNotIncluded, "duplicate", listAs(evidence.Refused, evidence.ReasonDuplicate)},
		"refused copy": {VerdictNotIncluded, "refused one request", func(s *testSite) {
			listAs(evidence.Refused, evidence.ReasonRequesterLimit)(s)
			s.RefusalTimes = []int64{sentAt}
		}},
		"import":          {VerdictNotIncluded, "changed", func(s *testSite) { hidePacket(s); s.SwitchTimes = []int64{sentAt + 1} }},
		"dropped section": {VerdictNotIncluded, "section", func(s *testSite) { s.Packet.Earlier = nil }},
		"later repeat":    {VerdictNotIncluded, "another submission", func(s *testSite) { hidePacket(s); s.Packets[0].SendTimes[0] += 60 }},

		"gap":          {VerdictUnconfirmed, "gap", func(s *testSite) { s.Packets, s.Gaps = nil, []Period{{0, sentAt + 600}} }},
		"lost version": {VerdictUnconfirmed, "recompute", func(s *testSite) { s.Packets = []SentPacket{{SendTimes: []int64{sentAt}}} }},
		"offline": {VerdictUnconfirmed, "no statement", func(s *testSite) {
			s.afterSigning = func(signed *client.SiteAttestation) { *signed = client.SiteAttestation{} }
		}},

		"replayed statement":    {VerdictDiscrepancy, "another request", func(s *testSite) { s.Request.Nonce = "earlier" }},
		"other profile":         {VerdictDiscrepancy, "another request", func(s *testSite) { s.Request.ProfileKey = "IDC" }},
		"other site's key":      {VerdictDiscrepancy, "that of site b", func(s *testSite) { s.signer.Name = "b" }},
		"coordinator's key":     {VerdictDiscrepancy, "that of coordinator", func(s *testSite) { s.signer.Role = transport.RoleCoordinator }},
		"another network's key": {VerdictDiscrepancy, "unknown authority", func(s *testSite) { s.authority = require.Value(pki.NewAuthority("other")) }},
		"altered statement": {VerdictDiscrepancy, "invalid", func(s *testSite) {
			s.afterSigning = func(signed *client.SiteAttestation) {
				s.ReceivedAt++
				signed.Statement = wire.Marshal(&s.Statement)
			}
		}},
	} {
		if actual := judgeChangedSite(test.change); actual.Verdict != test.expected || !strings.Contains(actual.Detail, test.expectedDetail) {
			t.Errorf("%s: the finding is %+v, expected %q with %q", name, actual, test.expected, test.expectedDetail)
		}
	}
}
