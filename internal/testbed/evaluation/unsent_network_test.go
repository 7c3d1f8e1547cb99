package evaluation

import (
	"math"
	"math/rand/v2"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/profile"
	"tolvera.example/oncopool/internal/method/withholding"
	"tolvera.example/oncopool/internal/site/ledger"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

const (
	unsentTherapyCount = 4
	// budgetLimit is the limit of every site of a budgetNetwork, and requesterLimit the requester's share.
	budgetLimit, requesterLimit = 1000, 250
)

// unsentTypes holds the cancer types of the patients. The second is the own type of a query that names one.
var unsentTypes = []string{"LUAD", "LUSC"}

// modelCourse is one course of a patient. isImported marks those that the site's last import added.
type modelCourse struct {
	patient, cancerType, therapy            int
	isSuccess, isEarlierSuccess, isImported bool
}

// budgetSite is a site with one profile's courses, and what it has spent and paid for.
type budgetSite struct {
	// current has every section. previous is the packet before the last import, and is zero unless the site has paid for it.
	current, previous       evidence.Packet
	isPaid, arePartsPaid    bool
	spent, requesterSpent   uint64
	totalBound, coarseBound int32
}

// budgetNetwork is one profile at sites that differ in size, outcomes, spending and imports.
type budgetNetwork struct {
	inputs           answer.Inputs
	sites            []budgetSite
	duplicatesBySite [][]int
}

// buildModelPacket returns the packet of the selected courses, without sections.
func buildModelPacket(courses []modelCourse, isEarlier bool, isSelected func(*modelCourse) bool) evidence.Packet {
	strata, patients := answergen.NewStrata(len(unsentTypes), unsentTherapyCount), map[int]bool{}
	for index := range courses {
		if course := &courses[index]; isSelected(course) {
			strata[course.cancerType].AddCourse(course.therapy, isEarlier && course.isEarlierSuccess || !isEarlier && course.isSuccess)
			patients[course.patient] = true
		}
	}
	packet := answergen.NewPacket(strata...)
	packet.PatientCount = int32(len(patients))
	return packet
}

func (n *budgetNetwork) buildCurrentPacket(courses []modelCourse) evidence.Packet {
	selectAll := func(*modelCourse) bool { return true }
	packet := buildModelPacket(courses, false, selectAll)
	if n.inputs.Profile.Endpoint == profile.EndpointAlive && packet.PatientCount >= evidence.MinPatientCount {
		packet.Earlier = new(buildModelPacket(courses, true, selectAll))
	}
	for typeIndex, cancerType := range unsentTypes {
		block := buildModelPacket(courses, false, func(course *modelCourse) bool { return course.cancerType == typeIndex })
		extended := packet
		extended.Blocks = append(slices.Clone(packet.Blocks), evidence.Block{CancerType: cancerType, Packet: block})
		if !n.inputs.IsSingleStratum && extended.Validate() == nil {
			packet = extended
		}
	}
	return packet
}

// courseModel draws the courses of the sites of one network.
type courseModel struct {
	// logOdds is indexed by cancer type and therapy, and earlierLogOdds by therapy.
	logOdds                          [][]float64
	earlierLogOdds, usage            []float64
	tau, ownTypeShare, importedShare float64
	// laterCourseShare is the share of the earlier patients to whom the import adds a course.
	laterCourseShare float64
}

func drawCourseModel(isSingleStratum bool, random *rand.Rand) *courseModel {
	drawLogOdds := func() (values []float64) {
		for range unsentTherapyCount {
			values = append(values, -0.5+0.6*random.NormFloat64())
		}
		return values
	}
	m := &courseModel{
		logOdds: [][]float64{drawLogOdds(), drawLogOdds()}, earlierLogOdds: drawLogOdds(), tau: 0.4 * random.Float64(),
		importedShare: 0.4 * random.Float64() * float64(random.IntN(2)), laterCourseShare: 0.6 * random.Float64() * float64(random.IntN(2)),
	}
	for range unsentTherapyCount {
		m.usage = append(m.usage, math.Exp(random.NormFloat64()))
	}
	if !isSingleStratum {
		m.ownTypeShare = 0.1 + 0.4*random.Float64()
	}
	return m
}

func (m *courseModel) drawCourses(patientCount int, random *rand.Rand) (courses []modelCourse) {
	cumulativeUsage, siteEffect := accumulate(m.usage), m.tau*random.NormFloat64()
	addCourse := func(course modelCourse) {
		course.isSuccess = random.Float64() < computeRate(m.logOdds[course.cancerType][course.therapy]+siteEffect)
		course.isEarlierSuccess = random.Float64() < computeRate(m.earlierLogOdds[course.therapy]+siteEffect)
		courses = append(courses, course)
	}
	for patient := range patientCount {
		course := modelCourse{patient: patient, therapy: drawIndex(cumulativeUsage, random), isImported: random.Float64() < m.importedShare}
		if random.Float64() < m.ownTypeShare {
			course.cancerType = 1
		}
		addCourse(course)
		if course.therapy != unsentTherapyCount-1 && random.Float64() < m.laterCourseShare {
			course.therapy, course.isImported = unsentTherapyCount-1, true
			addCourse(course)
		}
	}
	return courses
}

func drawBudgetNetwork(random *rand.Rand) *budgetNetwork {
	n := &budgetNetwork{inputs: answer.Inputs{Profile: profile.Profile{CancerType: "LUAD", Stage: "IV", Line: 1}, IsSingleStratum: true, Therapies: therapies[:unsentTherapyCount]}}
	switch random.IntN(5) {
	case 0:
		n.inputs.Profile.Endpoint = profile.EndpointAlive
	case 1:
		n.inputs.Profile.CancerType, n.inputs.Profile.ContextCancerType, n.inputs.PatientBlock, n.inputs.IsSingleStratum = "NSCLC", unsentTypes[1], unsentTypes[1], false
	case 2:
		n.inputs.Profile.CancerType, n.inputs.IsSingleStratum = "NSCLC", false
	}
	model, siteCount := drawCourseModel(n.inputs.IsSingleStratum, random), int(drawLogUniform(3, 121, random))
	maxPatientCount, centerCount, minSpentShare := drawLogUniform(5, 600, random), random.IntN(2)*random.IntN(4), 1.1*random.Float64()
	requesterShare, paidShare := min(1.3*random.Float64(), 1), random.Float64()*float64(random.IntN(2))
	n.sites, n.duplicatesBySite = make([]budgetSite, siteCount), make([][]int, siteCount)
	var courses []modelCourse
	for index := range n.sites {
		patientCount := int(drawLogUniform(1, maxPatientCount, random))
		if index < centerCount {
			patientCount = int(drawLogUniform(100, 1500, random))
		}
		if index%2 == 1 && random.IntN(10) == 0 {
			n.duplicatesBySite[index], n.duplicatesBySite[index-1] = []int{index - 1}, []int{index}
		} else {
			courses = model.drawCourses(patientCount, random)
		}
		site := &n.sites[index]
		site.current = n.buildCurrentPacket(courses)
		site.spent = uint64(budgetLimit * min(minSpentShare+0.3*random.Float64()*random.Float64(), 1))
		site.requesterSpent = uint64(requesterLimit * min(requesterShare*(0.8+0.3*random.Float64()), 1))
		site.isPaid, site.arePartsPaid = random.Float64() < paidShare, random.Float64() < paidShare
		site.coarseBound = evidence.RoundUpToBound(int(site.current.PatientCount) << random.IntN(3))
		site.totalBound = evidence.RoundUpToBound(int(float64(site.current.PatientCount+1) * drawLogUniform(20, 400, random)))
		if random.IntN(2) == 0 {
			site.setPrevious(courses)
		}
	}
	return n
}

// setPrevious follows disclosure.Version.ComputePaidReply, whose own test checks the bound.
func (s *budgetSite) setPrevious(courses []modelCourse) {
	previous, changedCount := buildModelPacket(courses, false, func(course *modelCourse) bool { return !course.isImported }), 0
	for index := 1; index < len(courses); index++ {
		if courses[index].patient == courses[index-1].patient && !courses[index-1].isImported {
			changedCount++
		}
	}
	if previous.PatientCount >= evidence.MinPatientCount && (changedCount > 0 || previous.PatientCount < s.current.PatientCount) {
		s.previous = previous
		s.previous.UnsentBound = computeBound(&s.current) - previous.PatientCount + evidence.RoundUpToStep(changedCount)
	}
}

func (s *budgetSite) isHolder() bool { return s.current.PatientCount >= evidence.MinPatientCount }

func (s *budgetSite) getCompleteReply() *evidence.Reply {
	if !s.isHolder() {
		return &evidence.Reply{State: evidence.Abstained}
	}
	return &evidence.Reply{State: evidence.Included, Packet: s.current}
}

// tryPay spends cost if that keeps the site within sitePercent of its limit, and the requester within their share.
func (s *budgetSite) tryPay(cost, sitePercent uint64) bool {
	canPay := cost == 0 || s.spent+cost <= ledger.ComputeShare(budgetLimit, sitePercent) && s.requesterSpent+cost <= requesterLimit
	if canPay {
		s.spent, s.requesterSpent = s.spent+cost, s.requesterSpent+cost
	}
	return canPay
}

// computeSectionCost returns the points of the blocks with their remainder, and of the earlier packet.
func (s *budgetSite) computeSectionCost() (cost uint64) {
	remainderCount := s.current.PatientCount
	for _, block := range s.current.Blocks {
		cost, remainderCount = cost+ledger.ComputeCost(uint64(block.Packet.PatientCount)), remainderCount-block.Packet.PatientCount
	}
	if remainderCount > 0 && s.current.GetSections() != 0 { // Without blocks that is the earlier packet.
		cost += ledger.ComputeCost(uint64(remainderCount))
	}
	return cost
}

// answerRequest returns the site's reply to demand, and pays for it.
func (s *budgetSite) answerRequest(demand withholding.Demand) *evidence.Reply {
	reply, patientCount := s.getCompleteReply(), s.current.PatientCount
	if s.isHolder() && !s.isPaid {
		cost := ledger.ComputeCost(uint64(patientCount))
		action, substitute := demand.ChooseAction(&withholding.Site{
			PatientCount: patientCount, Cost: cost, TotalBound: s.totalBound, CoarseBound: s.coarseBound,
			Spent: s.spent, Limit: budgetLimit, HasPaidPacket: func() bool { return s.previous.PatientCount > 0 },
		})
		switch {
		case action == withholding.ActionReplay:
			return &evidence.Reply{State: evidence.Included, Packet: *s.previous.WithUnpaidSections(demand.Sections & s.current.GetSections())}
		case action != withholding.ActionSend:
			return &substitute
		case !s.tryPay(cost, 100):
			return &evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonRequesterLimit}
		}
		s.isPaid = true
	}
	sitePercent := uint64(withholding.BlocksLimitPercent)
	if demand.Sections&evidence.NeededSections != 0 {
		sitePercent = demand.GetLimitPercent(patientCount)
	}
	s.arePartsPaid = s.arePartsPaid || s.tryPay(s.computeSectionCost(), sitePercent)
	if !s.arePartsPaid {
		reply.Packet.Blocks, reply.Packet.Earlier, reply.Packet.UnpaidSections = nil, nil, demand.Sections&s.current.GetSections()
	}
	return reply
}
