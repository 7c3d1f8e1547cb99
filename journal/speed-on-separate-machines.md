# The faster design on separate machines

## Question

2,000 sites saturate one machine of 32 cores at 200 queries/s, so it cannot show what a query waits for when each group of regions has its own processors and links.
Where does the time go at that size with method 5, which round schedule shortens the p99 there, and what do the cheaper sites and entries gain at 200 and 1,000 queries/s, and beside a starved machine?
