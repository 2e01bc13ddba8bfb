# H33: A cluster of IPv4 and IPv6 hosts never formed

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The manual's host file passed `floe init`, but its nodes never reached each other.
- **Cause:** Each outgoing socket was bound to the node's own address, and so had its family.
- **Fix:** For a peer of the other family, the kernel chooses the source address.
- **Test:** `test_hosts_may_mix_ipv4_and_ipv6` in tests/test_addresses.py.
