# A refresh without an operator

## Problem

The checks of `site import` assume that a person reads its report. They accept the loss of up to 10% of the patients, so a
file of 60 patients that is cut after row 58 is published, and the report says "2 removed". Under a timer nobody reads that.

## Options for truncation

| option | cut at 58 of 60 rows | cut within the last field | cost |
|---|---|---|---|
| the checks of `site import` | published | published, as `TP53` for `TP53:R100H` | none |
| require a checksum or a trailer row | refused | refused | every hospital must change its export; not built |
| always require a final line break | published | refused | refuses ordinary files; not built |
| compare with the last import: no undeclared absence, no fewer rows, the same end of file | refused | refused | a deleted patient needs a declaration at once |

The last was chosen. It costs little, because the first later import that adds a patient already asked for that declaration.
It cannot see a cut that loses only rows which no import has had. gzip and a command's exit code can, so the importer now reads gzip.
`TestUnattendedRefreshesPublishOnlyCompleteExports` runs 13 refreshes of a running site, 8 of them faulty, and compares the packet after each.

## Other decisions

- The settings are a file of their own. The site refuses unknown keys in `node.toml`, so a table there would stop it after a typing error or a return to the previous release.
- The refresh records its start before it fetches. Otherwise a process that is killed for lack of memory each month would show its last success forever.
- A downloaded export goes to `data_dir`, not to memory: it can have 64 GiB, and a fixed path lets the site delete what a killed refresh has left.
- Each backup has a new name, which bypasses the comparison of `site backup` with the file that it replaces. So rotation runs that comparison before it deletes a backup.
- The Bulk Data client decides nothing about completeness. It writes one manifest of the downloaded files, and the importer's existing checks read it.

The client follows the pages on status polling, manifests and file requests in HL7/bulk-data, and those on backend services and asymmetric authentication in HL7/smart-app-launch.
