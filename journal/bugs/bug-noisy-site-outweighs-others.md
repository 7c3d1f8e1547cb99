# A site with noise could weigh as much as twelve without

**Found by** a model tester who read the code. One large outlying site with noise raised the escalations from 13 to 59 of 60.

**Cause.** A packet with noise had one weight, for an equal share of each therapy. Its main therapy then counted for up to 12.5 courses times the number of therapies.

**Fix.** In method 5 a count that is further from that share than noise explains sets its own weight. With such a site among 20 others, escalations fell from 196 to 1 of 200, and the bias of its therapy from 22 to 6 points.

**Not reproduced.** The tester once saw a therapy of 60% lead one of 100% with 99% of the courses, under noise at all sites. None of 3,000 such networks did that under method 4 or 5. Method 5 takes only one step of the iteration that could diverge at such rates.

**Test.** `TestSiteWithNoiseWeighsNoMoreThanOneWithout`.
