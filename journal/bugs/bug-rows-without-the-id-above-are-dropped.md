# Later lines without an id turned failures into successes

- **Found by** a model tester.
- **How it showed.** A sheet with merged ids was saved as CSV. Its second lines were dropped, and the first lines had 200 of 200 successes in place of 100, with exit code 0.
- **Cause.** A row without an id was dropped without a limit.
- **Fix.** The file is refused if over 5% of the patients are followed by such a treatment, which is the limit of the required review items. Copying the id from above was rejected: a failed lookup also leaves it empty.
  Making those patients' outcomes unknown was rejected too, since that leaves 100 of 100.
  The first fix counted only empty ids, and the tester passed it with `NA`.
- **Test.** `TestManyRowsThatOmitTheIDAboveAreRefused`.
- **Cost.** Below the limit, those patients still lack a next treatment.
