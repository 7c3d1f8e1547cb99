package evidence

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/profile"
)

func TestStepIsLowestUpperBound(t *testing.T) {
	for patientCount := MinPatientCount; patientCount <= MaxPatientCount; patientCount++ {
		code := encodeStep(patientCount)
		if step := int(decodeStep(code)); step < patientCount || 5*step > 8*patientCount || int(decodeStep(code-1)) >= patientCount || code >= omissibleFlag {
			t.Fatalf("patient count %d has code %d and step %d", patientCount, code, step)
		}
	}
}

func TestBoundTableReturnsEveryStoredCode(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{0, 1, 2, 3, 10, 1000, 11500, 300_000} {
		entries := make([]uint64, keyCount)
		for index := range entries {
			entries[index] = random.Uint64()&^stepCodeMask | uint64(1+random.IntN(84))
		}
		table := buildBoundTable(slices.Clone(entries), random.Uint64())
		for _, entry := range entries {
			if code := table.getCode(entry); code != uint16(entry&stepCodeMask) {
				t.Fatalf("%d keys: code %d, expected %d", keyCount, code, entry&stepCodeMask)
			}
		}
	}
}

var testCatalogKey = []byte("catalog key")

// newPairProfile returns a profile whose packet has 3+index%100 patients. Every tenth has only priority genes.
func newPairProfile(index int) (profile.Profile, int) {
	gene := "TTN"
	if index%10 == 0 {
		gene = "KRAS"
	}
	return profile.Profile{Biomarkers: []profile.Biomarker{{Gene: "EGFR"}, {Gene: gene, Variant: fmt.Sprint("G", index, "C")}}}, 3 + index%100
}

func buildPairBounds(indexes []int, maxKeyCount int) []byte {
	builder := TableBuilder{CatalogKey: testCatalogKey, PriorityGenes: []string{"EGFR", "KRAS"}, MaxKeyCount: maxKeyCount}
	visitors, patientCounts := []func(profile.Profile, int){builder.NewVisitor(), builder.NewVisitor()}, map[CatalogKey]int{}
	for position, index := range indexes {
		p, patientCount := newPairProfile(index)
		visitors[position%2](p, patientCount)
		patientCounts[CatalogKey{Biomarker: p.Biomarkers[0]}], patientCounts[CatalogKey{Biomarker: p.Biomarkers[1]}] = 1000, 1000
	}
	bounds := &Bounds{Coarse: BuildCatalog(patientCounts), Total: 1024}
	builder.Finish(bounds, 7)
	return bounds.Encode()
}

func lookUpBound(bounds *Bounds, p profile.Profile, tokens ...Token) int32 {
	var pair TokenPair
	for siteIndex, token := range tokens {
		pair.Add(siteIndex, token)
	}
	bound, _ := bounds.GetBound(&p, NewCatalogProbe(p), &pair)
	return bound
}

func TestBoundsAreNeverTooLowAndAreTightWithinTheLimit(t *testing.T) {
	const profileCount = 10_000
	tokenizer, otherTokenizer := NewTokenizer(testCatalogKey), NewTokenizer([]byte("another key"))
	for _, maxKeyCount := range []int{profileCount, profileCount / 2, profileCount / 20} {
		encoded := buildPairBounds(rand.Perm(profileCount), maxKeyCount)
		if !bytes.Equal(encoded, buildPairBounds(rand.Perm(profileCount), maxKeyCount)) {
			t.Errorf("limit %d: the catalog depends on the order of the packets", maxKeyCount)
		}
		bounds, err := DecodeBounds(encoded)
		if err != nil {
			t.Fatal(err)
		}
		falsePositiveCount := 0
		for index := range profileCount {
			p, patientCount := newPairProfile(index)
			absent := p
			absent.Line = 1
			token, wrongToken := tokenizer.ComputeToken([]byte(p.Key())), tokenizer.ComputeToken([]byte(absent.Key()))
			foreignToken := otherTokenizer.ComputeToken([]byte(p.Key()))
			for _, tokens := range [][]Token{{token, token}, {wrongToken, token}, {token, wrongToken}, {wrongToken}, {foreignToken, foreignToken}, nil} {
				if bound := lookUpBound(bounds, p, tokens...); int(bound) < patientCount {
					t.Fatalf("limit %d: %s has %d patients and the bound %d", maxKeyCount, p.Key(), patientCount, bound)
				}
			}
			isInTable := maxKeyCount == profileCount || maxKeyCount == profileCount/2 && index%10 == 0
			if bound := lookUpBound(bounds, p, token, token); isInTable && bound != RoundUpToStep(patientCount) {
				t.Fatalf("limit %d: %s has %d patients and the loose bound %d", maxKeyCount, p.Key(), patientCount, bound)
			}
			falsePositiveCount += int(min(lookUpBound(bounds, absent, wrongToken, wrongToken), 1))
		}
		if maxKeyCount == profileCount && falsePositiveCount > profileCount/500 {
			t.Errorf("%d of %d profiles without a packet have a bound", falsePositiveCount, profileCount)
		}
	}
}

