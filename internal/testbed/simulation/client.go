package simulation

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"tolvera.example/oncopool/internal/coordinator/backend"
	"tolvera.example/oncopool/internal/identity/auth"
	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/store/kv"
)

const queryTimeout = 3 * time.Second

var errCoordinatorDown = errors.New("the coordinator is down")

// query is one query id, which clients may submit and read several times.
type query struct {
	backend.Query
	profileIndex int
	// registeredVersions holds each hospital's registeredVersion before the first submission.
	registeredVersions []uint8
	// answerJSON is the first answer that a client received, or nil.
	answerJSON []byte
}

// response is the result of one submission or read. endedAt is 0 until there is one.
type response struct {
	queryID         string
	record          *answer.Record
	err             error
	sentAt, endedAt time.Duration
}

func (c *cluster) newQuery(profileIndex int) *query {
	q := &query{profileIndex: profileIndex, Query: backend.Query{
		Definition: definitionSet.Active,
		ID:         fmt.Sprint("query-", len(c.queries)), Profile: profiles[profileIndex], Timeout: queryTimeout,
		Principal: auth.Principal{Subject: "clinician", Hospital: c.hospitals[0].name},
	}}
	for _, h := range c.hospitals {
		q.registeredVersions = append(q.registeredVersions, uint8(h.registeredVersion))
	}
	c.queries = append(c.queries, q)
	return q
}

func (c *cluster) submitQuery(node *coordinatorNode, q *query) *response {
	return c.sendRequest(node, q, "submit", func(t *task) (*answer.Record, error) { return node.current.submitQuery(t, q.Query) })
}

func (c *cluster) readAnswer(node *coordinatorNode, q *query) *response {
	wasReturned := q.answerJSON != nil
	return c.sendRequest(node, q, "read", func(t *task) (*answer.Record, error) {
		record, err := node.current.readAnswer(t, q.ID)
		if wasReturned && errors.Is(err, kv.ErrNotFound) {
			c.reportViolation("saved", "%s was answered, and %s finds no answer", q.ID, node.Name)
		}
		return record, err
	})
}

// sendRequest runs serve at a coordinator, which clients reach without delay, and checks the answer that it returns.
func (c *cluster) sendRequest(node *coordinatorNode, q *query, name string, serve func(*task) (*answer.Record, error)) *response {
	result := &response{queryID: q.ID, err: errCoordinatorDown, sentAt: c.now}
	if node.process == nil {
		result.endedAt = c.now
		return result
	}
	c.openCount++
	node.process.startTask(func(t *task) {
		if record, err := serve(t); !t.isDead {
			result.record, result.err = record, err
		}
		c.openCount--
		result.endedAt = c.now
		if c.log != nil {
			c.logf("%s %s (%s) at %s after %v: %s", name, q.ID, q.Profile.Key(), node.Name, c.now-result.sentAt, result)
		}
		if result.err == nil && !c.isUnchecked {
			c.checkAnswer(q, result.record)
		} else if result.err != nil && name == "submit" {
			c.counts["failed submission"]++
		}
	})
	return result
}

func (r *response) String() string {
	if r.err != nil {
		return r.err.Error()
	}
	text := fmt.Sprint(r.record.Decision.Status, r.record.Decision.Reasons, ", closed by ", r.record.ClosedBy)
	for _, site := range r.record.Inputs.Sites {
		if !site.IsHeard() {
			text += fmt.Sprintf(", %s %s with bound %d", site.Name, site.Reason, site.Bound)
		}
	}
	return text
}

// sendLoad submits new queries to random coordinators, as a Poisson process with rate queries a second. It
// leaves out those to the avoided coordinators, and returns after duration.
func (c *cluster) sendLoad(t *task, rate float64, duration time.Duration, avoided ...*coordinatorNode) (responses []*response) {
	for end := c.now + duration; ; {
		t.sleep(min(time.Duration(c.random.ExpFloat64()/rate*float64(time.Second)), end-c.now))
		if c.now >= end || t.isDead {
			return responses
		}
		if node := drawChoice(c.simulator, c.coordinators...); !slices.Contains(avoided, node) {
			responses = append(responses, c.submitQuery(node, c.newQuery(c.random.IntN(len(profiles)))))
		}
	}
}
