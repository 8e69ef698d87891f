"""Each file says whose it is, and has the attributes under which its steps were put."""

from importlib.metadata import version

import pytest
import xarray

import gridlink
from gridlink.config.runfile import parse
from tests.harness import cli, gridlink_command
from tests.support.edits.editing import edit
from tests.support.values.columns import GRID, STEP, state
from tests.support.values.soundings import DAILY, DAY, put, text

GIVEN = {"note": ' é "?" ', "member": 3, "seed": 2**40, "co2": 284.3, "empty": ""}
ATTRIBUTES = """note = ' é "?" ', member = 3, seed = 1099511627776, co2 = 284.3, empty = ''"""


def with_commit(commit, reader=""):
    run = f'name = "control"\nattributes = {{ commit = "{commit}", {ATTRIBUTES} }}'
    return text(DAILY, reader, run, fields='fields = ["t"]')


def job(run, begin, end, *options, archives=True):
    put(run.up(), begin, end)
    if archives:
        run.start(gridlink_command("archive", "--component", "reader", *options), rank=0).result()
    run.down()


def logbooks(run, pattern="*.nc"):
    return [xarray.load_dataset(file).attrs for file in sorted(run.dir.glob(f"archive/{pattern}"))]


def commits(run):
    return [each["commit"] for each in logbooks(run)]


@pytest.mark.parametrize("format", ["netcdf4", "netcdf3", "zarr"])
def test_days_and_months_have_the_runs_identity_and_attributes(start_run, format):
    run = start_run(with_commit("one").replace("01-30", "02-01").replace("= 20", "= 30"), up=False)
    job(run, 0, 28 * DAY, "--monthly", "--format", format)
    own = {"run_name": "control", "run_id": run.folder.run_id(), "commit": "one"}
    own |= {"gridlink_version": version("gridlink"), **GIVEN}
    ending = "zarr" if format == "zarr" else "nc"
    for found in logbooks(run, f"*.{ending}")[0], *logbooks(run, f"monthly/*.{ending}"):
        assert {name: found[name] for name in own} == own
        assert "parent_run_id" not in found and "branch_date" not in found
    assert len(logbooks(run, f"monthly/*.{ending}")) == 1


def test_attributes_go_with_the_steps_through_edits_a_rewind_and_a_branch(start_run):
    run = start_run(with_commit("one"), up=False)
    job(run, 0, 2 * DAY, archives=False)
    job(edit(run, with_commit("another")), 2 * DAY, 3 * DAY)
    assert commits(run) == ["one", "one", "another"]

    branch = start_run(with_commit("the branch's"), up=False)
    assert cli("branch", branch.dir, "--dir", run.dir, "--to", "60h").returncode == 0
    job(branch, 10 * STEP, 3 * DAY)
    (found,) = logbooks(branch)
    assert (found["commit"], found["branch_date"]) == ("the branch's", "2030-02-01 12:00")
    assert found["parent_run_id"] == run.folder.run_id() != found["run_id"]

    done = cli("rewind", "--dir", run.dir, "--to", "2030-01-31 00:00")
    assert "Rewound to t=86400 (2030-01-31 00:00)." in done.stdout
    job(run, DAY, 3 * DAY)
    assert commits(run) == ["one", "another", "another"]


@pytest.mark.parametrize("format", ["netcdf4", "netcdf3"])
def test_a_file_that_is_written_again_keeps_its_bytes(start_run, format):
    """The first reader's checkpoint is before its read, and the air has no cut after it."""
    run = start_run(with_commit("one", 'checkpoint_every = "2d"'), up=False)
    job(run, 0, DAY, "--format", format)
    (file,) = run.dir.glob("archive/*.nc")
    before = file.read_bytes()
    edit(run, with_commit("a longer name", 'checkpoint_every = "2d"'))
    job(run, DAY, 2 * DAY, "--format", format)
    assert file.read_bytes() == before and not (run.dir / "archive/rewound").exists()
    assert commits(run) == ["one", "a longer name"]


def test_a_links_errors_give_dates(start_run):
    link = start_run(with_commit("one")).join("air", grid=GRID)
    with pytest.raises(gridlink.UsageError) as refused:
        link.put("out", STEP, state(0))
    assert 'put("out", t=21600 (2030-01-30 06:00)): ' in str(refused.value)


@pytest.mark.parametrize(
    ("entry", "words"),
    [
        ('run_id = "x"', "writes this attribute itself"),
        ('title = "x"', "writes this attribute itself"),
        ('_FillValue = "x"', "a letter first"),
        ("spun_up = true", "Put it in quotes"),
        ("began = 2030-01-01", "Put it in quotes"),
        ("co2 = nan", "must be text"),
        (f"seed = {2**53 + 1}", "must be text"),
        ("model.name = 'x'", "each entry an attribute"),
    ],
)
def test_attributes_that_no_file_could_have_are_refused(entry, words):
    with pytest.raises(gridlink.ConfigError, match=f"run.attributes.*{words}"):
        parse(text(run=f"attributes = {{ {entry} }}"))
