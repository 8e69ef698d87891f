"""A power cut takes the steps against which an inexact model's replay would have been compared."""

from contextlib import suppress

import psutil
import pytest

import gridlink
from tests.harness import cli, gridlink_command, wait_until
from tests.support.experiment import DAY, STEP, run_file
from tests.support.mishaps import cut_power
from tests.support.rewind.inexact import require_one_version
from tests.support.stories import pair, put, read


@pytest.mark.parametrize("redecompose", [False, True])
def test_no_state_or_archive_mixes_two_versions(start_run, redecompose):
    text = run_file(8, ocean="4d", air="1d", extra='replay = "rewind"')
    run = start_run(text + 'checkpoint_every = "1d"' * redecompose, up=False)  # The archiver's.
    holds = [f"ocean-{7 * DAY + STEP}", f"air-{7 * DAY + STEP}"]
    for name in ("round-off", *(f"hold-{hold}" for hold in holds)):
        (run.path / name).touch()
    words = "run", run.file, "--dir", run.dir, "--brokers", 6, "--simulate-machines"
    supervisor = run.start(gridlink_command(*words))
    wait_until(lambda: all((run.path / f"held-{hold}").exists() for hold in holds))
    family = psutil.Process(supervisor.pid).children(recursive=True)
    supervisor.kill()
    cut_power(run, [])
    for process in family:
        with suppress(psutil.NoSuchProcess):
            process.kill()
    for hold in holds:
        (run.path / f"hold-{hold}").unlink()
    if redecompose:
        assert cli("up", run.file, "--dir", run.dir).returncode == 0
        run.holders("ocean"), run.holders("air"), run.down()
        assert "rewind, or finish the job" in cli(*words, "--redecompose").stderr
        assert cli("rewind", "--dir", run.dir).returncode == 0
    supervisor = run.start(gridlink_command(*words, *["--redecompose"] * redecompose))
    assert supervisor.wait() == 0, supervisor.output
    require_one_version(run, 8, run.dir)


def test_a_synced_run_needs_a_rewind_only_if_its_model_has_gone_past_the_cut(story):
    text = pair({"checkpoint_every": 20, "replay": "rewind"}, {"checkpoint_every": 20})
    run = story(text, simulate_machines=False)
    ocean = run.link("ocean")
    put(ocean, 0, 10), ocean.checkpoint(20), ocean.close()
    with run.link("air") as air:
        read(air, 0, 10), air.checkpoint(20)
    cut_power(run, [])
    put(ocean := run.up().link("ocean"), 20), ocean.close()
    with pytest.raises(gridlink.ReplayMismatch):
        run.link("ocean")
