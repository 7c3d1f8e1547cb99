# A node kept its old settings after one failed read of the network file

**Found by** a model tester.

**Symptom.** One open failed with EMFILE. That coordinator stayed ready with another default endpoint until its restart.

**Cause.** The node recorded the new content as seen before it had loaded it.

**Fix.** A failure of the node's own file system or release is repeated after 0.5 s. From the second in a row the node is not ready, and a coordinator refuses every operation. That includes a file of the authority that it cannot store. Invalid content still leaves the settings in use, because every node refuses it alike.

**Test.** `TestFailedLoadOfAnUnchangedNetworkFileIsRepeated` and `TestNodeIsNotReadyUntilItCanApplyTheNetworkFile` in `internal/node`, and `TestOutdatedSettingsRefuseEveryOperation` in `internal/coordinator/api`.
