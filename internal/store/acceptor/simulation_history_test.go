package acceptor_test

import (
	"fmt"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// input is a read if data is empty, and otherwise a write or a swap. A write-once key
// is modelled as a register that only a swap from version 0 changes.
type input struct {
	key             protocol.Key
	expectedVersion uint64
	data            string
	isFencing       bool
}

type state struct {
	version uint64
	data    string
}

type output struct {
	state
	isKnown, isSwapped bool
}

var registerModel = porcupine.Model{
	Init: func() any { return state{} },
	Step: func(previous, rawInput, rawOutput any) (bool, any) {
		current, in, out := previous.(state), rawInput.(input), rawOutput.(output)
		isSwapped := in.data != "" && in.expectedVersion == current.version
		if isSwapped {
			current = state{current.version + 1, in.data}
		}
		return !out.isKnown || out.state == current && out.isSwapped == isSwapped, current
	},
}

// history records the operations of a simulation.
type history struct {
	operations     []porcupine.Operation
	clock          int64
	completedCount int
	savedValues    map[string]bool
	// endTimes holds the clock at which a client stopped working on each operation, with or without a result.
	endTimes map[int]int64
}

func (h *history) recordCall(in input) int {
	h.clock++
	h.operations = append(h.operations, porcupine.Operation{Input: in, Call: h.clock, Output: output{}, Return: math.MaxInt64})
	return len(h.operations) - 1
}

func (s *simulation) recordReturn(index int, result *proposer.Result) {
	operation := &s.operations[index]
	in := operation.Input.(input)
	out := output{state: state{result.Register.Version, string(result.Register.Data)}, isKnown: true, isSwapped: result.IsSwapped}
	if result.Value != nil {
		out.state = state{1, formatValue(result.Value)}
		out.isSwapped = out.data == in.data
		s.savedValues[in.key.Name()] = true
	}
	s.clock++
	s.completedCount++
	operation.Output, operation.Return = out, s.clock
}

func (h *history) checkLinearizable() error {
	returnedData, returnedVersions := map[string]bool{}, map[protocol.Entry]bool{}
	for _, operation := range h.operations {
		out := operation.Output.(output)
		returnedData[out.data] = true
		returnedVersions[protocol.Entry{Key: operation.Input.(input).key, Ballot: protocol.Ballot{Round: out.version}}] = true
	}
	byKey := map[protocol.Key][]porcupine.Operation{}
	for _, operation := range h.operations {
		in := operation.Input.(input)
		// An unfinished operation that is a read, or whose version was returned with other data,
		// had no effect. Leaving it out keeps the search from growing exponentially.
		isOverruled := !returnedData[in.data] && returnedVersions[protocol.Entry{Key: in.key, Ballot: protocol.Ballot{Round: in.expectedVersion + 1}}]
		if operation.Output.(output).isKnown || in.data != "" && !isOverruled {
			byKey[in.key] = append(byKey[in.key], operation)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		if !porcupine.CheckOperations(registerModel, byKey[key]) {
			return fmt.Errorf("%w: the history of key %q is not linearizable", errUnsafe, key)
		}
	}
	return nil
}
