"""A stand-in's later jobs drop no value under the run's mask: it widens, or they are refused."""

from contextlib import nullcontext
from functools import partial

import numpy as np
import pytest

from gridlink import Timeout, attach
from gridlink.apps.viewer import hooks
from gridlink.client.joining.mask_gate import set_gates
from gridlink.client.net.discovery import STARTED_BY
from gridlink.launch.rewind import branch
from gridlink.wire.folder import RunFolder
from tests.harness import gridlink_command
from tests.support.edits.editing import edit
from tests.support.netcdf_files import dataset, grid_of
from tests.support.stand_in.forced import DAY, run_file, saved
from tests.support.stand_in.jobs import job, spreading_ice, up_anew


def second_day(link):
    link.get("in", 0, timeout=60)
    return link.get("in", DAY, timeout=60)["x"][0].tolist()


@pytest.mark.parametrize(("first", "then"), [((1, 1), (2, 2)), ((1, 1), (1, 2))])
def test_files_with_other_missing_cells_do_not_lock_it_out(first, then, start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, first, "0").result()
        job(run, tmp_path, then, "1d").result()
        assert second_day(link) == pytest.approx([None] * then[1] + [2] * (4 - then[1]))


def test_values_under_the_mask_are_refused_before_any_put_unless_it_is_kept(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 1), "0").result()
        refused = job(run, tmp_path, (0, 0), "1d")
        assert refused.wait() == 1
        assert "--keep-mask" in refused.output
        assert [r.outputs for r in run.status().ranks if r.component == "files"] == [{"out": DAY}]
        job(run, tmp_path, (0, 0), "1d", "--keep-mask").result()
        assert second_day(link) == pytest.approx([None, 2, 2, 2])


def test_land_is_masked_though_another_missing_cell_moves(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 2), "1d").result()
        assert link.coverage("in")[0].tolist() == pytest.approx([0, 1, 1, 1])


def test_land_is_masked_though_clouds_hide_much_of_the_sea(start_run, tmp_path):
    run = start_run(run_file())
    with run.join("model", grid=grid_of(4)) as link:
        job(run, tmp_path, (1, 4), "1d").result()
        assert link.coverage("in")[0].tolist() == pytest.approx([0, 1, 1, 1])


def test_a_further_file_is_not_put_under_the_mask_of_the_first(start_run, tmp_path):
    first, second = np.ones((2, 2, 4)), np.ones((2, 2, 4))
    first[:, 0, 0] = np.nan
    paths = saved([dataset(first, days=[0, 1]), dataset(second, days=[2, 3])], tmp_path)
    run = start_run(run_file())
    run.start(gridlink_command("stand-in", "files", paths[0])).result()
    refused = run.start(gridlink_command("stand-in", "files", *paths))
    assert refused.wait() == 1
    assert "--keep-mask" in refused.output


WITH_CHECKPOINTS = 'command = "gridlink stand-in"\ncheckpoint_every = "3d"'


@pytest.mark.parametrize("ranks", [1, 2])
def test_a_chain_whose_ice_spreads_reads_what_an_unbroken_run_does(ranks, start_run, tmp_path):
    text = f"""
        [components.files]
        ranks = {ranks}
        command = "gridlink stand-in"
        checkpoint_every = "2d"
        outputs.out = {{ every = "1d", fields = ["x"] }}
        [components.model]
        ranks = 1
        [components.model.inputs]
        mean = {{ from = "files.out", every = "2d", reduce = "mean", max_behind = 9 }}
        slope = {{ from = "files.out", method = "conservative2", max_behind = 9 }}
    """
    paths = spreading_ice(tmp_path)

    def put(run, *files):
        command = gridlink_command("stand-in", "files", *files)
        for each in [run.start(command, rank) for rank in range(ranks)]:
            each.result()

    def reads(run):
        with run.join("model", grid=grid_of(3)) as link:
            days = {"mean": (2, 4, 6), "slope": range(8)}
            frames = (link.get(name, d * DAY, timeout=60) for name in days for d in days[name])
            return [(each["x"].tolist(), each.fraction("x").tolist()) for each in frames]

    put(unbroken := start_run(text), *paths)
    put(chain := start_run(text), paths[0])
    up_anew(chain)
    put(chain, *paths, "--until", "5d")
    put(chain, *paths)
    assert reads(chain) == reads(unbroken)


