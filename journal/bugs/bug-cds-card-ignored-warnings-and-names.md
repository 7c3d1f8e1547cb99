# A CDS Hooks card ignored a server's warning, an unread ECOG and usual test names

A model tester got a suggestion without `Check the chart` for each of these charts:

- A search result warned that resources were omitted.
- The ECOG was `4 - Completely disabled`, or 4 under the name `ECOG Performance Status (0-5)` or the group's full name.
- `DPD phenotype` was `Poor metabolizer`, or `EF` was 30%.

Conversely, a `Pregnancy test kit` or `ROS Respiratory` among the unfiltered observations kept the service from asking the network.

**Cause.** Only imports read a collector's warnings. An unread ECOG was a note. The names were in no list, and `kit` and `ROS` were always genes.

**Fix.** The card shows the warnings and an unclear latest ECOG, and the lists have those names. Another name with such a word still needs `ignore` in `[tests]`.

**Test.** `TestServerWarningIsOnTheCard` and `TestExcludingRecordIsSentOrGivesAWarning`.
