package main

import (
	"maps"
	"slices"
	"testing"
)

// addRollback loses the answer of buildValidInput, with a suspension from time 450 until `token resume` at 480.
func addRollback(in *checkInput) {
	in.requests[4].Status, in.requests[4].Digest = 404, ""
	in.requests = append(in.requests, &request{Operation: operationRead, QueryID: "q", Start: 460, End: 470, Status: 503, Detail: suspensionCommand})
	in.faults = append(in.faults, fault{Start: 50, End: 450, ResumeTime: 480}, fault{Start: 450, End: 480, MaySuspend: true, MustSuspend: true})
}

// addRevocation revokes the issued token at time 2000, and adds one read with it for each time in statusByTime.
func addRevocation(in *checkInput, statusByTime map[int64]int) {
	in.faults = append(in.faults, fault{Start: 2000, End: 9000, IsRevoked: true})
	for time, status := range statusByTime {
		in.requests = append(in.requests, &request{Operation: operationReadWithIssuedToken, QueryID: "q", Start: time, End: time, Status: status, Digest: "body"})
	}
}

func TestRollbackExcusesOnlyTheDocumentedLoss(t *testing.T) {
	addRead := func(start int64, status int, digest string) func(*checkInput) {
		return func(in *checkInput) {
			in.requests = append(in.requests, &request{Operation: operationRead, QueryID: "q", Start: start, End: start + 1, Status: status, Digest: digest})
		}
	}
	for name, test := range map[string]struct {
		change   func(*checkInput)
		expected []string
	}{
		"404 after the resume": {func(*checkInput) {}, nil},
		"second answer after the resume": {func(in *checkInput) {
			second := *in.answers[0]
			second.Digest, second.Profile = "second", "PAAD"
			in.answers = append(in.answers, &second)
			in.requests = append(in.requests, &request{Operation: operationSubmit, QueryID: "q", Profile: "PAAD", Start: 2000, End: 2100, Status: 200, Digest: "second"})
		}, nil},
		"404 before the resume":            {addRead(440, 404, ""), []string{"saved/lost"}},
		"second answer before the resume":  {addRead(440, 200, "second"), []string{"saved/changed"}},
		"lost answer returns":              {addRead(700, 200, "body"), []string{"saved/lost"}},
		"answer saved before the snapshot": {func(in *checkInput) { in.faults[4].Start = 201 }, []string{"saved/lost"}},
		"answer saved after the rollback":  {func(in *checkInput) { in.faults[4].End = 99 }, []string{"saved/lost"}},
	} {
		t.Run(name, func(t *testing.T) {
			in := buildValidInput()
			addRollback(in)
			test.change(in)
			if failed := slices.Sorted(maps.Keys(checkPromises(in))); !slices.Equal(failed, test.expected) {
				t.Fatalf("failed checks = %q, expected %q", failed, test.expected)
			}
		})
	}
}
