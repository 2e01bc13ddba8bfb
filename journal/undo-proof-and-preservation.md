# Proof and preservation in the rollback of files

**Problem.** Independent testers (models) showed that a rollback took missing evidence for good news. Absent, damaged and unwritable logs counted as "nothing
changed" (W755, W756), and a guess about who had written a file decided whether its bytes survived (L749, L750, L774).

## Preservation

`preserve_bytes` runs before each removal, truncation and overwrite of a rollback, with no condition. It links a file that is about to be unlinked, clones one
where the file system can, and otherwise copies the replaced ranges. If it fails, the job pauses. Guesses now decide only whether a second, named copy appears beside the file.

| Option | Why not |
|---|---|
| Keep only what the digests do not explain | The job's own output may be the only copy of an input that it has compressed or consumed. |
| Keep the rollback's own undo log | No user can read it, and it omits large files. |
| Always `FILE.floe-N` beside the file | Each rollback would fill the output directories, and none of them could be deleted. |
| Delete the copies at `floe remove` | That would be a deletion in silence. A power-on after a freeze keeps nothing, so they grow only with crashes and restores. |

## Proof

| Option | Why not |
|---|---|
| A marker for each cut, from the job's home | It adds a call to a file server to every cut, and gives jobs without files a directory. Those whose working directory is read-only or not shared would pause after every restore. |
| A flag in the cluster record | The first write of each version would wait for a commit. Only [the first log](bugs/W900-lost-index-before-first-change.md) is recorded there, with no wait. |
| An index inside the log directory | One `rm -r` deletes both, and a job that had written nothing before the cut would show no loss. |
| **An index beside it, written by whoever creates a log** | Chosen. It costs two more syncs for each process and cut. |

An entry needs no data block, so a full disk can still mark a version as inexact. The first record of a log has its synced size, which tells damage from a torn end.

## When the job pauses

It pauses if a path is left with changes of later steps, with three exceptions, which are only named. A log that the job has only appended to, and that another
program shares, would otherwise stop the job at each crash. A cut inside a `--restartable` step and `--allow-setuid` are the user's choice, and would pause the job
after every freeze.

## Cost

One run each of a Python task on ext4, on a machine with a load of about 100 for 32 cores, so the times are rough.

| | Before | After |
|---|---|---|
| A step creates 1,000 files | 0.3 s | 5 to 6 s: one sync of the log for each |
| Their restore, until the next step | 5 s | 11 s |
| A step overwrites 3 GiB in place, in writes of 1 MiB | 3 s | 17 s. It was 34 s before the log saved up to 16 MiB ahead of a sequential writer. |
| Its restore | The file is left | 13 s, and exact |
| Disk for that | 0.25 GiB of log | 3 GiB of log, and 3 GiB kept |
