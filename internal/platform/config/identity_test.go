package config

import (
	"strings"
	"testing"
)

func TestInvalidIdentitySettingsAreNamed(t *testing.T) {
	for expectedError, edit := range map[string]func(*Network){
		"":                 func(*Network) {},
		"must use https":   func(n *Network) { n.OIDCIssuers[0].URL = "http://sso.example" },
		"hospital":         func(n *Network) { n.OIDCIssuers[0].Hospital = "" },
		"client_id":        func(n *Network) { n.OIDCIssuers[0].ClientID = "" },
		"clinician_groups": func(n *Network) { n.OIDCIssuers[0].ClinicianGroups = nil },
		"listed twice":     func(n *Network) { n.OIDCIssuers = append(n.OIDCIssuers, n.OIDCIssuers[0]) },
		"requester_limits": func(n *Network) { n.RequesterLimits.ProfilesPerDay = -1 },
	} {
		network := &Network{OIDCIssuers: []OIDCIssuer{
			{Name: "sso", URL: "https://sso.example", Hospital: "north", ClientID: "c", ClinicianGroups: []string{"oncology"}},
		}}
		edit(network)
		if err := network.validateIdentity(); (err == nil) != (expectedError == "") || (err != nil && !strings.Contains(err.Error(), expectedError)) {
			t.Errorf("error is %v, expected %q", err, expectedError)
		}
	}
}
