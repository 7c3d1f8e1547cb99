# One interpretation request could stall or end a coordinator

**Found by** the `stress` and `clients` testers, both models. One row of 62 KiB gave a response of 494 MiB. Another took 6 to 11 s of CPU, also after its client had left. A list with a few unknown words per row missed the deadline.

**Cause.** Each suggestion copied its whole cell. A statement's time is quadratic in its tokens, and only its bytes were limited. No handler read its context. Each unknown word was searched at every coordinator, twice and in sequence.

**Fix.** A response has at most 1 MiB of corrected texts, a statement 420 tokens, and a findings cell the form's 8,192 characters. Texts are parsed on at most half of the cores, one row at a time, and a request ends with 503 after 2.5 s or when its client leaves.
The parser no longer waits for the network: a first pass collects the unknown words, up to 256 are searched concurrently, and the text is read again only if one is a gene.

**Cost.** A text with a gene that only a catalog has is parsed twice. Errors beyond the byte limit have no suggestions.

**Tests.** `internal/coordinator/api/interpretation_test.go`.
