package rollout

import (
	"context"
	"fmt"
	"io"
	"time"

	"tolvera.example/oncopool/internal/coordinator/definitionstore"
	"tolvera.example/oncopool/internal/coordinator/roster"
	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/transport"
	"tolvera.example/oncopool/internal/store/kv"
)

// AwaitSites returns once every site on the roster and each of enrolled has reported to the restored store, or after timeout.
func AwaitSites(ctx context.Context, store kv.Client, enrolled []transport.Identity, timeout time.Duration) (err error) {
	current := roster.NewEmpty()
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollInterval) {
		if current, err = readRoster(ctx, store, current); err != nil || current.HaveSitesConfirmed(enrolled) || time.Now().After(deadline) {
			return err
		}
	}
}

// RestoreDefinition returns once expected is the only definition that a restored store allows, so that a coordinator that has not
// read the switch saves no answer. It meanwhile writes the progress to output. It does not wait for a minority of the sites
// that has not reported, since those count as holding anything.
func RestoreDefinition(ctx context.Context, store kv.Client, expected *definitions.Loaded, output io.Writer) (err error) {
	if err := ProposeDefinition(ctx, store, expected, 0); err != nil {
		return err
	}
	current := roster.NewEmpty()
	for isAnnounced := false; ; isAnnounced = true {
		if ctx.Err() != nil && isAnnounced {
			return newPreparationError(current, expected.Key)
		}
		if current, err = readRoster(ctx, store, current); err != nil {
			return err
		}
		if state := current.DefinitionState; state.Active == expected.Key {
			if state.Previous.IsZero() {
				return nil
			}
			time.Sleep(pollInterval) // A coordinator retires the previous definition.
			continue
		}
		if current.DefinitionState.Next != expected.Key {
			return fmt.Errorf("another change replaced the proposal of definition %s", expected.Key.FormatHex())
		}
		if !isAnnounced {
			fmt.Fprintf(output, "The store has an earlier definition. The sites rebuild their evidence for %s.\n", expected.Key.FormatHex())
		}
		reportedCount := countSites(current, func(site *roster.Site) bool { return site.IsCatalogCurrent })
		awaitedCount := countSites(current, func(site *roster.Site) bool {
			return site.IsCatalogCurrent && !site.IsPaused && !site.IsPrepared(expected.Key)
		})
		if awaitedCount > 0 || 2*reportedCount < len(current.Sites) {
			time.Sleep(pollInterval)
		} else if err := definitionstore.Advance(ctx, store, current.DefinitionState); err != nil {
			return err
		}
	}
}
