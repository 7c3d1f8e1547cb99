# Restoring a backup that lacks rebuilds

## Problem

A site rebuilds its evidence by itself: after an upgrade, a definition change, a withdrawal or a new policy. Each rebuild adds to the guard's
history, and a site must not answer without that history. A restored site could repeat one rebuild, by trying the current settings and definitions.
An upgrade and one `network define` therefore invalidated every earlier backup, with no action by the hospital.

## Options

Only the last was built, so the others have no numbers.

| option | finding |
|---|---|
| ask for a backup after each rebuild | the hospital does not control definition changes |
| keep the guard's history in the store | it derives from single patients, and has millions of entries |
| search the stored definitions for a chain | exponential, and earlier floors and withdrawals are unknown |
| a log of the inputs in the settings register | 100,000 withdrawals already fill that register |
| **a log of the inputs in its own sealed register** | one store write per publication of a rebuild |

An entry has the version's name, the definition's key, the policy and the added withdrawals. The definition's files are
in the log too, since [a restored store can lack them](bugs/bug-store-restore-breaks-site-backup.md). The site saves the log before it publishes the version.

A name is a keyed digest of the parent and of all decisions, so a repeated rebuild is committed only if it releases exactly the same.

## Limits

- A backup from before the last import lacks courses that only the hospital has.
- Rebuilds by the first release have random names and no log. A backup must follow the last of them, as it had to then.
- A later release that changes the guard's decisions or the built-in vocabulary cannot repeat this release's rebuilds. Its upgrade needs a current backup.
- The log drops its oldest entries at [16 MB](bugs/bug-full-rebuild-log.md).

`TestEveryBackupSinceTheImportRestores` restores backups that are one to six rebuilds behind.
`TestStoredSiteBackupRestoresAfterDefinitionChanges` restores the first release's backup after the upgrade and three definitions.

## Pages

At first each page had the files of its own entries, and an entry that fitted no page with them lost them. That needed three special cases, and still
dropped a definition within 8 KiB of the size limit, or one beside a large withdrawal.
Now the files are logged once, in chunks, and one function splits the whole log into pages. A further entry changes only the last page.
