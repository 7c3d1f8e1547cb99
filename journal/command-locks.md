# Imports and backups beside the site's rebuilds

## Problem

An import or a backup held `import.lock` from start to end, and a rebuild needs that lock. So a withdrawal [waited for them](bugs/bug-import-blocks-withdrawal.md), without a limit if they were suspended.

## Options

| option | verdict |
|---|---|
| Only a timeout on the lock | Kept as the last resort. Alone, it would make a site refuse queries for the minutes of each import that meets a withdrawal |
| The site kills the command | Rejected. The command can be in another container |
| The site commits for the import | Not built. An import also works at a stopped site, so there would be two ways to commit |
| **The command takes `import.lock` only to commit, and starts again if the head has changed** | Kept |

## Design

A new `command.lock` orders imports, backups and restores. `import.lock` keeps its meaning, so a command of the earlier release still excludes a rebuild, and the reverse.
The comparison is of the head's bytes, which also works for a damaged head. An import writes a temporary file that rebuilds do not delete.
A pruned import renames it before the site's preload, and checks at the commit that it is still the same file.

## Cost

An import that meets a rebuild is done again, and both use memory at once. An import has one more rename and directory sync. Neither was measured.

## Limit

A command can still be suspended within its commit, which is a rename, one write to the store and the head's write. After 5 s the site then gives up the lock, so it saves further changes and defers requests, and the officer's command fails.
