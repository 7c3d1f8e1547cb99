# Journal

Each file records one design decision: the problem, every option with its numbers, and the wrong guesses. Its figures are those of its time; the [manual](../README.md#documentation) has the current ones.
A decision is *current* if the code still follows it, although a later entry may refine it. [bugs/](bugs) has the history of each fixed bug.

## Method

| decision | status |
|---|---|
| [Network version 6 and method 6](version-6-design.md) | current |
| [The strata of a consultation, and the indications of regimens](strata-and-indications.md) | current |
| [Therapies of a single stratum](single-stratum-therapies.md) | current |
| [The decision of method 6](method-6-decision.md) | current |
| [Freezing methods 1 to 5](frozen-methods.md) | current |
| [The record and the gather of a consultation](consultation-record.md) | current |
| [Method version 4: composition and generic rules](method-version-4.md) | current |
| [One posterior for the rates and the leading set](posterior.md) | current |
| [Comparisons only through shared strata](shared-strata.md) | current |
| [Therapies that only some of the patients could receive](confined-therapies.md) | current |
| [Leaders of one stage or line](stratum-bound-leaders.md) | current |
| [One analysis of missing sites](missing-sites.md) | current |
| [One account of unsent evidence](unsent-evidence.md) | current |
| [Coverage as a bound](coverage-bound.md) | current |
| [Clinical rules as data](clinical-rules.md) | current |
| [Histories that leave a failure open, and rows that mix drugs](uncertain-history.md) | current |
| [Unstated results and broadening](unstated-results.md) | current |
| [Regimens as rows](regimens.md) | current |
| [A board trial of regimens](regimen-board-trial.md) | current |
| [Duplicate sites](duplicate-sites.md) | current |
| [Checking method version 4 with a second implementation](verifier-version-4.md) | current |
| [Checking method version 5 with a second implementation](verifier-version-5.md) | current |
| [Checking method version 6 with a second implementation](verifier-version-6.md) | current |
| [Pooling, and what to do about confounding](pooling.md) | superseded by [posterior](posterior.md) |
| [Method version 2](method-version-2.md) | superseded by [method-version-4](method-version-4.md) |
| [Method version 2 against the alternatives](method-comparisons.md) | superseded by [posterior](posterior.md) |
| [A stricter requirement for a leader](stricter-leader.md) | superseded by [posterior](posterior.md) |

## Privacy

| decision | status |
|---|---|
| [Life tables in packets](life-tables.md) | current |
| [The differencing guard](differencing-guard.md) | current |
| [The guard compares persons](guard-by-person.md) | current |
| [What the guard loses over five years](guard-erosion.md) | current |
| [What runs during an import's hold](import-hold.md) | current |
| [The size of a site's evidence directory](archived-versions.md) | current |
| [The speed of the guard and of the catalog](guard-speed.md) | current |
| [The memory of the guard](guard-memory.md) | current |
| [The sections of a packet, under the guard and the budget](packet-sections.md) | current |
| [Regimens, `after` and `ecog` at a site](refined-profiles.md) | current |
| [Exact counts or noise](noise.md) | current |
| [What pooled answers reveal](pooled-inference.md) | current |
| [An offset that follows the evidence, and noise in the selection](offset-by-evidence.md) | current |
| [Offsets in the leading set and the status](offset-in-the-selection.md) | current |
| [A limit of the profiles that a missing site holds](profile-limit-for-missing-sites.md) | current |
| [Budget ledger](budget-ledger.md) | current |
| [Which packets a query needs](withheld-packets.md) | current |
| [A site near its limit](near-limit.md) | current |
| [Requester limits](requester-limits.md) | current |
| [A standby lease for each requester](standby-leases.md) | current |
| [Bounding every requester's total in the store](requester-totals.md) | current |
| [Audit log](audit-log.md) | current |
| [Sites attest on request](attestation.md) | current |
| [The offset in small networks, and what the leading set discloses](offset-in-small-networks.md) | superseded by [offset-by-evidence](offset-by-evidence.md) |

## Input

| decision | status |
|---|---|
| [Leads in the readers, and what became of each](reader-leads.md) | current |
| [OMOP: records instead of a case file](omop-records.md) | current |
| [Tables of treatments beside tables of patients](joined-tables.md) | current |
| [Incomplete follow-up](incomplete-follow-up.md) | current |
| [Every coded record is read, harmless or a review item](account-of-codes.md) | current |
| [Unresolved terms go to a review file](review-file.md) | current |
| [Reading hospitals' exports](import.md) | current |
| [Detecting what a new definition would read differently](export-readings.md) | current |
| [Courses from drugs and dates](course-derivation.md) | current |
| [Attributing FHIR facts to a patient, cancer and drug](fhir-attribution.md) | current |
| [FHIR: a lexicon of known words in place of lists of harmful ones](fhir-lexicon.md) | current |
| [Refresh plausibility](refresh-plausibility.md) | current |
| [ICD codes and OMOP databases](icd-and-omop.md) | current |
| [A site in Kubernetes](kubernetes.md) | current |
| [Refreshing without an operator](unattended-refresh.md) | current |
| [The hospital declares what became of a vanished id](declared-patient-identity.md) | current |
| [One grammar for findings](findings-grammar.md) | current |
| [Profile normalization](profile-normalization.md) | current |
| [Report notation and the demo's patients](report-notation.md) | current |
| [Qualifiers: accounting for every word](qualifiers.md) | current |

## Interfaces

| decision | status |
|---|---|
| [An answer that reads at a glance](answer-at-a-glance.md) | current |
| [The web page](web-page.md) | current |
| [A tumor board's list](tumor-board.md) | current |
| [Parsing in the client](client-side-parsing.md) | current |
| [Column roles](column-roles.md) | current |
| [When the CDS Hooks service asks the network](cds-hooks.md) | current |
| [Client failover](client-failover.md) | current |
| [Follow-ups without mutable state](follow-ups.md) | current |

## Query path

| decision | status |
|---|---|
| [A site's stream: parts, batches and slots](site-streams.md) | current |
| [Five entries at 400 sites](small-entry-tier.md) | current |
| [Classifying a missing site](site-classification.md) | current |
| [One owner of the entry's state](entry-executor.md) | current |
| [The query path: close on time, two paths, credits](query-path.md) | current |
| [Where the time goes](where-the-time-goes.md) | current |
| [The backlog of a site](site-backlog.md) | current |
| [Stragglers and the first half second](stragglers.md) | current |
| [One path while nothing is lost](adaptive-paths.md) | current |
| [The cost of a query: wake-ups, cold memory and fsyncs](batching.md) | current |
| [Rounds, timeouts and bounds: the last 100 ms](round-slack.md) | current |
| [What a saturated coordinator spends](saturated-coordinators.md) | current |
| [Responses for each gather](relay-responses.md) | current |
| [Standby stream to the backup region](standby-stream.md) | current |
| [Forwarders: a linear number of connections](forwarding.md) | superseded by [entry-tier](entry-tier.md) |
| [An entry tier](entry-tier.md) | current |
| [2,000 sites on separate machines](growth-on-separate-machines.md) | current |
| [The field layout at network version 4](field-layout.md) | current |
| [The field layout at network version 5](field-layout-version-5.md) | current |
| [Measurements that only earlier builds have](earlier-measurements.md) | not repeated |
| [One failure detector](failure-detector.md) | current |
| [Why queries wait while a region is down](outage-waits.md) | current |
| [A running site that the store keeps from attaching](slow-attach.md) | current |
| [A third of the sites restart together](mass-restart.md) | current |
| [What the slowest queries and consultations wait for](narrow-profiles.md) | current |
| [Why over 1% of the consultations wait until the deadline](consultation-waits.md) | current |
| [Rounds of a large network](large-rounds.md) | current |
| [One round interval, and routes around slow machines](common-rounds.md) | current |
| [Moving catalogs between sites, the store and coordinators](catalog-loading.md) | current |
| [Credit for sites, the entry's window, and what counts as a timeout](load-control.md) | current |
| [A backlog that fed itself](saturation.md) | current |
| [Refusing early](early-refusal.md) | current |
| [The collapse of a cold overload](cold-overload.md) | current |
| [An overload that its clients sustain](sustained-overload.md) | current |
| [Unary gRPC and NATS request-many as the transport](transport-alternatives.md) | current |
| [When a gather closes](closing-rule.md) | superseded by [missing-sites](missing-sites.md) |
| [Overload, and when a gather is fair](overload.md) | superseded by [load-control](load-control.md) |
| [The second path: both relays, or two connections to one](second-connection.md) | superseded by [adaptive-paths](adaptive-paths.md) |

## Cost and capacity

| decision | status |
|---|---|
| [Where the time of a consultation goes](consultation-time.md) | current |
| [What an idle network spends](idle-network.md) | current |
| [Benchmark conditions](benchmark-conditions.md) | current |
| [From 2,000 to 5,000 queries a second on 32 cores](capacity.md) | current |
| [CPU per query, and the latency of reads](query-cpu.md) | current |
| [The cost of an answer, apart from its gather](answer-cpu.md) | current |
| [The cost of a query at the sites and in the transport](site-query-cost.md) | current |
| [Wake-ups of a mostly idle site](site-wakeups.md) | current |
| [What a round costs a site](site-round.md) | current |
| [What an entry does under its mutex, and for each site](entry-cost.md) | current |
| [The faster design on one machine](speed-on-one-machine.md) | current |
| [The faster design on separate machines](speed-on-separate-machines.md) | current |
| [Faults at 2,000 sites](faults-at-2000-sites.md) | current |
| [The size of a node, and its cost per round](node-size.md) | current |
| [The disk operations of a site](site-disk-operations.md) | current |
| [Measurements on separate machines](field-measurements.md) | current |
| [Growth to 2,000 sites, and more machines](growth.md) | current |
| [The baseline](baseline.md) | superseded by [benchmark-conditions](benchmark-conditions.md) |
| [Performance of the first release](first-release-performance.md) | superseded by [second-release-performance](second-release-performance.md) |
| [Performance of the second release](second-release-performance.md) | superseded by [stragglers](stragglers.md) |
| [Measurements of the first release's site](site-measurements.md) | superseded by [site-query-cost](site-query-cost.md) |

## Sites

| decision | status |
|---|---|
| [The cohort's index](cohort-index.md) | current |
| [Evidence per endpoint, and rebuilds without an export](evidence-per-endpoint.md) | current |
| [Restoring a backup that lacks rebuilds](rebuild-log.md) | current |
| [Keeping a hospital's policy](site-policy.md) | current |
| [The limit's growth and the yearly allowance](yearly-allowance.md) | current |
| [The privacy officer's page](officer-page.md) | current |
| [The budget's forecast](budget-forecast.md) | current |
| [Old state without a restart](memory-snapshots.md) | current |
| [Keeping a site's heavy work out of its serving process](site-workers.md) | current |
| [Imports and backups beside the site's rebuilds](command-locks.md) | current |
| [Where a pause is kept while the store is unreachable](pause-copies.md) | current |

## Store

| decision | status |
|---|---|
| [Store design: a Raft log or one register per key](store-design.md) | current |
| [The stored form of an answer](stored-record.md) | current |
| [Recovering the store without a dead node](store-recovery-rule.md) | amended by [store-confirmed-recovery](store-confirmed-recovery.md) |
| [Evidence for a recovery, and what happens when two histories meet](store-confirmed-recovery.md) | current |
| [Store requests per answer](store-requests.md) | current |
| [The latency and size of a save](store-latency.md) | current |
| [The store's CPU per saved answer](store-cpu.md) | current |
| [Two writers of one id](store-duels.md) | current |
| [What a client may do to the store](store-authorization.md) | current |
| [A store node that runs twice](store-clones.md) | current |
| [Corrupt files in the store](store-corruption.md) | current |
| [Backups of another history](store-generations.md) | current |
| [Changing the store's nodes online](store-membership.md) | current |
| [Serving during a refill](store-partial-refill.md) | current |
| [Raft store](raft-store.md) | superseded by [store-design](store-design.md) |
| [Store measurements of the first release](store-measurements.md) | superseded by [store-requests](store-requests.md) |
| [Keeping a lost history out after a client has reported its loss](store-abandoned-histories.md) | current |

## Operations

| decision | status |
|---|---|
| [Network version 4: one format revision](network-version-4.md) | current |
| [Where the manual weakened or contradicted a promise](contradictions-in-the-manual.md) | current |
| [What remains for old releases](minimum-network-version.md) | current |
| [Overlapping releases and live settings](rolling-upgrades.md) | current |
| [Upgrading a network that has forwarders](upgrade-with-forwarders.md) | obsolete: a rolling upgrade starts from network version 4 |
| [Upgrading the third release by the manual](upgrade-trial.md) | current |
| [Changing the definition online](online-definitions.md) | current |
| [Enrolment, renewal and revocation](enrolment-and-revocation.md) | current |
| [Token revocation and the log of auditors' reads](token-revocation.md) | current |
| [What a restore must not undo](rollback-of-revocations.md) | current |
| [Roles, blocks and health](access-and-health.md) | current |
| [Hospital networks](hospital-networks.md) | current |
| [Explaining slow queries, and the health of sites](diagnostics.md) | current |
| [The operator's jobs at 2,000 sites](operator-scale.md) | current |

## Tests and reviews

| decision | status |
|---|---|
| [An independent check of the page](page-check.md) | current |
| [A check of the importers with known counts](import-check.md) | current |
| [A check of consultations against their promises](consultation-check.md) | current |
| [Running hundreds of nodes on one machine](local-cluster.md) | current |
| [A seeded simulation of the whole cluster](cluster-simulation.md) | current |
| [Failing each file operation of a site](file-faults.md) | current |
| [Checking every answer, and what the fault tests found](history-checker.md) | current |
| [The last check of network version 5](fault-check-version-5.md) | current |
| [Fault check of the whole release at 400 sites](fault-check-final.md) | current |
| [A repeatable record, and the upgrade test](record-tool.md) | current |
| [Fault and upgrade check of network version 4](fault-check-version-4.md) | current |
| [Fault check of the entry tier, withheld packets and the guard's history](fault-check-entry-tier.md) | current |
| [Fault check of regions, store recovery and follow-ups](fault-check-regions.md) | current |
| [An independent check under faults](independent-fault-check.md) | current |
| [The Go client under single faults](single-fault-runs.md) | current |
| [Independent check of diagnostics, the board list, the upgrade and the checkers](independent-check.md) | current |
| [Independent checks of the grammar and the method pages](independent-corpus.md) | current |
| [Operating a network from its documents alone](operator-check.md) | current |
| [A trial of network version 4 from the release archive](newcomer-trial.md) | current |
| [Repairs of that trial's misleading answers](trial-answer-repairs.md) | current |
| [Small rows that lead over large ones](small-rows.md) | current |
| [A second board trial, and a sweep of real records](second-board-trial.md) | current |
| [A third board trial](third-board-trial.md) | current |
| [A fourth board trial](fourth-board-trial.md) | current |
| [A fifth board trial](fifth-board-trial.md) | current |
| [Classes without a listed regimen](unlisted-classes.md) | current |
| [Patient statements in any field](patient-statements.md) | current |
| [Checks that had been eased](restored-checks.md) | current |
| [Fault scripts and tests that ordered changes outdated](outdated-fault-scripts.md) | current |
| [Review of every caveat](caveats.md) | current |
| [Design review](design-review.md) | current |
| [Audit of the code against what it relies on](dependency-audit.md) | current |
| [Review of the site's speed changes](site-review.md) | current |
| [Bugs in the entry, relay and roster](coordinator-bugs.md) | current |
| [Faults on ten machines, first release](first-release-faults.md) | superseded by [independent-fault-check](independent-fault-check.md) |
| [CI in stages](ci-stages.md) | current |
