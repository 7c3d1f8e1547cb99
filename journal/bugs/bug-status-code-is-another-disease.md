# A status code as the reason removed an anticancer drug

Found by a model tester. With the reason Z79.899, a stopped osimertinib was suggested again, and ended no course.

Every reason that was no neoplasm counted as another disease. A status, a sign or a text of neutral words now counts like an absent reason, also as a Condition. A Condition with an unknown name and no ICD code is an unresolved reason.

Test: `TestResourceIsReadWithItsRelatedOnes`.
