// Package backendtest holds what the fake backends of tests share.
package backendtest

import (
	"context"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/store/kv"
)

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
