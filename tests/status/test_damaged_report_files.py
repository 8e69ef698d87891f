"""A changed digit in what `gridlink report` reads does not pass for a fact."""

import pytest

from gridlink import ConfigError, RunHandle
from gridlink.apps.monitor import history
from gridlink.client import admin
from tests.harness import wait_until
from tests.support.stories import GRID, pair, put


def test_a_damaged_status_is_refused_and_a_damaged_sample_left_out(start_run):
    run = start_run(pair())
    put(run.join("ocean", grid=GRID), 0, 10)
    with history.recording(handle := RunHandle(run.dir)):
        wait_until(lambda: [s for s in history.samples(handle) if s.components["ocean"].time == 10])
    run.down()
    for file in (run.dir / "status.json", run.dir / history.FILE):
        file.write_bytes(file.read_bytes().replace(b'"time":10', b'"time":90'))
    assert all(sample.components["ocean"].time != 90 for sample in history.samples(handle))
    with pytest.raises(ConfigError, match="digest"):
        admin.last_status(run.folder)
