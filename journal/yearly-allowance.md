# The limit's growth and the yearly allowance

## Problem

The default limit rose by 25 points per imported patient, and no officer had agreed to that. Under a fixed limit, simulated sites of 2,000 to 10,000 patients
were exhausted in months 11 to 44. A renewal fixes that, but it is the first rule of the budget that depends on time, and a site's clock, disk and process can all roll back or jump.

## Which clock

These options were compared by reasoning. Only the last was built.

| option | outcome |
|---|---|
| the date, and the last granted year in the settings | A clock that is set back grants nothing. But each jump forward grants a year, and its correction then blocks the real renewal. |
| the date, if the site's certificate is recent enough | Depends on the authority's renewals. A local cluster's certificates last 10 years. |
| a time from the store or a coordinator | Needs a new message, and lets the operator raise a hospital's limit. |
| running time, incremented at each write | A write with an unknown outcome, or a resumed memory snapshot, counts an interval twice. |
| **running time, computed from the process's uptime** | No interval counts twice. Downtime delays the renewal, and a restart loses under an hour. |

The running time and the sum of past allowances are fields of one register, so a rollback takes back both or neither. A property test mixes restarts, lost writes,
resumed snapshots and rollbacks, and checks the sum against real time. The cost is one write of the settings an hour, at sites with an allowance.
An earlier release drops the fields, which only lowers the limit.

## When a year's points arrive

A grant at the end of the year does nothing for an exhausted site. A grant at each command would double when a script is repeated.
The limit therefore holds the current amount once, and the end of a year moves it to the past. A mistyped amount can be corrected.
`--limit` clears the allowances, because `--limit 0` must stop all spending.

## Confirmation

Refusing an unconfirmed `site enable` would break every script of the released manual. Freezing the limit until a confirmation would exhaust upgraded sites unnoticed.
So only a terminal gets the question. A script makes no status request before its command: a pause that arrived between the two would be overridden by the earlier `enable`.

## Denied requesters

A share of zero would still allow replays and packets of over 30 patients, so a denial is checked before the cache. It reuses `requester_limit`, which every coordinator and saved format knows.
The list is a field of the reply cache, so its change also stops the packets that wait for an fsync.
