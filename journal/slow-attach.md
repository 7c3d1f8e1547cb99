# A running site that the store keeps from attaching

## Problem

In an [overloaded record](fault-check-final.md#the-repeat), 2,226 answers listed a running site as `offline`, and one was an escalation for that reason. The sites' logs show two sequences.

1. A site saved a withdrawal, and a later store call of the same reconciliation exceeded its 2 s. The served version still had the patient, so the site stopped answering, which closed its streams.
   Publishing takes about ten store calls in a row, and each timeout started them again. That lasted 12 to 54 s.
2. A site restarted, and needed 8 to 16 s for the store calls that precede its attach.

In both, the site had open connections and kept calling its relays, but a relay reported only attached streams. After 3 s the entries took the site for failed.

## Options

| option | finding |
|---|---|
| Every connected site counts as shed | Rejected on paper. A fenced clone or a site that needs its operator stays connected, so its queries would get 503 without end. |
| The site says that it is attaching | Rejected on paper. It cannot tell a slow store from a refusal by the error alone, and a site of an earlier release would not say it. |
| Any store call in the last 3 s counts | Rejected on paper. A site with a wrong definition retries every 1 to 2 s for ever. |
| **The relay sums the time in a site's store calls, less the time between them** | Chosen. From 1.5 s on it lists the site as delayed, and the entry counts it as shed. Retries of a refusal never reach that, and many slow calls that each succeed do. |
| **A site whose withdrawal waits for the store keeps its streams, and defers requests** | Chosen too. It saves three handshakes and six store calls on an overloaded network. A refusal or a local error still closes the streams. |

In the simulation, a third of the sites lose their streams while each of their store calls takes 1.8, 2.5 or 5 s. Without the relay's report, an escalation is saved, and with it none.

The first version also reported during a relay's recovery. A starting relay's own store calls are slow, so it listed every site of a new cluster, and would have ended the `offline` state of a returning region early.

## Limits

A site that restarts is still late or offline for the time of its own work, such as the load of its evidence, and for the first 1.5 s of its store calls.
The overloaded record was not repeated on this code.
