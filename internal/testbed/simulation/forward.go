package simulation

import (
	"encoding/binary"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/coordinator/mesh"
	"tolvera.example/oncopool/internal/method/answer"
)

const (
	// forwardedRequestBytes is the usual size of a forwarded request, and answerCompression the ratio of an answer to its forwarded form.
	forwardedRequestBytes, answerCompression = 400, 5
	// responseAllowance is the time that a response has to return from the entry.
	responseAllowance = 50 * time.Millisecond
)

// forwardedCall is the query of a forwarded request, or the result of its response.
type forwardedCall struct {
	query  backend.Query
	record *answer.Record
	err    error
}

// encodeCall returns a payload of byteCount bytes or more that stands for call.
func (c *cluster) encodeCall(call forwardedCall, byteCount int) []byte {
	c.forwardedCalls = append(c.forwardedCalls, call)
	return append(binary.BigEndian.AppendUint32(nil, uint32(len(c.forwardedCalls)-1)), make([]byte, byteCount)...)
}

func (c *cluster) decodeCall(payload []byte) forwardedCall {
	return c.forwardedCalls[binary.BigEndian.Uint32(payload)]
}

// submitQuery models the API, which passes a query to an entry if the mesh says so.
func (c *coordinatorProcess) submitQuery(t *task, submitted backend.Query) (*answer.Record, error) {
	if !c.mesh.ShouldForward() {
		return c.answerQuery(t, submitted)
	}
	c.cluster.counts["forwarded submission"]++
	result, done := forwardedCall{err: errTimeout}, &signal{}
	request := mesh.Request{
		Payload: c.cluster.encodeCall(forwardedCall{query: submitted}, forwardedRequestBytes), Affinity: submitted.ID, Timeout: submitted.Timeout + responseAllowance,
	}
	c.mesh.Forward(request, func(response mesh.Response, err error) {
		result.err = err
		if err == nil {
			result = c.cluster.decodeCall(response.Payload)
		}
		done.set()
	})
	t.awaitSignal(done, never)
	return result.record, result.err
}

// serveRequest is mesh.Options.ServeRequest. It ignores a cancellation, which only saves work.
func (c *coordinatorProcess) serveRequest(payload []byte, startedAt time.Duration, respond func(mesh.Response)) (cancel func()) {
	submitted := c.cluster.decodeCall(payload).query
	c.startTask(func(t *task) {
		result, byteCount := forwardedCall{err: errTimeout}, 0
		submitted.Timeout -= c.getTime() - startedAt
		if submitted.Timeout > 0 {
			result.record, result.err = c.answerQuery(t, submitted)
		}
		if t.isDead {
			return
		}
		if result.err == nil {
			byteCount = len(result.record.AnswerJSON()) / answerCompression
		}
		respond(mesh.Response{Payload: c.cluster.encodeCall(result, byteCount), IsRetryable: result.err != nil})
	})
	return func() {}
}
