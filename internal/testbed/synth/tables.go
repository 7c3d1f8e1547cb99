package synth

// The tables approximate published frequencies of sequenced advanced cancers
// and published response rates. They are for synthetic data only.

// Indexes into therapyNames.
const (
	platinum = iota
	taxane
	fluoropyrimidine
	antiPD1
	antiVEGF
	egfrInhibitor
	alkInhibitor
	brafMEKInhibitor
	her2Therapy
	parpInhibitor
	krasInhibitor
	endocrine
	therapyCount
)

// therapyNames lists the default therapies in network order.
var therapyNames = [therapyCount]string{
	"platinum", "taxane", "fluoropyrimidine", "anti_pd1", "anti_vegf", "egfr_inhibitor",
	"alk_inhibitor", "braf_mek_inhibitor", "her2_therapy", "parp_inhibitor", "kras_inhibitor", "endocrine",
}

// laterLineWeightRatios multiplies a therapy's choice weight for each line after the first.
// Later lines respond less, so the line confounds a comparison of therapies.
var laterLineWeightRatios = [therapyCount]float64{0.6, 1.6, 0.9, 1.1, 1.5, 0.8, 0.8, 1, 0.9, 1.5, 2, 0.6}

// subtypeEffects confound a query for a parent cancer type: the subtype has
// other response odds than its siblings, and gets one therapy more often.
var subtypeEffects = map[string]struct {
	oddsRatio   float64
	therapy     int
	weightRatio float64
}{
	"LUSC": {0.7, taxane, 2.5}, "ILC": {0.6, endocrine, 2}, "READ": {1.4, fluoropyrimidine, 1.6},
	"ODG": {2, platinum, 2.5}, "PRCC": {0.5, antiVEGF, 2}, "CCOV": {0.4, antiVEGF, 2}, "USC": {0.7, taxane, 1.6},
}

// percentages maps a name to a frequency in percent.
type percentages map[string]float64

// therapyUse is how often a therapy is chosen, as a relative weight, and the
// probability of a response to it in first line.
type therapyUse struct{ weight, responseRate float64 }

// offLabelUse applies to every therapy that a cancer type does not list.
var offLabelUse = therapyUse{0.3, 0.06}

type regimen map[int]therapyUse

type cancerTypeRow struct {
	code   string
	weight float64
	// A patient has at most one of drivers, and each of others independently.
	// A key is "GENE", whose variant is drawn from hotspots, or "GENE:variant".
	drivers, others percentages
	regimen         regimen
}

var (
	lungRegimen       = regimen{platinum: {35, .27}, taxane: {15, .17}, antiPD1: {35, .32}, antiVEGF: {6, .22}, egfrInhibitor: {2, .03}}
	breastRegimen     = regimen{endocrine: {45, .24}, taxane: {30, .36}, fluoropyrimidine: {12, .22}, platinum: {6, .27}, antiPD1: {4, .14}}
	colorectalRegimen = regimen{fluoropyrimidine: {45, .38}, platinum: {20, .33}, antiVEGF: {22, .30}, egfrInhibitor: {8, .18}, antiPD1: {3, .05}}
	gliomaRegimen     = regimen{antiVEGF: {50, .27}, platinum: {20, .09}, antiPD1: {12, .11}}
	gastricRegimen    = regimen{fluoropyrimidine: {35, .33}, platinum: {30, .38}, taxane: {15, .20}, antiPD1: {15, .27}, antiVEGF: {6, .17}}
	bladderRegimen    = regimen{platinum: {50, .44}, antiPD1: {38, .22}, taxane: {10, .13}}
	renalRegimen      = regimen{antiVEGF: {55, .30}, antiPD1: {42, .38}}
	ovarianRegimen    = regimen{platinum: {45, .58}, taxane: {28, .40}, antiVEGF: {14, .25}, parpInhibitor: {8, .17}}
	uterineRegimen    = regimen{platinum: {40, .45}, taxane: {28, .33}, antiPD1: {18, .25}, endocrine: {10, .17}}
	squamousRegimen   = regimen{platinum: {40, .35}, antiPD1: {28, .22}, taxane: {16, .24}, fluoropyrimidine: {8, .17}, egfrInhibitor: {6, .13}}
	biliaryRegimen    = regimen{platinum: {50, .25}, fluoropyrimidine: {28, .11}, antiPD1: {16, .14}}
	genericRegimen    = regimen{platinum: {30, .20}, taxane: {25, .16}, antiPD1: {20, .17}, antiVEGF: {15, .12}, fluoropyrimidine: {8, .10}}

	colorectalDrivers = percentages{"KRAS": 42, "BRAF:V600E": 9, "NRAS": 5, "KRAS:wildtype": 20}
	colorectalOthers  = percentages{"APC": 75, "TP53": 68, "PIK3CA": 17, "SMAD4": 14, "FBXW7": 12, "ERBB2:amp": 3}
)

