package coordinator

import (
	"errors"
	"strings"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestMissingSiteIsJudgedByItsCurrentCatalog(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		site := c.sites[emptySite]
		site.setAskHandler(ignoreAsk)
		missing := markMissing(evidence.ReasonLate, emptySite)
		c.requireAnswer(c.submit(rareProfile), expectation{suggestion, "complete", missing, promptLatency})
		site.register(func() { site.version, site.patientCounts = 2, map[string]int{"PAAD": 500} })
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", missing, queryTimeout})
	})
}

func TestQueryUsesTheRosterOfItsStart(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		added := c.newSite(regionCount-1, sitesPerRegion)
		added.start()
		saved := c.submit(rareProfile)
		c.requireFullAnswer(saved, promptLatency)
		if sites := saved.record.Inputs.Sites; len(sites) != siteCount+1 || sites[siteCount].State != evidence.Included {
			t.Errorf("the answer lacks the new site: %s", saved.record.AnswerJSON())
		}
		if err := roster.Remove(c.ctx, c.store.Client, added.identity.Name, nil); err != nil {
			t.Fatal(err)
		}
		saved = c.submit(rareProfile)
		c.requireFullAnswer(saved, promptLatency)
		if len(saved.record.Inputs.Sites) != siteCount {
			t.Errorf("the answer lists the removed site: %s", saved.record.AnswerJSON())
		}
	})
}

func TestOlderIncarnationIsNotHeard(t *testing.T) {
	runCluster(t, func(_ *testing.T, c *cluster) {
		// The newer process has registered and has no stream, while the older one keeps replying and reattaching.
		site := c.sites[rareHolder]
		site.register(func() { site.incarnation++ })
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "deadline", markMissing(evidence.ReasonLate, rareHolder), queryTimeout})
		time.Sleep(offlineTime)
		c.requireAnswer(c.submit(rareProfile), expectation{escalation, "complete", markMissing(evidence.ReasonOffline, rareHolder), promptLatency})
		site.start()
		time.Sleep(promptLatency)
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
	})
}

func TestAttachThatOverlapsFencingIsRefused(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		site, coordinator := c.sites[rareHolder], c.coordinators[2]
		site.kill()
		conn := site.connect(coordinator)
		// The relay learns of incarnation 2 while its read of incarnation 1 is returning from the store.
		time.AfterFunc(2*defaultHostDelay+storeRoundTrip*3/4, func() {
			site.register(func() { site.incarnation++ })
			mirror := roster.NewMirror(c.store.Client, definition.DefaultDefinition(), site.endpoint.Logger)
			mirror.Run(c.ctx, func(current *roster.Roster) { coordinator.relay.SetRoster(c.ctx, current, mirror.GetDefinitions()) })
		})
		_, err := wire.Call[wire.Registration](c.ctx, conn, wire.KindAttach, wire.AttachRequest{Incarnation: 1, EvidenceVersion: 1, DefinitionDigest: definitionDigest})
		require.ErrorContains(t, err, "newer process")
	})
}

func TestAttachRequiresTheRegisteredState(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		c.sites[0].publishVersion()
		conn := c.sites[0].connect(c.coordinators[0])
		for expectedText, request := range map[string]wire.AttachRequest{
			"differ from the network's":      {Incarnation: 1, EvidenceVersion: 2, DefinitionDigest: "other"},
			"not the registered incarnation": {Incarnation: 0, EvidenceVersion: 2, DefinitionDigest: definitionDigest},
			"not the registered version":     {Incarnation: 1, EvidenceVersion: 1, DefinitionDigest: definitionDigest},
		} {
			_, err := wire.Call[wire.Registration](c.ctx, conn, wire.KindAttach, request)
			require.ErrorContains(t, err, expectedText)
		}

		conn = c.newNode(transport.RoleSite, "r0-s9", "r0").connect(c.coordinators[0])
		attach := wire.AttachRequest{Incarnation: 1, EvidenceVersion: 1, DefinitionDigest: definitionDigest}
		_, err := wire.Call[wire.Registration](c.ctx, conn, wire.KindAttach, attach)
		require.ErrorContains(t, err, "not enrolled")
		register := wire.RegisterRequest{Incarnation: 1, EvidenceVersion: 1, Catalog: &wire.CatalogDescription{CatalogDigest: "00", CatalogPartCount: 1}, DefinitionDigest: "other"}
		_, err = wire.Call[wire.RegisterResult](c.ctx, conn, wire.KindRegister, register)
		require.ErrorContains(t, err, "differ from the network's")
		register.DefinitionDigest = definitionDigest
		if result, err := wire.Call[wire.RegisterResult](c.ctx, conn, wire.KindRegister, register); err != nil || !result.IsAccepted {
			t.Fatalf("register returned %+v, %v", result, err)
		}
		if registration, err := wire.Call[wire.Registration](c.ctx, conn, wire.KindAttach, attach); err != nil || registration.Region != "r0" {
			t.Errorf("attach returned %+v, %v; expected the region of the certificate", registration, err)
		}
	})
}

