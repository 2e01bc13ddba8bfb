# L58: `floe invite --out` replaced any file

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It replaced a FIFO and the authority's key, and exited with 0.
- **Cause:** The invitation was renamed over the path.
- **Fix:** The path is created with `O_EXCL` before an id is issued.
- **Test:** `test_invite_refuses_an_existing_output_path_and_issues_no_id` in tests/test_command_files.py.
