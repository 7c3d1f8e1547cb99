// Package definitionstore reads and changes the definitions that the store holds.
package definitionstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"tolvera.example/oncopool/internal/platform/definitions"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/store/kv"
)

const (
	// filesKeyPrefix starts the registers of the definitions' files. Only the operator writes
	// them, so a coordinator, which writes kv.DefinitionKey, cannot introduce a definition.
	filesKeyPrefix = kv.DirectoryPrefix + "definition-files/"
	// stateFormat covers the files' encoding too.
	stateFormat = 1
)

// ErrSwitching reports a proposal during the seconds after a switch, in which the sites already serve two definitions.
var ErrSwitching = errors.New("queries under the previous definition are still ending")

type storedState struct {
	Format int
	wire.DefinitionState
}

func decodeState(data []byte) (wire.DefinitionState, error) {
	if len(data) == 0 {
		return wire.DefinitionState{}, nil
	}
	var stored storedState
	if err := wire.Unmarshal(data, &stored); err != nil {
		return wire.DefinitionState{}, err
	}
	if stored.Format != stateFormat {
		return wire.DefinitionState{}, fmt.Errorf("%s has format %d, and this release reads format %d", kv.DefinitionKey, stored.Format, stateFormat)
	}
	return stored.DefinitionState, nil
}

// GetState returns the state in directory.
func GetState(directory *kv.Directory) (wire.DefinitionState, error) {
	return decodeState(directory.Registers[kv.DefinitionKey].Data)
}

// ReadState returns the state after every change that completed before the call.
func ReadState(ctx context.Context, store kv.Client) (wire.DefinitionState, error) {
	directory, err := store.SyncDirectory(ctx)
	if err != nil {
		return wire.DefinitionState{}, err
	}
	return GetState(directory)
}

// GetEncoded returns definitions.Loaded.Encoded of the definition with key.
func GetEncoded(directory *kv.Directory, key wire.DefinitionKey) ([]byte, error) {
	register, isStored := directory.Registers[filesKeyPrefix+key.FormatHex()]
	if !isStored {
		return nil, fmt.Errorf("the store has no definition %s", key.FormatHex())
	}
	return register.Data, nil
}

func updateState(ctx context.Context, store kv.Client, update func(wire.DefinitionState) (wire.DefinitionState, error)) error {
	_, err := kv.UpdateRegister(ctx, store, kv.DefinitionKey, func(data []byte) ([]byte, error) {
		current, err := decodeState(data)
		if err != nil {
			return nil, err
		}
		updated, err := update(current)
		if err != nil || updated == current {
			return nil, err
		}
		return wire.Marshal(storedState{stateFormat, updated}), nil
	})
	return err
}

// Propose makes the sites prepare definition within spread, in place of an earlier proposal. Proposing
// the active definition cancels that. The first definition of a store becomes active at once.
// A spread of 0 keeps that of a repeated proposal, and otherwise selects defaultSpread.
func Propose(ctx context.Context, store kv.Client, definition *definitions.Loaded, spread, defaultSpread time.Duration) error {
	if _, _, err := store.CompareAndSwap(ctx, filesKeyPrefix+definition.Key.FormatHex(), 0, definition.Encoded); err != nil {
		return err
	}
	return updateState(ctx, store, func(state wire.DefinitionState) (wire.DefinitionState, error) {
		switch state.Active = cmp.Or(state.Active, definition.Key); {
		case definition.Key == state.Active:
			state.Next, state.Spread = wire.DefinitionKey{}, 0
		case !state.Previous.IsZero():
			return state, ErrSwitching
		case definition.Key != state.Next || spread != 0:
			state.Next, state.Spread = definition.Key, cmp.Or(spread, defaultSpread)
		}
		return state, nil
	})
}

// Advance activates expected.Next, or retires expected.Previous. It does nothing unless the state is still expected.
func Advance(ctx context.Context, store kv.Client, expected wire.DefinitionState) error {
	return updateState(ctx, store, func(state wire.DefinitionState) (wire.DefinitionState, error) {
		switch {
		case state != expected:
			return state, nil
		case state.Next.IsZero():
			return wire.DefinitionState{Active: state.Active}, nil
		}
		return wire.DefinitionState{Active: state.Next, Previous: state.Active}, nil
	})
}
