package main

import "tolvera.example/oncopool/internal/testbed/overlay"

type patch = overlay.Patch

// defect is one deliberately broken build.
type defect struct {
	name string
	// conditions make a rare situation frequent. A build with them alone must pass.
	conditions []patch
	// processConditions are those that the simulation does not need.
	processConditions []patch
	bug               []patch
	// faults are those of TestFaultSchedule. Without any, only the simulation runs.
	faults string
	// test is empty, or the only check of the defect: a test of package endtoend.
	test string
	// scenario, unless it is zero, replaces the random schedules.
	scenario scenario
	// promise is empty, or the one that the checker must report as violated.
	promise string
}

// scenario is a test without a real cluster.
type scenario struct{ packagePath, test string }

var defects = []defect{
	{
		name: "double-merge", faults: "kill-coordinator", promise: "counted_once",
		// The entry passes on both paths' copies of a reply.
		conditions: []patch{{
			"internal/coordinator/entry/inbox.go",
			"site.replyNumber != 0 && bytes.Equal(",
			"site.replyNumber < 0 && bytes.Equal(",
		}},
		bug: []patch{{
			"internal/method/gather/merge.go",
			"if site := &s.Sites[siteIndex]; replacesAll ||",
			`if site := &s.Sites[siteIndex]; site.State == evidence.Included && reply.State == evidence.Included {
				// A decoded copy has no cached encoding, so the sum is what the entry saves.
				site.Reply, _ = evidence.ParseReply(evidence.AppendReply(nil, &site.Reply), len(site.Packet.Responders))
				site.Packet.PatientCount += reply.Packet.PatientCount
				for therapy := range site.Packet.Responders {
					site.Packet.Responders[therapy] += reply.Packet.Responders[therapy]
					site.Packet.NonResponders[therapy] += reply.Packet.NonResponders[therapy]
				}
			} else if replacesAll ||`,
		}},
	},
	{
		name: "send-before-fsync", faults: "kill-all-sites,kill-all-sites", promise: "budget",
		// Records stay in memory for the length of a slow fsync, so a kill loses them as a power loss would.
		processConditions: []patch{{
			"internal/site/ledger/commit.go",
			"err = l.options.Journal.Append(records)",
			"time.Sleep(100 * time.Millisecond); err = l.options.Journal.Append(records)",
		}},
		bug: []patch{{
			"internal/site/ledger/ledger.go",
			"return false\n\t}\n\treturn true\n}\n\nfunc (l *Ledger) applyCharge(",
			"l.uncommitted[charge.ID] = nil; l.pendingCount--\n\t}\n\treturn true\n}\n\nfunc (l *Ledger) applyCharge(",
		}},
	},
	{
		name: "reply-before-save", faults: "kill-all-stores,kill-all-stores", promise: "saved",
		bug: []patch{{
			"internal/coordinator/entry/submit.go",
			"saved, err := write.Commit(ctx, proposed)",
			`ctx, cancel := context.WithTimeout(ctx, 20*time.Millisecond)
			defer cancel()
			saved, err := write.Commit(ctx, proposed)
			if err != nil { return record, nil }`,
		}},
	},
	{
		name: "vote-from-empty-disk", faults: "wipe-store-in-cold-start", promise: "saved",
		// The coordinators' rollback check and the suspension of access are off. Each would find the loss and refuse every request, which hides it from the checker.
		processConditions: []patch{{
			"internal/store/storeclient/rollback.go",
			"if g.err == nil {\n\t\tg.err = kv.ErrRolledBack",
			"if false {\n\t\tg.err = kv.ErrRolledBack",
		}, {
			"internal/store/storeclient/rollback.go", "else if version > g.restoreVersion {", "else if false {",
		}, {
			"internal/identity/auth/authenticator.go", "return ErrSuspended", "return nil",
		}},
		// A store node trusts its disk and skips recovery.
		bug: []patch{{
			"internal/store/collection/collection.go",
			"case counts[StateVoting] >= quorumSize:",
			"case len(sources)-counts[StateSilent] >= quorumSize:",
		}},
	},
	{
		name: "forgotten-block", faults: "restore-site", promise: "budget",
		// The only requester's share equals the site's limit, so its reservation would enforce that limit too.
		conditions: []patch{{"internal/testbed/simulation/site.go", "RequesterPoints: hospital.budgetLimit", "RequesterPoints: unlimitedBudget"}},
		// A starting site trusts its journal instead of forfeiting its reservation.
		bug: []patch{{
			"internal/site/ledger/reservation.go",
			"reserved := max(l.stored.Reserved, l.history.spent)",
			"reserved := l.history.spent",
		}},
	},
	{
		name: "outdated-catalog", promise: "coverage",
		// A query keeps the roster that it started with, although the store has a newer one.
		bug: []patch{{"internal/coordinator/entry/query.go", "q.confirmed == nil && !q.routes.areValidUnder(current)", "q.confirmed == nil && len(current.Sites) != len(q.routes.roster.Sites)"}},
	},
	{
		name: "ignored-shedding", promise: "closing",
		// The entry saves an answer that a shed site could change.
		bug: []patch{{"internal/coordinator/entry/wait_rule.go", "!decision.ShedCouldChangeResult", "true"}},
	},
	{
		name: "timeout-while-waiting-for-store", promise: "load",
		bug: []patch{{"internal/coordinator/relay/round.go", "case state.isDeferred:", "case false:"}},
	},
	{
		name: "stale-reference", scenario: scenario{simulationPackage, "TestStreamSchedules"}, promise: "disclosure",
		// A site refers to the slot's last reply, although its evidence or its budget has changed.
		bug: []patch{{"internal/site/follower.go", "digest == s.lastDigest", "s.lastDigest != (replyDigest{})"}},
	},
	{
		name: "slot-without-generation", scenario: scenario{simulationPackage, "TestStreamSchedules"},
		promise: "protocol",
		// A relay does not define a slot again after an eviction, so the site answers for the evicted profile.
		bug: []patch{{
			"internal/coordinator/relay/follower.go",
			"stream.generations[s.slot.index] != s.slot.generation", "stream.generations[s.slot.index] == 0",
		}},
	},
	{
		name: "release-for-another-query", promise: "disclosure",
		// The sites see, and log, one query for each profile.
		bug: []patch{{"internal/coordinator/entry/strata.go", "sha256.Sum256([]byte(q.ID))", "sha256.Sum256(q.Profile.AppendKey(nil))"}},
	},
	{
		name: "withheld-rare-holder", faults: "kill-coordinator", promise: "coverage",
		// The catalogs mislead the entry into thinking that no profile needs a small packet, so nearly every query asks again.
		conditions: []patch{{
			"internal/method/withholding/demand.go",
			"	var holders histogram\n",
			"if len(samples) > 0 { return Demand{IsCommon: true, Floor: 11, MaxTotalBound: evidence.MaxPatientCount} }\nvar holders histogram\n",
		}},
		// The entry keeps only the limit of 5%, which the verifier checks too.
		bug: []patch{{"internal/method/withholding/totals.go", "p.patientCount < RarePatientCount || p.holderCount < min(rareHolderCount, p.siteCount/4)", "false"}},
	},
	{
		name: "forged-packet", test: "TestSitesAttestAnswers", promise: "attested",
		// The packet is valid and keeps its release id, so the answer still follows from its packets.
		bug: replaceFirstPacket(`evidence.Reply{State: evidence.Included, Packet: evidence.Packet{
			EvidenceVersion: reply.Packet.EvidenceVersion, ReleaseID: reply.Packet.ReleaseID, PatientCount: reply.Packet.PatientCount,
			Responders: reply.Packet.NonResponders, NonResponders: reply.Packet.Responders,
		}}`),
	},
	{
		name: "hidden-packet", test: "TestSitesAttestAnswers", promise: "attested",
		bug: replaceFirstPacket("evidence.Reply{State: evidence.Abstained}"),
	},
}

// replaceFirstPacket makes the entry record the expression replacement in place of the first site's packet.
func replaceFirstPacket(replacement string) []patch {
	const signature = "func (g *Gather) setReply(site *evidence.SiteResult, reply *evidence.Reply) {"
	return []patch{{
		"internal/method/gather/merge.go", signature,
		signature + "\nif site == &g.inputs.Sites[0] && reply.State == evidence.Included { reply = &" + replacement + " }",
	}}
}