def test_a_mask_that_has_widened_stays_so_with_files_that_have_less(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (2, 2), "0").result()
    assert "start it again" in refusal(job(run, tmp_path, (2, 0), "0"))
    run.down()
    job(run.up(), tmp_path, (2, 1), "0").result()
    assert "start it again" in refusal(job(run, tmp_path, (2, 0), "0"))
    job(run, tmp_path, (2, 3), "0").result()
    run.down()
    job(run.up(), tmp_path, (2, 1), "1d").result()
    with run.join("model", grid=grid_of(4)) as link:
        assert second_day(link) == pytest.approx([None, 2, 2, 2])


def test_a_refused_job_has_its_values_at_the_next_start(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (1, 2), "0").result()
    refusal(job(run, tmp_path, (0, 0), "1d"))
    run.up().down()
    job(run.up(), tmp_path, (0, 0), "1d").result()
    with run.join("model", grid=grid_of(4)) as link:
        assert second_day(link) == pytest.approx([2] * 4)


def test_no_mask_widens_under_reads_that_a_rank_without_sources_has_made(start_run, tmp_path):
    def read():
        with run.join("model", grid=grid_of(4), cells=[[0, 1]]) as link:
            return second_day(link)

    job(run := start_run(run_file()), tmp_path, (4, 4), "0").result()
    assert read() == [None, None]
    refusal(job(run, tmp_path, (4, 0), "1d"))
    run.down()
    assert "gridlink rewind" in refusal(job(run.up(), tmp_path, (4, 0), "1d"))
    run.down()
    run.start(gridlink_command("rewind", "--dir", run.folder.path, "--to", "0")).result()
    job(run.up(), tmp_path, (4, 0), "1d").result()
    assert read() == pytest.approx([2, 2])


@pytest.mark.parametrize(
    "read", ['fill = "nearest"', "fill = 0.0", 'method = "bilinear"', 'method = "nearest"']
)
def test_a_mask_that_a_reader_fills_or_interpolates_around_widens_only_if_asked(
    read, start_run, tmp_path
):
    run = start_run(run_file(read=read))
    job(run, tmp_path, (2, 2), "0").result()
    with run.join("model", grid=grid_of(4)) as link:
        link.get("in", 0, timeout=60)
    for _ in ("in a usual job", "in one that begins with a carryover"):
        said = refusal(job(run, tmp_path, (2, 0), "1d"))
        assert "--remask" in said and "--keep-mask" in said
        assert not (run.dir / "widen").exists()
        up_anew(run)
    up_anew(run, "--remask")
    job(run, tmp_path, (2, 0), "1d").result()
    with run.join("model", grid=grid_of(4)) as link:
        assert link.get("in", DAY, timeout=60)["x"][0].tolist() == pytest.approx([2] * 4)


def job_with_a_guest(run, tmp_path, **read):
    inputs = {"in": {"from": "files.out", **read}}
    with (
        run.join("model", grid=grid_of(4)) as link,
        attach("analyst", inputs, grid=grid_of(4), run=run.dir) as guest,
    ):
        job(run, tmp_path, (2, 2), "0").result()
        link.get("in", 0, timeout=60), guest.get("in", 0, timeout=60)


def test_so_does_one_that_a_guest_of_an_earlier_job_has_filled(start_run, tmp_path):
    run = start_run(run_file())
    job_with_a_guest(run, tmp_path, fill="nearest")
    run.down()
    run.up()
    for _ in ("in a usual job", "in one that begins with a carryover"):
        said = refusal(job(run, tmp_path, (2, 0), "1d"))
        assert "the guest analyst.in fills" in said and "--remask" in said
        assert not (run.dir / "widen").exists()
        up_anew(run)
    up_anew(run, "--remask")
    job(run, tmp_path, (2, 0), "1d").result()
    with run.join("model", grid=grid_of(4)) as link:
        assert link.get("in", DAY, timeout=60)["x"][0].tolist() == pytest.approx([2] * 4)


