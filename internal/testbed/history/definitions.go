package history

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"

	"tolvera.example/oncopool/internal/method/eligibility"
	"tolvera.example/oncopool/internal/method/profile"
)

// selectDefinition returns the checker of the definition whose therapies the packets of a saved answer list.
func (c *checker) selectDefinition(ctx context.Context, id string) (*checker, error) {
	if c.next == nil {
		return c, nil
	}
	_, packetsJSON, err := c.readUntilCertain(ctx, ReadPackets, id)
	var packets struct{ Therapies []string }
	if json.Unmarshal(packetsJSON, &packets) == nil && slices.EqualFunc(packets.Therapies, c.next.options.NextDefinition.Therapies,
		func(name string, therapy eligibility.Therapy) bool { return name == therapy.Name }) {
		return c.next, nil
	}
	return c, err
}

// computeTruths sets the truth of c, and adds the checker of options.NextDefinition.
func (c *checker) computeTruths(ctx context.Context, profiles, strata []profile.Profile) (err error) {
	if c.options.NextDefinition != nil {
		c.next = new(*c)
		c.options.NextDefinition = nil
	}
	for current := c; current != nil; current = current.next {
		if current.estimate, err = computeTruth(ctx, &current.options, profiles, strata...); err != nil {
			return fmt.Errorf("count the case files: %w", err)
		}
		if !c.options.IsOtherRelease {
			current.truth = current.estimate
			current.truth.reportGuardErrors(c.violations)
		}
	}
	return nil
}
