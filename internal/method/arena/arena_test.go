package arena

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestSlicesAreZeroAndDisjointInReusedChunks(t *testing.T) {
	var pool Pool[int32]
	random, arenas := rand.New(rand.NewPCG(1, 1)), []Arena[int32]{{Pool: &pool}, {Pool: &pool}, {}}
	held := make([][][]int32, len(arenas))
	for step := range int32(2000) {
		index := random.IntN(len(arenas))
		values := arenas[index].Allocate(random.IntN(1 + random.IntN(chunkBytes/3)))
		if slices.ContainsFunc(values, func(value int32) bool { return value != 0 }) || cap(values) != len(values) {
			t.Fatalf("step %d: %d values with a capacity of %d are not zero, or can grow into others", step, len(values), cap(values))
		}
		for position := range values {
			values[position] = step + 1
		}
		held[index] = append(held[index], values, arenas[index].Clone(values))
		if random.IntN(20) > 0 {
			continue
		}
		for pair := range slices.Chunk(held[index], 2) {
			if !slices.Equal(pair[0], pair[1]) || len(pair[0]) > 0 && slices.Min(pair[0]) != slices.Max(pair[0]) {
				t.Fatalf("step %d: a slice was overwritten before Release", step)
			}
		}
		arenas[index].Release()
		held[index] = nil
	}
}
