# Roles, blocks and health

Each fault was reproduced on the first release. The choices rest on reasoning and tests; OpenID Connect was tested only against a mock provider.

**A block in another letter case blocked nobody.** Refusing unknown names alone cannot cover a provider's subjects, and folding
case alone misses a typing error, so both are done. Two subjects that differ only in case are blocked together, which is the safe error.

**A blocked user's access token was accepted.** Okta's `sub` is the user id in ID tokens and the login name in access tokens. A
`subject_claim` setting alone would leave the default open. Blocks now match every identifying claim.

**One person held both roles.** Refusing the second token misses a change of role. The saved submitter misses earlier
answers, and a colleague's query with the same profile and packets. The requester's profile history covers those, but not
unlimited tokens. All three are used. The cost is one register read per packets request.

**The operator's certificate could not be revoked.** A short-lived certificate per command would need the root key for every
token command, and would leave the issued certificate valid until 2047. Instead its random serial number counts as the operator's
earliest enrolment, so the ordinary revocation list covers it, even if the file is lost.

**Administration was not logged.** A log in the store would be unavailable to `network` commands during setup, and a restore would
shorten it. A file beside the credentials misses stolen copies, so coordinators also log each change of the token registry.

**Health checks passed while every query got 503.** They tested connections, and two wiped store nodes were connected. Readiness now
uses the age of the token registry, which is what refuses queries, and also the results of recent queries. The second signal expires after
10 s, since a load balancer sends nothing to a coordinator that is not ready. Low coverage leaves a coordinator ready, because it can still
return saved answers and escalations; it raises an alert.

**A site that always replied after 3.5 s was reported healthy.** Using its relay's report of silence failed, because each late reply clears it.
The coordinator now follows the answers: a connected site is late after it has missed all of them for 15 s.
