# The stored form of an answer

## Problem

At 400 sites the answer document is 23 KB and the packets document 170 KB. Both must be returned byte for byte
forever, from at most 4 KB per answer. A release id alone is 16 incompressible bytes, so the packets of one common profile
cannot fit; they have to be shared between answers.

## Options

Only the last was built. The others were ruled out by arithmetic, with a 32-byte hash per reference.

| option | cost per answer |
|---|---|
| each packet is a chunk | 12.8 KB of references |
| each region's replies are a chunk | 1 KB of references at 30 regions and 3.2 KB at 100; any missing site makes a new chunk |
| at most 24 runs of consecutive sites, holding only packets and catalog bounds; short runs and the missing sites stay in the body (kept) | 0.66 KB of body and 0.49 KB of references |

A site that goes missing changes a chunk only if it would have sent a packet. A rare profile has no chunk but the roster.

## Measured

Simulated gathers of the synthetic traffic, 5% of it first seen, on 400 sites with 17 million patients and 2% of sites offline.
Each distinct chunk is counted once with its hash; the store's own overhead and compression are not included.

| answers stored | the same sites offline throughout | other sites offline every 10,000 answers |
|---|---|---|
| 20,000 | 3.6 KB | 4.3 KB |
| 100,000 | 2.1 KB | 3.2 KB |
| 200,000 | 1.7 KB | 2.8 KB |

The average falls as profiles repeat. This run had no imports. An import that changes a site's packets makes a new chunk for its run of
25 sites in each profile that is asked again, so a network with frequent imports and little traffic will be nearer the first row, or above it.

## Rendering

The answer holds the SHA-256 of the packets document, so every query renders that document once. For 400 sites, on a machine
at a load of 130 to 170 on 32 cores: `Decide` 0.12 ms, rendering and hashing 0.45 ms, encoding 0.12 ms. A third of the
rendering is SHA-256 itself. A table of the `std_error` texts for counts under 32 gains 15% (504, 503, 542 µs without; 426, 419,
474 µs with). Writing digits in pairs gained nothing measurable (485, 428, 454 µs before) and was dropped.

The record stores the decision's outputs, the warnings and the lists of therapies that come from the vocabulary. A read then never
depends on a later release's vocabulary, and a checksum turns any drift of the renderer into an error instead of other bytes.
