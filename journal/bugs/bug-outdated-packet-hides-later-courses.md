# An outdated packet hid later courses

**Found by** a model tester. An import added second-line courses to patients whom paid packets already counted. The replays lacked a third of the courses, and a therapy of 48% was `clear` over one of 78%, at a coverage of 0.95.

**Cause.** `unsent_bound` was the difference of the patient counts.

**Fix.** The bound also counts the replayed patients whose courses have changed, rounded up. An attestation accepts the earlier bound too, because saved answers have it.

**Cost.** Coordinators learn that rounded count.

**Tests.** `TestUnsentBoundCoversLaterCoursesOfCountedPatients`.
