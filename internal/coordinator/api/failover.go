package api

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"tolvera.example/oncopool/client"
	"tolvera.example/oncopool/internal/platform/config"
)

// maxFailoverCount covers the rest of this region and two more.
const maxFailoverCount = 5

type failoverList struct {
	Origins []string `json:"origins" doc:"Other coordinators: this region's first, and then its backup region's."`
}

func (s *server) registerFailoverOperation() {
	register(s, access{}, huma.Operation{
		OperationID: "listFailoverOrigins", Method: http.MethodGet, Path: "/v1/failover", Summary: "List the coordinators to use if this one fails",
	}, func(context.Context, *struct{}) (*output[failoverList], error) {
		return &output[failoverList]{failoverList{listFailoverOrigins(s.network.Load(), s.Name)}}, nil
	})
}

// ListFailoverOrigins returns the origins of the other coordinators that the web page may call.
func (h *Handler) ListFailoverOrigins() []string {
	return listFailoverOrigins(h.server.network.Load(), h.server.Name)
}

func listFailoverOrigins(network *config.Network, ownName string) []string {
	var peers []config.CoordinatorPeer
	for index, region := range network.Regions {
		if !slices.ContainsFunc(region.Coordinators, func(peer config.CoordinatorPeer) bool { return peer.Name == ownName }) {
			continue
		}
		peers = append(peers, region.Coordinators...)
		if backup := network.FindRegion(region.BackupRegion); backup != nil {
			peers = append(peers, backup.Coordinators...)
		}
		for _, other := range slices.Concat(network.Regions[index+1:], network.Regions[:index]) {
			peers = append(peers, other.Coordinators...)
		}
	}
	origins := []string{}
	for _, peer := range peers {
		// CheckURL refuses a URL that would expose the token.
		if peer.Name == ownName || peer.IsPending || len(origins) == maxFailoverCount || client.CheckURL(peer.APIURL) != nil {
			continue
		}
		parsed, _ := url.Parse(peer.APIURL) // CheckURL has parsed it
		if origin := parsed.Scheme + "://" + parsed.Host; !slices.Contains(origins, origin) {
			origins = append(origins, origin)
		}
	}
	return origins
}

// allowCrossOrigin lets a page from another coordinator or a load balancer call /v1/, and reports whether it has responded to a preflight.
// Every origin is allowed, because only a bearer token authorizes a request and a browser never adds one by itself.
func allowCrossOrigin(w http.ResponseWriter, r *http.Request) (isPreflight bool) {
	if r.Header.Get("Origin") == "" || !strings.HasPrefix(r.URL.Path, "/v1/") && r.URL.Path != "/auth/issuers" {
		return false
	}
	w.Header().Set("Access-Control-Allow-Origin", "*")
	w.Header().Set("Access-Control-Expose-Headers", "Retry-After")
	if r.Method != http.MethodOptions {
		return false
	}
	w.Header().Set("Access-Control-Allow-Headers", "Authorization, Content-Type, "+client.SourceHeader)
	w.Header().Set("Access-Control-Max-Age", "7200")
	w.WriteHeader(http.StatusNoContent)
	return true
}
