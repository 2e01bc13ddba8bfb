# H61: After SIGKILL of `floe up --node`, `floe up` left the new members off

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** The new nodes froze the cluster and exited. `floe up` then called their intact disks missing.
- **Cause:** Only the killed command would have removed their `absent` markers.
- **Fix:** That of H27: the newest seal overrides the marker.
- **Test:** `test_up_starts_a_member_whose_launcher_left_its_absence_marker` in tests/test_power_on_progress.py.
