# Method 5 gave other estimates on arm64

**Found by** `TestFrozenArithmetic` under `tools/check-exactness.sh`, before method 5 was released. One of its 300 extreme queries led with two therapies on amd64 and with one on arm64.

**Cause.** A valid packet can have overlaps that no single stratum has. Its virtual counts then grow with each iteration, and terms of up to 3.6e15 were converted to fixed point. Go leaves the conversion of a value beyond int64 to the processor, and Python's integers do not overflow at all.

**Fix.** The four terms of the virtual counts are clamped to ±2^20, in Go, in the Python verifier and in the specification. The earlier digest of method 5 had pinned the result of amd64's overflow.

**Test.** `TestFrozenArithmetic` on arm64. **Cost:** not measured; two comparisons for each such term.
