package evaluation

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/site/audit"
	"tolvera.example/oncopool/internal/site/control"
	"tolvera.example/oncopool/internal/site/disclosure"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/synth"
)

// maxFewMatchCount is the most matches of a site in the target for retention.
const maxFewMatchCount = 9

// studyKey is the secret of every simulated site. No result depends on it.
var studyKey = make([]byte, 32)

// memoryStorage is a ledger's journal and register without faults.
type memoryStorage struct{ reservation ledger.Reservation }

func (*memoryStorage) Append([]byte) error { return nil }
func (*memoryStorage) Sync() error         { return nil }

func (s *memoryStorage) Load(context.Context) (ledger.Reservation, uint64, error) {
	return s.reservation, 1, nil
}

func (s *memoryStorage) CompareAndSwap(_ context.Context, _ uint64, reservation ledger.Reservation) (uint64, error) {
	s.reservation = reservation
	return 1, nil
}

// lifetimeSite runs the product's guard and ledger for one site.
type lifetimeSite struct {
	siteHistory
	hospital   synth.Site
	definition *definition.Definition
	version    *disclosure.Version
	settings   control.Settings
	ledger     *ledger.Ledger
	scratch    disclosure.Scratch
	// isSent has the first releases of the ledger, and completeSince is versions.SentReleases.CompleteSince.
	isSent        map[evidence.ReleaseID]bool
	completeSince uint64
	// exposures holds, by patient index, the sum over the patient's releases of the cost divided by the patient count.
	exposures map[uint32]float64
}

func newLifetimeSite(kind siteKind, seed uint64, networkDefinition *definition.Definition) (*lifetimeSite, error) {
	generated, err := synth.NewNetwork(synth.Options{SiteCount: 1, RegionCount: 1, Seed: seed, MaxCaseCount: kind.PatientCount, HasDensePanel: kind.HasDensePanel})
	if err != nil {
		return nil, err
	}
	storage := &memoryStorage{}
	s := &lifetimeSite{
		siteHistory: siteHistory{siteKind: kind}, hospital: generated.Sites[0], definition: networkDefinition,
		ledger: ledger.New(ledger.Options{History: ledger.NewHistory(), Journal: storage, Register: storage, Owner: [16]byte{1}, Now: func() time.Time { return time.Time{} }}),
		isSent: map[evidence.ReleaseID]bool{}, exposures: map[uint32]float64{},
	}
	return s, s.ledger.Acquire(context.Background())
}

func (s *lifetimeSite) importExport(month int) (err error) {
	s.version, err = disclosure.Build(disclosure.BuildInput{
		Number: uint64(month + 1), Courses: s.hospital.ListCourses(month), Previous: s.version, Definition: s.definition, Key: studyKey,
		IsUnsent: func(id evidence.ReleaseID, number uint64) bool { return !s.isSent[id] && number >= s.completeSince },
	})
	if err != nil {
		return err
	}
	s.settings.MaxPatientCount = max(s.settings.MaxPatientCount, uint64(s.version.PatientCount()))
	s.ledger.SetLimits(s.settings.ComputeLimits(&config.Site{}))
	return nil
}

// runMonth imports the next month's export if that is due, and answers queries.
func (s *lifetimeSite) runMonth(queries []monthlyQuery, network *networkModel) error {
	month := len(s.Months)
	if month%monthsPerYear == 0 || !s.importsYearly() {
		if err := s.importExport(month); err != nil {
			return err
		}
	}
	result := siteMonth{Packets: map[packetClass]packetCounts{}}
	for index := range queries {
		if err := s.answerQuery(&queries[index], network, index, &result); err != nil {
			return err
		}
	}
	if s.HasYearlyGap && month%monthsPerYear == 5 {
		s.completeSince = s.version.Number() + 1
	}
	status, err := s.ledger.GetStatus()
	result.Spent, result.Limit = status.Spent, status.SitePoints
	s.Months = append(s.Months, result)
	return err
}

