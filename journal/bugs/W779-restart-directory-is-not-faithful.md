# W779: The restart directory was not restored exactly

State: fixed

Found by an independent tester (a model). An absolute link `latest` dangled, and a model that picks the newer of two directories resumed from the
older. The umask also changed modes.

**Cause.** The path had a random part. Directories and links got the time of the unpacking.

**Fix.** The path depends on the job's id and the rank. Modes and times are set last, and hard links are kept. The save's header has a version, now 1,
in bits that were always 0.

Two starts can now want one path. A holder that is suspended belongs to a dropped node of the same machine, and is killed. A holder that runs is a
copy of the job in another cluster: after 5 s the job takes another path, which its saves record, unless its files contain the old one. It then fails.

**Rejected.** A stable link to a random directory shows through `realpath`. A mount namespace needs privileges.

**Cost.** Links in `floe-shared` must be relative. The time of the restart directory itself, access times and extended attributes are not kept.

**Test.** `RestartFilesTest.TwoRoundsPreserveARandomTree`, and in tests/mpi/test_mpi_restart_files.py `test_restart_directory_keeps_its_path`,
`test_copy_of_a_job_never_takes_the_directory_of_the_running_original` and `test_save_of_version_0_restores`.
