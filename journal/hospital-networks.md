# Hospital networks

**Problem.** With the first of two name servers dead, no dial succeeded: its 2 s included the resolver's 5 s. A NAT that lost its state took a
site out for 11 s. A restart behind HAProxy failed 100 of 1,181 queries.

| choice | rejected, unbuilt |
|---|---|
| race the system's resolver, one with 500 ms per server, and the last address | a longer timeout: 5 s per dial; only the last address: a restarted site has none; only the short timeout: it fails a slow server |
| replace a silent connection only once a new one works | closing it after 3 s: every pause of the coordinators or the uplink would forfeit the site's budget block |
| split one port by ALPN | a second address for each coordinator |
| diagnose dropped large packets with a small handshake | giving up the post-quantum key share: catalogs need large packets anyway |
| close the longest idle connection at the limit | a plain limit or a short idle timeout: idle clients still exclude new ones |

The largest of 10 sites ran behind an nftables NAT in network namespaces, without added delay, at 20 queries/s.

| event | time from its start until an answer includes the site |
|---|---|
| `conntrack -F`, eight times | 1.6 to 2.1 s; 0 to 2 answers escalated |
| restart with the first name server dead | 0.9 s |
| `conntrack -F` with both name servers dead | 6.5 s |
| all packets dropped for 2 s; for 4 s | 2.3 to 3.7 s; 6.7 to 6.8 s |

The last two rows are the price of keeping the budget block: after a slow dial, the site gives TCP 3 s to resume the old connection.
That kept the block over the 4 s outage. A 2 s outage that ended just before the dial looked like lost NAT state, and forfeited 150 points as each flush does.
After the site vanished without a reset, the last waiting query ended at 3.5 s.
