package coordinator

import (
	"crypto/sha256"
	"encoding/hex"
	"testing"
	"time"

	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestFaultyCatalogCostsNothingWhileItsSiteResponds(t *testing.T) {
	for name, damageCatalog := range map[string]func(*cluster, *scriptedSite){
		"unknown format": func(c *cluster, site *scriptedSite) {
			registered := require.Value(roster.ReadRegistration(c.ctx, c.store, site.identity.Name))
			data := []byte{0xff}
			digest := sha256.Sum256(data)
			catalog := registered.CatalogDescription
			catalog.CatalogSlot, catalog.CatalogPartCount, catalog.CatalogDigest = (catalog.CatalogSlot+1)%wire.CatalogSlotCount, 1, hex.EncodeToString(digest[:])
			require.NoError(c.t, roster.SaveCatalogPart(c.ctx, c.store, site.identity.Name, &wire.CatalogPart{Incarnation: registered.Incarnation, Slot: catalog.CatalogSlot, Data: data}))
			site.mutex.Lock()
			defer site.mutex.Unlock()
			site.version++
			request := wire.RegisterRequest{Incarnation: registered.Incarnation, EvidenceVersion: site.version, Catalog: &catalog}
			require.Equal(c.t, require.Value(roster.Register(c.ctx, c.store, site.identity, &request)).IsAccepted, true)
		},
		"more patients than a packet can hold": func(_ *cluster, site *scriptedSite) {
			patientCounts := site.patientCounts
			site.register(func() { site.version, site.patientCounts = 2, map[string]int{"LUAD": 4 * evidence.MaxPatientCount} })
			site.mutex.Lock()
			defer site.mutex.Unlock()
			site.patientCounts = patientCounts
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(t *testing.T, c *cluster) {
				site := c.sites[smallSite]
				damageCatalog(c, site)
				time.Sleep(time.Minute)
				c.requireFullAnswer(c.submit(commonProfile), promptLatency)
				site.kill()
				time.Sleep(offlineTime)
				result := c.submit(commonProfile)
				require.NoError(t, result.err)
				if missing := result.record.Inputs.Sites[smallSite]; missing.Reason != evidence.ReasonOffline || int(missing.Bound) < site.patientCounts[commonProfile.CancerType] {
					t.Errorf("the site has the reason %v and the bound %d, expected offline and a bound of its patients", missing.Reason, missing.Bound)
				}
			})
		})
	}
}
