package kv

import (
	"bytes"
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"
)

const maxConcurrentRepairs = 256

// RepairDirectory makes the directory show each register again after the store has lost writes. A published version
// can outlive the write of its register, and then hides the later writes until the register's version passes it.
// On an intact store it changes nothing.
func RepairDirectory(ctx context.Context, client Client) error {
	directory, err := client.SyncDirectory(ctx)
	if err != nil {
		return err
	}
	repairs, ctx := errgroup.WithContext(ctx)
	repairs.SetLimit(maxConcurrentRepairs)
	for key, published := range directory.Registers {
		if key != RestoreKey {
			repairs.Go(func() error { return repairRegister(ctx, client, key, published) })
		}
	}
	return repairs.Wait()
}

// repairRegister rewrites the register of key until published no longer hides it.
func repairRegister(ctx context.Context, client Client, key string, published Register) error {
	current, err := client.ReadRegister(ctx, key)
	for err == nil && (current.Version < published.Version || current.Version == published.Version && !bytes.Equal(current.Data, published.Data)) {
		data := current.Data
		if current.Version == 0 {
			data = published.Data
		}
		current, _, err = client.CompareAndSwap(ctx, key, current.Version, data)
	}
	if err != nil {
		return fmt.Errorf("repair the directory entry %q: %w", key, err)
	}
	return nil
}
