# W13: `floe import` accepted a file that changed through a mapping

State: fixed

- **Found by:** An independent tester (a model).
- **How it showed:** It exited with 0 and a torn image.
- **Cause:** Only the size and the modification time were compared, and a store to a dirty page changes neither.
- **Fix:** The file is read again, and the checksum of each block is compared. A read lease would also refuse a file that an idle program has open for writing.
- **Cost:** The file is read twice.
- **Limit:** A block that changes through a mapping and changes back between its two reads is not noticed.
- **Test:** `test_import_refuses_a_file_that_changes_through_a_mapping` in tests/test_command_files.py.