@pytest.mark.parametrize("meanwhile", ["edits", "other guests"])
def test_a_guest_that_has_filled_is_not_forgotten(meanwhile, start_run, tmp_path):
    run = start_run(run_file())
    job_with_a_guest(run, tmp_path, fill="nearest")
    for day in (1, 2) if meanwhile == "edits" else ():
        up_anew(run)
        job(run, tmp_path, (2, 2, 2), f"{day}d").result()
        with run.join("model", grid=grid_of(4)) as link:
            link.get("in", day * DAY, timeout=60)
    run.down()
    run.up()
    for number in range(12) if meanwhile == "other guests" else ():
        with attach(f"other{number}", {"in": {"from": "files.out"}}, grid=grid_of(4), run=run.dir):
            pass
    said = refusal(job(run, tmp_path, (2, 2, 2, 0), "3d"))
    assert "the guest analyst.in fills" in said and "--remask" in said


@pytest.mark.parametrize("is_viewer", [False, True])
def test_a_viewer_or_a_plain_guest_holds_back_no_mask(is_viewer, start_run, tmp_path):
    run = start_run(run_file())
    with hooks.as_viewer() if is_viewer else nullcontext():
        job_with_a_guest(run, tmp_path, method="nearest" if is_viewer else "conservative")
    up_anew(run)
    job(run, tmp_path, (2, 0), "1d").result()
    with run.join("model", grid=grid_of(4)) as link:
        assert link.get("in", DAY, timeout=60)["x"][0].tolist() == pytest.approx([2] * 4)


def test_no_mask_widens_under_reads_that_are_to_be_made_again(start_run, tmp_path, caplog):
    run = start_run(run_file() + 'checkpoint_every = "2d"')
    job(run, tmp_path, (1, 1), "0").result()
    with run.join("model", grid=grid_of(4)) as link:
        first = link.get("in", 0, timeout=60)["x"].tolist()
    for _ in range(2):
        run.down(), refusal(job(run.up(), tmp_path, (1, 0), "1d"))
    assert "cannot widen yet: model has reads" in caplog.text
    job(run, tmp_path, (1, 0), "1d", "--keep-mask").result()
    with run.join("model", grid=grid_of(4)) as link:
        assert link.get("in", 0, timeout=60)["x"].tolist() == first


def test_a_reader_without_sources_loses_no_read_as_the_mask_widens(start_run, tmp_path):
    run = start_run(run_file(read='lag = "1d"'))
    with run.join("model", grid=grid_of(4), cells=[[0, 1]]) as link:
        job(run, tmp_path, (4, 4), "0").result()
        assert not link.has_sources("in")
    up_anew(run)
    job(run, tmp_path, (4, 0), "1d").result()
    assert western_counts(run, [1, 2]) == [0, 2]


def western_counts(run, days):
    with run.join("model", grid=grid_of(4), cells=[[0, 1]]) as link:
        return [link.get("in", day * DAY, timeout=60)["x"].count() for day in days]


@pytest.mark.parametrize("rewound", [False, True])
def test_no_mask_widens_until_all_ranks_are_at_one_read(rewound, start_run, tmp_path, caplog):
    def stand_in(*files):
        return run.start(gridlink_command("stand-in", "files", *files))

    def counts(*days_by_rank):
        halves = enumerate(np.hsplit(grid.index, 2))  # Both have sources.
        west, east = (run.join("model", rank=r, grid=grid, cells=half) for r, half in halves)
        with west, east:
            reads = zip((west, east), days_by_rank, strict=True)
            return [r.get("in", d * DAY, timeout=60)["x"].count() for r, ds in reads for d in ds]

    text = run_file('["x"]', read="max_behind = 9", grid=WITH_CHECKPOINTS)
    run = start_run("ranks = 2".join(text.rsplit("ranks = 1", 1)))
    (old, new), grid = spreading_ice(tmp_path), grid_of(4)
    stand_in(old).result()
    counts([], [0])
    refusal(stand_in(old, new))
    run.down()
    run.up()
    if rewound:
        run.start(gridlink_command("rewind", "--dir", run.folder.path, "--to", "3d")).result()
    refusal(stand_in(old, new))
    assert "cannot widen yet: only some ranks" in caplog.text
    stand_in(old).result()
    counts([0], [])
    up_anew(run)
    stand_in(old, new).result()
    assert counts(range(1, 5), [])[-1] == 2


