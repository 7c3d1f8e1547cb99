# An actor name that is not UTF-8 made `head.cbor` unreadable

Found by the `site` and `review` testers, both models. `site import` with a Latin-1 `ONCOPOOL_ACTOR` exited with 0. Every later command failed, and the site answered nothing after a restart.

The CBOR encoder writes any Go string as text, and the decoder refuses text that is not UTF-8. The import's audit record is part of the head.

State files now have a decoder that accepts such text, so a head that was written this way opens again. An actor's invalid bytes become U+FFFD, also in the audit export.
Every state file is decoded before it replaces its predecessor, which also covers the decoder's size limits. The site's other CBOR holds only numbers, bytes and names of its own.
The cost is one decode per write, not measured.

Tests: `TestStateFileIsAlwaysReadable`, `TestActorIsValidUTF8`.
