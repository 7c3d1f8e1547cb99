# `site audit --requester` omitted the requester's other spellings

**Found by** the `site` tester, a model. After 5 queries of `north/Anna.Berg` and 1 of `north/anna.berg`, the filter `north/anna.berg` exported 1 query and `North` none, with exit code 0. The name of a per-user token also missed its rows `SUBJECT#user`.

**Cause.** The filter compared bytes, while shares, limits and blocks compare folded names.

**Fix.** It uses `auth.FoldRequester`, and `IsSubmitter` for the users of a token. The rows keep their spelling.

**Test.** `TestRequesterFilterSelectsEverySpellingAndUser`.
