package main

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/overlay"
)

func TestEveryPatchAppliesToTheCurrentSource(t *testing.T) {
	for _, current := range slices.Concat(defects, removedFixes) {
		if _, err := overlay.ApplyPatches("../..", slices.Concat(current.conditions, current.processConditions, current.bug)); err != nil {
			t.Errorf("%s: %v", current.name, err)
		}
	}
}
