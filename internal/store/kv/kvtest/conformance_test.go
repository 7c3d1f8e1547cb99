package kvtest

import (
	"testing"

	"github.com/anishathalye/porcupine"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/kv/kvmemory"
)

func TestMemoryStoreConforms(t *testing.T) {
	Run(t, func(*testing.T) func() kv.Client {
		store := kvmemory.New()
		return func() kv.Client { return store }
	})
}

func TestModelRejectsViolations(t *testing.T) {
	written := state{version: 1, data: "a"}
	write := porcupine.Operation{Input: request{isWrite: true, data: "a"}, Output: response{isSwapped: true, current: written}, Call: 1, Return: 2}
	for name, test := range map[string]struct {
		sent     request
		received response
		isValid  bool
	}{
		"fresh read":    {request{}, response{current: written}, true},
		"lost write":    {request{}, response{}, false},
		"changed value": {request{}, response{current: state{version: 1, data: "b"}}, false},
		"second winner": {request{isWrite: true, data: "b"}, response{isSwapped: true, current: state{version: 1, data: "b"}}, false},
	} {
		history := []porcupine.Operation{write, {Input: test.sent, Output: test.received, Call: 3, Return: 4}}
		if isValid := porcupine.CheckOperations(registerModel, history); isValid != test.isValid {
			t.Errorf("%s: linearizable is %v, expected %v", name, isValid, test.isValid)
		}
	}
}
