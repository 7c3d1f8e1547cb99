package acceptor_test

import (
	"testing"

	"tolvera.example/oncopool/internal/store/acceptor"
	"tolvera.example/oncopool/internal/store/proposer"
	"tolvera.example/oncopool/internal/store/protocol"
)

// deliverRequest passes the request of step to nodeIndexes, and returns the proposal's last step.
func (s *script) deliverRequest(proposal *proposer.Proposal, step proposer.Step, nodeIndexes ...int) (next proposer.Step) {
	for _, index := range nodeIndexes {
		reply, _ := s.nodes[index].HandleRequest(new(proposal.GetRequestFor(step.Request, index)), acceptor.AllowEveryWrite)
		next = proposal.Receive(step.Request, index, reply)
		if next.Result != nil {
			break
		}
	}
	return next
}

// The two proposals have equal memory, as after a snapshot of a coordinator during a gather.
func TestResumedCoordinatorConfirmsNoSecondValue(t *testing.T) {
	s := newScript(100)
	options := proposer.Options{ID: 7, Vector: s.getVector(0)}
	original, resumed := proposer.NewWrite("answer", options), proposer.NewWrite("answer", options)
	s.deliverRequest(original, original.Start(), 0, 1, 2)
	s.deliverRequest(resumed, resumed.Start(), 0, 1, 2)
	s.deliverRequest(original, original.Propose(&protocol.Value{Body: []byte("first")}, options.Vector), 0, 1, 2)
	step := s.deliverRequest(resumed, resumed.Propose(&protocol.Value{Body: []byte("second")}, options.Vector), 0, 1, 2)
	if step.Result == nil {
		step = s.deliverRequest(resumed, step, 0, 1, 2)
	}
	if step.Result == nil || string(step.Result.Value.Body) != "first" {
		t.Errorf("the resumed proposal ended with %+v, expected the first value", step.Result)
	}
}
