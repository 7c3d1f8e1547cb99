// Package entry is the half of a coordinator that takes a query: it gathers every site's reply through the
// relays, decides, and saves the answer before returning it.
//
// [Machine] is the logic. It has no I/O, clock, randomness or goroutine, so the simulation runs it unchanged.
// [Entry] connects it to sockets, timers and the store, and passes every call through one executor.
//
// # States
//
// A [Query] is in one of these states:
//
//	queued   Admit has accepted it, and it waits for credit
//	open     Start has sent it; responses fill its inbox, and each Advance surveys the sites without a reply
//	frozen   its own goroutine decodes and decides; responses are deferred until the next Advance
//	closed   it has an answer to save, or an error; responses are dropped
//
// It alternates between open and frozen, and Finish ends it in any state. The failure detector keeps three further
// states across queries: siteState from the relays' reports, peerState from the store nodes', and entryState.
//
// # Invariants
//
// The simulation calls [Machine.CheckInvariants] after each event, which checks the first three.
//
//  1. A site's position in an inbox holds only that site's reply, and the counts follow the inbox. Repeated
//     responses and further relays therefore add no site.
//  2. A site's streams are those of reachable relays, and the entry has at most one connection to a relay.
//  3. Every queued, credited or open query is counted until its Finish, and there are at most maxRequestCount.
//  4. An answer is saved without a site that could change it only if that site is offline, or classifySite finds it
//     late. A fault or an overload of the entry or of a relay gives an error instead.
//  5. The machine changes no reply, bound or reason of a frozen query, so a decision sees one moment.
//  6. An answer is returned only after the store has saved it, and it is the one that the store keeps.
//
// # Reading order
//
//	submit.go                      one query from its admission to its save
//	query.go, strata.go, inbox.go  what it sends and receives
//	closing.go, wait_rule.go       when it ends; decision.go and withheld.go decide, and ask again
//	classify.go, lateness.go       whether a missing site is late
//	detector.go, site_state.go     the states across queries
//	router.go, reroute.go          which relays ask a site; path_policy.go and relay_delays.go adapt that
//	admission.go, availability.go  when a query is refused
//	entry.go, executor.go          the concurrency
package entry
