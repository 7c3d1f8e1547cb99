package coordinator

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestOnlyANewAnswerStoresItsIndexName(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		query := c.newQuery(commonProfile)
		for entryIndex, indexName := range []string{"recent/new", "recent/repeat"} {
			query.PrepareSave = func(*answer.Record) ([]string, error) { return []string{indexName}, nil }
			c.requireFullAnswer(<-c.startQuery(entryIndex, query), promptLatency)
		}
		if names := require.Value(c.store.ListIndex(t.Context(), "recent/", 60)); !slices.Equal(names, []string{"recent/new"}) {
			t.Errorf("the index holds %q, expected recent/new", names)
		}
	})
}
