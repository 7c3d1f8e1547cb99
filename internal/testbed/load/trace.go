package load

import "tolvera.example/oncopool/internal/platform/querytrace"

// writeTrace writes the calls of the timed phase to a new file of the trace, if that is on.
func (r *Run) writeTrace() error {
	trace, err := querytrace.Open("load")
	if trace == nil {
		return err
	}
	for _, query := range r.Queries {
		trace.Write(querytrace.Record{Key: querytrace.ComputeKey(query.Operation.QueryID), Call: &querytrace.Call{
			Lag: query.Operation.Start - query.Scheduled, Latency: query.getLatency(), HasFailed: query.Operation.Err != nil,
		}})
	}
	return trace.Close()
}
