"""A real run for tests: brokers and ranks as processes, faults by pid, and nothing left behind.

    def test_a_read_returns_the_put(start_run):
        run = start_run(RUN_FILE_TEXT, brokers=3)

        def ocean(rank):
            with gridlink.join("ocean", grid=GRID) as link:
                link.put("surface", 0, {"sst": sst})

        ranks = run.spawn_all("ocean", ocean)
        with run.join("atmosphere", grid=GRID) as link:
            frame = link.get("sea", 0)
        results(ranks)

Rank functions travel by cloudpickle to a fresh interpreter, so closures work, and what they return
or raise comes back.
"""

import os
import pickle
import signal
import subprocess
import sys
import time
import traceback
from contextlib import ExitStack, suppress
from pathlib import Path
from weakref import WeakKeyDictionary

import cloudpickle
import psutil

import gridlink
from gridlink.config.runfile import load
from gridlink.wire.folder import RunFolder

PATIENCE = 120
"""Seconds before a wait is called a hang. It is no speed limit."""

REPOSITORY = Path(__file__).parents[1]

_LINKS = WeakKeyDictionary()
"""The run of each link in this process. It is kept here, since a `Run` may be pickled."""


def wait_until(condition, timeout=PATIENCE, pause=0.05):
    """The first true value of `condition()`."""
    deadline = time.monotonic() + timeout
    while not (value := condition()):
        assert time.monotonic() < deadline, f"still false after {timeout} s"
        time.sleep(pause)
    return value


def results(ranks, timeout=PATIENCE):
    return [rank.result(timeout) for rank in ranks]


def open_links():
    """Those of this process that have true sockets, however they were made."""
    from gridlink.client.link import _links
    from gridlink.client.net.poller import Poller

    return {link for link in _links if type(link._poller) is Poller and not link._ended}


def gridlink_command(*arguments):
    return [sys.executable, "-m", "gridlink", *map(str, arguments)]


def cli(*arguments, **options):
    """Run the `gridlink` command to its end."""
    command = gridlink_command(*arguments)
    try:
        return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE, **options)
    except subprocess.TimeoutExpired as hang:
        hang.add_note(f"Its output: {hang.stdout!r}\nIts errors: {hang.stderr!r}")
        raise


def family_of(pid):
    """A process and its descendants: where each thread sleeps, and who is at each connection."""
    lines = []
    with suppress(psutil.Error):
        family = [root := psutil.Process(pid), *root.children(recursive=True)]
        sockets = [each for each in psutil.net_connections("tcp") if each.raddr and each.pid]
        owners = {(each.laddr, each.raddr): each.pid for each in sockets}
        for process in family:
            with suppress(psutil.Error, OSError):
                lines.append(f"{_name(process.pid)}: {process.status()}, child of {process.ppid()}")
                threads = Path(f"/proc/{process.pid}/task").glob("*/wchan")
                lines.append(f"    waits in {' '.join(map(Path.read_text, threads))}")
                for (here, there), owner in owners.items():
                    if owner == process.pid and (other := owners.get((there, here))):
                        lines.append(f"    port {here.port} is connected to {_name(other)}")
    return "\n".join(lines)


def _has_active_thread(pid):
    """Whether any of its threads runs, or sleeps where a message would wake it."""
    states = []
    with suppress(psutil.NoSuchProcess):
        for thread in psutil.Process(pid).threads():
            with suppress(psutil.NoSuchProcess):
                states.append(psutil.Process(thread.id).status())
    return psutil.STATUS_RUNNING in states or psutil.STATUS_SLEEPING in states


def _name(pid):
    with suppress(psutil.Error):
        return f"{pid} {' '.join(psutil.Process(pid).cmdline())[:200]!r}"
    return str(pid)


class Process:
    """A rank or other program, in a process group of its own, with its output in a file."""

    def __init__(self, command, stem, env, cwd):
        self.log_file = stem.with_suffix(".log")
        self.outcome_file = stem.with_suffix(".outcome")
        with open(self.log_file, "wb") as log:
            self.popen = subprocess.Popen(
                command,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=env,
                cwd=cwd,
                start_new_session=True,
            )
        self.pid = self.popen.pid

    @property
    def output(self):
        return self.log_file.read_text(errors="replace")

    @property
    def alive(self):
        return self.popen.poll() is None

    def wait(self, timeout=PATIENCE):
        """Its exit status."""
        try:
            return self.popen.wait(timeout)
        except subprocess.TimeoutExpired as hang:
            hang.add_note(f"{family_of(self.pid)}\nIts output:\n{self.output[-4000:]}")
            raise

    def result(self, timeout=PATIENCE):
        """What a function returned, or a program's output. Raises what the function raised."""
        status = self.wait(timeout)
        if not self.outcome_file.exists():
            assert status == 0, f"exit status {status}:\n{self.output}"
            return self.output
        value, error = pickle.loads(self.outcome_file.read_bytes())
        if error:
            error.add_note(self.output)
            raise error
        return value

    def signal(self, number):
        if self.alive:
            with suppress(ProcessLookupError):
                os.killpg(self.pid, number)

    def kill(self):
        self.signal(signal.SIGKILL)
        self.wait()

    def destroy(self):
        """Kill all its descendants too. Some die with their parents, and may be gone first."""
        for process in [root := psutil.Process(self.pid), *root.children(recursive=True)]:
            with suppress(psutil.NoSuchProcess):
                process.kill()

    def pause(self):
        self.signal(signal.SIGSTOP)

    def resume(self):
        self.signal(signal.SIGCONT)


