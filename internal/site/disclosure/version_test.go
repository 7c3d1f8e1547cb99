package disclosure

import (
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/profile"
)

func TestPacketsEqualReferenceCounts(t *testing.T) {
	for seed := range uint64(20) {
		courses := generateCourses(rand.New(rand.NewPCG(seed, 0)), 0, 10+10*int(seed))
		version := buildVersion(t, nil, courses)
		for key, candidates := range listProfiles(courses) {
			p := parseKey(t, key)
			counted := selectCounted(courses, candidates, p)
			packet, isReleased := version.Release(p)
			if isReleased != (len(counted) >= DefaultFloor) {
				t.Fatalf("%v: isReleased = %v with %d patients", p, isReleased, len(counted))
			}
			if isReleased {
				checkCounts(t, p, packet, courses, counted)
				if bound := version.Catalog().Bound(p); bound < packet.PatientCount {
					t.Fatalf("%v: catalog bound %d is below the patient count %d", p, bound, packet.PatientCount)
				}
			}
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
	opened, err := Open(path, testDefinition, testKey)
	if err != nil {
		t.Fatal(err)
	}
	for key := range listProfiles(courses) {
		expected, _ := version.Release(parseKey(t, key))
		if actual, _ := opened.Release(parseKey(t, key)); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("%s: got %+v, expected %+v", key, actual, expected)
		}
	}

	if _, err := Open(path, testDefinition, []byte(strings.Repeat("x", 32))); !errors.Is(err, ErrKeyChanged) {
		t.Errorf("another key: got %v, expected ErrKeyChanged", err)
	}
	otherDefinition := &profile.Definition{Therapies: testDefinition.Therapies[1:], Vocabulary: testDefinition.Vocabulary}
	if _, err := Open(path, otherDefinition, testKey); !errors.Is(err, ErrDefinitionChanged) {
		t.Errorf("another definition: got %v, expected ErrDefinitionChanged", err)
	}
	content, err := os.ReadFile(path)
	if err != nil {
		t.Fatal(err)
	}
	if strings.Contains(string(content), "patient-") {
		t.Error("the file contains a patient id")
	}
	for _, length := range []int{0, len(fileHeader), len(content) - 1} {
		if _, err := decodeFile(content[:length]); !errors.Is(err, ErrCorrupt) {
			t.Errorf("truncation to %d bytes: got %v, expected ErrCorrupt", length, err)
		}
	}
	content[len(content)/2] ^= 1
	if _, err := decodeFile(content); !errors.Is(err, ErrCorrupt) {
		t.Errorf("flipped bit: got %v, expected ErrCorrupt", err)
	}
}
