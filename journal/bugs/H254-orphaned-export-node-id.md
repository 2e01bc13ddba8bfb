# H254: A message named a placeholder as the node of an export

State: fixed

- **Found by:** an independent tester (a model), as a lead, which a developer (a model) reproduced.
- **How it showed:** A refusal for lack of space could name an export on a node that the cluster never had.
- **Cause:** The lease of an export whose node has left holds a placeholder id.
- **Fix:** The message says that the node has left.
- **Cost:** None.
- **Test:** `RetentionTest.DescriptionOfAnOrphanedExportNamesNoNode`.
