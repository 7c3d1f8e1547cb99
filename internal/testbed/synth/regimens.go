package synth

import (
	"math/rand/v2"
	"slices"
	"strings"
)

// regimenUse is one regimen of a therapy. A course counts for that therapy alone, so it has one true response rate.
type regimenUse struct {
	drugs string // generic names joined by "+"
	// The weights are relative frequencies among the non-responders of the therapy.
	firstLineWeight, laterLineWeight float64
	// oddsRatio is the relative odds of a response.
	oddsRatio float64
}

// regimenTable lists the regimens of each therapy in the cancer types for which typeRegimens has none.
var regimenTable = [therapyCount][]regimenUse{
	platinum: {
		{"carboplatin+pemetrexed", 1, 1, 1}, {"cisplatin+gemcitabine", 3, 2, 1.1}, {"carboplatin+paclitaxel", 3, 2, 1.2}, {"cisplatin", 2, 3, 0.7},
	},
	taxane:           {{"paclitaxel", 4, 4, 1}, {"docetaxel", 3, 4, 1}, {"docetaxel+gemcitabine", 1, 1, 1.2}},
	fluoropyrimidine: {{"capecitabine", 4, 4, 0.8}, {"fluorouracil+irinotecan", 2, 4, 1}, {"fluorouracil+oxaliplatin", 3, 2, 1.3}},
	antiPD1:          {{"pembrolizumab", 5, 3, 1}, {"nivolumab", 2, 4, 1}, {"atezolizumab", 1, 1, 0.9}, {"nivolumab+ipilimumab", 2, 2, 1.5}},
	antiVEGF:         {{"bevacizumab", 3, 3, 0.9}, {"sunitinib", 3, 2, 1}, {"lenvatinib", 2, 2, 1.3}, {"cabozantinib", 1, 3, 1.2}},
	egfrInhibitor:    {{"cetuximab", 3, 3, 1}, {"erlotinib", 1, 1, 1}},
	alkInhibitor:     {{"alectinib", 5, 2, 1.3}, {"crizotinib", 3, 1, 0.7}, {"lorlatinib", 1, 6, 1.4}},
	brafMEKInhibitor: {{"dabrafenib+trametinib", 5, 4, 1.2}, {"vemurafenib", 2, 2, 0.6}, {"encorafenib+binimetinib", 2, 3, 1.2}},
	her2Therapy:      {{"trastuzumab+pertuzumab", 4, 2, 0.7}, {"trastuzumab deruxtecan", 2, 5, 1.5}},
	parpInhibitor:    {{"olaparib", 5, 5, 1}, {"niraparib", 2, 2, 1}, {"talazoparib", 1, 1, 1}},
	krasInhibitor:    {{"sotorasib", 3, 3, 1}, {"adagrasib", 2, 2, 1.1}},
	endocrine:        {{"letrozole", 3, 2, 1}, {"tamoxifen", 2, 2, 0.9}},
}

