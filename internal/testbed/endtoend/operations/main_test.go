// Package operations tests the setup, restoration, supervision and monitoring of networks of real processes.
package operations

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
