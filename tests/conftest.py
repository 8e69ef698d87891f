import compileall
import os
import re
import signal
from contextlib import ExitStack
from pathlib import Path

import pytest
from hypothesis import settings
from hypothesis.internal.conjecture import providers

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
os.environ["GRIDLINK_DISPOSABLE"] = "1"  # Small disks are made of tmpfs, and /tmp may be one.
# Or each `mpirun` calls ten X displays, and waits for ever for any other program at such a port.
os.environ["HWLOC_COMPONENTS"] = "-gl"
# A script that starts pytest with & has it ignore SIGINT, and the tests' children would too.
signal.signal(signal.SIGINT, signal.default_int_handler)
pytest.register_assert_rewrite("tests.harness", "tests.support")
# Every run tries the same examples, unless `--hypothesis-profile default` asks for new ones.
# Hypothesis would otherwise also draw on the constants of whichever modules a worker has imported.
settings.load_profile("ci")
providers._get_local_constants = providers.Constants


def pytest_configure(config):
    """Compile what the tests' processes import, as an installation would.

    Where PYTHONDONTWRITEBYTECODE is set, each of them would otherwise compile it for itself.
    """
    if not hasattr(config, "workerinput"):
        root = Path(__file__).parents[1]
        for folder in "src", "benchmarks", "tests":
            compileall.compile_dir(root / folder, rx=re.compile(r"/test_\w+\.py$"), quiet=2)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(config, items):
    """Mark the tests with what they need, if `-m` is to choose among them."""
    from tests.support.needs import needs

    if config.option.markexpr:
        for item in items:
            for mark in needs(item):
                item.add_marker(mark)


@pytest.fixture
def _no_link_is_left():
    """Its thread would call dead brokers for ever, and hang an `mpirun` that has a port of one."""
    from tests.harness import open_links

    earlier = open_links()
    yield
    for link in open_links() - earlier:
        link.abort()


@pytest.fixture(autouse=True)
def _outside_any_run(_no_link_is_left, monkeypatch):
    """Tests behave the same inside a batch job or a shell that has joined a run."""
    from gridlink.wire.folder import OTHER_JOBS

    for name in list(os.environ):
        if name.startswith("SLURM_") or name in (
            *OTHER_JOBS,
            "GRIDLINK_RUN",
            "GRIDLINK_RANK",
            "GRIDLINK_BROKER",
        ):
            monkeypatch.delenv(name)


@pytest.fixture
def start_run(tmp_path):
    """`start_run(text, brokers=3, simulate_machines=True, up=True)` gives a `harness.Run`."""
    from tests.harness import Run

    runs = []
    with ExitStack() as cleanup:

        def start(text, *, up=True, **options):
            run = Run(tmp_path / f"run{len(runs)}", text, **options)
            runs.append(run)
            cleanup.callback(run.close)
            return run.up() if up else run

        yield start


@pytest.fixture
def story(start_run, monkeypatch):
    """As `start_run`, and the run has `link` for a rank in this process and `puppet` for another.

    Both take `broker=`, the rank's own broker, and use the stories' grid unless given one.
    """
    import gridlink
    from tests.support.puppet import Puppet
    from tests.support.stories import GRID

    runs, links = [], []

    def start(text, **settings):
        run = start_run(text, **settings)

        def link(component, rank=0, broker="", **options):
            monkeypatch.setenv("GRIDLINK_BROKER", broker)
            links.append(run.join(component, rank, **{"grid": GRID, **options}))
            monkeypatch.delenv("GRIDLINK_BROKER")
            return links[-1]

        def puppet(component, rank=0, broker=None, **options):
            return Puppet(run, component, rank, broker, {"grid": GRID, **options})

        def guest(name, inputs, **options):
            links.append(gridlink.attach(name, inputs, run=run.dir, **{"grid": GRID, **options}))
            return links[-1]

        run.link, run.puppet, run.guest = link, puppet, guest
        runs.append(run)
        return run

    yield start
    for run in runs:
        if run.dir.exists():
            run.folder.stopped_file.touch()
        while names := list(run.broker_processes()):
            run.kill_broker(*names)
    for link in links:
        link.abort()
