# One person's list reached the next person

The `web` and `clients` testers, models, found that a sign-in by link kept the earlier list, that a running list continued with the next person's token, that titles left profiles in the tab's history,
and that Back restored a signed-in document from the back/forward cache after a sign-out. Only the sign-in view reset the page, and every request read the token anew.

Every sign-in, sign-out and `pagehide` now ends the session in one function. It empties the document and aborts all requests and delays, whose promises never settle, so no continuation needs its own check.
Reloading the document would have been simpler, but fails when the page's coordinator is down. Titles name only the view.

Cost: a printed file's default name no longer holds the profile. Tests: `internal/coordinator/web/session_test.go`.
