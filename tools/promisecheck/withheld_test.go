package main

import "testing"

func TestReserveOpensOnlyForARareProfileWithinReach(t *testing.T) {
	const limit, states = 100, "iiiii....."
	for name, test := range map[string]struct {
		packets  packetsSummary
		expected int64
	}{
		"rare":                          {packetsSummary{PatientCount: 900, UnheardBound: 99, UnreachableBound: 99, UnreachableCount: 2}, limit},
		"rare, with a late holder":      {packetsSummary{PatientCount: 100, UnheardBound: 800}, limit},
		"common with the unheard sites": {packetsSummary{PatientCount: 990, UnheardBound: 10}, 75},
		"without the evidence coverage": {packetsSummary{PatientCount: 89, UnheardBound: 10, UnreachableBound: 10, UnreachableCount: 1}, 75},
		"without the site coverage":     {packetsSummary{PatientCount: 100, UnreachableCount: 3}, 75},
	} {
		test.packets.States = states
		if actual := getSpendableLimit(&queryHistory{packets: []*packetsSummary{&test.packets}}, limit); actual != test.expected {
			t.Errorf("%s: the spendable limit is %d, expected %d", name, actual, test.expected)
		}
	}
}
