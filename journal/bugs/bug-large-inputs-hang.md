# A large mapping file or chart took too long

The `stress` and `recovery` testers, both models, found it. A mapping with 50,000 keys took 16 s of CPU, and a CDS Hooks call with 60,000 unknown
cancer names got no response.

**Cause.** The decoder of go-toml compares each key with all earlier ones. Each unknown diagnosis was searched for suggestions before the limit of 32
cancers applied.

**Fix.** The entries of the term tables are taken from go-toml's streaming parser, and its decoder reads the rest. A chart with over 1,000 distinct
cancer diagnoses is left out before any is translated.

**Test.** `TestTermEntriesDoNotReachTheDecoder` and `TestChartWithTooManyDiagnosesGetsACard`.
