package evaluation

import "slices"

func setTiedLeaders(rates []float64) {
	order := sortDescending(rates)
	rates[order[1]] = rates[order[0]]
}

// setCloseRival puts the second therapy 0.4 log odds below the best.
func setCloseRival(rates []float64) {
	order := sortDescending(rates)
	rates[order[0]] = computeRate(computeLogOdds(rates[order[1]]) + 0.4)
}

func setStrongTherapy(rates []float64) {
	for therapy := range rates {
		rates[therapy] = 0.2
	}
	rates[0] = 0.75
}

// setSimilarRates keeps a quarter of each difference, which makes the order hardest to find.
func setSimilarRates(rates []float64) {
	for therapy, rate := range rates {
		rates[therapy] = 0.4 + (rate-0.3)/4
	}
}

// A large regime has this many sites and cases.
const largeSiteCount, largeCaseCount = 400, 20_000

func newLargeRegime(name string, tau, channeling float64, confounders ...factor) regime {
	return regime{name: name, siteCount: largeSiteCount, caseCount: largeCaseCount, tau: tau, channeling: channeling, confounders: confounders}
}

// calibrationRegimes have no confounder.
var calibrationRegimes = []regime{
	{name: "common: 5,000 cases", siteCount: 400, caseCount: 5000, tau: 0.3},
	{name: "very common: 100,000 cases", siteCount: 400, caseCount: 100_000, tau: 0.3},
	{name: "100,000 cases, sites differ much", siteCount: 400, caseCount: 100_000, tau: 0.7},
	{name: "one site holds 60%", siteCount: 400, caseCount: 5000, tau: 0.3, dominantShare: 0.6},
	{name: "outlying site holds 10%, always high", siteCount: 400, caseCount: 5000, tau: 0.3, dominantShare: 0.1, outlierShift: 1.5},
	{name: "outlying site holds 10%, always low", siteCount: 400, caseCount: 5000, tau: 0.3, dominantShare: 0.1, outlierShift: -1.5},
	{name: "30 sites, 2,000 cases", siteCount: 30, caseCount: 2000, tau: 0.3},
	{name: "sparse: 150 sites with 1 to 4 cases", siteCount: 150, maxSiteCaseCount: 4, tau: 0.3},
	{name: "tied leaders", siteCount: 400, caseCount: 5000, tau: 0.3, adjustRates: setTiedLeaders},
	{name: "similar therapies", siteCount: 400, caseCount: 5000, tau: 0.3, adjustRates: setSimilarRates},
	{name: "similar therapies: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3, adjustRates: setSimilarRates},
	{name: "one outstanding therapy: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3, hasOutstandingTherapy: true},
	{name: "one outstanding therapy with 0.7% of the courses", siteCount: 400, caseCount: 5000, tau: 0.3, hasOutstandingTherapy: true, bestUsage: 0.1},
	{name: "one outstanding therapy, no comparisons", siteCount: 400, caseCount: 5000, tau: 0.3, hasOutstandingTherapy: true, lacksComparisons: true},
	{name: "no comparisons", siteCount: 400, caseCount: 5000, tau: 0.3, lacksComparisons: true},
	{name: "noise of variance 1, 20,000 cases", siteCount: 400, caseCount: 20_000, tau: 0.3, noiseVariance: 1},
	{name: "that noise at half of the sites", siteCount: 400, caseCount: 20_000, tau: 0.3, noiseVariance: 1, exactSiteCount: 200},
	{name: "that noise, 9 unused therapies: 30 sites, 2,000 cases", siteCount: 30, caseCount: 2000, tau: 0.3, noiseVariance: 1, therapyCount: 3},
	{name: "three sites, 30 cases", siteCount: 3, caseCount: 30, tau: 0.3, therapyCount: 3},
	{name: "no effective therapy", siteCount: 400, caseCount: 5000, tau: 0.3, equalRate: 0.1},
	{name: "12 equal therapies: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3, equalRate: 0.4},
	{name: "2 equal therapies: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3, therapyCount: 2, equalRate: 0.4},
	{name: "4 equal regimens of two classes: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3, therapyCount: 4, equalRate: 0.4, companionShare: 1},
	{name: "4 equal therapies: 10 sites, 100 cases", siteCount: 10, caseCount: 100, tau: 0.3, therapyCount: 4, equalRate: 0.4},
	{name: "3 equal therapies: 3 sites of 5 to 12", siteCount: 3, minSiteCaseCount: 5, maxSiteCaseCount: 12, tau: 0.3, therapyCount: 3, equalRate: 0.4},
	{name: "3 equal therapies: 3 sites of 3 or 4", siteCount: 3, minSiteCaseCount: 3, maxSiteCaseCount: 4, tau: 0.3, therapyCount: 3, bestUsage: 4, equalRate: 0.4},
	{name: "empty: 1 or 2 cases per site", siteCount: 20, maxSiteCaseCount: 2, tau: 0.3},
}

var recordedFactors = []factor{factorLine, factorType, factorStage}

// confoundingRegimes are named after their confounders.
var confoundingRegimes = []regime{
	newLargeRegime("none", 0.3, 0),
	newLargeRegime("line", 0.3, 0, factorLine),
	newLargeRegime("cancer type", 0.3, 0, factorType),
	{name: "ten cancer types", siteCount: 400, caseCount: 20_000, tau: 0.3, confounders: []factor{factorType}, hasManyTypes: true},
	{name: "ten cancer types: 400 sites with 1 to 18 cases", siteCount: 400, maxSiteCaseCount: 18, tau: 0.3, therapyCount: 6, confounders: []factor{factorType}, hasManyTypes: true},
	newLargeRegime("site", 0.5, 1),
	newLargeRegime("all recorded", 0.5, 1, recordedFactors...),
	newLargeRegime("all, and an unrecorded one", 0.5, 1, factorLine, factorType, factorStage, factorUnrecorded),
	{name: "all recorded: 30 sites, 2,000 cases", siteCount: 30, caseCount: 2000, tau: 0.5, channeling: 1, confounders: recordedFactors},
	{name: "all recorded: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.5, channeling: 1, confounders: recordedFactors},
	{name: "all recorded: 10 sites, 3,000 cases", siteCount: 10, caseCount: 3000, tau: 0.3, therapyCount: 4, confounders: recordedFactors},
	{name: "all recorded, 2 equal therapies", siteCount: 400, caseCount: 20_000, tau: 0.5, channeling: 1, therapyCount: 2, confounders: recordedFactors, equalRate: 0.4},
	{name: "all recorded, 12 equal therapies", siteCount: 400, caseCount: 20_000, tau: 0.5, channeling: 1, confounders: recordedFactors, equalRate: 0.4},
	{name: "all recorded, 4 equal therapies: 10 sites, 3,000 cases", siteCount: 10, caseCount: 3000, tau: 0.3, therapyCount: 4, confounders: recordedFactors, equalRate: 0.4},
	{name: "confined therapies: 30 sites, 6,000 cases", siteCount: 30, caseCount: 6000, tau: 0.3, therapyCount: 4, confounders: []factor{factorType}, confinedShare: 0.7},
	{name: "confined, own type: 30 sites, 6,000 cases", siteCount: 30, caseCount: 6000, tau: 0.3, therapyCount: 4, confounders: []factor{factorType}, confinedShare: 0.7, isOwnTypeKnown: true},
	{name: "confined therapies, all recorded", siteCount: 400, caseCount: 20_000, tau: 0.3, confounders: recordedFactors, confinedShare: 0.5},
	{name: "confined, own type, all recorded", siteCount: 400, caseCount: 20_000, tau: 0.3, confounders: recordedFactors, confinedShare: 0.5, isOwnTypeKnown: true},
	{name: "line, 4 regimens of two classes: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3, therapyCount: 4, confounders: []factor{factorLine}, companionShare: 1},
	{name: "the same, with the second class in 40%", siteCount: 30, caseCount: 500, tau: 0.3, therapyCount: 4, confounders: []factor{factorLine}, companionShare: 0.4},
	{name: "line, unknown in 40%: 30 sites, 6,000 cases", siteCount: 30, caseCount: 6000, tau: 0.3, therapyCount: 6, confounders: []factor{factorLine}, unknownShare: 0.4},
	{name: "site, with noise of variance 1", siteCount: 400, caseCount: 20_000, tau: 0.5, channeling: 1, noiseVariance: 1},
	{name: "site, with noise of variance 4: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.5, channeling: 1, noiseVariance: 4},
	{name: "all recorded, with noise of variance 1", siteCount: 400, caseCount: 20_000, tau: 0.5, channeling: 1, confounders: recordedFactors, noiseVariance: 1},
	{name: "Simpson by site", siteCount: 400, caseCount: 20_000, tau: 0.8, channeling: 1.5, adjustRates: setCloseRival},
	{name: "Simpson: 30 sites, 3,000 cases", siteCount: 30, caseCount: 3000, tau: 0.8, channeling: 1.5, therapyCount: 4, adjustRates: setCloseRival},
	{name: "Simpson: 6 sites, 1,200 cases", siteCount: 6, caseCount: 1200, tau: 1, channeling: 1.5, therapyCount: 2, adjustRates: setCloseRival},
	{name: "Simpson: 150 sites with 1 to 8 cases", siteCount: 150, maxSiteCaseCount: 8, tau: 0.8, channeling: 1.5, therapyCount: 4, adjustRates: setCloseRival},
	{name: "none: the best therapy has 0.7% of the courses", siteCount: 400, caseCount: 20_000, tau: 0.3, bestUsage: 0.1},
	{name: "none: 30 sites, 500 cases", siteCount: 30, caseCount: 500, tau: 0.3},
	{name: "none: 3 of 12 sites invert outcomes", siteCount: 12, caseCount: 3000, tau: 0.3, therapyCount: 2, miscodedShare: 0.25, dominantShare: 0.5, adjustRates: setStrongTherapy},
	{name: "none: 3 sites of 5 to 12, 75% against 20%", siteCount: 3, minSiteCaseCount: 5, maxSiteCaseCount: 12, tau: 0.3, therapyCount: 3, bestUsage: 4, adjustRates: setStrongTherapy},
	{name: "none: 3 sites of 3 or 4, 75% against 20%", siteCount: 3, minSiteCaseCount: 3, maxSiteCaseCount: 4, tau: 0.3, therapyCount: 3, bestUsage: 4, adjustRates: setStrongTherapy, minRightPercent: 50},
	{name: "none: the same with two therapies", siteCount: 3, minSiteCaseCount: 3, maxSiteCaseCount: 4, tau: 0.3, therapyCount: 2, bestUsage: 1.5, adjustRates: setStrongTherapy},
}

// hasHiddenBias reports whether the packets of r lack what would correct its rates. Packets with noise compare no strata.
func (r *regime) hasHiddenBias() bool {
	hidesConfounders := r.noiseVariance > 0 && len(r.confounders) > 0
	return hidesConfounders || r.lacksComparisons || r.miscodedShare > 0 || slices.Contains(r.confounders, factorUnrecorded)
}

// hasAccuracyTargets reports whether r has enough correctable evidence for the absolute targets on sets, probabilities and intervals.
func (r *regime) hasAccuracyTargets() bool {
	return r.siteCount >= 10 && r.countCases() >= 300 && r.noiseVariance <= 1 && !r.hasHiddenBias()
}

// hasSeparatedTherapies reports whether some rates of r are mostly extrapolated to patients who do not receive the therapy.
func (r *regime) hasSeparatedTherapies() bool { return r.confinedShare > 0 || r.crossoverRatio > 0 }

func (r *regime) hasEqualTherapies() bool { return r.equalRate > 0 || r.hasOutstandingTherapy }

// hasEscalationTarget reports whether r has a best therapy, and so much evidence on it that hardly any query may escalate.
func (r *regime) hasEscalationTarget() bool {
	isLarge := r.siteCount >= largeSiteCount && r.caseCount >= largeCaseCount
	return isLarge && r.equalRate == 0 && !r.isOwnTypeKnown && !r.hasHiddenBias()
}

// countCases returns the mean number of cases.
func (r *regime) countCases() int {
	return max(r.caseCount, r.siteCount*(r.minSiteCaseCount+r.maxSiteCaseCount)/2)
}
