# The cost of failing safe

This compares 3ba315a6, before a set of bug fixes, with e49007a7, after them. **A step that creates 1,000 small files takes 27% longer,** or 76 us more
for each file. floe-ocean may regain its speed 0.06 s later after a power cut. No other difference exceeds the variation between runs.

The hardware was an otherwise idle virtual machine of 32 cores (AMD EPYC, 128 GiB, Linux 6.18, a shared host). The two Release builds ran alternately,
three times each, with no warm-up. Each node was a process, with its disk in `/dev/shm`. The tasks of `job.py` wrote their files to ext4.

## Results

The last column says whether the medians differ by more than the range (maximum minus minimum) of the runs of 3ba315a6.

| Figure | Runs of 3ba315a6 | Runs of e49007a7 | Medians | Exceeds the range |
|---|---|---|---|---|
| Alarm to safe, 256 nodes, 1,144 MiB dirty on 4 hot nodes, s | 12.44, 12.35, 12.48 | 12.38, 12.44, 12.40 | 12.44; 12.40 | No |
| The same over its roofline of 11.996 s | 1.037, 1.029, 1.040 | 1.032, 1.037, 1.034 | 1.037; 1.034 | No |
| Alarm to safe, 256 nodes, 1,144 MiB dirty under running Zipf writers, s | 2.28, 2.28, 2.30 | 2.29, 2.25, 2.30 | 2.28; 2.29 | No |
| `sums`: halo exchanges and global sums on 8 nodes, steps/s | 30.4, 39.3, 26.0 | 35.4, 34.2, 38.3 | 30.4; 35.4 | No |
| The same over Open MPI's speed | 0.92, 0.88, 0.80 | 0.96, 0.91, 0.93 | 0.88; 0.93 | No |
| `jacobi-small` on 8 nodes, steps/s | 4,965, 5,737, 4,140 | 4,433, 5,017, 5,485 | 4,965; 5,017 | No |
| The same over Open MPI's speed | 0.74, 0.79, 0.81 | 0.67, 0.72, 0.83 | 0.79; 0.72 | Equal to it |
| Remote read miss, p50, us | 130, 121, 137 | 140, 114, 137 | 130; 137 | No |
| The same, p99 | 461, 240, 566 | 634, 397, 413 | 461; 413 | No |
| Sequential remote read, GB/s | 0.88, 1.05, 0.89 | 0.91, 1.07, 0.93 | 0.89; 0.93 | No |
| First touch, GB/s | 2.70, 3.12, 2.42 | 2.36, 2.77, 2.46 | 2.70; 2.46 | No |
| `floe up` until a task's first step, 8 Python tasks without regions, s | 1.12, 1.22, 1.27 | 1.20, 1.22, 1.23 | 1.22; 1.22 | No |
| `floe up` until full speed, floe-ocean with 608 MB on 8 nodes, s | 1.09, 1.07, 1.03 | 1.21, 1.13, 1.13 | 1.07; 1.13 | Equal to it, and every run is slower |
| A Python step that creates 1,000 files of 100 bytes, ms | 277, 276, 289 | 389, 346, 353 | 277; 353 | **Yes: 76 against 14** |

A run's figure for `sums` and `jacobi-small` is the median of three jobs, and that for the files is the median of three steps. The 256-node clusters had
3 MB/s disks and 25 MB/s links, and each of their freezes was followed by a restore and a successful check of the data.

`outage.py --faults none` printed a redundancy of 0 in all six runs, where `docs/performance.md` has 2 for release 66acf68. That is correct: these disks were in `/dev/shm`, which survives no power cut.
On 16 nodes, the same command prints 2 on ext4 and 0 in `/dev/shm`.

## Commands

In a checkout of each commit, with the two files below in its root:

```sh
scripts/build floe_program floe floe-workload floe_exchange mpi_layered mpi_solver memory_benchmark floe-ocean
export PYTHONPATH=$PWD/tests
/usr/bin/python3 bench/freeze.py --nodes 256 --dirty 1144 --runs 1 --directory /dev/shm
/usr/bin/python3 bench/exchange.py --nodes 8 --cases sums jacobi-small --runs 3 --directory /dev/shm
/usr/bin/python3 bench/memory.py --cases miss sequential --runs 1 --directory /dev/shm
/usr/bin/python3 job.py restore /dev/shm
/usr/bin/python3 job.py files /dev/shm
/usr/bin/python3 bench/recovery.py --event power-on --nodes 8 --tasks 8 --refine 1 --directory /dev/shm
/usr/bin/python3 bench/outage.py --faults none --runs 1 --directory /dev/shm
```

```python
# task.py
import floe, os, sys, time

times = []

def run_step(task):
    if sys.argv[1] == 'restore' or not os.path.exists('go'):
        time.sleep(.02)
        with open('log' + os.environ['FLOE_SOCKET'].split('/')[-2], 'a') as f: print(time.time(), file=f)
        return floe.Step.NEXT
    times.append(time.time())
    if len(times) == 4:
        with open('result', 'w') as f: print([round(b - a, 4) for a, b in zip(times, times[1:])], file=f)
        return floe.Step.DONE
    for i in range(1000):
        with open(f'f{len(times)}-{i}', 'w') as f: f.write('x' * 100)
    return floe.Step.NEXT

floe.connect().run_task(run_step)
```

```python
# job.py
import os, sys, tempfile, time
from pathlib import Path
from harness import LocalCluster, wait_until

root, mode = os.getcwd(), sys.argv[1]
count = 8 if mode == 'restore' else 1
os.chdir(tempfile.mkdtemp(dir='/var/tmp'))
with LocalCluster(sys.argv[2]) as cluster:
    cluster.create(count, checkpoint_interval='off', cores_per_node=1)
    cluster.run('run', '--name=job', '--tasks', count, '--background', '--', '/usr/bin/env', f'PYTHONPATH={root}/bindings/python',
                f'FLOE_LIBRARY={root}/build/lib/libfloe.so', '/usr/bin/python3', f'{root}/task.py', mode)
    cluster.wait_for_step('job', 5)
    cluster.run('checkpoint')
    if mode == 'files':
        Path('go').touch()
        cluster.run('wait', 'job')
        print(Path('result').read_text())
    else:
        cluster.run('freeze', '--alarm')
        cluster.cut_power()
        start = time.time()
        cluster.power_on()
        times = wait_until(lambda: [t for path in Path().glob('log*') for t in map(float, path.read_text().split()) if t > start], 'a step ends')
        print(min(times) - start)
```

## Not measured

- Separate machines, nodes on real disks, slow links, or a freeze that coincides with a fault.
- Freezes without rate limits. The limits set the time of the 256-node freezes, so they can hide a higher processor cost.
- MPI jobs' saves, checkpoints' stalls, detaches and backups.
- Files on NFS, steps that overwrite or map files, a large rollback, and the same 1,000 files without Floe.
- Which fix slows the creation of files.
- Small changes in steps per second or paging: the runs of 3ba315a6 alone span 13 to 71% of their median.
