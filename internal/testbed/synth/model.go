package synth

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"

	"tolvera.example/oncopool/internal/method/profile"
)

const (
	// tailLength is the number of distinct non-hotspot variants of one gene.
	// Their positions stay below those of plantedTable.
	tailLength        = 12000
	maxTailPosition   = 1000
	aminoAcids        = "ACDEFGHIKLMNPQRSTVWY"
	passengerShare    = 0.25 // probability of each further passenger alteration
	regionalTailShare = 0.10 // share of tail variants that cluster in the patient's region
	regionalTailCount = 6    // clustered variants per gene and region
)

// alterationSource draws the variant of one gene in one cancer type.
type alterationSource struct {
	gene        string
	probability float64
	variants    []string
	cumulative  []float64 // below 1 at the end when the gene has a tail
	tail        []string
}

type cancerTypeModel struct {
	code            string
	drivers, others []alterationSource
	therapies       [therapyCount]therapyUse
	regimens        [therapyCount][]regimenUse
}

// patientModel is the compiled form of the tables. It is immutable.
type patientModel struct {
	cancerTypes []cancerTypeModel
	passengers  []alterationSource
}

var getModel = sync.OnceValue(func() *patientModel {
	tails := map[string][]string{}
	getTail := func(gene string) []string {
		if tails[gene] == nil {
			tails[gene] = buildTail(gene)
		}
		return tails[gene]
	}
	model := &patientModel{}
	for _, row := range cancerTypeTable {
		compiled := cancerTypeModel{code: row.code, drivers: compileSources(row.drivers, getTail), others: compileSources(row.others, getTail)}
		compiled.regimens = listRegimenUses(row.code)
		for therapy := range therapyCount {
			use, isListed := row.regimen[therapy]
			if !isListed {
				use = offLabelUse
			}
			if effect, hasEffect := subtypeEffects[row.code]; hasEffect {
				use.responseRate = scaleOdds(use.responseRate, effect.oddsRatio)
				if therapy == effect.therapy {
					use.weight *= effect.weightRatio
				}
			}
			compiled.therapies[therapy] = use
		}
		model.cancerTypes = append(model.cancerTypes, compiled)
	}
	for _, gene := range passengerGenes {
		model.passengers = append(model.passengers, alterationSource{gene: gene, tail: getTail(gene)})
	}
	return model
})

func compileSources(table percentages, getTail func(gene string) []string) []alterationSource {
	var sources []alterationSource
	for _, key := range slices.Sorted(maps.Keys(table)) {
		gene, fixedVariant, isFixed := strings.Cut(key, ":")
		shares := hotspots[gene]
		if isFixed {
			shares = percentages{fixedVariant: 100}
		}
		source := alterationSource{gene: gene, probability: table[key] / 100, variants: slices.Sorted(maps.Keys(shares)), tail: getTail(gene)}
		total := 0.0
		for _, variant := range source.variants {
			total += shares[variant] / 100
			source.cumulative = append(source.cumulative, total)
		}
		sources = append(sources, source)
	}
	return sources
}

// buildTail returns tailLength distinct protein changes of gene, most frequent first.
func buildTail(gene string) []string {
	random := rand.New(rand.NewPCG(xxhash.Sum64String(gene), 0))
	var reference [maxTailPosition]byte
	for position := range reference {
		reference[position] = aminoAcids[random.IntN(len(aminoAcids))]
	}
	const alternatives = aminoAcids + "*"
	tail := make([]string, 0, tailLength)
	for _, index := range random.Perm((maxTailPosition - 2) * len(alternatives)) {
		position, alternative := 2+index/len(alternatives), alternatives[index%len(alternatives)]
		if alternative != reference[position] {
			tail = append(tail, string(reference[position])+strconv.Itoa(position)+string(alternative))
		}
		if len(tail) == tailLength {
			break
		}
	}
	return tail
}

func (source *alterationSource) drawBiomarker(random *rand.Rand, regionIndex int) profile.Biomarker {
	draw := random.Float64()
	for index, bound := range source.cumulative {
		if draw < bound {
			return profile.Biomarker{Gene: source.gene, Variant: source.variants[index]}
		}
	}
	var index int
	if random.Float64() < regionalTailShare {
		index = tailLength - 1 - (regionIndex*regionalTailCount+random.IntN(regionalTailCount))%tailLength
	} else {
		// The cube of a uniform draw gives a power law with exponent 2/3 over ranks.
		uniform := random.Float64()
		index = int(uniform * uniform * uniform * tailLength)
	}
	return profile.Biomarker{Gene: source.gene, Variant: source.tail[index]}
}

// drawBiomarkers appends one patient's biomarkers, at most one per gene, and
// returns how many of them are not passengers. Passengers come last.
func (model *patientModel) drawBiomarkers(biomarkers []profile.Biomarker, cancerType *cancerTypeModel, random *rand.Rand, regionIndex int) (_ []profile.Biomarker, driverCount int) {
	add := func(source *alterationSource) {
		if !slices.ContainsFunc(biomarkers, func(b profile.Biomarker) bool { return b.Gene == source.gene }) {
			biomarkers = append(biomarkers, source.drawBiomarker(random, regionIndex))
		}
	}
	draw := random.Float64()
	for index := range cancerType.drivers {
		draw -= cancerType.drivers[index].probability
		if draw < 0 {
			add(&cancerType.drivers[index])
			break
		}
	}
	for index := range cancerType.others {
		if random.Float64() < cancerType.others[index].probability {
			add(&cancerType.others[index])
		}
	}
	driverCount = len(biomarkers)
	for random.Float64() < passengerShare {
		add(&model.passengers[random.IntN(len(model.passengers))])
	}
	return biomarkers, driverCount
}

// getTherapyUses returns the choice weights and response rates of a patient with the given drivers.
func (cancerType *cancerTypeModel) getTherapyUses(drivers []profile.Biomarker) [therapyCount]therapyUse {
	uses := cancerType.therapies
	for _, driver := range drivers {
		if driver.Variant == "wildtype" || driver.Variant == "negative" {
			continue
		}
		for index := range biomarkerEffects {
			effect := &biomarkerEffects[index]
			if effect.gene == driver.Gene && (effect.variant == "" || effect.variant == driver.Variant) &&
				(effect.cancerType == "" || effect.cancerType == cancerType.code) {
				uses[effect.therapy] = effect.use
			}
		}
	}
	return uses
}

// drawWeightedIndex returns an index with probability proportional to its weight.
func drawWeightedIndex(random *rand.Rand, weights []float64) int {
	total := 0.0
	for _, weight := range weights {
		total += weight
	}
	draw := random.Float64() * total
	for index, weight := range weights {
		draw -= weight
		if draw < 0 {
			return index
		}
	}
	return len(weights) - 1
}

// scaleOdds returns the probability whose odds are oddsRatio times those of probability.
func scaleOdds(probability, oddsRatio float64) float64 {
	return probability * oddsRatio / (1 - probability + probability*oddsRatio)
}

func drawLogNormal(random *rand.Rand, standardDeviation float64) float64 {
	return math.Exp(random.NormFloat64() * standardDeviation)
}
