package cdshooks

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"sync/atomic"
	"time"

	"tolvera.example/oncopool/internal/ingest/mapping"
	"tolvera.example/oncopool/internal/method/definition"
)

const definitionPollInterval = 5 * time.Second

// FollowDefinition returns an Options.GetMapping. Until ctx is done, it reads mappingFile again whenever
// it changes, or loadDefinition returns another definition. After a later error it keeps the previous mapping.
func FollowDefinition(ctx context.Context, mappingFile string, loadDefinition func() (*definition.Definition, error), logger *slog.Logger) (func() *mapping.Mapping, error) {
	var current atomic.Pointer[mapping.Mapping]
	var digest string
	var content []byte
	updateMapping := func() error {
		definition, err := loadDefinition()
		if err != nil {
			return err
		}
		newContent, _ := os.ReadFile(mappingFile) // mapping.Load reports an error.
		if definition.Digest() == digest && bytes.Equal(newContent, content) {
			return nil
		}
		terms, err := mapping.Load(mappingFile, definition)
		if err == nil {
			// [dates] describes an export. The dates of a live chart are never shifted.
			terms.Dates = mapping.Dates{}
			digest, content = definition.Digest(), newContent
			current.Store(terms)
		}
		return err
	}
	if err := updateMapping(); err != nil {
		return nil, err
	}
	go func() {
		for hasFailed := false; ; {
			select {
			case <-time.After(definitionPollInterval):
			case <-ctx.Done():
				return
			}
			err := updateMapping()
			if err != nil && !hasFailed {
				logger.Warn("cannot apply the mapping file or the network's therapies and vocabulary; using the earlier ones", "error", err)
			}
			hasFailed = err != nil
		}
	}()
	return current.Load, nil
}