// typeRegimens replaces elements of regimenTable for some cancer types.
var typeRegimens = []struct {
	cancerTypes string
	regimens    map[int][]regimenUse
}{
	{"LUAD LUSC", map[int][]regimenUse{
		platinum: {
			{"carboplatin+pemetrexed", 5, 5, 1}, {"carboplatin+paclitaxel", 2, 2, 0.9}, {"cisplatin+gemcitabine", 2, 1, 0.8},
			{"carboplatin+pemetrexed+pembrolizumab", 2, 1, 1.7},
		},
		taxane:        {{"docetaxel", 4, 5, 0.9}, {"docetaxel+ramucirumab", 1, 2, 1.5}, {"paclitaxel", 2, 1, 0.9}},
		antiVEGF:      {{"pemetrexed+bevacizumab", 3, 3, 0.9}, {"carboplatin+pemetrexed+bevacizumab", 1, 1, 1.4}},
		egfrInhibitor: {{"osimertinib", 5, 7, 1.4}, {"erlotinib", 3, 1, 0.7}, {"gefitinib", 1, 0.5, 0.7}, {"afatinib", 1, 1.5, 0.8}},
	}},
	{"SCLC", map[int][]regimenUse{
		platinum: {{"carboplatin+etoposide", 6, 4, 1}, {"carboplatin+etoposide+atezolizumab", 3, 1, 1.1}, {"cisplatin+irinotecan", 1, 2, 0.9}},
	}},
	{"IDC ILC", map[int][]regimenUse{
		endocrine: {
			{"letrozole", 3, 1, 0.7}, {"tamoxifen", 1, 1, 0.6}, {"letrozole+palbociclib", 4, 1, 1.4}, {"letrozole+ribociclib", 2, 1, 1.4},
			{"fulvestrant", 1, 3, 0.6}, {"fulvestrant+palbociclib", 1, 3, 1.1}, {"exemestane+everolimus", 0.2, 2, 0.9},
		},
		taxane:           {{"paclitaxel", 5, 4, 1}, {"nab-paclitaxel", 2, 2, 1.1}, {"docetaxel", 2, 2, 1}},
		fluoropyrimidine: {{"capecitabine", 1, 1, 1}},
		platinum:         {{"carboplatin", 1, 1, 0.8}, {"carboplatin+gemcitabine", 2, 2, 1.1}},
		her2Therapy: {
			{"docetaxel+trastuzumab+pertuzumab", 4, 1, 1.4}, {"trastuzumab+vinorelbine", 3, 2, 0.7},
			{"trastuzumab emtansine", 1, 3, 0.7}, {"trastuzumab deruxtecan", 2, 4, 1.9},
		},
	}},
	{"COAD READ", map[int][]regimenUse{
		fluoropyrimidine: {{"fluorouracil+irinotecan", 4, 5, 1.1}, {"capecitabine", 3, 3, 0.6}, {"fluorouracil+oxaliplatin", 3, 2, 1.3}},
		platinum: {
			{"oxaliplatin+irinotecan", 3, 4, 0.8}, {"oxaliplatin+raltitrexed", 3, 3, 0.8}, {"capecitabine+oxaliplatin", 3, 2, 1.2},
			{"fluorouracil+oxaliplatin+irinotecan", 1, 0.5, 1.8},
		},
		antiVEGF: {
			{"irinotecan+bevacizumab", 5, 3, 1}, {"fluorouracil+oxaliplatin+bevacizumab", 2, 1, 1.5},
			{"fluorouracil+irinotecan+bevacizumab", 2, 2, 1.5}, {"regorafenib", 0.5, 3, 0.2},
		},
		egfrInhibitor:    {{"irinotecan+cetuximab", 3, 3, 1}, {"panitumumab", 2, 3, 0.6}, {"fluorouracil+irinotecan+cetuximab", 3, 1, 1.6}},
		brafMEKInhibitor: {{"encorafenib+cetuximab", 2, 2, 1.6}, {"dabrafenib+trametinib", 3, 3, 0.7}},
	}},
	{"PAAD", map[int][]regimenUse{
		fluoropyrimidine: {
			{"fluorouracil+oxaliplatin+irinotecan", 4, 1, 1.9}, {"fluorouracil+liposomal irinotecan", 2, 5, 0.7},
			{"gemcitabine+capecitabine", 2, 1, 0.7}, {"capecitabine", 2, 2, 0.4},
		},
		taxane:   {{"nab-paclitaxel+gemcitabine", 1, 1, 1}},
		platinum: {{"cisplatin+gemcitabine", 4, 2, 1}, {"oxaliplatin+gemcitabine", 2, 1, 1}, {"fluorouracil+oxaliplatin", 2, 3, 0.9}},
	}},
	{"PRAD", map[int][]regimenUse{
		endocrine: {{"leuprolide", 4, 1, 0.7}, {"abiraterone+leuprolide", 3, 4, 1.2}, {"enzalutamide+leuprolide", 2, 4, 1.2}},
		taxane:    {{"docetaxel", 5, 3, 1}, {"cabazitaxel", 1, 3, 1}},
	}},
	{"HGSOC CCOV UEC USC", map[int][]regimenUse{
		platinum: {
			{"carboplatin+paclitaxel", 4, 2, 1.3}, {"carboplatin+liposomal doxorubicin", 2, 3, 1.1},
			{"carboplatin+gemcitabine", 2, 3, 1}, {"carboplatin", 2, 2, 0.6},
		},
	}},
	{"STAD ESCA", map[int][]regimenUse{
		platinum:    {{"cisplatin+irinotecan", 3, 3, 0.9}, {"carboplatin+paclitaxel", 2, 2, 1}, {"capecitabine+oxaliplatin", 2, 1, 1.2}},
		antiVEGF:    {{"ramucirumab", 3, 3, 0.5}, {"paclitaxel+ramucirumab", 2, 2, 1.8}},
		her2Therapy: {{"trastuzumab", 3, 1, 0.5}, {"capecitabine+oxaliplatin+trastuzumab", 3, 1, 1.3}, {"trastuzumab deruxtecan", 2, 5, 1.2}},
	}},
	{"GB ASTR ODG", map[int][]regimenUse{
		antiVEGF: {{"bevacizumab", 4, 5, 0.9}, {"bevacizumab+temozolomide", 4, 1, 1.1}, {"bevacizumab+lomustine", 1, 3, 1.2}},
		platinum: {{"carboplatin", 1, 1, 1}},
	}},
	{"HCC THPA", map[int][]regimenUse{antiVEGF: {{"lenvatinib", 5, 2, 1.6}, {"sorafenib", 4, 2, 0.6}, {"cabozantinib", 0.5, 4, 0.7}}}},
	{"CCRCC PRCC", map[int][]regimenUse{antiVEGF: {{"sunitinib", 4, 1, 1}, {"pazopanib", 3, 1, 1}, {"cabozantinib", 2, 5, 1.3}}}},
	{"GIST", map[int][]regimenUse{antiVEGF: {{"sunitinib", 4, 2, 1.1}, {"regorafenib", 1, 3, 0.8}}}},
	{"SEM", map[int][]regimenUse{platinum: {{"bleomycin+etoposide+cisplatin", 3, 1, 1.1}, {"etoposide+cisplatin", 2, 1, 0.9}}}},
}

