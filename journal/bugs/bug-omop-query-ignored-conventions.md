# The OMOP query ignored the conventions of the vocabularies

Two model testers found it, with invented databases of 40 patients. A metastasis code in `measurement` made 20 courses adjuvant, trastuzumab deruxtecan counted as
trastuzumab, a cream without a route was a next treatment, and a self-reported drug was a course. The end 2099-12-31 and the unused supply of a prescription each joined two
lines, and a variant without a value vanished. Every refresh exited with 0.

**Cause.** The query read each fact from one column of one table. An ETL stores a code in the table of its standard concept's domain, RxNorm has conjugates as precise
ingredients, the route and the value are optional, and the end is required, so it is often inferred.

**Fix.** One relation over `measurement`, `observation` and `condition_occurrence` supplies spread and variants, by standard and source concept. A drug is named by its
precise ingredient, and the dictionary decides which forms are one drug. The dose form excludes a local product, and the type concept gives `given_elsewhere` and marks a
supply. A supply bridges gaps, but its last fill is no recorded treatment. Only known negative values are omitted. Drugs of one regimen share a setting.

A guess that we dropped: ending every prescription on its start. An order that an ETL closes at the real stop, 300 days later, would then make each planned addition a new line.

A trial with 20,000 invented patients, 3 million measurements and 1 million exposures, on 3 cores, showed that the old and the new query both exceeded a timeout of 60 s:
the planner estimated one row and nested whole aggregations. Without nested loops the new one takes 7.6 to 8.6 s (3 runs). No test covers that, because it would depend on speed.

**Cost.** The query needs `concept_relationship`, `observation` and PostgreSQL 12. A salt that the dictionary lacks is a review item. It has run on no real vocabulary.

**Test.** `TestOMOPQueryFollowsTheVocabularies`.
