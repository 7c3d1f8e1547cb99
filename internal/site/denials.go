package site

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
)

// refuseDeniedRequests replies to the requests of denied requesters, and returns the others.
// The refusal is the same for every profile, so it discloses no match.
func (r *responder) refuseDeniedRequests(writer ReplyWriter, denied control.Denials, requests []wire.Request) []wire.Request {
	isDenied := func(request wire.Request) bool { return denied.Contains(string(request.Requester)) }
	if !slices.ContainsFunc(requests, isDenied) {
		return requests
	}
	tokenizer := evidence.NewTokenizer(*cmp.Or(r.catalogKey.Load(), new([]byte)))
	refusal := evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonRequesterLimit}
	var allowed []wire.Request
	for _, request := range requests {
		if !isDenied(request) {
			allowed = append(allowed, request)
			continue
		}
		r.recordRefusal(request.QueryHash)
		messages := make([][]byte, len(request.Parts))
		for index, part := range request.Parts {
			token := tokenizer.ComputeToken(part.ProfileKey)
			messages[index] = evidence.AppendReply(token[:], &refusal)
			r.metrics.countRequest(outcomeRefused)
		}
		r.writeReply(writer, request.ID, wire.JoinParts(messages))
	}
	return allowed
}

func (v *siteView) getDenied() control.Denials {
	if v.settings == nil {
		return nil
	}
	return v.settings.Denied
}
