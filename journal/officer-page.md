# The privacy officer's page

## Problem

A pause or a withdrawal needed a shell on the site's host, and the audit log named whoever an environment variable claimed. The catalog to approve had 903 lines at a small site and has 55,351 entries at a large one.
One day's audit log had 15,527 rows. A site without the page must not pay for it, because thousands of idle sites share one machine in a benchmark.

## How the page reaches the site

It sends commands to the site's own socket and calls `versions.Withdraw` and `archive.ExportAudit`, as the command line does. Only the actor differs, which the context carries.
Calling the site's methods would have skipped the checks for misspelled and moved ids, which are on the client's side. A second process would need its own unit, upgrade and monitoring.

## Rendering

| option | cost to every site |
|---|---|
| `html/template` | The program grows from 61.8 to 71.3 MB, and initializes 18 KB in 90 allocations. Executing a template looks methods up by name, which makes the linker keep them. |
| the coordinator's script and a JSON API | not built: it needs a token in the browser and a second API to protect |
| **nodes of `x/net/html`, which was already linked** | 0.24 MB for the page, allowance and forecast together, and `GODEBUG=inittrace=1` shows no initialization of the package |

The page has no script, so its policy forbids all. Without `[officer_page]` the site makes one comparison with nil.

## Sign-in

The discovery, PKCE, nonce, key rotation and the sign-in's cookie are the coordinator's code. Its sessions are not: a coordinator holds no state and accepts the ID token as a bearer token.
A site is one process, so it keeps random session ids in memory. A sign-out then really ends a session, and no token of the network or the provider opens the page.
Forms need both a same-origin request and the session's token. `SameSite` alone would not do: another host or port of the hospital's domain is the same site, as the browser test shows.

## What a large site showed

These are single runs on a busy machine, with 200,000 synthetic patients and one processor for the site.

| first design | measured | change |
|---|---|---|
| the catalog opens the evidence file, as the command does | 2.7 s, and the site's peak memory rose from 1.06 to 1.66 GB | it reads the version that the site has loaded |
| a form waits for its command | a withdrawal took 122 s, which is beyond a reverse proxy's usual timeout | after 20 s the page says that the change is in progress |

A withdrawal still opens the evidence for its checks, in the site's process. The peak was 2.6 GB with the rebuild.

The monthly summary reads the whole audit log, because gaps are found only from its start. That took 1.3 s for 18 million replays, which is a year of 25,000 daily queries on two paths, so there is no index or cache.
