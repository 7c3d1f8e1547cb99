# The audit export lost its import rows without a gap

Found by the `site` tester, a model. After a damaged `head.cbor` and `site import --discard-guard-history`, the rows of all earlier imports were gone, and no `gap` said so.

Those rows are stored in the head, so that they commit with their version, and the import started from an empty head. Its own record now notes that the head was lost or old, and the export derives a gap from that. The cost is one optional field.

Test: `TestLostImportRowsShowAsAGap`.
