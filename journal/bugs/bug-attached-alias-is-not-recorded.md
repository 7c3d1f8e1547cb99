# An alias with an attached result was not recorded

Found by the `site` tester, a model. After an alias that an export spelled as `ZQAamp` moved to another gene, the site went on answering for the earlier gene.

`RecordText` compared only whole words, whereas the grammar splits them. It now records every alias that starts a word. The cost is that a longer word with the same start can make a site need an import when that alias changes.

Test: `TestAliasWithAnAttachedResultIsRecorded`.