var cancerTypeTable = []cancerTypeRow{
	{"LUAD", 12.3, percentages{"KRAS:G12C": 11, "KRAS": 19, "EGFR": 19, "ALK:fusion": 4, "BRAF": 4, "ERBB2": 3, "MET": 3, "ROS1:fusion": 1.5, "RET:fusion": 1.5, "EGFR:wildtype": 10},
		percentages{"TP53": 52, "KEAP1": 16, "STK11": 14, "PIK3CA": 5}, lungRegimen},
	{"LUSC", 2.2, nil, percentages{"TP53": 81, "KMT2D": 20, "NFE2L2": 15, "PIK3CA": 15, "CDKN2A": 15}, lungRegimen},
	{"SCLC", 0.9, nil, percentages{"TP53": 88, "RB1": 70}, regimen{platinum: {60, .62}, antiPD1: {25, .18}, taxane: {12, .20}}},
	{"IDC", 9.5, percentages{"ERBB2:amp": 15, "ERBB2": 2, "ERBB2:negative": 25},
		percentages{"PIK3CA": 33, "TP53": 38, "GATA3": 13, "ESR1": 8, "PTEN": 6, "AKT1": 4, "BRCA1": 3, "BRCA2": 4}, breastRegimen},
	{"ILC", 2.0, percentages{"ERBB2:amp": 4, "ERBB2": 7, "ERBB2:negative": 25}, percentages{"CDH1": 70, "PIK3CA": 45, "TP53": 12, "ESR1": 8}, breastRegimen},
	{"COAD", 7.5, colorectalDrivers, colorectalOthers, colorectalRegimen},
	{"READ", 1.9, colorectalDrivers, colorectalOthers, colorectalRegimen},
	{"PRAD", 6.0, nil, percentages{"TP53": 25, "PTEN": 14, "SPOP": 11, "AR:amp": 14, "BRCA2": 6, "ATM": 4},
		regimen{endocrine: {60, .48}, taxane: {30, .28}, platinum: {4, .16}, parpInhibitor: {2, .08}}},
	{"GB", 2.6, nil, percentages{"PTEN": 33, "TP53": 31, "EGFR:amp": 35, "NF1": 12, "PIK3CA": 9}, gliomaRegimen},
	{"ASTR", 1.3, percentages{"IDH1:R132H": 82, "IDH1": 10, "IDH2": 3}, percentages{"TP53": 80, "ATRX": 62}, gliomaRegimen},
	{"ODG", 0.8, percentages{"IDH1:R132H": 88, "IDH2": 8}, percentages{"CIC": 55, "PIK3CA": 12}, gliomaRegimen},
	{"PAAD", 4.2, percentages{"KRAS:G12R": 14, "KRAS": 72}, percentages{"TP53": 65, "SMAD4": 21, "CDKN2A": 22, "BRCA2": 4},
		regimen{fluoropyrimidine: {42, .25}, taxane: {32, .21}, platinum: {22, .24}}},
	{"LMS", 1.6, nil, percentages{"TP53": 50, "RB1": 20, "ATRX": 16}, genericRegimen},
	{"BLCA", 3.1, nil, percentages{"TP53": 49, "KMT2D": 28, "ARID1A": 25, "PIK3CA": 22, "FGFR3": 18, "ERBB2": 10}, bladderRegimen},
	{"UTUC", 0.8, nil, percentages{"FGFR3": 40, "KMT2D": 35, "TP53": 25}, bladderRegimen},
	{"SKCM", 2.8, percentages{"BRAF": 50, "NRAS": 27, "NF1": 12, "KIT": 2}, percentages{"CDKN2A": 25, "TP53": 17, "PTEN": 9},
		regimen{antiPD1: {80, .44}, taxane: {7, .11}, platinum: {6, .09}}},
	{"UM", 0.4, percentages{"GNAQ": 50, "GNA11": 45}, percentages{"BAP1": 35, "SF3B1": 22}, genericRegimen},
	{"IHCH", 1.7, percentages{"IDH1:R132C": 14, "FGFR2:fusion": 11, "KRAS": 10, "BRAF": 3}, percentages{"TP53": 20, "BAP1": 17, "ARID1A": 16}, biliaryRegimen},
	{"HCC", 1.1, nil, percentages{"TP53": 30, "CTNNB1": 27, "ARID1A": 8}, regimen{antiVEGF: {55, .15}, antiPD1: {42, .21}}},
	{"CCRCC", 2.1, nil, percentages{"VHL": 65, "PBRM1": 40, "SETD2": 15, "BAP1": 11}, renalRegimen},
	{"PRCC", 0.5, nil, percentages{"MET": 10, "SETD2": 6}, renalRegimen},
	{"STAD", 1.7, nil, percentages{"TP53": 48, "ARID1A": 25, "PIK3CA": 15, "ERBB2:amp": 14, "KRAS": 8}, gastricRegimen},
	{"ESCA", 1.2, nil, percentages{"TP53": 86, "ERBB2:amp": 22, "CDKN2A": 14}, gastricRegimen},
	{"SEM", 1.2, percentages{"KIT": 18, "KRAS": 12}, nil, regimen{platinum: {85, .85}, taxane: {12, .35}}},
	{"THPA", 1.5, percentages{"BRAF:V600E": 58, "NRAS": 8, "RET:fusion": 7, "HRAS": 3, "NTRK1:fusion": 1.5}, nil, regimen{antiVEGF: {70, .48}, antiPD1: {8, .09}, taxane: {6, .12}}},
	{"HGSOC", 1.7, percentages{"BRCA1": 12, "BRCA2": 8, "BRCA1:wildtype": 25}, percentages{"TP53": 94, "NF1": 7}, ovarianRegimen},
	{"CCOV", 0.3, nil, percentages{"ARID1A": 55, "PIK3CA": 45}, ovarianRegimen},
	{"UEC", 1.2, nil, percentages{"PTEN": 68, "PIK3CA": 52, "ARID1A": 40, "CTNNB1": 30, "KRAS": 22}, uterineRegimen},
	{"USC", 0.6, nil, percentages{"TP53": 90, "PIK3CA": 35, "FBXW7": 25, "ERBB2:amp": 22}, uterineRegimen},
	{"HNSC", 1.7, nil, percentages{"TP53": 68, "CDKN2A": 21, "PIK3CA": 18, "NOTCH1": 18, "HRAS": 5}, squamousRegimen},
	{"CESC", 0.5, nil, percentages{"PIK3CA": 29, "KMT2D": 15, "FBXW7": 12}, squamousRegimen},
	{"GIST", 1.2, percentages{"KIT": 75, "PDGFRA": 9}, nil, regimen{antiVEGF: {80, .14}, antiPD1: {6, .05}}},
	{"PLMESO", 0.8, nil, percentages{"BAP1": 35, "NF2": 24, "TP53": 17}, genericRegimen},
}

