"""The method as docs/method.md and docs/method-1.md define it. Variable names in formulas are those of the pages."""
