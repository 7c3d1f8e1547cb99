package history

import (
	"math"
	"net/http"
	"slices"

	"github.com/anishathalye/porcupine"
)

// registerState is what the operations so far imply about one query id.
type registerState struct {
	isSaved    bool
	profileKey string
	// hasDigest is false after a submission with an unknown outcome, until a read.
	hasDigest bool
	digest    uint64
}

// registerModel is a write-once register whose value the server chooses.
var registerModel = porcupine.Model{
	Init: func() any { return registerState{} },
	Step: func(state, input, _ any) (bool, any) {
		return stepRegister(state.(registerState), input.(*Operation)) //nolint:forcetypeassert // isLinearizable supplies these types.
	},
}

func stepRegister(state registerState, operation *Operation) (isLegal bool, next registerState) {
	if operation.Kind == Submit && !state.isSaved && operation.StatusCode != http.StatusConflict {
		state = registerState{isSaved: true, profileKey: operation.Profile.Key()}
	}
	switch operation.StatusCode {
	case http.StatusOK:
		isLegal = state.isSaved && (!state.hasDigest || state.digest == operation.Digest) &&
			(operation.Kind != Submit || state.profileKey == operation.Profile.Key())
		state.hasDigest, state.digest = true, operation.Digest
		return isLegal, state
	case http.StatusNotFound:
		return !state.isSaved, state
	case http.StatusConflict:
		return state.isSaved && state.profileKey != operation.Profile.Key(), state
	default:
		return true, state
	}
}

// isLinearizable checks the operations on one query id. A failed submission may
// take effect at any later time, or never; a failed read says nothing.
func isLinearizable(operations []*Operation) bool {
	var events []porcupine.Operation
	// Of the failed submissions of one profile, the earliest allows every order that a later one does.
	failedSubmissions := map[string]*Operation{}
	for _, operation := range operations {
		if slices.Contains([]int{http.StatusOK, http.StatusNotFound, http.StatusConflict}, operation.StatusCode) {
			events = append(events, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)})
		} else if operation.Kind == Submit {
			if earlier := failedSubmissions[operation.Profile.Key()]; earlier == nil || operation.Start < earlier.Start {
				failedSubmissions[operation.Profile.Key()] = operation
			}
		}
	}
	for _, operation := range failedSubmissions {
		events = append(events, porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: math.MaxInt64})
	}
	return porcupine.CheckOperations(registerModel, removeImpliedEvents(events))
}

// removeImpliedEvents keeps, of the events with equal input and result, the one
// that returned first and those called first and last. The register changes
// only once, so the others fit any order that these fit; without this the
// search is exponential in the number of concurrent duplicates.
func removeImpliedEvents(events []porcupine.Operation) []porcupine.Operation {
	type result struct {
		kind       Kind
		statusCode int
		profileKey string
		digest     uint64
	}
	type extremes struct{ firstReturn, firstCall, lastCall int }
	groups := map[result]*extremes{}
	for index, event := range events {
		operation := event.Input.(*Operation) //nolint:forcetypeassert // isLinearizable supplies this type.
		key := result{operation.Kind, operation.StatusCode, operation.Profile.Key(), operation.Digest}
		group := groups[key]
		if group == nil {
			group = &extremes{index, index, index}
			groups[key] = group
		}
		if event.Return < events[group.firstReturn].Return {
			group.firstReturn = index
		}
		if event.Call < events[group.firstCall].Call {
			group.firstCall = index
		}
		if event.Call > events[group.lastCall].Call {
			group.lastCall = index
		}
	}
	var kept []porcupine.Operation
	for _, group := range groups {
		indexes := []int{group.firstReturn, group.firstCall, group.lastCall}
		slices.Sort(indexes)
		for _, index := range slices.Compact(indexes) {
			kept = append(kept, events[index])
		}
	}
	return kept
}
