package proposer

import "tolvera.example/oncopool/internal/store/protocol"

// tally summarizes the replies to one request.
type tally struct {
	okCount int
	// failureCount includes deniedCount.
	failureCount, deniedCount int
	// reportCount counts the replies that report a header, and emptyCount those with no record above the highest fence.
	reportCount int
	emptyCount  int
	// highest is the highest reported ballot, and value its value if a reply carried it. A fence has none.
	highest protocol.Ballot
	value   *protocol.Value
	// isChosen is set if the replies prove that highest is chosen.
	isChosen bool
	// promisedValue is the value of the highest ballot among the replies with StatusOK.
	promisedValue *protocol.Value
}

// countReplies takes one reply for each node, which is nil while the node is silent.
func countReplies(replies []*protocol.Reply) tally {
	var result tally
	var highestPromised, highestFence protocol.Ballot
	for _, reply := range replies {
		if reply == nil {
			continue
		}
		if reply.Status == protocol.StatusDenied {
			result.deniedCount++
		}
		if !isReport(reply) {
			result.failureCount++
			continue
		}
		ballot := reply.Header.Ballot
		result.reportCount++
		if ballot.IsFence() && highestFence.IsBelow(ballot) {
			highestFence = ballot
		}
		if result.highest.IsBelow(ballot) {
			result.highest = ballot
		}
		if reply.Status == protocol.StatusOK {
			result.okCount++
			if highestPromised.IsBelow(ballot) {
				highestPromised, result.promisedValue = ballot, reply.Value
			}
		}
	}
	if highestPromised.IsFence() {
		result.promisedValue = nil
	}
	voteCount := 0
	for _, reply := range replies {
		if reply == nil || !isReport(reply) {
			continue
		}
		if !highestFence.IsBelow(reply.Header.Ballot) {
			result.emptyCount++
			continue
		}
		if reply.Header.Ballot != result.highest {
			continue
		}
		if reply.Header.IsVote {
			voteCount++
		}
		if reply.Value != nil {
			result.value = reply.Value
		}
		result.isChosen = result.isChosen || reply.Header.IsChosen || voteCount >= protocol.GetQuorumSize(len(replies))
	}
	return result
}

func isReport(reply *protocol.Reply) bool {
	return reply.Status == protocol.StatusOK || reply.Status == protocol.StatusRejected
}
