# A FHIR search without its first page was imported

The `imports` tester, a model, found that a later page with neither a total nor a `previous` link passed as a whole search.

**Cause.** Only those two showed an earlier page. Comparing `first` with `self` as text would refuse complete exports, because a server can spell one page's URL in two ways.

**Fix.** Only the position in the two links is compared: an offset, a page number, or a cursor that `first` lacks. A page with a later position needs a page that links to it, or a first page of the same search.
Our first version counted it as one with a `previous` link, and so refused complete searches that were fetched by offset; the `imports` tester found that.
A page that states no total, no link and no position equals a complete search, and nothing can tell them apart.

**Test.** `TestSearchWithoutItsFirstPageIsRefused`.