func FuzzDecodeBounds(f *testing.F) {
	f.Add(buildPairBounds([]int{0, 1, 2}, 10))
	f.Fuzz(func(t *testing.T, data []byte) {
		if bounds, err := DecodeBounds(data); err == nil {
			p, _ := newPairProfile(1)
			token := NewTokenizer(testCatalogKey).ComputeToken([]byte(p.Key()))
			if bound := lookUpBound(bounds, p, token, token); bound < 0 || bound > MaxPatientCount {
				t.Errorf("bound %d is out of range", bound)
			}
		}
	})
}

func TestNamedBoundsAreNeverTooLow(t *testing.T) {
	const profileCount = 3000
	// visitProfiles gives each variant of a profile another patient count, which can exceed that at class level.
	visitProfiles := func(isNamed bool, visit func(profile.Profile, int)) {
		random := rand.New(rand.NewPCG(1, 2))
		for index := range profileCount {
			p, patientCount := newPairProfile(index)
			for _, values := range [][3]string{{}, {"regimen"}, {"", "platinum"}, {"regimen", "platinum"}, {"", "taxane"}, {"regimen", "", "2+"}} {
				p.TherapyLevel, p.After, p.ECOG = values[0], values[1], values[2]
				if count := patientCount + random.IntN(20); isNamed == (values != [3]string{}) {
					visit(p, count)
				}
			}
		}
	}
	for _, maxKeyCount := range []int{MaxTableKeyCount, profileCount, profileCount / 2, profileCount / 5} {
		builder := TableBuilder{CatalogKey: testCatalogKey, PriorityGenes: []string{"EGFR", "KRAS"}, MaxKeyCount: maxKeyCount}
		patientCounts := map[CatalogKey]int{}
		visitProfiles(false, func(p profile.Profile, _ int) {
			patientCounts[CatalogKey{Biomarker: p.Biomarkers[0]}], patientCounts[CatalogKey{Biomarker: p.Biomarkers[1]}] = 1000, 1000
		})
		built := &Bounds{Coarse: BuildCatalog(patientCounts), Total: 1024}
		visitProfiles(false, builder.NewVisitor())
		builder.Finish(built, 7)
		builder.StartNamedTable(built)
		visitProfiles(true, builder.NewVisitor())
		builder.Finish(built, 8)
		bounds, err := DecodeBounds(built.Encode())
		if err != nil {
			t.Fatal(err)
		}
		tokenizer, looseCount := NewTokenizer(testCatalogKey), 0
		visitProfiles(true, func(p profile.Profile, patientCount int) {
			bound := int(lookUpBound(bounds, p, slices.Repeat([]Token{tokenizer.ComputeToken([]byte(p.Key()))}, 2)...))
			if bound < patientCount {
				t.Fatalf("%v with at most %d keys: got the bound %d for %d patients", p, maxKeyCount, bound, patientCount)
			}
			if bound > int(RoundUpToStep(patientCount+20)) {
				looseCount++
			}
		})
		if maxKeyCount == MaxTableKeyCount && looseCount > profileCount/100 {
			t.Errorf("%d bounds exceed the largest packet among the variants of their profile", looseCount)
		}
	}
}
