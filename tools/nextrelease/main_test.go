package main

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/overlay"
)

func TestEveryPatchAppliesToTheCurrentSource(t *testing.T) {
	if _, err := overlay.ApplyPatches("../..", overlay.NextRelease); err != nil {
		t.Error(err)
	}
}
