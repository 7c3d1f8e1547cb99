package segment

import (
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"

	"tolvera.example/oncopool/internal/testbed/require"
)

func writeSegment(t testing.TB, directory string, payloads ...string) {
	writer, err := Create(directory)
	require.NoError(t, err)
	for _, payload := range payloads {
		require.NoError(t, writer.Append([]byte(payload)))
	}
	require.NoError(t, writer.Close())
}

func readFrames(directory string) (payloads, damagedPaths []string, err error) {
	damagedPaths, err = Read(directory, func(payload []byte) error {
		payloads = append(payloads, string(payload))
		return nil
	})
	return payloads, damagedPaths, err
}

func TestDamageEndsOnlyItsOwnSegment(t *testing.T) {
	directory := t.TempDir()
	writeSegment(t, directory, "first", "second")
	writeSegment(t, directory, "third")
	path := formatPath(directory, 1)
	intact, err := os.ReadFile(path)
	require.NoError(t, err)
	secondOffset := len(fileHeader) + frameHeaderSize + len("first")
	for offset := secondOffset + 1; offset < secondOffset+frameHeaderSize+len("second"); offset++ {
		flipped := slices.Clone(intact)
		flipped[offset] ^= 1
		zeroed := append(slices.Clone(intact[:offset]), make([]byte, 64)...)
		for _, content := range [][]byte{intact[:offset], flipped, zeroed} {
			require.NoError(t, os.WriteFile(path, content, 0o600))
			payloads, damagedPaths, err := readFrames(directory)
			if err != nil || !slices.Equal(payloads, []string{"first", "third"}) || !slices.Equal(damagedPaths, []string{path}) {
				t.Fatalf("content %q: got %q, %q and %v", content, payloads, damagedPaths, err)
			}
		}
	}
}

func TestFramesOverwriteZerosAcrossGrowthSteps(t *testing.T) {
	directory := t.TempDir()
	// The second frame ends exactly at a step, and the third leaves less than a frame header before the next.
	payloads := []string{"first", strings.Repeat("b", growthSize-len(fileHeader)-2*frameHeaderSize-len("first")), strings.Repeat("c", growthSize-frameHeaderSize-3)}
	for index, expectedSize := range []int64{growthSize, growthSize, 2 * growthSize} {
		require.NoError(t, os.RemoveAll(directory))
		writeSegment(t, directory, payloads[:index+1]...)
		info, err := os.Stat(formatPath(directory, 1))
		require.NoError(t, err)
		actual, damagedPaths, err := readFrames(directory)
		if err != nil || len(damagedPaths) > 0 || !slices.Equal(actual, payloads[:index+1]) || info.Size() != expectedSize {
			t.Errorf("%d frames: read %d from %d bytes, expected %d bytes; damage %q, error %v", index+1, len(actual), info.Size(), expectedSize, damagedPaths, err)
		}
	}
}

func TestZeroedFrameBeforeAnIntactOneIsDamage(t *testing.T) {
	directory := t.TempDir()
	writeSegment(t, directory, "first", "second", "third")
	content, err := os.ReadFile(formatPath(directory, 1))
	require.NoError(t, err)
	clear(content[len(fileHeader)+frameHeaderSize+len("first"):][:frameHeaderSize+len("second")])
	require.NoError(t, os.WriteFile(formatPath(directory, 1), content, 0o600))
	if payloads, damagedPaths, err := readFrames(directory); err != nil || len(damagedPaths) != 1 || !slices.Equal(payloads, []string{"first"}) {
		t.Errorf("got %q, %q and %v", payloads, damagedPaths, err)
	}
}

func TestFramesAppendedDuringAReadAreNotDamage(t *testing.T) {
	directory := t.TempDir()
	writer, err := Create(directory)
	require.NoError(t, err)
	defer writer.Close()
	// After a frame that bypasses the read buffer, the buffer ends within the zeros.
	for _, size := range []int{2*growthSize + growthSize/2, growthSize/2 + 100} {
		require.NoError(t, writer.Append(make([]byte, size)))
	}
	frameCount := 0
	damagedPaths, err := Read(directory, func([]byte) error {
		if frameCount++; frameCount == 2 {
			return writer.Append([]byte(strings.Repeat("a", growthSize*3/4)))
		}
		return nil
	})
	if err != nil || len(damagedPaths) > 0 || frameCount != 2 {
		t.Errorf("read %d frames, expected 2; damage %q, error %v", frameCount, damagedPaths, err)
	}
}

