package main

import (
	"bytes"
	"encoding/json"
	"testing"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
	"tolvera.example/oncopool/internal/testbed/answergen"
	"tolvera.example/oncopool/internal/testbed/require"
)

func TestDisplacedAnswerIsPrintedOnce(t *testing.T) {
	store, record := kvmemory.New(), answergen.DrawRecord(answer.MethodVersion4, 1, 0)
	var value kv.Value
	value.Body, value.Chunks = record.Encode()
	for _, isConfirmed := range []bool{false, true} {
		key := kv.FormatDisplacedKey("answer/"+record.Inputs.QueryID, []byte{1}, isConfirmed)
		write := store.Begin(t.Context(), key)
		write.SetIndexNames(key) // The store lists every write-once key, and its stand-in only these.
		require.Value(write.Commit(t.Context(), value))
	}
	var output bytes.Buffer
	require.NoError(t, writeDisplacedAnswers(t.Context(), store, &output))
	var printed displacedAnswer
	require.NoError(t, json.Unmarshal(output.Bytes(), &printed))
	require.Equal(t, printed.IsConfirmed, true)
	require.Equal(t, string(printed.Answer), string(bytes.TrimSpace(record.AnswerJSON())))
}