def test_a_mask_widens_though_the_reader_took_its_carryover_a_job_earlier(start_run, tmp_path):
    def counts(days):
        with run.join("model", grid=grid_of(4)) as link:
            return [link.get("in", d * DAY, timeout=60)["x"].count() for d in days]

    run, paths = start_run(run_file('["x"]', read="max_behind = 9")), spreading_ice(tmp_path)
    run.start(gridlink_command("stand-in", "files", paths[0])).result()
    assert counts(range(4)) == [3] * 4
    up_anew(run)
    counts([])
    run.down()
    run.up().start(gridlink_command("stand-in", "files", *paths)).result()
    assert counts([4]) == [6]


def test_no_mask_widens_until_a_map_file_has_the_new_cells(start_run, tmp_path):
    def make_map(*options):
        run.start(gridlink_command("weights", old, old, "-o", file, *options)).result()

    (old, new), file = spreading_ice(tmp_path), tmp_path / "map.nc"
    file.touch()
    run = start_run(run_file('["x"]', read=f'weights = "{file}", max_behind = 9'), up=False)
    make_map("--dst", "mask=false")
    run.up().start(gridlink_command("stand-in", "files", old)).result()
    up_anew(run)
    both = gridlink_command("stand-in", "files", old, new)
    assert "the map of model.in" in refusal(run.start(both))
    run.down()
    make_map("--dst", "mask=false", "--src", "mask=false")
    run.up().start(both).result()
    with run.join("model", grid=grid_of(4)) as link:
        assert [link.get("in", d * DAY, timeout=60)["x"].count() for d in range(5)][3:] == [3, 6]


def test_the_wait_for_a_stand_in_is_in_a_get_and_heeds_its_timeout(
    start_run, tmp_path, monkeypatch
):
    job(run := start_run(run_file(grid='command = "a stand-in"')), tmp_path, (4, 4), "0").result()
    set_gates(run.folder, run.folder.manifest().run, shut=True, is_timeless=lambda _: True)
    monkeypatch.setenv(STARTED_BY, f"{run.folder.run_id()}:{run.folder.path}")
    with run.join("model", grid=grid_of(4), cells=[[0, 1]]) as link:
        with pytest.raises(Timeout, match="files has yet to join"):
            link.get("in", 0, timeout=0.2)
        job(run, tmp_path, (4, 4), "1d").result()
        assert second_day(link) == [None, None]


def refusal(process):
    assert process.wait() == 1
    return process.output


def test_files_with_no_value_at_all_have_none_under_the_mask(start_run, tmp_path):
    run = start_run(run_file())
    job(run, tmp_path, (1, 1), "0").result()
    paths = saved([dataset(np.full((2, 2, 4), np.nan), days=[0, 1])], tmp_path)
    run.start(gridlink_command("stand-in", "files", *paths)).result()
    assert [r.outputs for r in run.status().ranks if r.component == "files"] == [{"out": 2 * DAY}]


def sea_and_air(tmp_path):
    """A command that lacks only its last time. Of `x` and `y`, only `x` is missing in one cell."""
    data = dataset(np.ones((2, 2, 4)), days=[0, 1])
    data["y"], data["x"] = data["x"].copy(), data["x"].copy()
    data["x"][:, 0, 0] = np.nan
    return gridlink_command("stand-in", "files", *saved([data], tmp_path), "--until")


def first_cell(run, name):
    with run.join("model", grid=grid_of(4)) as link:
        frames = [link.get(name, t, timeout=60) for t in range(link.next_time(name), 2 * DAY, DAY)]
        return {field: values[0].tolist()[0] for field, values in frames[-1].items()}


