# H921: A node that had already failed became an active host, and caused a rollback

State: fixed

- **Found by:** Seed 7000519 at 81981bc8.
- **What happened:** Tasks were moving to a node that rebooted together with the leader. The job's home asked the new leader to record that node as an active host. It could then not be readmitted without a rollback.
- **Cause:** The leader checked only the record, which still showed the node's old process.
- **Fix:** It refuses to activate a host that is silent or has restarted. The home repeats the request until the node answers or is dropped.
- **Limit:** A node that fails within a heartbeat of the request is still activated.
- **Test:** `FreezeEvidenceTest.LeaderRefusesToActivateAFailedHost`.
