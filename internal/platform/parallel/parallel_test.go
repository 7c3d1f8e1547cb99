package parallel

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
)

func TestResultsKeepTheOrderOfInputs(t *testing.T) {
	newWorker := func() func(int) int {
		return func(input int) int {
			for range input % 7 {
				runtime.Gosched()
			}
			return input
		}
	}
	for _, count := range []int{0, 1, 5, 1000} {
		inputs := rand.Perm(count)
		if results := slices.Collect(MapInOrder(inputs, newWorker)); !slices.Equal(results, inputs) {
			t.Errorf("got %v, expected %v", results, inputs)
		}
		for range MapInOrder(inputs, newWorker) {
			break // must not deadlock
		}
	}
}
