# The test suite: folders, ports and time

## The problems

- Tests were filed by the harness that they needed. `tests/runs/` had 206 test files among its stored folders, and
  300 files imported from another test file, so none could be moved or deleted safely.
- Each of four whole runs had one failure in 9,500 tests.
  A fifth, before any of these changes, had none, in 30 minutes on 20 workers under a load of 60 to 85.
- CI took 32 minutes on 16 workers.

## The move

A script did it, from a table of folders. For each name that one test module imported from another, it took the
definition, and all that this needs, to a module in `tests/support/`.

The same 9,509 test names were collected before and after. All 120 files that are not Python kept their bytes. Of 7,415
top-level statements, all but 37 kept their syntax tree. Those 37 name a path or a module.

Two things escape such a script: imports inside the text of a model's script, and a test that patches its own
`globals()` for a helper that has moved. Comparing the statements showed the first kind, and a search the second.

Ruff's `banned-api` takes no pattern such as `test_*`, and neither does import-linter. Banning each feature's folder whole
left out the simulator's, which also has helpers. So `tests/imports_of_tests.py` looks for such imports. It finds 596 in 0.7.0.

Most of the new support modules serve two or three test files. They were not merged, since many define the same
names (`job`, `text`, `GRID`) with other meanings, and the move was to change no test.

## Ports

`free_port()` bound port 0, closed it, and gave the number to a viewer. Until the viewer had started, the kernel could
give that port to any process. One more test killed a viewer, and then listened at its ephemeral port.

| Option | Verdict |
| --- | --- |
| A network namespace for each worker | Not built. It needs root, and changes the addresses that brokers find |
| A locked range for each worker | Not built. A worker would use its ports again, while a killed test's ranks may still call them |
| **A port below the ephemeral ones, claimed by an abstract socket's name** | Chosen. The seeds already did this. One function now serves the seeds, lone etcd members and viewers |

## A test that depended on the tests before it

`Run.spawn` told cloudpickle to send the function's module by value, and never undid that. So after one test had
spawned `ocean.run_ocean`, a later test in that worker that only named `ocean` sent the whole module. This did no harm until
pytest rewrote the assertions of all `tests/support/`, and the module's loader became one that cannot be pickled.
The registration now lasts for one call.

## A paused broker that still answered

A test paused every broker, made a put, and got no `NotSaved`. SIGSTOP stops a process only once one of its threads has
run, and on a busy machine a native thread can answer first. Since a put no longer waits for a disk, that is enough.
Under a load of about 100, 69 of 5,127 puts were saved just after the signal. With a wait until no thread was running or asleep,
none of 582 was. `Run.pause_broker` now waits so.

The first trial of this did harm. It gave the fixture's teardown a fixed list of brokers, so the teardown killed those pids
in an endless loop. Once psutil has seen a process gone, it signals whichever process has that pid next. For ten minutes,
other runs on the machine lost a few young processes each time that the pids wrapped. `strays.send` guards against this, and `Process.kill` does not.

## Time

The machine had a load of 60 to 85 on 32 cores throughout, so processor time is the figure to trust. The sample is
190 random tests on 8 workers, run once in each way. Its processor time includes every descendant, and the collection.

The sample starts about 490 interpreters, or 2.6 for each test, at 0.35 to 0.8 s each. That is over half of its processor time.

| Change | Gain by itself | Verdict |
| --- | --- | --- |
| Compile `src/` once, before the workers start | 606 s of processor time became 476 s. The tests' durations added up to 723 s, from 862 s | Chosen |
| 24 workers, from 16 | Replayed from a whole run's durations: 1,979 s become 1,329 s. The replay has no contention | Chosen |
| 28 workers | 1,208 s in the replay | Left in reserve. Tests with short timeouts want spare cores |
| Long tests first, from stored durations | 1,329 s become 1,289 s in the replay | Rejected: 3% does not pay for a list that goes stale |
| Tests with processes first, or the slowest folders first | None on 24 workers, in the replay | Rejected |
| Known seeds for the two mutation tests that search longest | At most 150 s of 30,000 s, or 6 s of a run | Rejected. Any change to the protocol moves those seeds |
| Ranks from a fork server | Under 1%: `Run.spawn` made 3 of the 490 starts | Rejected |
| Commands from a fork server | Not measured | Not built. Tests would no longer see what a command imports, inherits or reads at its start |
| Lint beside the tests of the lowest releases | At most a minute | Not built |

Compiling matters because `PYTHONDONTWRITEBYTECODE` is set in many containers. Each fork server and each command then
compiled Gridlink anew. `up` took 0.85 s of processor time, and takes 0.47 s. Ranks were spared by
[the module cache](module-cache.md). Unsetting the variable was the other way. But tests write and rewrite small modules
such as `sitecustomize.py`, and byte code is trusted if its source has the same size and the same second.

A wrong guess was that the time lay in a few slow tests, in the order, and in ranks' imports. Work stealing already ends
within 3% of a perfect schedule. The time is spread over 4,200 tests that start brokers and commands.

## Marks

Marking 4,200 tests by hand would not last, and fixtures alone miss each test that calls `cli()` or starts seeds. So
`tests/support/needs.py` follows the names in a test's code through its fixtures and helpers. It does so only when
`-m` is given.

An audit hook checked it, on one case of each of the 985 unmarked test functions outside the simulator. Three had been
missed, and two more words caught them. Twelve others start only a small helper, such as the SQLite store's worker.

## A scratch test that killed by stale ids

A trial of the harness kept the handles of dead brokers, and its teardown killed them again and again. psutil does not guard a handle whose process it has once seen gone,
and ids wrapped every two minutes. So for ten minutes it killed young processes of other test runs, and a dozen of their tests failed. They passed afterwards, unchanged.
Two hangs of Slurm's tests and one timeout of etcd's fell in that time. One of the hangs shows a broker that ended as it started. The cause of the other two is not proven.
