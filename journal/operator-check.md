# Operating a network from its documents alone

**Problem.** The operations, site and privacy pages were written by the authors of the code. A model that had not read the code
followed them, as an unprivileged user, on 16 network namespaces joined by veth pairs: an authority, 3 store nodes and a spare
host, 2 regions with 4 coordinators, and 6 synthetic sites, one of which could reach only an authenticating `CONNECT` proxy.
Certificates lasted 6 minutes. There was no injected delay and no systemd. The nodes shared 4 cores of a busy machine.

## What worked at the first try

| step, at 50 queries/s where a count is given | result |
|---|---|
| setup, tokens, proxy, renewal | as documented |
| a site joins: paused, then enabled | 0 errors in 750 queries; it is in the first answer after `enable` |
| refresh, rolling restart of all 14 processes, backups, replacement of a store node | 0 errors in 2,500; 2 escalations while a restarting site was missing; p99 174 ms |
| restart of 6 nodes, then revocation and re-enrolment of a site and a coordinator | 0 errors in 1,100; 59 escalations counted as needless, since `load` was not told that the revoked site was down |
| loss of every store disk, with one old backup | answers in the backup are readable; the sites wrote back budget, floor, withdrawal and version |
| withdrawal across a re-import and a restore | held; a backup from before the withdrawal does not serve |

## What failed

| finding | change |
|---|---|
| `site enable` before the first import exited with 1 but saved the mode, so the import published a catalog that nobody had reviewed | refused without a change |
| `sudo oncopool site import` on a stopped site succeeded and left root's files, so the site could not start | root is refused on another user's directory, for every role |
| `oncopool network frobnicate`, like any mistyped subcommand without flags, exited with 0 | an error with a suggestion |
| a removed site that enrolled again stayed off the roster until a restart | see below |
| `load` reported 256 violations when a site joined | it compares the rosters before and after, and checks that each change took effect at one instant |
| a successful `site enable` printed "Problem: 0 of 3 streams are attached"; a site without evidence warned of an exhausted budget | `enable` waits for the streams; no warning |
| messages without a cause or a remedy: another role's `node.toml`, no `--ca-file`, no `--proxy`, an enrolment token as API token, an audit with a reversed period or an unknown requester | each names it |
| a store node on a new address was ready but unreachable; a restored store accepted a revoked API token; the restore of a site to a new host and of the whole store had no steps | operations page |

## Readmission

`network remove` raises the registered incarnation above the process's epoch, so that the site cannot register again in the seconds
before its revocation arrives. A restart raises the epoch, which is why it fixed the problem.

- Raising the epoch whenever the registration is ahead would undo every removal within those seconds. Rejected.
- Raising it after any change of certificate would take a renewal for a readmission. Rejected.
- Chosen: raise it when the enrolment id, which renewals keep, differs from the one under which the site last attached. The site was
  ready 4 s after `enrol`, and forfeits no budget block.

The test of this found that a store call could choose a stream that was already closed, so that a command right after a removal
could fail with "connection is closed". Store calls now skip closed streams.
