# Faults at 2,000 sites

## Question

One machine cannot run 2,000 sites at 200 queries/s without saturating, so every miss there can be blamed on the processors. It also cannot lose the power of one host.
On separate machines, does a power loss, a starved machine, a region's outage, a partition or 1% packet loss lose an answer, save a healthy site as missing, or fail a call of the Go or Python client?
