package synth

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"

	"tolvera.example/oncopool/internal/method/profile"
)

// NamedShares holds the probabilities that a query asks for regimens, and that it has "after" or else "ecog".
type NamedShares struct{ Regimen, After, ECOG float64 }

// Validate returns an error unless the shares are probabilities.
func (s NamedShares) Validate() error {
	if isValid := min(s.Regimen, s.After, s.ECOG) >= 0 && max(s.Regimen, s.After+s.ECOG) <= 1; !isValid {
		return fmt.Errorf("the shares of regimen (%g), after (%g) and ecog (%g) must be 0 to 1, and so must the sum of the last two",
			s.Regimen, s.After, s.ECOG)
	}
	return nil
}

// addNamedDimensions returns p with the dimensions that the shares select.
func (s NamedShares) addNamedDimensions(p profile.Profile, random *rand.Rand) profile.Profile {
	const highECOGShare = 0.4
	if random.Float64() < s.Regimen {
		p.TherapyLevel = profile.LevelRegimen
	}
	switch draw := random.Float64(); {
	case draw < s.After:
		p.After, p.Line = drawEarlierTherapy(p, random), 0
	case draw < s.After+s.ECOG*highECOGShare:
		p.ECOG = profile.ECOGHigh
	case draw < s.After+s.ECOG:
		p.ECOG = profile.ECOGLow
	}
	return p
}

// drawEarlierTherapy returns a class or a drug of the first line of a patient with profile p.
func drawEarlierTherapy(p profile.Profile, random *rand.Rand) string {
	const classShare = 0.4
	cancerTypes := getModel().cancerTypes
	cancerType := &cancerTypes[max(0, slices.IndexFunc(cancerTypes, func(model cancerTypeModel) bool {
		return model.code == p.CancerType || p.CancerType != "" && parentCancerTypes[model.code] == p.CancerType
	}))]
	var weights []float64
	for _, use := range cancerType.getTherapyUses(p.Biomarkers) {
		weights = append(weights, use.weight)
	}
	therapy := drawWeightedIndex(random, weights)
	if random.Float64() < classShare {
		return therapyNames[therapy]
	}
	patient := Patient{cancerTypeModel: cancerType, Courses: []Course{{Line: 1, therapyIndex: therapy}}}
	drugs := strings.Split(drawRegimen(&patient, 0, random), "+")
	return drugs[random.IntN(len(drugs))]
}
