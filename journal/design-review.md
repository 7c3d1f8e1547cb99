# Design review

**Problem.** The packages were written in parallel, so logic could stand twice and the removed Raft store could have left parts behind.
A model that had not written the code reviewed it. It ran `deadcode` with and without tests, listed exported names without an outside
caller, searched for repeated runs of lines and for functions with the same job, and compared the names in comments and docs with the code.
It read `cmd/oncopool` and the changed checker closely, and the other packages only where a search pointed.

## The roster check had become weaker

The history checker used to expect every site with a case file in every answer. To let a site join during `load`, it began to excuse
the sites in which the rosters before and after the run differ. That was less strict in two ways, and the new check had a gap of its own.

| gap | fix | test |
|---|---|---|
| Both rosters came from the system under test. A site that a bug dropped for the rest of a run passed as one that had left. | Only the sites in `load --changing` are excused. Without the flag the check is the earlier one. | `TestOnlyExpectedSitesMayChange` |
| Unknown sites were found by counting the listed ones, which works only if none is omitted. | Each listed name must be enrolled. | `TestCheckFindsEachKindOfViolation` |
| A query was dated from the first call on its id, which could be an earlier read. | It is dated from its first submission. | `TestRosterChangeTakesEffectAtOneInstant` |

Fault runs never declared a change, so their results stand. A declared site's change is still not tied to the time of the operator's command.

## Changes without effect on behaviour

| finding | change |
|---|---|
| a package of blank imports that kept bbolt in `go.mod`; a parameter that chose between the two stores | removed |
| `cmd/oncopool` held the store's process, fault injection, the owner check and the query trace | `store.Run`, `fault.Inject`, `node.CheckOwner`, `synth.WriteQueryTrace` |
| four readers of versioned JSON, and two streamed atomic writes | `durable.ReadJSON`, `durable.WriteStream` |
| two jittered backoffs | `transport.Backoff` |
| two or more copies each: fault injection, the list of store peers, loading a CA file, locating a TOML error, appending a count, comparing values | one function each |
| copies of four test utilities in most test packages | `internal/testbed/require`; every timeout is unchanged |
| seven files with two jobs | split |
| one function that only tests called, and seven exported names without an outside caller | removed, or unexported |
| "ruling", "pay", "judge", "cure", and "rival" for a ballot | technical terms |
| the package table lacked ten packages, and the testing page named the wrong CI commands | corrected |

`deadcode -test` found no unreachable function but an example and a method that only `benchmarks/alternatives` calls. The five pure
packages read no clock, and no import path leads from the coordinator or the store to `site`, not even an indirect one.

## Left as it is

- The checker has its own document types, limits and matcher, and `tools/promisecheck` shares no code at all, so that a change in the product fails them.
- The client's and the store client's retry delays follow other rules than `transport.Backoff`: immediate retries, and multiples of the round trip.
- The coordinator and CDS Hooks share ten lines of HTTP shutdown, but differ at the timeout. A package for them would be longer.
- The store's backup syncs through Pebble's file system interface, so that its tests can lose writes. It cannot use `durable`.
- "Rival" stays in the method, because `min_rival_count` is in every saved answer.
- `internal/site` has about 2,750 lines, where 2,500 was the aim. Its offline commands share the version store with the process.
- There are about 40,000 lines outside test files and 17,000 in them. `relay` and `storeclient` are tested only through the coordinator and the store.
- Two product packages import the testbed: `coordinator` for the release trace, which needs `--allow-faults`, and `status` for the cluster manifest.

## The store's changed fault tests

A model that had not written the changes compared both tests with their earlier versions.

| test | verdict | change |
|---|---|---|
| `TestReadCountsVotesButNotCopies` | As strict on its subject: it fails if a copy counts as a vote. But it had been the only unit test of the two backoffs, which the read of a register still takes. | `TestRegisterReadBacksOffTwiceOnCopies` has the earlier assertions. The test also checks each accept's ballot and value, and that two votes are no result. |
| the broken build `vote-from-empty-disk` | Weaker. The patch that disables the rollback check was part of the bug, so the control did not show which of the two patches caused the violation. | That patch is a condition now. The control passes with it, and the bug causes 13 violations of "saved". |

`TestSwapFindsItsOutcomeAfterRetry` retried an accept that had no replies, which now repeats that accept. It rejects the accept first, and expects the same outcomes.

The same review found a set of nodes defined twice (now `protocol.NodeSet`) and two names for the header prefix. It split four files with several jobs:
the client's writes and chosen marks, the two sides of the catch-up, the storage interface, and the proposer's reads. `deadcode -test` found nothing in the store.
