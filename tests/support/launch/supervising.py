"""Starts `gridlink run`, and holds its ranks at a step."""

from tests.harness import gridlink_command, wait_until


def supervise(run, *options):
    return run.start(gridlink_command("run", run.file, "--dir", run.dir, *options))


def held_at(run, step):
    """The supervisor, once both ocean ranks wait before this step."""
    (run.path / f"hold-ocean-{step}").touch()
    supervisor = supervise(run)
    wait_until(lambda: len(list(run.path.glob("ocean.*.held"))) == 2 or not supervisor.alive)
    assert supervisor.alive
    return supervisor
