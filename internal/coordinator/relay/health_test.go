package relay

import (
	"testing"

	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestHealthMessageReplacesThePreviousOne(t *testing.T) {
	machine, stream := &Machine{}, &Stream{}
	for _, health := range []wire.SiteHealth{{NeedsImport: true, IsBudgetLow: true}, {IsBudgetLow: true}, {}} {
		require.NoError(t, machine.ReceiveFromSite(stream, wire.KindSiteHealth, wire.Marshal(health), 0))
		if stream.health != health {
			t.Errorf("the stream's health is %+v, expected %+v", stream.health, health)
		}
	}
}
