import pytest


@pytest.fixture
def story(start_run, monkeypatch):
    """As `start_run`, and the run has `link` for a rank in this process and `puppet` for another.

    Both take `broker=`, the rank's own broker, and use the stories' grid unless given one.
    """
    import gridlink
    from tests.runs.puppet import Puppet
    from tests.runs.stories import GRID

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
