package entry

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

// routedNetwork is an entry with two relays and 20 sites in each region. A site's third stream goes to the next region.
type routedNetwork struct {
	*Machine
	sites *roster.Roster
}

const routedAt = time.Minute

func newRoutedNetwork(t testing.TB, regionCount int) *routedNetwork {
	n := &routedNetwork{Machine: NewMachine(Settings{}, nil), sites: &roster.Roster{}}
	formatRegion := func(index int) string { return fmt.Sprintf("r%03d", (index+regionCount)%regionCount) }
	presences := make([]wire.Presence, 2*regionCount)
	for index := range 20 * regionCount {
		region, name := index/20, fmt.Sprintf("site-%04d", index)
		n.sites.Sites = append(n.sites.Sites, &roster.Site{Name: name})
		n.sites.Sites[index].Region = formatRegion(region)
		for _, relayIndex := range []int{2 * region, 2*region + 1, (2*region + 2 + index%2) % len(presences)} {
			presences[relayIndex].Sites = append(presences[relayIndex].Sites, name)
		}
	}
	for index, presence := range presences {
		region := formatRegion(index / 2)
		peer := Peer{Peer: transport.Peer{Name: fmt.Sprint(region, "-c", index%2)}, Region: region, HeldRegions: []string{region, formatRegion(index/2 - 1)}}
		require.NoError(t, n.Receive(n.AddRelay(peer, discardingSender{}), wire.KindPresence, wire.Marshal(presence), routedAt))
	}
	return n
}

// reportUnresponsive returns the routes after the first relay has reported siteNames as unresponsive.
func (n *routedNetwork) reportUnresponsive(t testing.TB, siteNames ...string) *routes {
	presence := wire.Presence{Sites: n.relays[0].presence.Sites, UnresponsiveSites: siteNames}
	require.NoError(t, n.Receive(n.relays[0], wire.KindPresence, wire.Marshal(presence), routedAt))
	return n.getRoutes(n.sites, routedAt)
}

func TestRebuiltRoutesNameTheSitesOfTheirRoster(t *testing.T) {
	n := newRoutedNetwork(t, 4)
	for step, siteNames := range [][]string{nil, {"site-0003"}, {"site-0004"}, {"site-0004"}, nil} {
		if step == 3 {
			restarted := *n.sites.Sites[50]
			restarted.CatalogDigest = "new"
			n.sites = &roster.Roster{Sites: slices.Clone(n.sites.Sites)}
			n.sites.Sites[50] = &restarted
		}
		rebuilt := n.reportUnresponsive(t, siteNames...)
		isSame := func(target wire.Target, index int) bool { return target == newTarget(n.sites.Sites[index]) }
		for _, built := range rebuilt.plans {
			if !slices.EqualFunc(built.targets, built.siteIndexes, isSame) || !slices.EqualFunc(built.boundTargets, built.boundIndexes, isSame) {
				t.Fatalf("step %d: the targets of %s differ from its sites", step, built.relay.Name)
			}
		}
		for index, site := range n.sites.Sites {
			first, expectedName := rebuilt.paths[index][0], site.Region+"-c0"
			if slices.Contains(siteNames, site.Name) {
				expectedName = site.Region + "-c1"
			}
			if built := rebuilt.plans[first.planIndex]; built.relay.Name != expectedName || built.siteIndexes[first.position] != index {
				t.Fatalf("step %d: %s is asked through %s, expected %s", step, site.Name, built.relay.Name, expectedName)
			}
		}
	}
}

// BenchmarkRebuildRoutes measures the two changes of the routes that one paused site of 2,000 causes.
func BenchmarkRebuildRoutes(b *testing.B) {
	n := newRoutedNetwork(b, 100)
	b.ReportAllocs()
	for b.Loop() {
		n.reportUnresponsive(b, "site-0003")
		n.reportUnresponsive(b)
	}
}
