"""Under `gridlink run`, a chain whose forcing comes to cover more cells goes on by itself."""

import json
import shutil
import subprocess
import sys

import numpy as np
import pytest
import xarray

from tests.harness import gridlink_command
from tests.support.netcdf_files import dataset
from tests.support.stand_in.forced import saved
from tests.support.stand_in.jobs import spreading_ice
from tests.support.stand_in.samples import SMALL_SAMPLES

MODEL = """
import os, gridlink, numpy as np
grid = gridlink.Grid.rectilinear(np.linspace(0, 360, 4), np.linspace(-90, 90, 3))
with gridlink.join("model", grid=grid, cells=grid.index[int(os.environ["GRIDLINK_RANK"])]) as link:
    saves = link.spec.checkpoint_every
    for t in range(link.restart_time if saves else link.next_time("air"), link.run.end, 86400):
        link.put("air", t, {"y": np.ones(3)})
        print("read", t, link.get("in", t)["x"].tolist())
        if saves:
            link.checkpoint(t + 86400)
"""


def job(tmp_path, folder, files, reader, program="gridlink stand-in", more=""):
    (file := tmp_path / "run.toml").write_text(f"""
        run = {{ start = "2030-01-01", end = "{4 * len(files)}d" }}
        [components.files]
        ranks = 2
        {more}
        command = "{program} files {" ".join(map(str, files))}"
        outputs.out = {{ every = "1d", fields = ["x"] }}
        {reader}
    """)
    command = gridlink_command("run", file, "--dir", tmp_path / folder)
    return subprocess.run(command, capture_output=True, text=True, timeout=240, check=False)


def whole_and_chain(tmp_path, reader):
    paths, outputs = spreading_ice(tmp_path), []
    for folder, files in ("whole", paths), ("chain", paths[:1]), ("chain", paths):
        done = job(tmp_path, folder, files, reader)
        assert not done.returncode, done.stdout + done.stderr
        outputs.append(done.stdout)
    return outputs[0], outputs[1] + outputs[2]


def reads_in(output):
    return sorted(line for line in output.splitlines() if "] read " in line)


def model(tmp_path, more=""):
    """One of its ranks has no sources in the first job, so its gets wait for nobody."""
    (tmp_path / "model.py").write_text(MODEL)
    return f"""
        [components.model]
        ranks = 2
        command = "{sys.executable} model.py"
        outputs.air = {{ every = "1d", fields = ["y"] }}
        inputs.in = "files.out"
        {more}
    """


@pytest.mark.parametrize(("ranks", "option"), [(1, "--grid 3x2"), (1, ""), (2, ""), (3, "")])
def test_its_archive_is_that_of_an_unbroken_run(ranks, option, tmp_path):
    archiver = f"""
        [components.archiver]
        ranks = {ranks}
        command = "gridlink archive {option}"
        inputs.day = "files.out"
        inputs.late = {{ from = "files.out", lag = "1d" }}
        inputs.mean = {{ from = "files.out", every = "2d", reduce = "mean" }}
    """
    whole_and_chain(tmp_path, archiver)
    whole, chain = (sorted(tmp_path.glob(f"{each}/archive/*.nc")) for each in ("whole", "chain"))
    assert len(whole) > 16
    assert [file.name for file in chain] == [file.name for file in whole]
    for pair in zip(whole, chain, strict=True):
        xarray.testing.assert_equal(*map(xarray.load_dataset, pair))


def test_a_model_with_checkpoints_reads_what_it_does_in_an_unbroken_run(tmp_path):
    outputs = whole_and_chain(tmp_path, model(tmp_path, 'checkpoint_every = "1d"'))
    whole, chain = map(reads_in, outputs)
    assert len(whole) == 16
    assert chain == whole


def as_left_by_0_4(folder):
    (folder / "files.masks").unlink()
    manifest = json.loads((file := folder / "run.json").read_text())
    del manifest["left_by_0_4"]
    file.write_text(json.dumps(manifest))


def slow_script(tmp_path):
    (script := tmp_path / "slow.sh").write_text('sleep 3; exec gridlink stand-in "$@"')
    return f"sh {script}"


@pytest.mark.parametrize("by_0_4", [False, True])
def test_a_model_that_cannot_restart_is_not_started_twice(tmp_path, by_0_4):
    paths, rest = spreading_ice(tmp_path), (model(tmp_path), slow_script(tmp_path))
    assert not job(tmp_path, "chain", paths[:1], *rest).returncode
    if by_0_4:
        as_left_by_0_4(folder := tmp_path / "chain")
        for words in ("up", tmp_path / "run.toml"), ("down",):
            subprocess.run(gridlink_command(*words, "--dir", folder), check=True)
    refused = job(tmp_path, "chain", paths, *rest)
    assert refused.returncode == 1
    assert "start it again" in refused.stderr
    assert "] read " not in refused.stdout
    again = job(tmp_path, "chain", paths, *rest)
    assert (again.returncode, again.stdout.count("] read ")) == (0, 8)


