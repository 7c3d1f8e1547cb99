package main

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/spf13/cobra"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/store/kv"
)

// displacedAnswer is one line of `store displaced`.
type displacedAnswer struct {
	QueryID string `json:"query_id"`
	// IsConfirmed is set if the answer is known to have been saved. Otherwise its submission may have failed.
	IsConfirmed bool            `json:"is_confirmed"`
	Answer      json.RawMessage `json:"answer"`
}

func newStoreDisplacedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "displaced --dir DIR",
		Short: "Print the answers whose query id now has another answer, or none",
		Long: "After a rollback of the store's disks, a query id can have got two answers. The store keeps one under the id.\n" +
			"This command prints the others as JSON lines. One without is_confirmed may be from a submission that failed.",
		Args: cobra.NoArgs,
	}
	return setStoreAction(command, time.Minute, func(ctx context.Context, store kv.Client, _ []string) error {
		return writeDisplacedAnswers(ctx, store, command.OutOrStdout())
	})
}

func writeDisplacedAnswers(ctx context.Context, store kv.Client, output io.Writer) error {
	keys, err := store.ListIndex(ctx, kv.DisplacedPrefix+"answer/", math.MaxInt32)
	if err != nil {
		return err
	}
	encoder, previousID := json.NewEncoder(output), ""
	encoder.SetEscapeHTML(false)
	for _, key := range keys { // Of two keys for one answer, the confirmed one sorts first.
		valueID, isConfirmed := kv.ParseDisplacedKey(key)
		if valueID == previousID {
			continue
		}
		previousID = valueID
		value, err := store.Get(ctx, key)
		if err != nil {
			return fmt.Errorf("read %q, which the store nodes may still be copying: %w", key, err)
		}
		record, err := answer.DecodeRecord(value.Body, value.Chunks)
		if err != nil {
			return fmt.Errorf("decode %q: %w", key, err)
		}
		if err := encoder.Encode(displacedAnswer{record.Inputs.QueryID, isConfirmed, record.AnswerJSON()}); err != nil {
			return err
		}
	}
	return nil
}
