// Package changes tests changes of a running cluster: definitions, releases, settings and store members.
package changes

import (
	"testing"

	"tolvera.example/oncopool/internal/testbed/endtoend/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }
