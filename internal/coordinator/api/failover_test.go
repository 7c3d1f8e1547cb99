package api

import (
	"net/http"
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/platform/config"
)

func TestFailoverFollowsTheNetworkFile(t *testing.T) {
	const origin = "https://127.0.0.1:1"
	f := newFixture(t, config.Network{})
	for _, handler := range f.handlers {
		handler := handler.(*Handler)
		handler.SetNetwork(t.Context(), &config.Network{Regions: []config.Region{{Coordinators: []config.CoordinatorPeer{{Name: "c0"}, {Name: "c1"}, {Name: "added", APIURL: origin}, {Name: "pending", APIURL: "https://127.0.0.1:2", IsPending: true}}}}})
		if origins := handler.ListFailoverOrigins(); !slices.Equal(origins, []string{origin}) {
			t.Errorf("the page's origins are %q, expected %q", origins, origin)
		}
	}
	f.expect(http.StatusOK, f.clinician, "GET /v1/failover", "", origin)
}
