// Package endtoend tests queries, imports and fault schedules on clusters of real processes.
// Further topics are in subpackages, so that each stays within the default timeout of go test.
package endtoend

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
