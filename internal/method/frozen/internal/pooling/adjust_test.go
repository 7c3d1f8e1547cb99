package pooling_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/pooling"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

// newConfoundedPacket returns a site at which therapy 0 has a third of the odds in both strata, but goes mostly
// to the better one. With the mix of all patients, the rates would be 0.3 and 0.5.
func newConfoundedPacket() *evidence.Packet {
	packet := answergen.NewPacket(
		answergen.Stratum{Responders: []int32{50, 9}, NonResponders: []int32{50, 3}},
		answergen.Stratum{Responders: []int32{1, 25}, NonResponders: []int32{9, 75}},
	)
	return &packet
}

func TestAdjustmentRecoversTheDifferenceWithinStrata(t *testing.T) {
	fit := pooling.FitAdjusted(slices.Repeat([]*evidence.Packet{newConfoundedPacket()}, 200), 2, false)
	pooledDifference := fit.Estimates[0].Pooled.Mean() - fit.Estimates[1].Pooled.Mean()
	contrast := fit.ComputeContrast(0, 1<<1)
	if pooledDifference < 0.15 || math.Abs(contrast.Difference+0.2) > 0.03 || math.Abs(fit.Estimates[0].Rate-0.3) > 0.03 || !contrast.IsStratified {
		t.Errorf("pooled difference %v, contrast %+v and rate %v, expected over 0.15, -0.2 and 0.3", pooledDifference, contrast, fit.Estimates[0].Rate)
	}
}

func TestOverlapOfOneTherapyIsIgnored(t *testing.T) {
	lone, plain := newConfoundedPacket(), newConfoundedPacket()
	lone.Overlap[1], lone.Excess[1], plain.Overlap, plain.Excess = 0, 0, nil, nil
	actual, expected := pooling.FitAdjusted([]*evidence.Packet{lone, lone}, 2, false), pooling.FitAdjusted([]*evidence.Packet{plain, plain}, 2, false)
	if !slices.Equal(actual.Estimates, expected.Estimates) || actual.ComputeHeterogeneity(0) != (pooling.Heterogeneity{}) {
		t.Errorf("estimates = %+v, expected %+v and no heterogeneity", actual.Estimates, expected.Estimates)
	}
}

func TestNoisyCountsAreComparedOnlyInASingleStratum(t *testing.T) {
	// Therapy 0 has a third of the odds at both kinds of site, but goes mostly to the better kind.
	packets := slices.Repeat([]*evidence.Packet{
		{PatientCount: 112, NoiseVariance: 1, Responders: []int32{50, 9}, NonResponders: []int32{50, 3}},
		{PatientCount: 110, NoiseVariance: 1, Responders: []int32{1, 25}, NonResponders: []int32{9, 75}},
	}, 100)
	for _, isSingleStratum := range []bool{false, true} {
		contrast := pooling.FitAdjusted(packets, 2, isSingleStratum).ComputeContrast(0, 1<<1)
		if math.Abs(contrast.Difference+0.2) < 0.03 != isSingleStratum || contrast.Deviation < 0.03 != isSingleStratum || contrast.IsStratified {
			t.Errorf("isSingleStratum %t: contrast %+v, expected a precise difference of -0.2 only in a single stratum", isSingleStratum, contrast)
		}
	}
}

// An answer's rounding would hide most differences in the last bit, so this digest is of the raw
// values. tools/check-exactness.sh runs it for other processors.
func TestUnroundedAdjustmentIsFrozen(t *testing.T) {
	const expected = "8966afd8e9e6f32106d61e429c3ad8e1c1bd4b2cc398f955b1a394b759c80d2c"
	random, hash := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for range 300 {
		inputs := answergen.DrawInputs(random, answergen.DrawShape(random))
		fit := pooling.FitAdjusted(evidence.ListPackets(inputs.Sites), len(inputs.Therapies), inputs.IsSingleStratum)
		for therapy, estimate := range fit.Estimates {
			contrast := fit.ComputeContrast(therapy, 0b110)
			fmt.Fprintln(hash, estimate.Rate, estimate.EquivalentCount, struct{ difference, deviation, isStratified any }{contrast.Difference, contrast.Deviation, contrast.IsStratified}, fit.ComputeHeterogeneity(therapy))
		}
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
		t.Errorf("digest = %s, expected %s: saved answers would no longer verify", actual, expected)
	}
}

func TestUnroundedLimitsAreFrozen(t *testing.T) {
	const expected = "7b795024a7989799740ae6ba90f66ccbb27bc1545b1e4f34f09a2f72f362adce"
	random, hash := rand.New(rand.NewPCG(1, 2)), sha256.New()
	for range 300 {
		inputs := answergen.DrawInputs(random, answergen.DrawShape(random))
		fit := pooling.FitWithLimits(evidence.ListPackets(inputs.Sites), len(inputs.Therapies), inputs.IsSingleStratum)
		for therapy, estimate := range fit.Estimates {
			fmt.Fprintln(hash, estimate.Rate, estimate.EquivalentCount, estimate.Support, fit.ComputeContrast(therapy, 0b110))
		}
	}
	if actual := hex.EncodeToString(hash.Sum(nil)); actual != expected {
		t.Errorf("digest = %s, expected %s: saved answers would no longer verify", actual, expected)
	}
}
