package api

import (
	"context"
	"fmt"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"tolvera.example/oncopool/internal/coordinator/backend"
)

// This file bounds the work of reading a request's text.

const (
	interpretationTimeout = 2500 * time.Millisecond
	// maxGeneLookupCount is the number of distinct words of one request that are searched in the catalogs. Further ones are unknown genes.
	maxGeneLookupCount       = 256
	maxGeneLookupConcurrency = 64
	// maxCorrectionBytes limits the corrected texts of one response, each of which repeats a whole text or cell.
	maxCorrectionBytes = 1 << 20
)

var errInterpretationTimeout = fmt.Errorf("%w: the text was not read within %v", backend.ErrUnavailable, interpretationTimeout)

// parserSlots keeps long texts from taking more than half of the cores from queries.
var parserSlots = semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/2, 1)))

// runParser calls parse when a slot is free, unless ctx ends first.
func runParser(ctx context.Context, parse func()) error {
	if parserSlots.Acquire(ctx, 1) != nil {
		return errInterpretationTimeout
	}
	defer parserSlots.Release(1)
	parse()
	return nil
}

// parseWithCatalogGenes calls parse, searches the catalogs concurrently for the words that it asked isKnownGene about,
// and calls it again if one of them is a gene. So parse never waits for the network, and each word is searched once.
func (s *server) parseWithCatalogGenes(ctx context.Context, parse func(isKnownGene func(string) bool) error) error {
	var newWords []string
	isGeneByWord, deadline := map[string]bool{}, time.Now().Add(interpretationTimeout)
	isKnownGene := func(word string) bool {
		if _, isListed := isGeneByWord[word]; !isListed && len(isGeneByWord) < maxGeneLookupCount {
			isGeneByWord[word], newWords = false, append(newWords, word)
		}
		return isGeneByWord[word]
	}
	for {
		if err := parse(isKnownGene); err != nil || len(newWords) == 0 {
			return err
		}
		genes, err := s.findCatalogGenes(ctx, deadline, newWords)
		if err != nil || len(genes) == 0 {
			return err
		}
		for _, gene := range genes {
			isGeneByWord[gene] = true
		}
		newWords = nil
	}
}

// findCatalogGenes returns the words that some site's catalog holds.
func (s *server) findCatalogGenes(ctx context.Context, deadline time.Time, words []string) (genes []string, _ error) {
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	var mutex sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxGeneLookupConcurrency)
	for _, word := range words {
		group.Go(func() error {
			if ctx.Err() != nil {
				return errInterpretationTimeout
			}
			isKnown, err := s.Backend.IsKnownGene(ctx, word)
			if isKnown {
				mutex.Lock()
				defer mutex.Unlock()
				genes = append(genes, word)
			}
			return err
		})
	}
	err := group.Wait()
	return genes, err
}

// correctionBudget is the number of bytes of corrected texts that a response can still hold.
type correctionBudget int

// takeBytes subtracts size from the budget, unless it exceeds the budget.
func (b *correctionBudget) takeBytes(size int) (isTaken bool) {
	isTaken = correctionBudget(size) <= *b
	if isTaken {
		*b -= correctionBudget(size)
	}
	return isTaken
}
