package synth

import (
	"iter"
	"math/rand/v2"

	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// Standard deviations on the log scale.
	regionalMixDeviation   = 0.25 // cancer type weights, between regions
	siteMixDeviation       = 0.35 // cancer type weights, between sites
	sitePracticeDeviation  = 0.30 // therapy choice weights
	siteResponseDeviation  = 0.30 // response odds, per site and therapy
	unknownShare           = 0.04 // of stages, and of lines
	furtherCourseShare     = 0.30
	monthlyGrowth          = 0.01   // new patients per month, as a share of CaseCount
	monthlyChangeShare     = 0.0001 // withdrawals per month, and corrected outcomes per month
	monthlyLateCourseShare = 0.005  // patients whose last course is first exported in a given month
	// MaxMonth is the last refresh that the generator supports.
	MaxMonth = 120
)

var (
	stageNames      = []string{"I", "II", "III", "IV"}
	stageWeights    = []float64{6, 11, 23, 60}
	stageOddsRatios = []float64{1.4, 1.25, 1.1, 0.95}
	lineWeights     = []float64{72, 20, 8}
	lineOddsRatios  = []float64{1, 0.7, 0.5}
)

// plantedCourses are the patients of one planted variant at one site, one
// course each. They share every attribute, so a differencing guard keeps them all.
var plantedCourses = []struct {
	isTargeted bool
	outcome    string
}{
	{true, "PR"}, {true, "PR"}, {true, "CR"}, {true, "PR"}, {true, "PR"}, {true, "SD"},
	{false, "PD"}, {false, "PR"}, {false, "SD"}, {false, "PD"},
}

// Patient is one case.
type Patient struct {
	Number     int // unique within the site and stable across months
	CancerType string
	Stage      string // empty when unknown
	Biomarkers []profile.Biomarker
	Courses    []Course
	// The days count from the diagnosis. With HasDied, LastContactDay is the day of death.
	ReportDay, LastContactDay int32
	HasDied                   bool

	driverCount     int // leading elements of Biomarkers that are not passengers
	cancerTypeModel *cancerTypeModel
}

// Course is one treatment course.
type Course struct {
	Line     int // 0 when unknown
	Therapy  string
	Regimen  string // generic names joined by "+"
	StartDay int32
	ECOG     int    // 0 to 4, or UnknownECOG
	Outcome  string // CR, PR, SD or PD
	// TrueResponseRate is the ground truth: the probability of a response at a
	// site with no site effect. Its mean over the courses that match a profile
	// is the value that pooling estimates.
	TrueResponseRate float64

	therapyIndex int
}

func (course *Course) isResponse() bool { return course.Outcome == "CR" || course.Outcome == "PR" }

// patientGenerator holds one site's case mix, practice and site effects.
type patientGenerator struct {
	model             *patientModel
	regionIndex       int
	hasTestResults    bool
	cancerTypeWeights []float64
	practice          [therapyCount]float64
	oddsRatios        [therapyCount]float64
}

// newAverageGenerator returns a generator with no regional or site effect.
func newAverageGenerator() *patientGenerator {
	generator := &patientGenerator{model: getModel()}
	for _, row := range cancerTypeTable {
		generator.cancerTypeWeights = append(generator.cancerTypeWeights, row.weight)
	}
	for therapy := range therapyCount {
		generator.practice[therapy], generator.oddsRatios[therapy] = 1, 1
	}
	return generator
}

func (site *Site) newGenerator() *patientGenerator {
	generator := newAverageGenerator()
	generator.regionIndex, generator.hasTestResults = site.regionIndex, site.hasTestResults
	regionRandom, siteRandom := rand.New(rand.NewPCG(site.regionSeed, 2)), rand.New(rand.NewPCG(site.seed, 3))
	for index := range generator.cancerTypeWeights {
		generator.cancerTypeWeights[index] *= drawLogNormal(regionRandom, regionalMixDeviation) * drawLogNormal(siteRandom, siteMixDeviation)
	}
	for therapy := range therapyCount {
		generator.practice[therapy] = drawLogNormal(siteRandom, sitePracticeDeviation)
		generator.oddsRatios[therapy] = drawLogNormal(siteRandom, siteResponseDeviation)
	}
	return generator
}

