package suggestion

import (
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/method/frozen/internal/document"
	"tolvera.example/oncopool/internal/testbed/require"
)

// A site that records neither the endpoint nor ECOG reports only the endpoint, so the count of 18 is a lower bound.
func TestCountOfSitesWithoutADimensionIsALowerBound(t *testing.T) {
	sites := slices.Concat(newAbstained(18, evidence.ReasonDimensionNotRecorded), newAbstained(2, evidence.ReasonEndpointNotRecorded))
	query := &document.Query{Sites: sites, Therapies: testTherapies, Profile: document.Profile{Endpoint: "response", ECOG: "0-1"}}
	headline := decide("response", nil, sites).formatHeadline(query)
	require.Equal(t, strings.Contains(headline, ". At least 18 of the 20 sites do not record ECOG."), true)
}
