# The form asked about another patient than the one entered

The `web` tester, a model, found these ways in Chromium:

| trigger | cause | fix |
|---|---|---|
| a link kept the earlier patient | removing the view fired `blur`, which saved the draft under the new address | such a `blur` commits nothing; a link always fills the form, and leaves the address at the first edit |
| an arriving answer committed half a finding | it took the focus | the focus stays in a form that the user has worked in |
| a reload restored the previous patient | "edited" was inferred from the absence of a pending query | the draft stores it |
| Tab and Ctrl+Enter ignored the highlighted option | only Enter accepted it | leaving the input accepts it |
| the first tap after typing was lost | a tap's mouse events follow its `pointerup`, so the new item moved the control | the wait for the release covers mouse events |
| a link, "New query" or a next step discarded an unsent profile | each replaced the form | a next step leaves it; the others move it to a notice with "Restore" |

A confirmation dialog was the alternative for the last row. It cannot both show a link's patient and keep the unsent one.
A submission that the user overtakes with other input is now canceled with a notice; it used to vanish, or to send the next profile half entered.

Cost: not measured. The tests are in `internal/coordinator/web/input_test.go`.
