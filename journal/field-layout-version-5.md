# The field layout at network version 5

## Question

The [field layout](field-layout.md) last ran before the fourth release. A slow disk then failed 7% of the calls, and no run on separate machines has compared the answers of a region's outage with the case files.
One machine loses no packet, and gives all sites one disk. With the usual cohorts, do 1% packet loss, a slow disk or an outage now fail calls, or save a needless escalation?