func TestFramesAfterAFailedSyncAreWrittenAgain(t *testing.T) {
	directory := t.TempDir()
	writer, err := Create(directory)
	require.NoError(t, err)
	require.NoError(t, writer.Append([]byte("durable")))
	require.NoError(t, writer.Sync())
	require.NoError(t, writer.Append([]byte("dropped")))
	require.NoError(t, writer.file.Close())
	if writer.Sync() == nil || writer.Append([]byte("failed")) == nil {
		t.Fatal("a closed file accepted a sync or a write")
	}
	writer.file, err = os.OpenFile(formatPath(directory, 1), os.O_WRONLY, 0)
	require.NoError(t, err)
	require.NoError(t, writer.Append([]byte("rewritten")))
	require.NoError(t, writer.Rotate())
	require.NoError(t, writer.Append([]byte("rotated")))
	require.NoError(t, writer.Close())
	payloads, damagedPaths, err := readFrames(directory)
	if err != nil || len(damagedPaths) > 0 || !slices.Equal(payloads, []string{"durable", "rewritten", "rotated"}) {
		t.Errorf("got %q, %q and %v", payloads, damagedPaths, err)
	}
}

func TestLaterFormatIsRefused(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, os.WriteFile(formatPath(directory, 1), []byte("oncopool segment 2\n"), 0o600))
	if _, _, err := readFrames(directory); err == nil || !strings.Contains(err.Error(), "unsupported format") {
		t.Errorf("got %v, expected an unsupported format", err)
	}
}

func FuzzRead(f *testing.F) {
	directory := f.TempDir()
	writeSegment(f, directory, "first", "second")
	intact, err := os.ReadFile(formatPath(directory, 1))
	require.NoError(f, err)
	f.Add(intact[:100])
	f.Add([]byte(fileHeader + "\xff\xff\xff\xff\x00\x00\x00\x00"))
	f.Fuzz(func(t *testing.T, content []byte) {
		require.NoError(t, os.WriteFile(formatPath(directory, 1), content, 0o600))
		payloads, damagedPaths, err := readFrames(directory)
		size := len(fileHeader) + frameHeaderSize*len(payloads) + len(strings.Join(payloads, ""))
		if err == nil && len(content) > 0 && (len(damagedPaths) == 0) != (strings.HasPrefix(string(content), fileHeader) && strings.Trim(string(content[size:]), "\x00") == "") {
			t.Errorf("frames of %d bytes were read from %d bytes, with damage %q", size, len(content), damagedPaths)
		}
	})
}

// Each write repeats the earlier frames of its first block.
func TestFramesOfAnySizeSurviveLaterWritesAndFailedSyncs(t *testing.T) {
	directory, random := t.TempDir(), rand.New(rand.NewPCG(1, 1))
	writer := require.Value(Create(directory))
	defer writer.Close()
	require.NoError(t, writer.Preallocate())
	var expected []string
	for index := range 60 {
		payload := strings.Repeat(string(rune('A'+index)), 1+random.IntN(3*blockSize/(1+index%7)))
		if index%10 == 9 {
			require.NoError(t, writer.Append([]byte(strings.Repeat("!", len(payload)))))
			file := writer.file
			writer.file = require.Value(os.Open(directory))
			require.NoError(t, writer.file.Close())
			if writer.Sync() == nil {
				t.Fatal("a closed file accepted a sync")
			}
			writer.file = file
		}
		require.NoError(t, writer.Append([]byte(payload)))
		require.NoError(t, writer.Sync())
		expected = append(expected, payload)
		if payloads, damagedPaths, err := readFrames(directory); err != nil || len(damagedPaths) > 0 || !slices.Equal(payloads, expected) {
			t.Fatalf("read %d of %d frames; damage %q, error %v", len(payloads), len(expected), damagedPaths, err)
		}
	}
}

func TestFrameThatIsBeingWrittenIsNoDamage(t *testing.T) {
	directory := t.TempDir()
	writeSegment(t, directory, "first", "second")
	path := formatPath(directory, 1)
	intact := require.Value(os.ReadFile(path))
	incomplete := slices.Clone(intact)
	clear(incomplete[len(fileHeader)+frameHeaderSize+len("first"):][:frameHeaderSize])
	require.NoError(t, os.WriteFile(path, incomplete, 0o600))
	damagedPaths := require.Value(Read(directory, func([]byte) error { return os.WriteFile(path, intact, 0o600) }))
	require.Equal(t, len(damagedPaths), 0)
}