// drawPatient overwrites the tumor and the courses of patient.
func (generator *patientGenerator) drawPatient(patient *Patient, random *rand.Rand) {
	cancerType := &generator.model.cancerTypes[drawWeightedIndex(random, generator.cancerTypeWeights)]
	stageIndex := drawWeightedIndex(random, stageWeights)
	patient.cancerTypeModel, patient.CancerType, patient.Stage = cancerType, cancerType.code, stageNames[stageIndex]
	if random.Float64() < unknownShare {
		patient.Stage = ""
	}
	patient.Biomarkers, patient.driverCount = generator.model.drawBiomarkers(patient.Biomarkers[:0], cancerType, random, generator.regionIndex)

	uses := cancerType.getTherapyUses(patient.Biomarkers[:patient.driverCount])
	if generator.hasTestResults {
		addTestResults(patient, &uses, random)
	}
	var weights [therapyCount]float64
	for therapy, use := range uses {
		weights[therapy] = use.weight * generator.practice[therapy]
	}
	patient.Courses = patient.Courses[:0]
	lineIndex := drawWeightedIndex(random, lineWeights)
	for len(patient.Courses) == 0 || (len(patient.Courses) < 3 && random.Float64() < furtherCourseShare) {
		lineAdjusted := weights
		for therapy := range lineAdjusted {
			for range lineIndex {
				lineAdjusted[therapy] *= laterLineWeightRatios[therapy]
			}
		}
		therapy := drawWeightedIndex(random, lineAdjusted[:])
		weights[therapy] /= 5 // a repeated therapy is possible but less likely
		course := Course{
			Line: lineIndex + 1, Therapy: therapyNames[therapy], therapyIndex: therapy,
			TrueResponseRate: scaleOdds(uses[therapy].responseRate, stageOddsRatios[stageIndex]*lineOddsRatios[lineIndex]),
		}
		course.Outcome = drawOutcome(random, scaleOdds(course.TrueResponseRate, generator.oddsRatios[therapy]))
		if random.Float64() < unknownShare {
			course.Line = 0
		}
		patient.Courses = append(patient.Courses, course)
		lineIndex = min(lineIndex+1, len(lineWeights)-1)
	}
}

func drawOutcome(random *rand.Rand, responseRate float64) string {
	switch draw := random.Float64(); {
	case draw < 0.15*responseRate:
		return "CR"
	case draw < responseRate:
		return "PR"
	case draw < (1+responseRate)/2:
		return "SD"
	default:
		return "PD"
	}
}

// generatePatients yields the site's export of the given month, 0 being the
// first. Each later month adds patients and courses, withdraws a few patients,
// corrects a few outcomes and extends the follow-up. The yielded value is reused between iterations.
func (site *Site) generatePatients(month int) iter.Seq[*Patient] {
	return func(yield func(*Patient) bool) {
		patient := &Patient{}
		for _, plantedIndex := range site.plantedIndexes {
			for courseIndex := range plantedCourses {
				setPlantedPatient(patient, plantedIndex, courseIndex)
				patient.Number++
				if !yield(patient) {
					return
				}
			}
		}
		generator := site.newGenerator()
		random, followUpRandom, panelRandom := rand.New(rand.NewPCG(site.seed, 4)), rand.New(rand.NewPCG(site.seed, 7)), rand.New(rand.NewPCG(site.seed, 8))
		ecogRandom := rand.New(rand.NewPCG(site.seed, 9))
		lastNumber := site.computeLastNumber(month)
		for patient.Number < lastNumber {
			patient.Number++
			generator.drawPatient(patient, random)
			drawFollowUp(patient, month, followUpRandom)
			drawECOG(patient, site.getECOGShare(), ecogRandom)
			if site.hasDensePanel {
				addPanelFindings(patient, site.regionIndex, panelRandom)
			}
			if applyRefreshes(patient, month, random) && !yield(patient) {
				return
			}
		}
	}
}

// computeLastNumber returns the highest patient number of the given month.
func (site *Site) computeLastNumber(month int) int {
	return site.CaseCount + month*max(1, int(monthlyGrowth*float64(site.CaseCount)))
}

func setPlantedPatient(patient *Patient, plantedIndex, courseIndex int) {
	row, planted := plantedTable[plantedIndex], plantedCourses[courseIndex]
	course := Course{Line: 2, ECOG: UnknownECOG, therapyIndex: platinum, Outcome: planted.outcome, TrueResponseRate: 0.25}
	if planted.isTargeted {
		course.therapyIndex, course.TrueResponseRate = row.therapy, 5.0/6
	}
	course.Therapy, course.Regimen = therapyNames[course.therapyIndex], listRegimenUses(row.cancerType)[course.therapyIndex][0].drugs
	// Every endpoint has the same outcome.
	patient.LastContactDay, patient.HasDied = meanResponderDuration, !course.isResponse()
	if patient.HasDied {
		patient.LastContactDay = meanNonResponderDuration
	}
	patient.CancerType, patient.Stage = row.cancerType, "IV"
	patient.Biomarkers = append(patient.Biomarkers[:0], profile.Biomarker{Gene: row.gene, Variant: row.variant})
	patient.Courses = append(patient.Courses[:0], course)
}

// applyRefreshes changes patient to its state in month and reports whether it
// is still exported. It consumes the same random values for every month.
func applyRefreshes(patient *Patient, month int, random *rand.Rand) bool {
	withdrawalMonth := random.Float64() / monthlyChangeShare
	correctionMonth := random.Float64() / monthlyChangeShare
	lateCourseMonth := random.Float64() / monthlyLateCourseShare
	if correctionMonth < float64(month) {
		if first := &patient.Courses[0]; first.isResponse() {
			first.Outcome = "SD"
		} else {
			first.Outcome = "PR"
		}
	}
	const lateCourseMonthCount = 24
	if len(patient.Courses) > 1 && lateCourseMonth < lateCourseMonthCount && lateCourseMonth >= float64(month) {
		patient.LastContactDay, patient.HasDied = patient.Courses[len(patient.Courses)-1].StartDay-1, false
		patient.Courses = patient.Courses[:len(patient.Courses)-1]
	}
	return withdrawalMonth >= float64(month)
}
