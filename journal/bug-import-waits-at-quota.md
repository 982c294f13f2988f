# An import waited in silence at the storage quota

**Found by** an independent tester of the operator's tools (a model).

**How it showed.** `fleet import` of more than `limits.storage` printed nothing for 11 minutes, and then named no cell.

**Cause.** The quota's refusal became a 503, which every operator's command takes for a busy node.

**Fix.** It is a 507, so the cell is named with its cause at once. That holds for `cell import`, `cell exec` and a backup's restore too, which share the code.

**Test.** `TestAnImportNamesTheCellsThatPassTheQuota`.