def test_a_field_that_an_edit_adds_has_its_values_under_the_old_mask(start_run, tmp_path):
    command, run = sea_and_air(tmp_path), start_run(run_file('["x"]'))
    run.start([*command, "0"]).result()
    run.down()
    edit(run, run_file('["x", "y"]')).up().start([*command, "1d"]).result()
    assert first_cell(run, "in") == pytest.approx({"x": None, "y": 1})


@pytest.mark.parametrize(("name", "field"), [("in", "x"), ("air", "y")])
def test_an_added_field_does_not_end_the_filling_of_another(name, field, start_run, tmp_path):
    text = partial(run_file, read='fill = "nearest"')
    command, run = sea_and_air(tmp_path), start_run(text('["x"]'))
    run.start([*command, "0"]).result()
    run.down()
    assert "of its own" in refusal(edit(run, text('["x", "y"]')).up().start([*command, "1d"]))
    run.down()
    own = text('["x"]', grid='outputs.air = { every = "1d", fields = ["y"], grid = "air" }')
    edit(run, f'{own}inputs.air = "files.air"').up().start([*command, "1d"]).result()
    assert first_cell(run, name) == pytest.approx({field: 1})


def test_the_mask_stays_for_an_archiver_that_has_taken_it_and_fills(start_run, tmp_path):
    run = start_run(run_file(read="fill = 0.0"))
    job(run, tmp_path, (1, 1), "0").result()
    run.start(archiver := gridlink_command("archive", "--component", "model")).result()
    up_anew(run)
    assert "that very grid" in refusal(job(run, tmp_path, (1, 0), "1d"))
    job(run, tmp_path, (1, 0), "1d", "--keep-mask").result()
    run.start(archiver).result()
    assert len(list(run.folder.path.glob("archive/*.nc"))) == 2


def test_no_value_is_dropped_because_one_of_two_readers_was_renamed(start_run, tmp_path):
    text = """
        components.files.ranks = 1
        components.files.outputs.one = { every = "1d", fields = ["x"] }
        components.files.outputs.two = { every = "1d", fields = ["y"] }
        components.model = { ranks = 1, inputs = { one = "files.one", two = "files.two" } }
    """
    command, run = sea_and_air(tmp_path), start_run(text)
    run.start([*command, "0", "--variable", "y=x"]).result()
    run.down()
    edit(run, text.replace('two = "', 'new = "')).up().start([*command, "1d"]).result()
    assert first_cell(run, "new") == pytest.approx({"y": 1})


def test_a_mask_widens_under_a_lagged_read_across_a_rewind(start_run, tmp_path):
    run = start_run(run_file(read='lag = "1d"') + 'checkpoint_every = "1d"')
    with run.join("model", grid=grid_of(4), cells=[[0, 1]]) as link:
        job(run, tmp_path, (4, 4), "0").result()
        link.checkpoint(DAY)
    up_anew(run)
    run.start(gridlink_command("rewind", "--dir", run.folder.path, "--to", "1d")).result()
    job(run, tmp_path, (4, 0), "1d").result()
    assert western_counts(run, [1, 2]) == [0, 2]


def test_so_it_does_though_a_reader_without_sources_is_behind(start_run, tmp_path):
    text = run_file(read="max_behind = 9", grid=WITH_CHECKPOINTS)
    run, paths = start_run(text), spreading_ice(tmp_path)
    with run.join("model", grid=grid_of(4), cells=[[0, 1]]) as link:
        run.start(gridlink_command("stand-in", "files", paths[0])).result()
        link.get("in", 0, timeout=60)
    up_anew(run)
    run.start(gridlink_command("rewind", "--dir", run.folder.path, "--to", "3d")).result()
    run.start(gridlink_command("stand-in", "files", *paths)).result()
    assert western_counts(run, range(1, 6)) == [0, 0, 0, 1, 1]


