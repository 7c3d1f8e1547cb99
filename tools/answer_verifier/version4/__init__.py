"""Method versions 4 and 5, from the pages method-4*.md and method-5*.md. The steps that version 5 replaces have its number in their names."""
