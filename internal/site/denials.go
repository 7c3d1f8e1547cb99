package site

import (
	"cmp"
	"slices"

	"tolvera.example/oncopool/internal/method/evidence"
	"tolvera.example/oncopool/internal/platform/wire"
	"tolvera.example/oncopool/internal/site/control"
)

// refuseDeniedRequests replies to the requests of denied requesters, and returns the others in the array of requests.
// The refusal is the same for every profile, so it discloses no match.
func (r *responder) refuseDeniedRequests(writer ReplyWriter, denied control.Denials, requests []wire.Request) []wire.Request {
	return slices.DeleteFunc(requests, func(request wire.Request) bool {
		if !denied.Contains(string(request.Requester)) {
			return false
		}
		r.recordRefusal(request.QueryHash)
		token := evidence.NewTokenizer(*cmp.Or(r.catalogKey.Load(), new([]byte))).ComputeToken(request.ProfileKey)
		refusal := evidence.Reply{State: evidence.Refused, Reason: evidence.ReasonRequesterLimit}
		r.sendReply(writer, request.ID, evidence.AppendReply(token[:], &refusal), outcomeRefused)
		return true
	})
}

func (v *siteView) getDenied() control.Denials {
	if v.settings == nil {
		return nil
	}
	return v.settings.Denied
}