// hotspots gives each recurrent variant's share of a gene's alterations. The
// remainder is drawn from the gene's long tail.
var hotspots = map[string]percentages{
	"AKT1":   {"E17K": 85},
	"APC":    {"R1450*": 7, "R876*": 5, "R213*": 4},
	"BRAF":   {"V600E": 66, "V600K": 9, "G469A": 4, "D594G": 3, "K601E": 2},
	"BRCA1":  {"C61G": 5},
	"CDKN2A": {"R80*": 18, "R58*": 8, "H83Y": 6},
	"CTNNB1": {"S45P": 12, "S37F": 10, "T41A": 10, "D32G": 7},
	"EGFR":   {"L858R": 34, "E746_A750del": 36, "T790M": 7, "G719A": 3, "L861Q": 3, "S768I": 2},
	"ERBB2":  {"S310F": 28, "L755S": 14, "V777L": 9, "V842I": 7},
	"ESR1":   {"D538G": 36, "Y537S": 24, "E380Q": 10},
	"FBXW7":  {"R465C": 15, "R465H": 10, "R505C": 9},
	"FGFR3":  {"S249C": 52, "Y373C": 14, "R248C": 9},
	"GNA11":  {"Q209L": 93},
	"GNAQ":   {"Q209P": 65, "Q209L": 26},
	"HRAS":   {"Q61R": 45, "G13V": 14, "G12S": 10},
	"IDH1":   {"R132C": 50, "R132G": 22, "R132S": 14},
	"IDH2":   {"R172K": 60, "R140Q": 25},
	"KIT":    {"V559D": 12, "L576P": 9, "D816V": 7, "K642E": 6},
	"KRAS":   {"G12D": 36, "G12V": 27, "G13D": 10, "G12C": 5, "G12A": 5, "Q61H": 4, "G12S": 3, "A146T": 3},
	"MET":    {"amp": 35},
	"NRAS":   {"Q61R": 40, "Q61K": 25, "Q61L": 9, "G12D": 9},
	"PDGFRA": {"D842V": 60},
	"PIK3CA": {"H1047R": 27, "E545K": 22, "E542K": 13, "N345K": 3, "H1047L": 3},
	"PTEN":   {"R130G": 7, "R130Q": 6, "R233*": 6},
	"SF3B1":  {"R625H": 42, "R625C": 25},
	"SMAD4":  {"R361H": 11, "R361C": 7},
	"SPOP":   {"W131G": 15, "F133L": 13, "F133V": 11},
	"TP53":   {"R175H": 5, "R273C": 4, "R248Q": 4, "R273H": 3, "R248W": 3, "R282W": 2.5, "Y220C": 2, "R213*": 2},
}

