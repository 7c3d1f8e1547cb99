# Detecting what a new definition would read differently

A rebuild has only the stored codes, so it cannot count a row that the import dropped. Five faults of one kind showed that a list of special cases, one for each
way in which a definition affects an import, stays incomplete. Only the chosen option was built and measured; the others were rejected by reading the code.

| option | result |
|---|---|
| Every change needs an import | Always right, but a renamed therapy would make every site missing. |
| Keep the export, and import it again | The site would hold a second copy of identified records, and the mapping and dates of that import. |
| Record every lookup in the definition | Adding `pemetrexed` changes a lookup, although the rebuild counts that drug correctly. |
| Use the review items | They hold only unresolved terms. `CAR-T` is resolved both before and after `car_t` is added, to different drugs. |
| **Record the distinct texts, and compare their effect** | Drugs are compared by the therapies that they count for, and diagnoses after the stored code's successor. |

The bound needs a count for each text. Recording inside the cached translations needed fewer calls, but the only true bound would then be the whole site,
and every query would escalate for twelve dropped rows. So readers count outside their caches. A FHIR drug is counted for each dose, which is loose; the sum is capped by the export's size.
Unread results can be narratives, so only their symbol-like words are stored. No text is linked to a patient, and messages name only the definition's terms.

For a tree that changes only names, the first idea was to extend the definition's digest. The previous release would compute another digest, and refuse such peers.
A placeholder alias, as for new gene symbols, would have started a change in every network with its own tree. The site's own digest of the names needs neither.
