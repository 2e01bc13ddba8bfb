# L361: A power cut during `floe up --node` left node.toml empty

State: fixed

- **Found by** an independent tester (a model). On XFS, the power failed while nodes 3 to 6 rejoined. Their node.toml files then had 0 bytes, and
  `floe up` exited 1.
- **Cause.** `write_text_file` renamed a new file over the old one with no fsync, and XFS committed the rename before the data.
- **Fix.** A file that replaces another is synced before the rename. This also covers the seeds file and the revocation list.
- **Cost.** One fsync for each replaced file.
- **Test.** `test_up_syncs_a_configuration_before_it_replaces_the_old_one` in tests/test_command_files.py.
