package posterior_test

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/method/frozen/internal/posterior"
	"tolvera.example/oncopool/internal/testbed/answergen"
)

func FuzzValidPacketsGiveAValidPosterior(f *testing.F) {
	for seed := range uint64(600) {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, seed uint64) {
		q := drawExtremeQuery(seed)
		for _, packet := range slices.Compact(slices.Clone(q.packets)) {
			if err := packet.Validate(); err != nil {
				t.Fatal(err)
			}
		}
		fit := posterior.Fit(posterior.Summarize(q.packets, q.scope))
		requireFinitePosterior(t, fit)
		requireValidSelection(t, fit, q.constraints)
		slices.Reverse(q.packets)
		if !reflect.DeepEqual(fit, posterior.Fit(posterior.Summarize(q.packets, q.scope))) {
			t.Error("the reversed packets give another posterior")
		}
	})
}

func requireFinitePosterior(t *testing.T, fit *posterior.Posterior) {
	for therapy, estimate := range fit.Estimates {
		requireWithin(t, "rate", estimate.Rate, 0, 0.9999)
		requireWithin(t, "lowest covariance", slices.Min(fit.Covariance[therapy]), -1000, 1000)
		requireWithin(t, "highest covariance", slices.Max(fit.Covariance[therapy]), 0, 1000)
		if fit.Shown != 0 {
			requireWithin(t, "log odds", estimate.LogOdds, -9, 9)
			requireWithin(t, "equivalent count", estimate.EquivalentCount, 1, 1e9)
		}
	}
}

func requireValidSelection(t *testing.T, fit *posterior.Posterior, constraints posterior.Constraints) {
	selection := fit.ChooseLeadingSet(constraints)
	var members, partners document.TherapySet
	for _, therapy := range selection.Therapies {
		members, partners = members|1<<therapy, partners|constraints.Partners[therapy]
		requireWithin(t, "probability", selection.Probability, posterior.TentativeProbability, 1)
	}
	if members.Count() != len(selection.Therapies) || members&^(constraints.Allowed&fit.Shown) != 0 || partners&^members != 0 {
		t.Errorf("selection %+v violates %+v, or has a therapy outside the shown %b", selection, constraints, fit.Shown)
	}
	if selection.IsTentative && members.Count() != 1 {
		t.Errorf("the tentative selection has the therapies %v, expected one", selection.Therapies)
	}
}

// Saved answers depend on these bits. tools/check-exactness.sh runs the test on other processors.
func TestFrozenArithmetic(t *testing.T) {
	for methodVersion, expected := range map[int]string{
		4: "a603db43ce5b52bd44fc040e3f6fa94f554ef9987a612549c1262888525e925f",
		5: "023af592f348173f300f780684c5d3aaab103d419e84775228be3b25d461d7af",
	} {
		digest := sha256.New()
		for seed := range uint64(300) {
			q := drawExtremeQuery(seed)
			q.scope.MethodVersion = methodVersion
			fit := posterior.Fit(posterior.Summarize(q.packets, q.scope))
			fmt.Fprintln(digest, fit.Estimates, fit.Covariance, fit.Observed, fit.Shown, fit.SiteCorrelation, fit.ChooseLeadingSet(q.constraints))
		}
		if actual := hex.EncodeToString(digest.Sum(nil)); actual != expected {
			t.Errorf("method %d: digest = %s, expected %s", methodVersion, actual, expected)
		}
	}
}

func TestElementaryFunctionsMatchTheLibrary(t *testing.T) {
	for x := -12.0; x <= 12; x += 0.01 {
		requireWithin(t, "relative error of ComputeExp", posterior.ComputeExp(x)/math.Exp(x)-1, -3e-5, 3e-5)
		requireWithin(t, "error of ComputeLog", posterior.ComputeLog(math.Exp(x))-x, -1e-7, 1e-7)
		requireWithin(t, "error of ComputeNormalCDF", posterior.ComputeNormalCDF(x)-math.Erfc(-x/math.Sqrt2)/2, -2e-4, 2e-4)
	}
}

// drawBenchmarkPacket has every therapy in every block, with close rates, so that several therapies are drawn. With several lines, each therapy has a usual one.
func drawBenchmarkPacket(random *rand.Rand, therapyCount, blockCount, lineCount int) *evidence.Packet {
	strata := answergen.NewStrata(blockCount*lineCount, therapyCount)
	for course := range 10 * therapyCount * blockCount {
		therapy := random.IntN(therapyCount)
		line := chooseValue(random, therapy, therapy, therapy, random.IntN(lineCount)) % lineCount
		strata[course%blockCount*lineCount+line].AddCourse(therapy, random.IntN(4*therapyCount) < therapyCount+therapy)
	}
	packet := answergen.NewPacket(strata...)
	for index := 0; index < blockCount && blockCount > 1; index++ {
		packet.Blocks = append(packet.Blocks, evidence.Block{CancerType: getTypeCode(index), Packet: answergen.NewPacket(strata[index*lineCount:][:lineCount]...)})
	}
	return &packet
}

// BenchmarkDecision has 400 packets.
func BenchmarkDecision(b *testing.B) {
	for _, size := range [][3]int{{12, 1, 1}, {12, 1, 3}, {12, 3, 3}, {12, evidence.MaxBlockCount, 1}, {47, 1, 1}, {47, 1, 3}, {document.MaxTherapyCount, evidence.MaxBlockCount, 1}} {
		random, packets := rand.New(rand.NewPCG(1, 0)), make([]*evidence.Packet, 400)
		for index := range packets {
			packets[index] = drawBenchmarkPacket(random, size[0], size[1], size[2])
		}
		for _, methodVersion := range []int{4, 5} {
			scope := posterior.Scope{MethodVersion: methodVersion, TherapyCount: size[0]}
			sums := posterior.Summarize(packets, scope)
			fit := posterior.Fit(sums)
			runStep := func(step string, run func()) {
				b.Run(fmt.Sprintf("therapies=%d/groups=%d/lines=%d/method=%d/%s", size[0], size[1], size[2], methodVersion, step), func(b *testing.B) {
					for b.Loop() {
						run()
					}
				})
			}
			runStep("Summarize", func() { posterior.Summarize(packets, scope) })
			runStep("Fit", func() { posterior.Fit(sums) })
			runStep("ChooseLeadingSet", func() { fit.ChooseLeadingSet(unconstrained) })
		}
	}
}

func TestSummarizeAllocatesNothingPerPacket(t *testing.T) {
	random, packets := rand.New(rand.NewPCG(1, 0)), make([]*evidence.Packet, 400)
	for index := range packets {
		packets[index] = drawBenchmarkPacket(random, 12, 1+index%3, 3)
	}
	for _, methodVersion := range []int{4, 5} {
		scope := posterior.Scope{MethodVersion: methodVersion, TherapyCount: 12}
		if count := testing.AllocsPerRun(5, func() { posterior.Summarize(packets, scope) }); count > 100 {
			t.Errorf("method %d: %v allocations for %d packets, expected at most 100", methodVersion, count, len(packets))
		}
	}
}
