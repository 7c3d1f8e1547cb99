# Valid requests and answers broke the API's contract

Model testers found three cases:

| case | cause and fix | test |
|---|---|---|
| Answers before method 4 failed validation against the OpenAPI documents | `withheld_site_count` was required. It is optional now, and objects that occur only in responses allow further members | `TestDocumentsOfEveryMethodVersionFitTheOpenAPISchemas` |
| A byte that is not UTF-8 gave 500 through an entry tier | It made the forwarded CBOR invalid, and is now replaced first | `TestForwardedRequestWithInvalidUTF8GetsTheEntrysStatus` |
| The shipped HAProxy settings refused a JWT of 15.6 KB | The default buffer is too small, and `tune.bufsize` is 32 KiB now | `TestHAProxyBufferHoldsTheLongestJWT` |
