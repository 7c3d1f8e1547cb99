# Upgrading the third release by the manual

**Problem.** The tests upgrade stopped fixtures, or roll a stand-in for the next release. None ran the released binary beside this one in an enrolled network.
A model that wrote none of the code did so from `docs/upgrades.md` and the changelog.

## The trial

Release 26a3691 set up an authority, 5 store nodes, 6 coordinators and 12 sites over TLS on one machine, with withdrawals, a floor, a limit, and valid, revoked and blocked tokens.
Clients sent 25 queries/s with failover. The nodes were upgraded one by one, one of each role went back and forward again, the version was raised, and every site imported again.
A second run set `forwarders`.

| check | first run | with forwarders |
|---|---|---|
| calls answered within 3 s; the slowest | 2,132 of 2,132; 0.26 s | 2,422 of 2,422; 0.37 s |
| answers that read identically afterwards | 2,996 of 2,996 | 3,286 of 3,286 |
| the counts and release ids of 288 profiles, policies, withdrawals and tokens, at five stages | identical | identical |
| spent points until `raise-version` | identical | identical |

The repeats of those profiles after `raise-version` raised the spent points from 1,559 to 2,467, for the packets' new sections. That is by design, but the changelog said only that paid packets stay paid.

## Boards between the upgrade and the next import

Until a site imports again, it is missing for a profile with `after` or `ecog`. The page proposes `after` by itself, so every pretreated patient of a board escalated, with the advice to ask again once the sites are back.
One of them had a suggestion a minute earlier. With monthly imports, that would have lasted for weeks.

| option | finding |
|---|---|
| An upgrade step that sets `consultation_level = "class"` | It keeps the exact profiles, but an operator who overlooks it breaks every board. It stays as advice. |
| Such a site abstains | Rejected on paper. It may hold matching patients, so the coverage would be overstated. |
| **Broaden past the criterion if most missing sites replied `unavailable`** | Chosen. The broader query hears those sites, so it hides nobody. The steps are cumulative, so the answer can also be for the parent cancer type. |

**Wrong guess.** The rule first counted only the missing sites that may hold cases. For a rare profile none does, and the site coverage fails all the same.

## Fixture 004

The tests were also run with a build whose `time.Now` is 1, 8 and 4,000 days ahead. The first draft passed on its day, and would have failed after 30 minutes:
the coordinator that the writer kills held a standby lease of the requester whose profiles the test counts, and an expired lease counts as four profiles. The writer now kills it first.
