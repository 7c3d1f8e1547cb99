package entry

import (
	"context"
	"fmt"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/gather"
	"tolvera.example/oncopool/internal/platform/wire"
)

// geneCacheSize is above the number of genes that the vocabulary lacks.
const geneCacheSize = 4096

// IsKnownGene reports whether some site's catalog holds gene. It asks the relays, which hold the catalogs.
func (e *Entry) IsKnownGene(ctx context.Context, gene string) (bool, error) {
	if e.knownGenes.Contains(gene) {
		return true, nil
	}
	ctx, cancel := context.WithTimeout(ctx, gather.MinSiteTimeout)
	defer cancel()
	type peerResult struct {
		wire.GeneResult
		heldRegions []string
	}
	peers := e.listPeers()
	results, unsearchedRegions := make(chan peerResult, len(peers)), map[string]bool{}
	for _, peer := range peers {
		unsearchedRegions[peer.Region] = true
		go func() {
			result := peerResult{heldRegions: peer.HeldRegions}
			_ = e.Mesh.Call(ctx, peer.Name, wire.KindFindGene, gene, &result.GeneResult) // After a failure, its regions stay unsearched.
			results <- result
		}()
	}
	for range peers {
		result := <-results
		for _, region := range result.heldRegions {
			if result.IsComplete {
				delete(unsearchedRegions, region)
			}
		}
		if result.IsFound || len(unsearchedRegions) == 0 {
			// A relay may learn of a registration after the entry, so an absence is not cached.
			if result.IsFound {
				e.knownGenes.Add(gene, struct{}{})
			}
			return result.IsFound, nil
		}
	}
	return false, fmt.Errorf("%w: gene %q is not in the vocabulary, and the sites' catalogs are not loaded yet", backend.ErrUnavailable, gene)
}
