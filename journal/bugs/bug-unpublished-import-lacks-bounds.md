# Three imports that a site did not publish raised no bound

**Found by** a model tester. Each time an answer suggested a therapy with an evidence coverage of 1, without a stopped or paused site that held half of the patients.

| trigger | cause | fix |
|---|---|---|
| The site has registered a catalog of a proposed definition, stops and imports, and the network then switches | The excess was that over the active definition's table and the coarse catalog. Coordinators then used the other table | After an import, a keyed table whose definition the site has no version for makes the excess the whole patient count |
| The site loses its host, imports, and then imports with `--discard-guard-history` while it is paused | The file with the registered number was taken for the registered version, and it was the new export | After a loss of the head, no earlier file is trusted, with the same result |
| A backup from before the first start is restored, and the stopped site imports | The disk's settings said that nothing was published, so the import did not call the store | The import also uses the store's settings, which it had just read |

**Cost.** In the first two cases more queries escalate until the site publishes. A tighter bound needs a build under the other definition.

**Test.** `TestBoundExcessCoversTheTableOfAProposedDefinition`, `TestBoundExcessIgnoresAnotherFileWithTheRegisteredNumber` and `TestImportOnADiskFromBeforeTheFirstStartRaisesItsBounds`.
