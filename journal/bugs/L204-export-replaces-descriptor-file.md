# L204: An export to `/dev/fd/3` replaced a file that was open for appending

State: fixed

- **Found by** an independent tester (a model). `floe export REGION /dev/fd/3 3>> FILE` discarded the earlier contents of `FILE`.
- **Cause.** Only stdout counted as a stream. Any other descriptor's path was resolved like a symbolic link, and its target replaced.
- **Fix.** A path that names a descriptor is appended to.
- **Test.** `test_export_appends_to_the_file_of_an_inherited_descriptor` in tests/test_command_files.py.