func TestSiteReachesOnlyItsOwnRegisters(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		owner, other := c.sites[0].connect(c.coordinators[0]), c.sites[1].connect(c.coordinators[0])
		swapRegister := func(conn *transport.Conn, name, data string) (wire.RegisterState, error) {
			return wire.Call[wire.RegisterState](c.ctx, conn, wire.KindSwapRegister, wire.SwapRequest{Name: name, Data: []byte(data)})
		}
		if state, err := swapRegister(owner, "budget", "owner"); err != nil || !state.IsSwapped {
			t.Fatalf("swap returned %+v, %v", state, err)
		}
		// A swap from version 0 succeeds only on a register that nobody has written.
		if state, err := swapRegister(other, "budget", "other"); err != nil || !state.IsSwapped {
			t.Errorf("swap returned %+v, %v; expected a new register", state, err)
		}
		for _, name := range []string{"third", "../r0-s0/budget", "site/r0-s0/budget", "directory/site/r0-s0"} {
			_, err := swapRegister(other, name, "other")
			require.ErrorContains(t, err, "a site has the registers")
		}
		if state, err := wire.Call[wire.RegisterState](c.ctx, owner, wire.KindReadRegister, wire.RegisterName{Name: "budget"}); err != nil || string(state.Data) != "owner" {
			t.Errorf("the owner read %+v, %v", state, err)
		}
		_, err := swapRegister(owner, "settings", strings.Repeat("n", wire.MaxRegisterDataBytes+1))
		require.ErrorContains(t, err, "at most")
	})
}

func TestPeerOutsideItsRoleIsDisconnected(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		store := c.newNode(transport.RoleStore, "store-0", "r0").connect(c.coordinators[0])
		site := c.sites[0].connect(c.coordinators[0])
		sendGathers(t, site, c.sites[1].identity.Name, 1)
		time.Sleep(promptLatency)
		require.ErrorContains(t, store.Err(), "accepts sites and coordinators")
		if site.Err() == nil || c.sites[1].askCount.Load() > 0 {
			t.Errorf("a site's gather request caused %d asks, and left the error %v", c.sites[1].askCount.Load(), site.Err())
		}
	})
}

func TestConnectionsOfOneSiteAreLimited(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		openConnection := func(siteIndex int) *transport.Conn {
			conn := c.sites[siteIndex].connect(c.coordinators[0])
			time.Sleep(promptLatency)
			return conn
		}
		var last *transport.Conn
		for range maxSiteConnectionCount - 1 { // the site's stream is the first
			if last = openConnection(0); last.Err() != nil {
				t.Fatal(last.Err())
			}
		}
		require.ErrorContains(t, openConnection(0).Err(), "which is the limit")
		if err := openConnection(1).Err(); err != nil {
			t.Errorf("another site's connection failed: %v", err)
		}
		c.requireFullAnswer(c.submit(rareProfile), promptLatency)
		last.Close(nil)
		time.Sleep(promptLatency)
		if err := openConnection(0).Err(); err != nil {
			t.Errorf("a closed connection still counts: %v", err)
		}
	})
}

func TestStatusShowsRegionsAndPausedSites(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		request := &wire.RegisterRequest{Incarnation: 1, EvidenceVersion: 1, IsPaused: true}
		if result, err := roster.Register(c.ctx, c.store, c.sites[1].identity, request); err != nil || !result.IsAccepted {
			t.Fatalf("register returned %+v, %v", result, err)
		}
		time.Sleep(offlineTime)
		status := c.coordinators[0].entry.GetStatus()
		if status.Sites[0].Paused || !status.Sites[1].Paused || status.Coordinators[5].Region != "r2" || status.Stores[0].Region != "r1" {
			t.Errorf("status = %+v", status)
		}
	})
}

func TestGeneIsUndecidedBeforeTheRosterLoads(t *testing.T) {
	runCluster(t, func(t *testing.T, c *cluster) {
		coordinator := c.coordinators[0]
		coordinator.kill()
		time.Sleep(promptLatency)
		coordinator.start()
		if _, err := coordinator.entry.IsKnownGene(t.Context(), "UNLISTED1"); !errors.Is(err, backend.ErrUnavailable) {
			t.Errorf("error = %v before the first load, expected ErrUnavailable", err)
		}
		time.Sleep(offlineTime)
		if isKnown, err := coordinator.entry.IsKnownGene(t.Context(), "UNLISTED1"); isKnown || err != nil {
			t.Errorf("IsKnownGene returned %t, %v after the first load", isKnown, err)
		}
	})
}
