package segment

import (
	"slices"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func TestPreallocatedSegmentsReadIntactWithAndWithoutFrames(t *testing.T) {
	directory, expected := t.TempDir(), []string{"first", "second"}
	for _, payloads := range [][]string{nil, expected} {
		writer, err := Create(directory)
		require.NoError(t, err)
		require.NoError(t, writer.Preallocate())
		for _, payload := range payloads {
			require.NoError(t, writer.Append([]byte(payload)))
		}
		require.NoError(t, writer.Close())
	}
	var actual []string
	damagedPaths, err := Read(directory, func(payload []byte) error {
		actual = append(actual, string(payload))
		return nil
	})
	if err != nil || len(damagedPaths) > 0 || !slices.Equal(actual, expected) {
		t.Errorf("Read = %q with the damaged paths %v and the error %v, expected %q", actual, damagedPaths, err, expected)
	}
}