def test_after_0_4_0_readers_wait_for_a_stand_in_that_passes_for_a_model(tmp_path):
    paths, saves = spreading_ice(tmp_path), 'checkpoint_every = "1d"'
    rest = saves + model(tmp_path, saves), slow_script(tmp_path)
    whole, first = job(tmp_path, "whole", paths, *rest), job(tmp_path, "chain", paths[:1], *rest)
    as_left_by_0_4(tmp_path / "chain")
    later = job(tmp_path, "chain", paths, *rest)
    if later.returncode:  # Only its gets wait, so the model may have put before it was stopped.
        assert "rewind, or finish the job" in later.stderr and not reads_in(later.stdout)
        subprocess.run(gridlink_command("rewind", "--dir", tmp_path / "chain"), check=True)
        later = job(tmp_path, "chain", paths, *rest)
    assert not later.returncode, later.stderr
    assert len(reads_in(whole.stdout)) == 16
    assert reads_in(first.stdout + later.stdout) == reads_in(whole.stdout)


READ_ONLY = """
import errno, os
def refuse(*_, **__):
    raise OSError(errno.EROFS, "Read-only file system")
os.unlink = refuse
"""


def test_after_0_4_0_a_model_need_not_write_to_the_runs_folder(tmp_path):
    archiver = """
        checkpoint_every = "1d"
        [components.archiver]
        ranks = 1
        command = "gridlink archive"
        inputs.air = "model.air"
        [timeouts]
        stalled = "60s"
    """
    (first, _), reader = spreading_ice(tmp_path), model(tmp_path, archiver)
    assert not job(tmp_path, "chain", [first], reader).returncode
    as_left_by_0_4(tmp_path / "chain")
    (tmp_path / "model.py").write_text(READ_ONLY + MODEL)
    done = job(
        tmp_path,
        "chain",
        [first, "--cycle 4d --stamped instant"],
        reader.replace('"model.air"', '{ from = "model.air", max_behind = 1 }'),
    )
    assert (done.returncode, done.stdout.count("] read ")) == (0, 8), done.stderr


def test_nobody_waits_for_a_stand_in_whose_command_ends_without_joining(tmp_path):
    paths, rest = spreading_ice(tmp_path), model(tmp_path, '[timeouts]\nstalled = "30s"')
    (tmp_path / "model.py").write_text(MODEL.replace('link.get("in", t)["x"].tolist()', "0"))
    rest = rest.replace('inputs.in = "files.out"', "")
    assert not job(tmp_path, "chain", paths[:1], rest).returncode
    shutil.copytree(tmp_path / "chain", tmp_path / "copy")
    done = job(tmp_path, "chain", paths, rest, program="true", more="optional = true")
    assert (done.returncode, done.stdout.count("] read ")) == (0, 8), done.stderr
    done = job(tmp_path, "copy", paths, rest, program="true")
    assert done.returncode == 1 and "gave the status 0, but had not joined" in done.stderr


def test_a_model_that_stopped_past_its_checkpoint_has_the_new_cells_after_a_rewind(tmp_path):
    paths, reader = spreading_ice(tmp_path), model(tmp_path, 'checkpoint_every = "3d"')
    (tmp_path / "model.py").write_text(MODEL.replace("if saves:", "if not (t + 86400) % saves:"))
    assert not job(tmp_path, "chain", paths[:1], reader).returncode
    assert "gridlink rewind" in job(tmp_path, "chain", paths, reader).stderr
    subprocess.run(
        gridlink_command("rewind", "--dir", tmp_path / "chain", "--to", "3d"), check=True
    )
    whole, chain = (job(tmp_path, folder, paths, reader) for folder in ("whole", "chain"))
    reads = {line for line in chain.stdout.splitlines() if "] read " in line}
    assert (chain.returncode, len(reads)) == (0, 10), chain.stderr
    assert reads < set(whole.stdout.splitlines())


SECOND_RANK_IS_LATE = """
import os, time
from gridlink import RunHandle
from gridlink.apps.mask_hooks import carried_spec
run = RunHandle(os.environ["GRIDLINK_RUN"])
while os.environ["GRIDLINK_RANK"] == "1" and carried_spec(run, "files"):
    if "does not mask them" in (run.path / "logs/files.0.log").read_text():
        break
    time.sleep(0.05)
"""
"""In the job that widens the mask, it starts only once the first rank has chosen the new one."""
ROLE_IS_UNDONE = """
from gridlink.apps import stand_in
def declare(handle, component, real=stand_in._declare):
    (handle.path / "widen").exists() or real(handle, component)
stand_in._declare = declare
"""
"""As when the first rank's refused join comes between another's declaration and its exit."""


@pytest.mark.parametrize(
    "before", ["", SECOND_RANK_IS_LATE, ROLE_IS_UNDONE], ids=["usual", "one late", "role undone"]
)
def test_a_mask_widens_for_records_that_its_sample_missed(tmp_path, before):
    values = np.ones((32, 2, 4))
    values[:, 0], values[5, 0, 0], values[6, 0, 3] = np.nan, 2, 3
    paths = saved([dataset(values, days=range(32))], tmp_path)
    reader = model(tmp_path, 'checkpoint_every = "1d"')
    (tmp_path / "sampling.py").write_text(before + SMALL_SAMPLES)
    files, program = [*paths, "--until 7d"], f"{sys.executable} sampling.py stand-in"
    whole = job(tmp_path, "whole", files, reader)
    first, second = (job(tmp_path, "sampled", each, reader, program) for each in (paths, files))
    assert (whole.returncode, first.returncode, second.returncode) == (0, 0, 0), second.stderr
    assert "begins again" in second.stderr
    assert reads_in(first.stdout + second.stdout) == reads_in(whole.stdout)