// maxRegimenCount bounds the regimens of one therapy.
const maxRegimenCount = 8

// listRegimenUses returns the regimens of each therapy in cancerType.
func listRegimenUses(cancerType string) [therapyCount][]regimenUse {
	uses := regimenTable
	for _, row := range typeRegimens {
		if slices.Contains(strings.Fields(row.cancerTypes), cancerType) {
			for therapy, regimens := range row.regimens {
				uses[therapy] = regimens
			}
		}
	}
	return uses
}

// drawRegimen returns the regimen of the course at index. It is drawn given the outcome, so the counts by
// class do not depend on the regimens. It consumes one random value.
func drawRegimen(patient *Patient, index int, random *rand.Rand) string {
	const repeatWeightRatio = 0.3
	course := &patient.Courses[index]
	uses := patient.cancerTypeModel.regimens[course.therapyIndex]
	weights := make([]float64, 0, maxRegimenCount)
	for _, use := range uses {
		weight := use.firstLineWeight
		if course.Line > 1 || index > 0 {
			weight = use.laterLineWeight
		}
		if course.isResponse() {
			weight *= use.oddsRatio
		}
		if index > 0 && patient.Courses[index-1].Regimen == use.drugs {
			weight *= repeatWeightRatio
		}
		weights = append(weights, weight)
	}
	return uses[drawWeightedIndex(random, weights)].drugs
}

// UnknownECOG is the Course.ECOG of a course without a performance status.
const UnknownECOG = -1

// The frequencies of the ECOG scores 0 to 4. Patients with a poor performance status respond less often.
var (
	responderECOGWeights    = []float64{42, 48, 8, 1.7, 0.3}
	nonResponderECOGWeights = []float64{30, 50, 15, 4, 1}
)

// drawECOG gives each course of patient a performance status with probability recordedShare.
func drawECOG(patient *Patient, recordedShare float64, random *rand.Rand) {
	for index := range patient.Courses {
		course, weights := &patient.Courses[index], nonResponderECOGWeights
		if course.isResponse() {
			weights = responderECOGWeights
		}
		course.ECOG = drawWeightedIndex(random, weights)
		if random.Float64() >= recordedShare {
			course.ECOG = UnknownECOG
		}
	}
}

// getECOGShare returns the share of the site's courses that have a performance status. A third of the sites record it.
func (site *Site) getECOGShare() float64 {
	if !site.recordsECOG {
		return 0
	}
	return 0.7
}
