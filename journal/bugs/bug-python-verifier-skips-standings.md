# The Python verifier accepted any standings

- **Found by** a model tester.
- **How it showed.** A packets document in which a failed therapy was `eligible`, with the answer that follows from it, passed `verify_answer.py` and failed `oncopool verify`. So did a `rules_version` of 9999.
- **Cause.** The specification treats the standings as inputs, and the Python verifier had no clinical rules.
- **Fix.** `tools/answer_verifier/clinical` applies the rules under the built-in definition, and compares all nine members that follow from them.
  It is a port of `internal/method/eligibility`, because no document defines every note. So it detects a forged answer, but no mistake of the rules.
- **Options for the data.** The rules, the regimen lists, the drug dictionary and OncoTree are read from the files that Go embeds. A generated copy of those would run on Python 3.10, but would be stale after each edit of a rule.
  The gene sets and exon ranges are Go literals, so `tables.json` is generated from them, and `TestVerifierTablesAreCurrent` fails if it is stale. Parsing Go source in Python was rejected as fragile.
- **Wrong guess.** The first port used `None` for an unstated stage, whereas `except_stages` lists it as `""`. That differed for 11 of 600 drawn profiles. Afterwards none of 7,500 differed in any assessment or warning.
- **Still open.** A network's own files need the grammars of findings and drug names, which are not ported. An answer that names such files or an earlier release is `not checked`, with exit code 0, since an honest one looks the same.
  So is every answer under Python 3.10, or with only the `answer_verifier` directory, which the previous release documented as sufficient.
- **Test.** `count_standing_checks` in `tools/check_tampering.py`. Python builds each document and Go must accept it, and both must reject its alterations.
- **Cost.** A change to the evaluation in Go needs the same change in Python.
