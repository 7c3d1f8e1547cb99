package storeclient

import (
	"context"

	"tolvera.example/oncopool/internal/store/kv"
)

// After a rollback, other clients can write a register past the version that this one has seen, which hides the loss.
// So a client also writes a witness, a register of its own. A store that has lost an earlier write has lost that one too.

// witnessKeyPrefix is below the requesters' histories, which coordinators and the operator may write at a node of any release.
// No requester's name starts with a slash.
const witnessKeyPrefix = "quota//witness/"

// witness is the latest confirmed version of a client's witness register.
type witness struct {
	Key     string `json:"key"`
	Version uint64 `json:"version"`
}

// isWitnessLost reports whether the store holds an earlier version than expected.
func (c *Client) isWitnessLost(ctx context.Context, expected witness) (bool, error) {
	if expected.Version == 0 {
		return false, nil
	}
	register, err := c.ReadRegister(ctx, expected.Key)
	return err == nil && register.Version < expected.Version, err
}

// advanceWitness writes the next version of the witness, or reports the loss of the previous one.
func (g *rollbackGuard) advanceWitness(ctx context.Context) error {
	g.mutex.Lock()
	known := g.witness
	g.mutex.Unlock()
	current, isSwapped, err := kv.Register{Version: known.Version}, false, g.getError()
	for err == nil && !isSwapped && current.Version >= known.Version {
		current, isSwapped, err = g.client.CompareAndSwap(ctx, known.Key, current.Version, nil)
	}
	if err != nil {
		return err
	}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isSwapped {
		g.witness.Version = current.Version
	} else {
		g.reportLoss()
	}
	return g.err
}
