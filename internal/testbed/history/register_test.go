package history

import (
	"math"
	"net/http"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"pgregory.net/rapid"

	"tolvera.example/oncopool/internal/method/profile"
)

func newSubmit(start, end time.Duration, cancerType string, statusCode int, digest uint64) *Operation {
	return &Operation{Kind: Submit, Profile: profile.Profile{CancerType: cancerType}, Start: start, End: end, StatusCode: statusCode, Digest: digest}
}

func newRead(start, end time.Duration, statusCode int, digest uint64) *Operation {
	return &Operation{Kind: Read, Start: start, End: end, StatusCode: statusCode, Digest: digest}
}

func TestIsLinearizable(t *testing.T) {
	for name, test := range map[string]struct {
		operations []*Operation
		expected   bool
	}{
		"read after write":              {[]*Operation{newSubmit(0, 1, "A", 200, 7), newRead(2, 3, 200, 7)}, true},
		"absent during the write":       {[]*Operation{newSubmit(0, 5, "A", 200, 7), newRead(1, 2, 404, 0)}, true},
		"failed write appears later":    {[]*Operation{newSubmit(0, 1, "A", 503, 0), newRead(2, 3, 404, 0), newRead(4, 5, 200, 7)}, true},
		"conflict with a failed write":  {[]*Operation{newSubmit(0, 1, "A", 0, 0), newSubmit(2, 3, "B", 409, 0)}, true},
		"lost answer":                   {[]*Operation{newSubmit(0, 1, "A", 200, 7), newRead(2, 3, 404, 0)}, false},
		"briefly lost answer":           {[]*Operation{newSubmit(0, 1, "A", 200, 7), newRead(2, 3, 404, 0), newRead(4, 5, 200, 7)}, false},
		"changed answer":                {[]*Operation{newSubmit(0, 1, "A", 200, 7), newRead(2, 3, 200, 8)}, false},
		"two concurrent winners":        {[]*Operation{newSubmit(0, 5, "A", 200, 7), newSubmit(0, 5, "A", 200, 8)}, false},
		"answer to another profile":     {[]*Operation{newSubmit(0, 1, "A", 200, 7), newSubmit(2, 3, "B", 200, 7)}, false},
		"conflict with its own profile": {[]*Operation{newSubmit(0, 1, "A", 200, 7), newSubmit(2, 3, "A", 409, 0)}, false},
		"answer that nobody submitted":  {[]*Operation{newRead(0, 1, 200, 7)}, false},
	} {
		if actual := isLinearizable(test.operations); actual != test.expected {
			t.Errorf("%s: isLinearizable is %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestRemovingImpliedEventsKeepsTheVerdict(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		var operations []*Operation
		var events []porcupine.Operation
		for range rapid.IntRange(1, 12).Draw(t, "count") {
			start := time.Duration(rapid.IntRange(0, 20).Draw(t, "start"))
			end := start + time.Duration(rapid.IntRange(0, 20).Draw(t, "length"))
			operation := rapid.SampledFrom([]*Operation{
				newSubmit(start, end, "A", 200, 7), newSubmit(start, end, "A", 503, 0), newSubmit(start, end, "B", 503, 0),
				newSubmit(start, end, "B", 409, 0), newRead(start, end, 200, 7), newRead(start, end, 404, 0),
			}).Draw(t, "operation")
			if operation.StatusCode == http.StatusServiceUnavailable {
				end = math.MaxInt64
			}
			operations = append(operations, operation)
			events = append(events, porcupine.Operation{Input: operation, Call: int64(start), Return: int64(end)})
		}
		if actual, expected := isLinearizable(operations), porcupine.CheckOperations(registerModel, events); actual != expected {
			t.Fatalf("isLinearizable is %t, but the full history gives %t", actual, expected)
		}
	})
}
