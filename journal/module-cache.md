# A rank loads its modules from one file

## The problem

Up to its first frame, a rank made 2,100 opens, stats and listings by path, as `strace` counts them. Nearly all were Python's
search for 390 modules. With 10,000 ranks, that is 21 million requests to a parallel file system's metadata server.

## The roofline

The interpreter makes about 110 before any of our code runs. The shared libraries and the dynamic loader's search for them take
about 125, and the run's own files 20. So about 255 is the least for an environment that lies on that file system.

## Options

| Option | Verdict |
| --- | --- |
| A zip of byte code on `sys.path` | Not built. `zipimport` loads no extension module, and numpy's and ours lie among their packages' sources |
| Fork ranks from a loaded parent | Not built. It cannot serve C, Fortran, or any rank that `srun` starts |
| A cache in the run's folder | Not built. Every start of every run would take 0.6 s and 7 MB more |
| A cache that each rank compares with every source | Not built. It adds 390 operations |
| **A cache for each environment, which the launcher compares with every source** | Chosen. That takes 5 ms, or 0.6 s when it must be written |

Stale code is the danger. A rank stats each folder that it imports from, which shows any file that was installed, removed or renamed.
It also lists the earlier entries of `sys.path`, so that a module there still comes first. What it cannot see is an edit in place
since the brokers started. So commands never use the cache, and nor does a process without `GRIDLINK_RUN`.

## Figures

One rank that joins and gets one frame, with Python 3.11 in a virtual environment:

| File operations | Python | C |
| --- | --- | --- |
| Before | 2,123 | 2,070 |
| With the cache | 392 | 411 |
| And the C library importing `_signal`, not `signal`, before it | 392–394 | 376 |

In 15 alternating runs on a loaded host, the imports' processor time was 0.193 s (0.148–0.237) without the cache, and 0.177 s
(0.130–0.216) with it. That is hardly a gain: the time goes to running the modules, not to finding them. Private memory
rose from 22.2 to 23.0 MB. No parallel file system was at hand, so the gain on one is unmeasured.

## What is left

- What a Python model imports before `gridlink` is loaded as usual, numpy included.
- So are the libraries that only some ranks need, such as netCDF4.
- OASIS models that start their own brokers have no `GRIDLINK_RUN`, and gain nothing.
