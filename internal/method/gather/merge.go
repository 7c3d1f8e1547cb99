package gather

import (
	"bytes"
	"slices"

	"tolvera.example/oncopool/internal/method/answer"
	"tolvera.example/oncopool/internal/method/evidence"
)

// hasReplied reports whether the state of site comes from the site itself.
func hasReplied(site *evidence.SiteResult) bool {
	return site.State != evidence.Missing || site.Reason.IsMissingReplyReason() || site.Reason == evidence.ReasonInvalidReply
}

// SetMissing sets why a site has not replied: it is late, and so pending, or offline or shed.
// It has no effect once the site has answered its last request.
func (g *Gather) SetMissing(siteIndex int, reason evidence.Reason) {
	for index := range g.strata {
		s := &g.strata[index]
		if site := &s.Sites[siteIndex]; slices.Contains(s.repeatedIndexes, siteIndex) {
			g.setRequestState(site, reason)
		} else if !hasReplied(site) && site.Reason != reason {
			g.setReply(site, &evidence.Reply{Reason: reason})
		}
	}
}

// Merge adds a site's valid reply, which has a part for each stratum.
// The packets of the result do not depend on the order of merges or on duplicates.
func (g *Gather) Merge(siteIndex int, parts ...*evidence.Reply) {
	isPacket := func(part *evidence.Reply) bool { return part.State == evidence.Included }
	// Between two replies with packets the choice is made once, so that no answer mixes two views of a site's evidence.
	isContested := g.hasPacket(siteIndex) && slices.ContainsFunc(parts, isPacket)
	replacesAll := isContested && g.isPreferredWhole(siteIndex, parts)
	for index, reply := range parts {
		s := &g.strata[index]
		g.mergeFurtherReply(s, siteIndex, reply)
		reply = s.restoreWithheld(siteIndex, reply)
		isDropped := isContested && isPacket(reply)
		if site := &s.Sites[siteIndex]; replacesAll || !isDropped && (!hasReplied(site) || isPreferred(reply, &site.Reply)) {
			g.setReply(site, reply)
		}
	}
}

// MergeInvalid records a reply that failed validation. The site is missing unless it also sends a valid one.
func (g *Gather) MergeInvalid(siteIndex int) {
	g.Merge(siteIndex, slices.Repeat([]*evidence.Reply{{Reason: evidence.ReasonInvalidReply}}, len(g.strata))...)
}

func (g *Gather) hasPacket(siteIndex int) bool {
	for index := range g.strata {
		if g.strata[index].Sites[siteIndex].State == evidence.Included {
			return true
		}
	}
	return false
}

// isPreferredWhole reports whether parts has a packet that a further request has asked for,
// or else is preferred in the first stratum in which it differs from the site's present reply.
func (g *Gather) isPreferredWhole(siteIndex int, parts []*evidence.Reply) bool {
	for index, part := range parts {
		if part.State == evidence.Included && !hasReplied(&g.strata[index].Sites[siteIndex]) {
			return true
		}
	}
	for index, part := range parts {
		present := &g.strata[index].Sites[siteIndex].Reply
		if isBetter := isPreferred(part, present); isBetter || isPreferred(present, part) {
			return isBetter
		}
	}
	return false
}

func (g *Gather) setReply(site *evidence.SiteResult, reply *evidence.Reply) {
	if site.State == evidence.Included {
		g.fits = answer.FitCache{Rules: g.fits.Rules}
	}
	copyReply(&site.Reply, reply)
	site.CanReply = reply.Reason == evidence.ReasonLate
	g.decision = nil
}

// copyReply touches the large packet only if either reply has one.
func copyReply(target, source *evidence.Reply) {
	if target.State == evidence.Included || source.State == evidence.Included {
		target.Packet = source.Packet
	}
	target.State, target.Reason, target.Retry, target.WithheldBound = source.State, source.Reason, source.Retry, source.WithheldBound
}

// isPreferred is a total order of one site's replies: a packet, a withheld one, another abstention, a refusal and then a
// failure; among packets a whole one, and then the newer evidence version; and otherwise the order of their encodings.
func isPreferred(a, b *evidence.Reply) bool {
	if a.State != b.State {
		return b.State == evidence.Missing || a.State != evidence.Missing && a.State < b.State
	}
	if a.IsWithheld() != b.IsWithheld() {
		return a.IsWithheld()
	}
	if a.IsPartial() != b.IsPartial() {
		return b.IsPartial()
	}
	if a.Packet.EvidenceVersion != b.Packet.EvidenceVersion {
		return a.Packet.EvidenceVersion > b.Packet.EvidenceVersion
	}
	return bytes.Compare(evidence.AppendReply(nil, a), evidence.AppendReply(nil, b)) < 0
}