// answerQuery asks q at as many entries as its count allows, from entryIndex on, until one makes the site pay.
func (s *lifetimeSite) answerQuery(q *monthlyQuery, network *networkModel, entryIndex int, result *siteMonth) (err error) {
	result.QueryCount += q.count
	reply := s.version.ComputeReply(q.profile, &s.scratch)
	parts, outcome := slices.Clone(s.scratch.ListParts()), sendOutcome{patientCount: int(reply.Packet.PatientCount)}
	wasPaid := len(parts) > 0 && s.isSent[parts[0].ID]
	getGather := func(offset int) *modelGather { return network.getGathers(q)[(entryIndex+offset)%network.regionCount] }
	for offset := 0; len(parts) > 0 && !s.isSent[parts[0].ID] && offset < min(q.count, network.regionCount) && err == nil; offset++ {
		if ledger.ComputeCost(uint64(parts[0].PatientCount)) == 0 { // No demand withholds it, so the model can skip its gather.
			outcome, err = s.chargeTotal(q.profile, parts[0])
		} else {
			outcome, err = s.runGather(q.profile, getGather(offset), parts[0])
		}
	}
	if len(parts) > 0 && ledger.ComputeCost(uint64(parts[0].PatientCount)) > 0 {
		result.countRequests(q, int(parts[0].PatientCount), wasPaid, s.isSent[parts[0].ID])
	}
	if outcome.isRefused {
		result.RefusedCount += q.count
		if getGather(0).isRare() {
			result.RefusedRareCount += q.count
		}
	}
	if len(parts) > 0 && s.isSent[parts[0].ID] && err == nil {
		err = s.chargeSections(q.profile, parts, getGather)
	}
	if reply.Packet.PatientCount > maxFewMatchCount {
		return err
	}
	matchedCount := s.version.CountMatchingPatients(q.profile, &s.scratch)
	if matchedCount > 0 && matchedCount <= maxFewMatchCount && s.isPacketNeeded(q.profile, getGather(0), matchedCount) {
		result.FewMatchedCount += q.count * matchedCount
		result.FewRetainedCount += q.count * outcome.patientCount
	}
	return err
}

// countRequests adds the requests of q for a packet of patientCount. wasPaid is its state at the month's first one, and isPaid at the others.
func (m *siteMonth) countRequests(q *monthlyQuery, patientCount int, wasPaid, isPaid bool) {
	for r := range recurrenceCount {
		class := classifyPacket(r, q.getNetworkMatches(), patientCount)
		counts := m.Packets[class]
		counts.RequestCount += q.countRequests(r)
		if wasPaid || isPaid && r == askedThisMonth {
			counts.PaidCount += q.countRequests(r)
		}
		m.Packets[class] = counts
	}
}

// finishHistory returns a copy that does not retain the site.
func (s *lifetimeSite) finishHistory() *siteHistory {
	history, patientCount := s.siteHistory, s.version.PatientCount()
	exposures := slices.Sorted(maps.Values(s.exposures))
	e := &history.Exposure
	for _, exposure := range exposures {
		e.Sum += exposure
	}
	exposures = append(make([]float64, patientCount), exposures...)[len(exposures):]
	e.Median, e.Mean, e.Percentile99, e.Max = exposures[patientCount/2], computeMean(exposures), exposures[patientCount*99/100], exposures[patientCount-1]
	return &history
}

// describeSite returns the site's state for a new packet of p with patientCount, if it has no paid one.
func (s *lifetimeSite) describeSite(p profile.Profile, patientCount int) withholding.Site {
	status, _ := s.ledger.GetStatus() // runMonth returns its error.
	site := newUnspentSite(patientCount, s.version.PatientCount(), s.version.GetCoarseBound(p))
	site.Spent, site.Limit, site.HasPaidPacket = status.Spent, status.SitePoints, func() bool { return false }
	return site
}

// isPacketNeeded is false if the site would withhold a new packet of patientCount, and the entry would accept that.
func (s *lifetimeSite) isPacketNeeded(p profile.Profile, gather *modelGather, patientCount int) bool {
	action, reply := gather.demand.ChooseAction(new(s.describeSite(p, patientCount)))
	if action != withholding.ActionWithhold {
		return true
	}
	review := gather.reviewReply(&reply)
	return review.isRequested || review.isRefused
}

