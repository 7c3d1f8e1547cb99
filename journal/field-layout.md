# The field layout at network version 4

## Question

One machine adds the delays in the processes, loses no packet, and gives every node the same disk. It cannot show what a query waits for when real TCP connections
carry segments of 1,500 bytes, lose 1% of them, or when only a fifth of the sites have a slow disk. The [adaptive second path](adaptive-paths.md) has met loss only in the simulation,
which has no congestion window. The targets are a p99 of 220, 250 and 400 ms. Commit af72ff6 [had](field-measurements.md) 284, 474 and 1,229 ms.
