# An import at a stopped site left its bounds too low

A fixer, a model, found it while fixing [the paused site's bounds](bug-paused-site-newer-version.md). Only the site's process registered anything. After an import at a stopped site,
answers bounded the missing site by its earlier catalog, and stated full coverage for profiles that its new patients had.

**Fix.** The import dials the site's coordinators itself and registers the bound excess, as a paused site does. It reuses the registered incarnation and sequence number and only raises the excess,
so it cannot fence a process, readmit a removed site or replace a later registration.

Refusing such imports was rejected, because the manual allows them. Running the site's reconciliation inside the import was rejected too: it acquires the budget, which would fence a live site on another host.

**Cost.** One more catalog build in such an import, and up to 10 s if the coordinators are silent. Rare profiles escalate until the site starts.

**Without the store.** Such an import still exited with 0, at a running site too, while answers kept the earlier bounds. No message leaves the hospital, so those answers are the same whatever the import does.
They are true of the published version, and the mistake was to confirm another one. The import now exits with 1 unless the bounds are registered or its courses are the published ones.
The version stays stored, like any write with an unknown outcome. Discarding it would change no answer during the outage, and would withhold the new patients after it.
The cost is that a script which imports during an outage sees an error, and that a running site's failed import takes up to 20 s longer, by its timeouts.

**A refusal.** The import took a refused registration for success, so one that raced with another registration exited with 0 and left the earlier bounds.
The `site` fixer, a model, reproduced that in a test. The import now reads the registration again, and exits with 1 after three refusals.

**Tests.** `TestImportRepeatsARefusedRegistrationOfItsBounds`, `TestImportAtAStoppedSiteRaisesItsBounds`, `TestImportAtAStoppedSiteKeepsItOffTheRoster`, `TestImportIsConfirmedOnlyIfItsBoundsAreRegistered`.