def test_without_a_start_files_that_begin_later_do_not_shift_the_series(start_run, tmp_path):
    days = [dataset(np.full((2, 2, 4), float(d)), days=[d, d + 1]) for d in (0, 2, 4)]
    paths, run = saved(days, tmp_path), start_run(run_file(start="", read="max_behind = 9"))
    run.start(gridlink_command("stand-in", "files", paths[0])).result()
    assert "no `start`" in refusal(run.start(gridlink_command("stand-in", "files", *paths[1:])))
    run.start(gridlink_command("stand-in", "files", *paths)).result()
    with run.join("model", grid=grid_of(4)) as link:
        found = [link.get("in", d * DAY, timeout=60)["x"].mean() for d in range(6)]
    assert found == pytest.approx([0, 0, 2, 2, 4, 4])


def test_nor_do_they_in_a_branch(start_run, tmp_path):
    days = [dataset(np.ones((2, 2, 4)), days=[d, d + 1]) for d in (0, 2, 4)]
    text = run_file(start="", read="max_behind = 9")
    text = text.replace("[components.model]", '[components.model]\ncheckpoint_every = "1d"')
    paths, run = saved(days, tmp_path), start_run(text)
    run.start(gridlink_command("stand-in", "files", paths[0])).result()
    with run.join("model", grid=grid_of(4)) as link:
        link.get("in", 0), link.checkpoint(DAY)
    run.down()
    child = RunFolder(tmp_path / "child")
    assert branch(run.folder, child, None)[0] == DAY
    run.dir, run.folder = child.path, child
    later = run.up().start(gridlink_command("stand-in", "files", *paths[1:]))
    assert "no `start`" in refusal(later)


def test_a_rank_that_has_no_cells_and_makes_no_gets_does_not_keep_the_mask(start_run, tmp_path):
    def counts(days):
        with (
            run.join("model", rank=0, grid=grid, cells=grid.index) as link,
            run.join("model", rank=1, grid=grid, cells=np.arange(0)),
        ):
            return [link.get("in", d * DAY, timeout=60)["x"].count() for d in days]

    text = run_file('["x"]', read="max_behind = 9")
    run, grid = start_run("ranks = 2".join(text.rsplit("ranks = 1", 1))), grid_of(4)
    old, new = spreading_ice(tmp_path)
    run.start(gridlink_command("stand-in", "files", old)).result()
    assert counts([0]) == [3]
    up_anew(run)
    run.start(gridlink_command("stand-in", "files", old, new)).result()
    assert counts(range(1, 5)) == [3, 3, 3, 6]


@pytest.mark.parametrize("readers", [1, 2])
def test_a_mask_widens_however_far_behind_that_rank_is(start_run, tmp_path, readers):
    def counts(days):
        with (
            run.join("model", rank=0, grid=grid, cells=grid.index) as busy,
            run.join("model", rank=1, grid=grid, cells=np.arange(0)) as idle,
        ):
            links = (idle, busy)[-readers:]
            return [r.get("in", d * DAY, timeout=60)["x"].count() for d in days for r in links]

    text = "ranks = 2".join(run_file('["x"]', read="max_behind = 2").rsplit("ranks = 1", 1))
    run, grid, (old, new) = start_run(text), grid_of(4), spreading_ice(tmp_path)
    first = run.start(gridlink_command("stand-in", "files", old))
    counts(range(4)), first.result(), up_anew(run)
    later = run.start(gridlink_command("stand-in", "files", old, new, "--until", "4d"))
    assert later.wait() == 0, later.output
    assert counts([4])[-1] == 6


def test_later_files_do_not_shift_the_series_in_the_first_job_after_0_4_0(start_run, tmp_path):
    paths = saved([dataset(np.ones((3, 2, 4)), days=range(d, d + 3)) for d in (0, 3, 6)], tmp_path)
    run = start_run(run_file(start="", read="max_behind = 9"))
    run.start(gridlink_command("stand-in", "files", paths[0])).result()
    (run.dir / "files.origin").unlink()  # That release wrote none.
    later = run.start(gridlink_command("stand-in", "files", *paths[1:]))
    assert later.wait(), "the seventh day is put as the fourth"