class Run:
    """A run file and a run folder under `path`. Nothing runs before `up`."""

    def __init__(self, path, text, brokers=3, simulate_machines=True):
        self.path = Path(path)
        self.path.mkdir(parents=True, exist_ok=True)
        self.file = self.path / "run.toml"
        self.file.write_text(text)
        self.spec = load(self.file)
        self.dir = self.path / "run"
        self.folder = RunFolder(self.dir)
        self.brokers = brokers
        self.simulate_machines = simulate_machines
        self.processes = []

    def up(self):
        """Also restarts dead brokers, and resumes after `down`."""
        from gridlink.launch.local import up

        up(self.spec, self.folder, self.brokers, self.simulate_machines)
        return self

    def down(self):
        from gridlink.launch.local import down

        down(self.folder)

    def status(self):
        from gridlink.client.admin import status

        return status(self.folder, timeout=PATIENCE)

    def holders(self, component, rank=0):
        """The names of the rank's two holders, once it has two."""

        def both():
            ranks = (r for r in self.status().ranks if (r.component, r.rank) == (component, rank))
            return next((r.holders for r in ranks if len(r.holders) == 2), None)

        return wait_until(both)

    def join(self, component, rank=0, **options):
        """A link in the test's own process."""
        link = gridlink.join(component, rank=rank, run=self.dir, **options)
        _LINKS[link] = self.path
        return link

    def start(self, command, rank=None, broker=None, env=None):
        """Any program, with the run, and the rank and broker if given, in its environment."""
        given = {"GRIDLINK_RUN": self.dir, "GRIDLINK_RANK": rank, "GRIDLINK_BROKER": broker}
        env = {
            **os.environ,
            "OMP_NUM_THREADS": "1",
            "PYTHONUNBUFFERED": "1",
            "PYTHONPATH": str(REPOSITORY),
            **{key: str(value) for key, value in given.items() if value is not None},
            **(env or {}),
        }
        self.processes.append(Process(command, self._next_stem(), env, self.path))
        return self.processes[-1]

    def script(self, text, *arguments, **options):
        """Python source as a process."""
        return self.start([sys.executable, "-c", text, *map(str, arguments)], **options)

    def spawn(self, function, *arguments, **options):
        """`function(*arguments)` as a process. The options are those of `start`."""
        call = self._next_stem().with_suffix(".call")
        call.write_bytes(_pickled_call(function, arguments))
        return self.start([sys.executable, "-m", "tests.harness", call], **options)

    def spawn_all(self, component, function, *arguments):
        """`function(rank, *arguments)` for each of the component's ranks."""
        ranks = range(self.spec.components[component].ranks)
        return [self.spawn(function, rank, *arguments, rank=rank) for rank in ranks]

    def broker_processes(self):
        from gridlink.folder.locks import processes

        return processes(self.folder)

    def kill_broker(self, *names):
        from gridlink.launch.local import is_alive

        victims = list(map(self.broker_processes().__getitem__, names))
        for victim in victims:
            with suppress(psutil.NoSuchProcess):
                victim.kill()
        wait_until(lambda: not any(map(is_alive, victims)))

    def pause_broker(self, name):
        """Stop it, and wait until no thread can answer any more. SIGSTOP alone takes a moment."""
        (broker := self.broker_processes()[name]).suspend()
        wait_until(lambda: not _has_active_thread(broker.pid), pause=0.001)

    def resume_broker(self, name):
        self.broker_processes()[name].resume()

    def close(self):
        """Kill everything, and print the logs, which pytest shows if the test failed."""
        for process in self.processes:
            if process.alive:
                with suppress(psutil.NoSuchProcess):
                    descendants = psutil.Process(process.pid).children(recursive=True)
                    process.kill()
                    for descendant in descendants:
                        with suppress(psutil.NoSuchProcess):
                            descendant.kill()
        while names := list(self.broker_processes()):
            with suppress(KeyError):
                self.kill_broker(*names)
        for link in [link for link, path in _LINKS.items() if path == self.path]:
            link.abort()  # Or its thread would open files and sockets in the midst of later tests.
        for log in sorted([*self.path.glob("*.log"), *self.dir.glob("logs/*.log")]):
            if text := log.read_text(errors="replace"):
                print(f"--- {log}\n{text[-4000:]}")

    def _next_stem(self):
        return self.path / f"process-{len(self.processes)}"


def _pickled_call(function, arguments):
    """Pickle the function's own module by value, so that its process need not import that.

    That is undone afterwards. Otherwise a test's outcome would depend on the tests before it.
    """
    with ExitStack() as cleanup:
        if module := sys.modules.get(function.__module__):
            cloudpickle.register_pickle_by_value(module)
            cleanup.callback(cloudpickle.unregister_pickle_by_value, module)
        return cloudpickle.dumps((function, arguments))


def _call(path):
    function, arguments = pickle.loads(path.read_bytes())
    try:
        outcome = function(*arguments), None
    except Exception as error:
        traceback.print_exc()
        outcome = None, error
    path.with_suffix(".outcome").write_bytes(cloudpickle.dumps(outcome))
    sys.exit(1 if outcome[1] else 0)


if __name__ == "__main__":
    _call(Path(sys.argv[1]))
