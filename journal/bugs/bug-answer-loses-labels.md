# An answer lost its label or warnings on the page

The `web` tester, a model, found four misleading displays:

- Under its own link, a broader answer looked exact. The coordinator now finds the exact query from the id, checks the hospital and the profile, and returns the relaxation. This costs one store read for such an id.
- "Verified" stood under a broader answer that it had not checked. Each answer now has its own audit card.
- The outcomes side by side highlighted a leader without that answer's warnings. Each column now lists the warnings that the first lacks, in the terminal too.
- The network view stopped refreshing while it had the focus, and counted a silent coordinator as up. It now refreshes and restores open regions and the focus.

A printed pack repeats the patient's label on each page, and links name another coordinator once a probe finds the page's own down.

Tests: `internal/coordinator/web/consultation_test.go` and `TestExportedLinkAvoidsFailedCoordinator`.
