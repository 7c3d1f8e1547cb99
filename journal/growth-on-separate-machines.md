# 2,000 sites on separate machines

## Question

On one machine of 32 cores, 2,000 sites share one disk, which saturates near 6,000 syncs a second, and the store's saves queue behind the ledgers' ([figures](node-size.md#the-shared-disk)).
Even without a disk the processors are nearly full. So that machine cannot show what a query waits for when each group of regions has its own processors, disks and links,
nor whether a region's failure at that size fails a query.
