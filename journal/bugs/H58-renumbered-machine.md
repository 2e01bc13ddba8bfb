# H58: A running machine that DHCP renumbered never rejoined

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** Its node logged "cannot bind", and neither rejoined nor exited.
- **Cause:** The node resolved its own name only at its start.
- **Fix:** Each second, it checks that it can bind to its address. If not, it resolves its name again, and listens and dials on
  the new address.
- **Test:** `test_running_node_follows_its_host_name_to_a_new_address` in tests/test_addresses.py.
