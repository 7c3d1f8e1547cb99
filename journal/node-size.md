# The size of a node

## Problem

2,000 sites did not start on 32 cores under a limit of 32,768 threads. An idle site with 100 to 5,000 patients had 13.5 to 24.4 MB of private memory.

## Changes

Package initialization compiled about 170 patterns that a serving site never uses, and allocated 6.4 MB. With lazy patterns it allocates 3.2 MB.
The reply cache reserved 4 MiB and touched half of it; it now grows on demand. An idle site has 9.2 to 19.7 MB.
