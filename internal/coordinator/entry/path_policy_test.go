package entry

import (
	"testing"
	"time"

	"tolvera.example/oncopool/internal/platform/wire"
)

func TestCongestedRelayKeepsItsSecondPathOnlyUnderLossInAnUncongestedNetwork(t *testing.T) {
	const relayCount = 30
	for _, test := range []struct {
		congestedCount             int
		hasLoss, expectsSecondPath bool
	}{
		{congestedCount: 6, hasLoss: true, expectsSecondPath: true},
		{congestedCount: 6},
		{congestedCount: 24, hasLoss: true},
	} {
		m, now := NewMachine(Settings{}, nil), time.Minute
		m.losses.cleanQueries = minProbationQueries
		relays := make([]RelayConn, relayCount)
		if test.hasLoss {
			relays[relayCount-1].unansweredSince = now - time.Second
		}
		for range 3 {
			for index := range relays {
				m.recordPathQuality(&relays[index], &wire.Response{IsSufficient: true, IsCongested: index < test.congestedCount}, now)
			}
		}
		if hasSecondPath := !m.usesOnePath(&relays[0]); hasSecondPath != test.expectsSecondPath {
			t.Errorf("%+v: the congested relay's sites have a second path: %t", test, hasSecondPath)
		}
		if hasSecondPath := !m.usesOnePath(&relays[relayCount-1]); hasSecondPath != test.hasLoss {
			t.Errorf("%+v: the other relay's sites have a second path: %t", test, hasSecondPath)
		}
	}
}
