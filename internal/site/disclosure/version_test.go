package disclosure

import (
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/profile"
)

// removeGuard returns version without its exceptions and precomputed tallies.
func removeGuard(version *Version) *Version {
	version.stored.exceptions, version.stored.Tallies, version.stored.sections = packedTable{}, recordTable{}, packedTable{}
	return version
}

func TestMatchingEqualsTheReference(t *testing.T) {
	for seed := range uint64(10) {
		courses := generateCourses(rand.New(rand.NewPCG(seed, 0)), 0, 10+20*int(seed))
		if kept := newReleaseChecker(t).addVersion(removeGuard(buildVersion(t, nil, courses)), courses); kept.keptMatches != kept.matches {
			t.Fatalf("seed %d: %v, expected all", seed, kept)
		}
	}
}

func TestFileRoundTrip(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(1, 0)), 0, 100)
	version := buildVersion(t, nil, courses)
	path := filepath.Join(t.TempDir(), "evidence")
	if err := version.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	opened, err := Open(path, testKey)
	if err != nil {
		t.Fatal(err)
	}
	for key := range listProfiles(courses) {
		expected, _ := version.Release(parseKey(t, key))
		if actual, _ := opened.Release(parseKey(t, key)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s: got %+v, expected %+v", key, actual, expected)
		}
	}

	if _, err := Open(path, []byte(strings.Repeat("x", 32))); !errors.Is(err, ErrKeyChanged) {
		t.Errorf("another key: got %v, expected ErrKeyChanged", err)
	}
	otherDefinition := &definition.Definition{Therapies: testDefinition.Therapies[1:], Vocabulary: testDefinition.Vocabulary}
	if !opened.CanServe(testDefinition.Digest()) || opened.CanServe(otherDefinition.Digest()) {
		t.Error("expected the version to serve under its own definition only")
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(content), "patient-") || strings.Contains(string(content), "L858R") {
		t.Error("the file contains a patient id or a variant")
	}
	flipped := slices.Clone(content)
	flipped[len(flipped)/2] ^= 1
	for _, damaged := range [][]byte{nil, content[:len(fileHeader)], content[:len(content)-1], flipped} {
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := Open(path, testKey); !errors.Is(err, ErrCorrupt) {
			t.Errorf("damaged file of %d bytes: got %v, expected ErrCorrupt", len(damaged), err)
		}
	}
	if _, err := Build(BuildInput{Number: 2, Courses: courses, Previous: opened, Definition: testDefinition, Key: testKey}); !errors.Is(err, ErrCorrupt) {
		t.Errorf("build on a damaged history: got %v, expected ErrCorrupt", err)
	}
}

func TestComputeReplyAllocatesNothing(t *testing.T) {
	courses := generateCourses(rand.New(rand.NewPCG(1, 0)), 0, 100)
	version, keys := buildVersion(t, nil, courses), slices.Collect(maps.Keys(listProfiles(courses)))
	var scratch Scratch
	var biomarkers [profile.MaxBiomarkerCount]profile.Biomarker
	releasedCount := 0
	allocationCount := testing.AllocsPerRun(10, func() {
		for _, key := range keys {
			if p, err := profile.ParseKeyInto(key, biomarkers[:0]); err == nil && version.ComputeReply(p, &scratch).Packet.PatientCount > 0 {
				releasedCount++
			}
		}
	})
	if allocationCount > 0 || releasedCount == 0 {
		t.Errorf("%d profiles gave %d packets and made %v allocations", len(keys), releasedCount, allocationCount)
	}
}