// sendOutcome is the site's part in a saved answer.
type sendOutcome struct {
	patientCount int
	isRefused    bool
}

// runGather makes the first request for total, which the site has not sent, and the second one if the entry's review needs it.
func (s *lifetimeSite) runGather(p profile.Profile, gather *modelGather, total disclosure.Part) (sendOutcome, error) {
	var paid evidence.Reply
	site := s.describeSite(p, int(total.PatientCount))
	site.HasPaidPacket = func() (isFound bool) {
		paid, isFound = s.version.ComputePaidReply(p, func(id evidence.ReleaseID) bool { return s.isSent[id] }, &s.scratch)
		return isFound
	}
	action, reply := gather.demand.ChooseAction(&site)
	var review siteReview
	if action == withholding.ActionReplay {
		reply = paid
	}
	gather.demand.SetRetry(&reply)
	if action != withholding.ActionSend && gather.demand.IsCommon {
		review = gather.reviewReply(&reply)
		if review.isRequested {
			action, _ = review.demand.ChooseAction(&site)
		}
	}
	switch action {
	case withholding.ActionSend:
		return s.chargeTotal(p, total)
	case withholding.ActionReplay:
		return sendOutcome{patientCount: int(paid.Packet.PatientCount)}, nil
	}
	return sendOutcome{isRefused: action == withholding.ActionRefuse || review.isRefused}, nil
}

func (s *lifetimeSite) chargeTotal(p profile.Profile, total disclosure.Part) (sendOutcome, error) {
	err := s.chargeParts(p, []disclosure.Part{total}, func(charges []*ledger.Charge) { s.ledger.Submit(charges[0]) })
	if !s.isSent[total.ID] {
		return sendOutcome{isRefused: true}, err
	}
	return sendOutcome{patientCount: int(total.PatientCount)}, err
}

// chargeSections follows the site's responder: the earlier endpoint, and then all blocks with their remainder.
func (s *lifetimeSite) chargeSections(p profile.Profile, parts []disclosure.Part, getGather func(offset int) *modelGather) error {
	totalID, sections := parts[0].ID, parts[1:]
	submitSection := func(parts []disclosure.Part, limitPercent uint64) error {
		return s.chargeParts(p, parts, func(charges []*ledger.Charge) { s.ledger.SubmitOptional(totalID, charges, limitPercent) })
	}
	if len(sections) == 0 || sections[0].Kind != disclosure.PartEarlier {
		return submitSection(sections, withholding.BlocksLimitPercent)
	}
	var demand withholding.Demand
	if earlier := &sections[0]; !s.isSent[earlier.ID] && ledger.ComputeCost(uint64(earlier.PatientCount)) > 0 {
		demand = getGather(0).demand
	}
	return errors.Join(submitSection(sections[:1], demand.GetEarlierLimitPercent()), submitSection(sections[1:], withholding.BlocksLimitPercent))
}

// chargeParts passes the unsent ones of parts to submit, and records those that the ledger releases.
func (s *lifetimeSite) chargeParts(p profile.Profile, parts []disclosure.Part, submit func([]*ledger.Charge)) error {
	var charges []*ledger.Charge
	for _, part := range parts {
		if !s.isSent[part.ID] {
			charges = append(charges, &ledger.Charge{Release: audit.Release{ID: part.ID, PatientCount: uint64(part.PatientCount)}, Done: func(outcome ledger.Outcome) {
				if outcome == ledger.Released {
					s.recordRelease(p, &part)
				}
			}})
		}
	}
	if len(charges) == 0 {
		return nil
	}
	submit(charges)
	return errors.Join(s.ledger.Reserve(context.Background()), s.ledger.Commit())
}

func (s *lifetimeSite) recordRelease(p profile.Profile, part *disclosure.Part) {
	s.isSent[part.ID] = true
	cost := ledger.ComputeCost(uint64(part.PatientCount))
	if cost == 0 {
		return
	}
	rows := s.version.ListReleaseRows(p, string(part.AppendName(nil)), part.ID)
	for index, row := range rows {
		if index == 0 || row.Patient != rows[index-1].Patient {
			s.exposures[row.Patient] += float64(cost) / float64(part.PatientCount)
		}
	}
}
