# Benchmark conditions

The first release was measured with the unlimited token, 5% first-seen profiles and stalls that a repeated request cures. With sites that pause 1% of the time,
its median doubled, from about 200 to 405 ms. A closing rule can also buy speed by leaving sites out, and the report did not show that.

| question | options | choice |
|---|---|---|
| who pauses sites | `cluster up`, continuously; or the generator | The generator, and `cluster pause` on other hosts. The schedule is a function of seed and site name, so two builds get the same pauses at the same queries. |
| is a paused site down | the monitor marked any stopped site as down for the whole run | No. In five minutes that would excuse about 70% of the sites. A pause excuses an escalation only while over 1.8 s of it remain. |
| requesters' tokens | `token issue` for each; or the token file | The file. The registry is one register, so 20,000 issues would rewrite it 20,000 times. |
| clients | one shared Go client; or one per requester | One each. A shared client learns of a dead coordinator once for everybody, which no clinician does. They still share connections. |
| bursts | multiply the rate for a second; or batches | Batches of 50 in 100 ms. A multiplied rate would make a run at 6,000/s one at a higher rate. |
| an earlier release | its own `cluster up`; or `--node-binary` | `--node-binary`: its own command has neither ordinary tokens nor separate site hosts. |

An earlier release's guard omits other patients: comparing its packets with the case files gave 2,165 false violations in 1,000 answers. With `--other-release`
its answers are still re-read and recomputed, and the all-sites answer uses its method, but the missing packets come from the present guard and lack its stage and line mix.
Its `different` count is therefore an estimate.

The first all-sites comparison rebuilt every site's evidence and kept it in memory. With 400 sites, a client of 8 cores and 32 GB ran for 3 minutes and was killed.
The check now keeps only packets, opens the stored versions of local sites, and rebuilds at most 40 others.
