package main

import (
	"slices"
	"testing"
)

func TestEveryPatchAppliesToTheCurrentSource(t *testing.T) {
	for _, current := range defects {
		if _, err := applyPatches("../..", slices.Concat(current.conditions, current.processConditions, current.bug)); err != nil {
			t.Errorf("%s: %v", current.name, err)
		}
	}
}