// passengerGenes are altered at a low rate in every cancer type.
var passengerGenes = []string{
	"ALK", "APC", "ARID1A", "ATM", "ATRX", "BAP1", "BRAF", "BRCA1", "BRCA2", "EGFR", "ERBB2", "FGFR2",
	"KIT", "KMT2D", "MET", "NF1", "NOTCH1", "NTRK1", "PTEN", "RB1", "RET", "ROS1", "SETD2", "SMAD4",
}

// biomarkerEffects replace a therapy's use for patients with a driver
// alteration. The last matching row applies; empty fields match anything.
var biomarkerEffects = []struct {
	cancerType, gene, variant string
	therapy                   int
	use                       therapyUse
}{
	{"LUAD", "EGFR", "", egfrInhibitor, therapyUse{120, .45}},
	{"LUAD", "EGFR", "L858R", egfrInhibitor, therapyUse{300, .72}},
	{"LUAD", "EGFR", "E746_A750del", egfrInhibitor, therapyUse{300, .79}},
	{"LUAD", "EGFR", "T790M", egfrInhibitor, therapyUse{300, .70}},
	{"LUAD", "EGFR", "", antiPD1, therapyUse{10, .12}},
	{"", "ALK", "fusion", alkInhibitor, therapyUse{400, .80}},
	{"", "ROS1", "fusion", alkInhibitor, therapyUse{200, .70}},
	{"", "BRAF", "V600E", brafMEKInhibitor, therapyUse{110, .63}},
	{"", "BRAF", "V600K", brafMEKInhibitor, therapyUse{110, .56}},
	{"COAD", "BRAF", "V600E", brafMEKInhibitor, therapyUse{40, .20}},
	{"READ", "BRAF", "V600E", brafMEKInhibitor, therapyUse{40, .20}},
	{"", "ERBB2", "", her2Therapy, therapyUse{25, .22}},
	{"", "ERBB2", "amp", her2Therapy, therapyUse{90, .45}},
	{"IDC", "ERBB2", "amp", her2Therapy, therapyUse{300, .68}},
	{"", "BRCA1", "", parpInhibitor, therapyUse{70, .58}},
	{"", "BRCA2", "", parpInhibitor, therapyUse{70, .60}},
	{"", "KRAS", "G12C", krasInhibitor, therapyUse{25, .11}},
	{"LUAD", "KRAS", "G12C", krasInhibitor, therapyUse{55, .38}},
	{"COAD", "KRAS", "", egfrInhibitor, therapyUse{0.5, .01}},
	{"READ", "KRAS", "", egfrInhibitor, therapyUse{0.5, .01}},
	{"", "STK11", "", antiPD1, therapyUse{30, .14}},
	{"", "ESR1", "", endocrine, therapyUse{40, .11}},
}

// plantedTable lists the variants that only three small sites hold.
var plantedTable = []struct {
	cancerType, gene, variant string
	therapy                   int
}{
	{"LUAD", "ALK", "I1171N", alkInhibitor},
	{"PAAD", "BRCA2", "D2723H", parpInhibitor},
	{"IDC", "BRCA1", "R1699W", parpInhibitor},
}
