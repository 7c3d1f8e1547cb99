// Package formats tests, with real processes, that the data stored by each release stays usable.
package formats

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
