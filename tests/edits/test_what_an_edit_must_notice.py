"""Changes between two jobs that the stored run file does not show."""

import numpy as np

from tests.harness import cli
from tests.support.edits.redecompose import resume
from tests.support.stories import exchange, model, pair, put, read
from tests.support.upgrade.begun_by_0_4_0 import write_files


def test_a_guest_of_the_last_job_becomes_a_component(story):
    run = story(pair())
    run.guest("tool", {"ocean": {"from": "ocean.out"}})
    exchange(run.link("ocean"), run.link("air"), 0)
    run.down()
    resume(run, pair() + model("tool", reads={"ocean": {}}))
    put(run.link("ocean"), 10)
    read(run.link("tool"), 10)


def test_a_branch_notices_a_map_that_was_written_anew(start_run, tmp_path):
    write_files(tmp_path)
    ocean, air, weights = (tmp_path / f"{name}.nc" for name in ("ocean", "air", "map"))
    cuts = {"checkpoint_every": 10, "grid": str(ocean)}
    run = start_run(pair(cuts, {"grid": str(air)}, weights=str(weights)))
    with run.join("ocean") as link:
        link.put("out", 0, {"x": np.ones((18, 36))})
        link.checkpoint(10)
    run.down()
    assert cli("branch", tmp_path / "new", "--dir", run.dir).returncode == 0
    assert "unchanged" in cli("check", run.file, "--dir", tmp_path / "new").stdout
    weights.unlink()
    assert cli("weights", ocean, air, "-o", weights, "--method", "nearest").returncode == 0
    assert "has other contents" in cli("check", run.file, "--dir", tmp_path / "new").stdout
