# A class escalated for a failed partner that no counted course had

- **Found by** a model tester, on a local cluster with constructed cohorts.
- **How it showed.** By class, `taxane` after abiraterone or enzalutamide escalated whenever it led, although every course was docetaxel alone. That came with [the fix for failed partners](bug-class-leads-on-a-failed-partner.md).
  `anti_pd1` after platinum with pemetrexed had done so before.
- **Cause.** The rules read no packet, so their objection held for any share of the barred regimen, including none.
- **Fix.** An assessment records `objection_partners`: the classes of which every course of a barred regimen has one. Method 5 bounds those courses by the packets, and objects only above a tenth.
  Such a share moves a rate by at most 10 points. A failed partner that is never continued already passes up to a half. Unknown courses count against the class:
  all those of a packet with noise, the combinations of a packet without partners, and the second courses of patients in a packet without combinations.
- **Test.** `TestFailedPartnerEscalatesOnlyAClassThatWasGivenWithIt` and `TestObjectionToPartnersNeedsTheirCourses`. Both finds' cluster scripts pass, with 5 and 3 cases.
- **Cost.** One optional member in the packets document, and one flag in the stored record. Other answers keep their bytes. A failed partner goes unseen if a site records the whole regimen as one class.
- **Wrong guess.** I first let the counts excuse a contraindication too. `TestClassIsNotSuggestedOnABarredRegimen` then suggested platinum at sites whose FOLFIRINOX may be recorded as platinum alone, so those objections hold without a count.
- **What remains.** Method 4 always escalates. Docetaxel with recorded ADT has the same partner as docetaxel with abiraterone, and FOLFOX the same as FOLFOXIRI.
  The packets of `TestKnownIssueUnusedBarredRegimenEscalatesItsClass` now report its FOLFOX courses as combinations.
