package proposer

import (
	"errors"
	"testing"

	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// The simulation in package acceptor checks safety. These tests count round trips.

var (
	testOptions = Options{ID: 5, Vector: protocol.Vector{1, 1, 1, 1, 1, 0}}
	testValue   = &protocol.Value{Body: []byte("value")}
	otherBallot = protocol.Ballot{Epoch: 5, Round: 1, ProposerID: 9}
)

// deliver passes replies from the nodes in order, and returns the last step.
func deliver(p *Proposal, request *protocol.Request, replies ...protocol.Reply) (step Step) {
	for index := range replies {
		step = p.Receive(request, index, &replies[index])
	}
	return step
}

func deliverToQuorum(p *Proposal, request *protocol.Request, reply protocol.Reply) Step {
	return deliver(p, request, reply, reply, reply)
}

func expectRequest(t *testing.T, step Step, operation protocol.Operation) *protocol.Request {
	t.Helper()
	if step.Request == nil || step.Request.Operation != operation {
		t.Fatalf("got step %+v with request %+v, expected operation %d", step, step.Request, operation)
	}
	return step.Request
}

func TestCommitTakesOneRoundTrip(t *testing.T) {
	p, granted := NewWrite("id", testOptions), protocol.Reply{Status: protocol.StatusOK}
	if step := deliverToQuorum(p, expectRequest(t, p.Start(), protocol.OperationPrepare), granted); !step.IsIdle {
		t.Fatalf("got step %+v after the promises", step)
	}
	step := deliverToQuorum(p, expectRequest(t, p.Propose(testValue, testOptions.Vector), protocol.OperationAccept), granted)
	if step.Result == nil || step.Result.Value != testValue || step.Chosen == nil {
		t.Errorf("got step %+v after the votes", step)
	}
}

func TestReadOfChosenValueNeedsOneNode(t *testing.T) {
	p := NewRead("vid", testOptions)
	step := deliver(p, p.Start().Request, protocol.Reply{Status: protocol.StatusOK, Header: protocol.Header{Ballot: otherBallot, IsChosen: true}, Value: testValue})
	if step.Result == nil || step.Result.Value != testValue {
		t.Errorf("got step %+v", step)
	}
}

func TestReadCountsVotesButNotCopies(t *testing.T) {
	reply := protocol.Reply{Status: protocol.StatusOK, Header: protocol.Header{Ballot: otherBallot, IsVote: true}, Value: testValue}
	p := NewRead("vid", testOptions)
	if step := deliverToQuorum(p, p.Start().Request, reply); step.Result == nil {
		t.Errorf("got step %+v after three votes", step)
	}
	reply.Header.IsVote = false
	p = NewRead("vid", testOptions)
	step := deliverToQuorum(p, p.Start().Request, reply)
	request := expectRequest(t, step, protocol.OperationAccept)
	if step.Result != nil || request.Ballot != otherBallot || string(request.Value.Body) != "value" {
		t.Fatalf("got step %+v with request %+v after three copies, expected the accept of their value at %+v", step, request, otherBallot)
	}
	// A copy may contradict a promise, and then it takes a new ballot.
	rejection := protocol.Reply{Status: protocol.StatusRejected, Header: reply.Header, Promised: protocol.Ballot{Epoch: 5, Round: 1, ProposerID: 10}}
	vote := protocol.Reply{Status: protocol.StatusOK, Header: protocol.Header{Ballot: otherBallot, IsVote: true}}
	prepare := expectRequest(t, deliver(p, request, vote, vote, rejection), protocol.OperationPrepare)
	request = expectRequest(t, deliverToQuorum(p, prepare, reply), protocol.OperationAccept)
	if request.Ballot != prepare.Ballot || string(request.Value.Body) != "value" {
		t.Errorf("got request %+v, expected the accept of the copies' value at %+v", request, prepare.Ballot)
	}
}

// A register's accept is not repeated, so its read lets a live writer finish before it prepares.
func TestRegisterReadBacksOffTwiceOnCopies(t *testing.T) {
	reply := protocol.Reply{Status: protocol.StatusOK, Header: protocol.Header{Ballot: otherBallot}, Value: registerState{Register: kv.Register{Version: 1}}.encode()}
	p := NewRead("rid", testOptions)
	step := p.Start()
	for range 2 {
		step = deliverToQuorum(p, expectRequest(t, step, protocol.OperationRead), reply)
		if !step.ShouldBackOff {
			t.Fatalf("got step %+v after three copies", step)
		}
		step = p.Retry()
	}
	expectRequest(t, deliverToQuorum(p, expectRequest(t, step, protocol.OperationPrepare), reply), protocol.OperationAccept)
}

func TestRetryKeepsRepliesOfTheSameRequest(t *testing.T) {
	p, granted, refused := NewWrite("id", testOptions), protocol.Reply{Status: protocol.StatusOK}, protocol.Reply{Status: protocol.StatusUnavailable}
	deliverToQuorum(p, p.Start().Request, granted)
	accept := expectRequest(t, p.Propose(testValue, testOptions.Vector), protocol.OperationAccept)
	if step := deliver(p, accept, granted, granted, refused, refused, refused); !step.ShouldBackOff {
		t.Fatalf("got step %+v after three refusals", step)
	}
	if step := p.Retry(); step.Request != accept || !p.HasReport(1) || p.HasReport(2) {
		t.Fatalf("got step %+v, expected the same accept for the nodes that refused it", step)
	}
	// A node's second vote does not count, and its refusal of one call does not hide its reply to another.
	if step := deliver(p, accept, granted, granted, refused); step != (Step{}) {
		t.Fatalf("got step %+v after the votes of two nodes", step)
	}
	if step := p.Receive(accept, 2, &granted); step.Result == nil || step.Result.Value != testValue {
		t.Errorf("got step %+v after the third vote", step)
	}
}

func TestReadDoesNotRepeatAcceptOfEarlierEpoch(t *testing.T) {
	p, header := NewRead("vid", testOptions), protocol.Header{Ballot: protocol.Ballot{Epoch: 4, Round: 1, ProposerID: 9}}
	expectRequest(t, deliverToQuorum(p, p.Start().Request, protocol.Reply{Status: protocol.StatusOK, Header: header, Value: testValue}), protocol.OperationPrepare)
}

func TestWriteOutbidsPromiseAboveAbandonedValue(t *testing.T) {
	p, header := NewWrite("id", testOptions), protocol.Header{Ballot: protocol.Ballot{Epoch: 5, ProposerID: 7}}
	reply := protocol.Reply{Status: protocol.StatusRejected, Promised: protocol.Ballot{Epoch: 5, ProposerID: 9}, Header: header, Value: testValue}
	request := expectRequest(t, deliverToQuorum(p, p.Start().Request, reply), protocol.OperationPrepare)
	if !reply.Promised.IsBelow(request.Ballot) {
		t.Fatalf("got ballot %+v, expected one above %+v", request.Ballot, reply.Promised)
	}
	reply.Status = protocol.StatusOK
	if step := deliverToQuorum(p, expectRequest(t, deliverToQuorum(p, request, reply), protocol.OperationAccept), reply); step.Result == nil || step.Result.Value != testValue {
		t.Errorf("got step %+v after the votes", step)
	}
}

func TestReadAsksHolderWhenSourceLacksValue(t *testing.T) {
	p, holder := NewRead("vid", testOptions), protocol.Reply{Status: protocol.StatusOK, Header: protocol.Header{Ballot: otherBallot, IsChosen: true}}
	request := expectRequest(t, deliver(p, p.Start().Request, protocol.Reply{Status: protocol.StatusOK}, holder, holder), protocol.OperationRead)
	for index := range 5 {
		if isRequested := p.GetRequestFor(request, index).IsValueRequested; isRequested != (index == 1) {
			t.Errorf("the value is requested from node %d: %t", index, isRequested)
		}
	}
}

// swapOutcomes lists the states that a swap from version 0 can find chosen after its accept.
var swapOutcomes = []struct {
	name              string
	state             registerState
	expectedIsSwapped bool
	expectedErr       error
}{
	{"completed by another proposer", registerState{kv.Register{Version: 2}, []uint64{testOptions.ID, 9}}, true, nil},
	{"lost to another proposer", registerState{kv.Register{Version: 2}, []uint64{8, 9}}, false, nil},
	{"too long ago", registerState{kv.Register{Version: 3}, []uint64{8, 9}}, false, ErrOutcomeUnknown},
}

func TestSwapFindsItsOutcomeAfterRetry(t *testing.T) {
	for _, test := range swapOutcomes {
		p := NewSwap("register", 0, []byte("data"), testOptions)
		accept := expectRequest(t, deliverToQuorum(p, p.Start().Request, protocol.Reply{Status: protocol.StatusOK}), protocol.OperationAccept)
		chosen := protocol.Reply{Status: protocol.StatusRejected, Header: protocol.Header{Ballot: otherBallot, IsChosen: true}, Value: test.state.encode()}
		if step := deliverToQuorum(p, accept, chosen); !step.ShouldBackOff {
			t.Fatalf("%s: got step %+v after three rejections", test.name, step)
		}
		result := deliverToQuorum(p, expectRequest(t, p.Retry(), protocol.OperationPrepare), chosen).Result
		if result == nil || result.IsSwapped != test.expectedIsSwapped || !errors.Is(result.Err, test.expectedErr) {
			t.Errorf("%s: got %+v", test.name, result)
		}
	}
}

// An accept without any reply may still have been chosen, so the swap must look for its own ID.
func TestSwapFindsItsOutcomeAfterUnansweredAccept(t *testing.T) {
	for _, test := range swapOutcomes {
		chosen := protocol.Reply{Status: protocol.StatusRejected, Header: protocol.Header{Ballot: otherBallot, IsChosen: true}, Value: test.state.encode()}
		for ending, endAccept := range map[string]func(p *Proposal, accept *protocol.Request) Step{
			"rejections": func(p *Proposal, accept *protocol.Request) Step {
				deliverToQuorum(p, accept, chosen)
				return p.Retry()
			},
			"a newer vector": func(p *Proposal, accept *protocol.Request) Step {
				return deliver(p, accept, protocol.Reply{Status: protocol.StatusStaleVector, Vector: protocol.Vector{2, 1, 1, 1, 1, 0}})
			},
		} {
			p := NewSwap("register", 0, []byte("data"), testOptions)
			expectRequest(t, deliverToQuorum(p, p.Start().Request, protocol.Reply{Status: protocol.StatusOK}), protocol.OperationAccept)
			repeatedAccept := expectRequest(t, p.Retry(), protocol.OperationAccept)
			result := deliverToQuorum(p, expectRequest(t, endAccept(p, repeatedAccept), protocol.OperationPrepare), chosen).Result
			if result == nil || result.IsSwapped != test.expectedIsSwapped || !errors.Is(result.Err, test.expectedErr) {
				t.Errorf("%s, after a timeout and %s: got %+v", test.name, ending, result)
			}
		}
	}
}
