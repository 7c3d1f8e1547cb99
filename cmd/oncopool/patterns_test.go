package main

import (
	"testing"

	"tolvera.example/oncopool/internal/platform/lazyregexp"
)

// The program imports every package that declares a pattern.
func TestEveryLazyPatternCompiles(t *testing.T) {
	defer func() {
		if cause := recover(); cause != nil {
			t.Fatal(cause)
		}
	}()
	lazyregexp.CompileAll()
}
