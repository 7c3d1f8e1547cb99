# An import at a stopped site left its bounds too low

A fixer, a model, found it while fixing [the paused site's bounds](bug-paused-site-newer-version.md). Only the site's process registered anything. After an import at a stopped site,
answers bounded the missing site by its earlier catalog, and stated full coverage for profiles that its new patients had.

**Fix.** The import dials the site's coordinators itself and registers the bound excess, as a paused site does. It reuses the registered incarnation and sequence number and only raises the excess,
so it cannot fence a process, readmit a removed site or replace a later registration.

Refusing such imports was rejected, because the manual allows them. Running the site's reconciliation inside the import was rejected too: it acquires the budget, which would fence a live site on another host.

**Cost.** One more catalog build in such an import, and up to 10 s if the coordinators are silent. Rare profiles escalate until the site starts.

**Limit.** If the hospital reaches no coordinator, nothing can tell the network: it sees the same as without the import. The report then says so. This part is open: `TestKnownIssueDisconnectedImportKeepsItsBounds`.

**Tests.** `TestImportAtAStoppedSiteRaisesItsBounds`, `TestImportAtAStoppedSiteKeepsItOffTheRoster`.
