# Base positions were read as codons

**Found by** the page's fixer, a model: `EGFR del2235-2249` was asked as the protein change `2235_2249del`, which is no exon 19 deletion.

**Cause.** A range without `c.` or residues always counted codons.

**Fix.** It is refused if it lists bases, or lies beyond the protein of a gene whose exons decide therapies. For other genes such a range stays a variant of its own.
So does the canonical `EGFR:2235_2249del`, because sites can have stored it.

**Test.** The section on positions in `testdata/findings.txt`.
