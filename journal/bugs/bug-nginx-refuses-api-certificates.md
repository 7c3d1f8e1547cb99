# nginx gave 502 once coordinators had certificates for browsers

**Found by** the `operator` tester of the upgrade and of hung disks, a model.

**Symptom.** With `api_certificate_file`, every request through the shipped nginx settings failed.

**Cause.** nginx verifies one name for all servers, and only the nodes' own certificates share one.

**Fix.** nginx sends that name in its handshake, and a coordinator answers it with its own certificate.

**Test.** `TestAPIPresentsTheNodeCertificateToALoadBalancer` in `internal/node`.
