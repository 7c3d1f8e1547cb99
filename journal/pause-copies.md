# Where a pause is kept while the store is unreachable

## Problem

`site pause` must work without the store. Its only copies were then markers in `data_dir` and `credentials_dir`, and a rollback of the host removes both.
A count in `credentials_dir` shows most old copies, but [not all](bugs/bug-pause-after-clean-shutdown.md): an image of the running site equals its disk after a crash, and the store is the same in both histories.
So no rule at the start can decide. The pause needs a copy outside the host, or it must not be confirmed.

## Options

| option | verdict |
|---|---|
| Start paused after every crash | Rejected. A power loss would stop a hospital's answers until its officer acts |
| Raise the count every minute, and drop the exception for a clean shutdown | Rejected. It narrows the window, and pauses every planned rollback |
| Fail the command whenever the store lacks the pause | Kept only for a site without any coordinator. An outage of the store is when the release promises that the command works |
| The relay retries a write to the store | Not built. A starting site can read the store before that write, so it needs the check on each stream too |
| **Each coordinator keeps the pause on its disk, and each stream reads it before it attaches** | Kept |

## Design

A pause has a stamp: the wall clock, raised above that of the settings. The settings hold a stamp that covers every pause they have applied, so a coordinator's copy never needs deleting, and a late one cannot undo an `enable`.
My first design was a counter. A process that has never reached the store cannot know the counter, and that was the known case.

The site sends the stamp only after the store has failed, so an ordinary pause makes no further call. A coordinator answers reads from memory, so its disk cannot delay a site's start.

## Cost

One more round trip on each new stream, which overlaps the first store calls at a start. It was not measured. A site that is cut off from every coordinator gets exit code 1, although it is paused.
The earlier release drops the stamp from the settings, so `data_dir` [records it apart](bugs/bug-ended-pause-returns.md).

## Limit

A coordinator that lacks the copy can attach the site while all that have it are down. The command succeeds with one copy, and usually leaves three.
