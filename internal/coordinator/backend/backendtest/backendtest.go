// Package backendtest holds what the fake backends of tests share.
package backendtest

import (
	"context"
	"fmt"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/store/kv"
)

// WaitUntilMaySave returns backend.ErrUnavailable if ctx is done before query.MaySave allows a save.
func WaitUntilMaySave(ctx context.Context, query backend.Query) error {
	if query.MaySave != nil {
		select {
		case <-query.MaySave:
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", backend.ErrUnavailable, ctx.Err())
		}
	}
	return nil
}

// SaveIndexNames applies query.PrepareSave to a new record. After an error the caller must not keep the record.
func SaveIndexNames(ctx context.Context, store kv.Client, query backend.Query, record *answer.Record) error {
	if query.PrepareSave == nil {
		return nil
	}
	indexNames, err := query.PrepareSave(record)
	if err != nil {
		return err
	}
	write := store.Begin(ctx, query.ID)
	write.SetIndexNames(indexNames...)
	_, err = write.Commit(ctx, kv.Value{})
	return err
}
