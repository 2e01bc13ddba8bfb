# H106: An urgent detach can miss its deadline beside a slow one

State: open

- **Found by:** `test_earlier_deadline_overtakes_a_slow_detach_and_every_cut_restores`, in 2 of 9 runs at 45ca5c7.
- **How it showed:** While a node left over a link of 20 kB/s, another node's 3 MiB of fragments were still being copied after 60 s.
- **Cause:** Not diagnosed. It is probably a regression: the test passed all six runs at 4472c40 and 1fbe18e whose results are known.
- **Test:** That test, unchanged, as an expected failure that mostly passes.
