"""The clinical rules under the built-in definition. docs/clinical-rules.md describes them, and the modules follow internal/method/eligibility."""
