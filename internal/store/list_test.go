package store

import (
	"fmt"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestListOfRegistersSpansPagesWithoutAMinority(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	for _, node := range c.nodes {
		node.options.limits = acceptor.DefaultLimits()
		node.options.limits.PageEntryCount = 3
	}
	c.create()
	client := c.newClient()
	var expected []string
	for index := range 8 {
		expected = append(expected, fmt.Sprint("quota/", index))
		c.setRegister(client, expected[index], "data")
	}
	c.stop(c.nodes[0])
	if keys := require.Value(c.newClient().ListRegisters(c.newContext(testTimeout), "quota/")); !slices.Equal(keys, expected) {
		t.Errorf("the keys are %q, expected %q", keys, expected)
	}
}
