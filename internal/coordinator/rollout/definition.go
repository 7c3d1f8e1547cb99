// Package rollout holds the operator's side of the changes that a network makes while it answers.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/config"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	pollInterval = 250 * time.Millisecond
	// propagationDelay exceeds the interval at which an idle coordinator reads the roster.
	propagationDelay = 1500 * time.Millisecond
	// maxNamedSiteCount bounds the length of an error.
	maxNamedSiteCount = 10
	// spreadPerSite holds the catalogs' uploads to about 4 MB/s.
	spreadPerSite = 250 * time.Millisecond
)

func readRoster(ctx context.Context, store kv.Client, previous *roster.Roster) (*roster.Roster, error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return nil, err
	}
	return previous.ApplyDirectory(directory, slog.Default()), nil
}

func countSites(current *roster.Roster, isCounted func(*roster.Site) bool) (siteCount int) {
	for _, site := range current.Sites {
		if isCounted(site) {
			siteCount++
		}
	}
	return siteCount
}

// StoreFirstDefinition stores the definition of network unless the store holds one. It
// becomes active without preparation, so it must be the one that the sites already serve.
func StoreFirstDefinition(ctx context.Context, store kv.Client, network *config.Network) error {
	current, err := readRoster(ctx, store, roster.NewEmpty())
	if err != nil || !current.DefinitionState.Active.IsZero() {
		return err
	}
	first, err := definitions.ReadOwnFiles(network)
	if err != nil {
		return err
	}
	otherCount := countSites(current, func(site *roster.Site) bool { return !site.Definition.IsZero() && !site.IsPrepared(first.Key) })
	if 2*otherCount > len(current.Sites) {
		return fmt.Errorf("%d of %d sites serve other therapies or another vocabulary than this directory's; "+
			"restore the files that they use, and pass the new ones to `oncopool network define`", otherCount, len(current.Sites))
	}
	return definitionstore.Propose(ctx, store, first, 0, 0)
}

// ProposeDefinition starts a change to proposed, after an earlier switch has ended. A spread of 0 selects the default.
func ProposeDefinition(ctx context.Context, store kv.Client, proposed *definitions.Loaded, spread time.Duration) error {
	current, err := readRoster(ctx, store, roster.NewEmpty())
	if err != nil {
		return err
	}
	for ; ; time.Sleep(pollInterval) {
		if err := definitionstore.Propose(ctx, store, proposed, spread, spreadPerSite*time.Duration(len(current.Sites))); !errors.Is(err, definitionstore.ErrSwitching) {
			return err
		}
	}
}

// newPreparationError is the result of a timeout between two reads of a store that responds.
func newPreparationError(current *roster.Roster, key wire.DefinitionKey) error {
	var names []string
	for _, site := range current.Sites {
		if !site.IsPrepared(key) {
			names = append(names, site.Name)
		}
	}
	return fmt.Errorf("the switch to definition %s continues after --timeout; %d of %d sites are not prepared for it, such as %q",
		key.FormatHex(), len(names), len(current.Sites), names[:min(len(names), maxNamedSiteCount)])
}

// AwaitDefinition returns once the definition with key is active and the coordinators have had time to read that.
// It meanwhile writes the progress to output.
func AwaitDefinition(ctx context.Context, store kv.Client, key wire.DefinitionKey, isForced bool, output io.Writer) (err error) {
	current, reportedCount := roster.NewEmpty(), -1
	for ; ; time.Sleep(pollInterval) {
		if ctx.Err() != nil && reportedCount >= 0 {
			return newPreparationError(current, key)
		}
		if current, err = readRoster(ctx, store, current); err != nil {
			return err
		}
		switch state := current.DefinitionState; {
		case state.Active == key:
			if !state.Previous.IsZero() {
				time.Sleep(propagationDelay)
			}
			return nil
		case state.Next != key:
			return fmt.Errorf("another change replaced the proposal of definition %s", key.FormatHex())
		case isForced:
			if err := definitionstore.Advance(ctx, store, state); err != nil {
				return err
			}
		}
		if preparedCount := countSites(current, func(site *roster.Site) bool { return site.IsPrepared(key) }); preparedCount != reportedCount {
			reportedCount = preparedCount
			fmt.Fprintf(output, "%d of %d sites are prepared for definition %s.\n", preparedCount, len(current.Sites), key.FormatHex())
		}
	}
}
