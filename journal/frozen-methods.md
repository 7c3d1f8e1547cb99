# Freezing methods 1 to 5

## Problem

A record of methods 1 to 5 stores its inputs, and a read renders the answer again. At 387e735d those methods shared ten packages with
the code that gathers, serves and follows up an answer, and took the method version as a parameter. Any change for a sixth method
could therefore change the bytes of a saved answer, and no digest covered method 5.

## Decision

1. `TestStoredRecordsAreFrozen` pins 2,000 drawn records of method 5 by a digest that the unchanged code computed, before any file moved.
2. The ten packages are below `internal/method/frozen/internal`, so the compiler refuses any other importer. `frozen` exports the decision, the record and the verification.
3. The rest of the program reads a decision only through `answer.Summary` and `answer.Advice`, which have no method version.

Queries still use method 5, so `frozen` is also on the live path.

## Options

| question | options | choice |
|---|---|---|
| What enforces the boundary? | a linter rule; a nested `internal` directory | The directory, because it holds in every build. The studies read the fits of old methods through `frozen/inspect`, which a linter rule closes to the product. |
| Does `frozen` have its own copy of package `evidence`? | copy it and convert each reply; share it | Share it. A copy would convert 400 to 2,000 replies for each decision of a query. The cost is that a change to a packet's encoding or account can reach old answers, and only the digests detect that. |

## Check

The binary of 387e735d saved 100 consultations on public records of later-line patients: by class and by regimen, with and without a line.
The new binary then served that store. The repeat of each request, the read of each consultation and the read of each exact answer
had the same bytes, 300 of 300, both before and after `network raise-version`.
