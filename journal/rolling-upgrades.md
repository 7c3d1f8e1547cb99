# Overlapping releases and live settings

## Problem

An authority of a later release distributed one more key, and earlier nodes then failed to start. A revert did not reach them,
because a node loaded its files before it contacted the authority. Every other setting needed restarts.

## Decisions

| question | chosen | rejected |
|---|---|---|
| where the network version is | `network.toml`, which every role reads before it opens its data | a register, which store nodes and offline imports cannot read first |
| how `raise-version` learns a node's release | a site's registration, and the TLS handshake of other nodes | reports to the authority, which a local cluster lacks |
| unknown keys | an error at the authority, a warning at a node | errors everywhere stop earlier releases; warnings everywhere hide typing errors |
| a bad file | the node stages and loads it, and tries a new `authority_address`, before it stores it | a last good copy, which every command would have to know |
| applying a change | the API, the entry's links and a site's streams take it in place | restarting the role, which would stop all coordinators within 5 s |

The rejected options were not built.

## Measurements

`TestRollingUpgradeUnderLoad` moves 17 nodes to a build with added fields, messages, a setting and a file format, returns one site
to the earlier build in between, and raises the version. At 200 queries/s on one shared machine: 5,000 queries, no error, no
needless escalation, p99 69 ms. [online-definitions.md](online-definitions.md) has two runs with 58 nodes, each with one needless escalation.
