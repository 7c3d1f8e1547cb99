"""Method version 6, as method-6.md, method-6-verdict.md and method-6-answer.md specify it.

build_answer of the module answer is the entry point. Therapies and strata are named by their index, a set of
therapies is an ascending list, and short variables keep the names that the specification gives them.
"""
