package proposer

import (
	"tolvera.example/oncopool/internal/store/kv"
	"tolvera.example/oncopool/internal/store/protocol"
)

// Step is what the caller of a Proposal does next. The zero Step means to keep waiting.
type Step struct {
	// Request is sent through Proposal.GetRequestFor to every node of its vector for which HasReport is false. The caller passes
	// each reply or failure to Receive, and calls Retry if neither a further request nor a result follows in time.
	Request *protocol.Request
	// ShouldBackOff asks for Retry after a random delay of a few round trips. Replies still count meanwhile.
	ShouldBackOff bool
	// IsAwaitingWriter extends that delay to the round trip of any other client, which may be much farther from the nodes.
	IsAwaitingWriter bool
	// Chosen is an entry that the nodes should learn, in their own time.
	Chosen *protocol.Entry
	// IsIdle is set when a write has finished its first round trip and waits for Propose.
	IsIdle bool
	// Result ends the proposal.
	Result *Result
}

// Result is the outcome of a Proposal.
type Result struct {
	// Value is the chosen value of a write-once key, or nil if there is none.
	Value     *protocol.Value
	Register  kv.Register
	IsSwapped bool
	Err       error
}
