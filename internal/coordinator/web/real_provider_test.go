package web

import (
	"net/http/httptest"
	"testing"

	"tolvera.example/oncopool/internal/method/definition"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/testbed/glewlwyd"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestListOutlastsAnExpiredSignInWithARealProvider(t *testing.T) {
	front := httptest.NewUnstartedServer(nil)
	t.Cleanup(front.Close)
	publicURL := "https://" + front.Listener.Addr().String()
	provider := glewlwyd.Start(t, publicURL+"/auth/callback/sso")
	c := startNetwork(t, newScenario(), definition.DefaultDefinition(), config.Network{PublicURL: publicURL, OIDCIssuers: []config.OIDCIssuer{{
		Name: "sso", URL: provider.IssuerURL, Hospital: "north", ClientID: glewlwyd.ClientID, ClientSecretFile: provider.ClientSecretFile,
		SubjectClaim: glewlwyd.SubjectClaim, ClinicianGroups: []string{glewlwyd.Group},
	}}})
	front.Config.Handler = c.servers[0].Config.Handler
	front.StartTLS()
	b := openTab(t, publicURL+"/#board")
	b.click(".issuers a")
	b.waitForText("#account", glewlwyd.Username)
	c.expireSignInDuringList(b)
	b.click(".issuers a") // leaves the page for the provider
	b.waitForText("#board-status", "21 of 21 patients answered")
	queryIDs := map[string]bool{}
	for _, query := range c.listQueries() {
		queryIDs[query.ID] = true
		require.Equal(t, query.Principal.Requester(), "north/sso:"+glewlwyd.Username)
	}
	require.Equal(t, len(queryIDs), 21)
}
