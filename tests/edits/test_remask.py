"""A coast moves between jobs. Each put counts under the mask that it was made with."""

import numpy as np
import pytest

from gridlink import ConfigError, Grid
from gridlink.launch import local
from gridlink.launch.rewind import rewind
from tests.support.edits.editing import edit
from tests.support.edits.remask import remask
from tests.support.stories import INDEX, check, globe, model, put, table, values

COASTS = [INDEX >= 6, (INDEX >= 3) & (INDEX < 12), INDEX % 6 > 0]
"""With the second, the northern ranks have only cells that are masked now."""
CUTS = {"checkpoint_every": 20}
AIR = globe(5, 3, np.arange(15).reshape(3, 5) > 1, west=7)
WAYS = {
    "plain": {},
    "filled": {"fill": "nearest"},
    "smooth": {"method": "bilinear"},
    "conserved": {"method": "bilinear", "conserve": "scale"},
    "sloped": {"method": "conservative2"},
    "strayed": {"strays": "nearest", "normalize": "cell"},
    "counted": {"budget": True, "normalize": "cell"},
}


def oceans(run, mask, grid=lambda mask, cells: globe(6, 4, mask)):
    """They list only their unmasked cells, and each has its own broker."""
    bands = np.array_split(INDEX.ravel(), run.spec.components["ocean"].ranks)
    shares = [band[mask.ravel()[band]] for band in bands]
    names = run.folder.manifest().local
    return [
        (run.link("ocean", rank, names[rank], grid=grid(mask, cells), cells=cells), cells)
        for rank, cells in enumerate(shares)
    ]


def put_job(ranks, start, checkpoint=True):
    for link, cells in ranks:
        put(link, start, start + 10, cells=cells)
        if checkpoint:
            link.checkpoint(start + 20)


def test_a_lagged_step_has_the_values_of_a_run_that_kept_its_mask(story):
    sources = ["ocean", "twin0", "twin1", "twin2"]
    lagged = {"lag": 30, "max_behind": 9}
    reads = {f"{s}_{n}": {"source": s, **lagged, **w} for s in sources for n, w in WAYS.items()}
    text = model("ocean", 2, puts=True, **CUTS) + model("air", reads=reads, **CUTS)
    run = story(text + "".join(model(name, puts=True, **CUTS) for name in sources[1:]))
    for job, mask in enumerate([*COASTS, COASTS[2]]):
        twins = [run.link(f"twin{k}", grid=globe(6, 4, each)) for k, each in enumerate(COASTS)]
        air = run.link("air", grid=AIR)
        put_job(oceans(run, mask) + [(each, INDEX) for each in twins], 20 * job)
        for t in range(max(30, 20 * job), 20 * job + 20, 10):
            for way in WAYS:
                got, *others = (air.get(f"{source}_{way}", t) for source in sources)
                right = others[(t - 30) // 20]
                assert got["x"].tolist() == right["x"].tolist(), (t, way)
                assert got.fraction("x").tolist() == right.fraction("x").tolist()
                assert way != "counted" or got.budget("x") == pytest.approx(right.budget("x"))
        air.checkpoint(20 * job + 20)
        remask(run)


def own_corners(mask, cells):
    lon, lat = globe(6, 4).cells(cells).corner_degrees()
    return Grid.polygons(lon, lat, cells=cells, shape=(24,))


def all_corners(mask, cells=None):
    return Grid.polygons(*globe(6, 4).cells().corner_degrees(), mask.ravel())


def with_a_mean(ranks, recover="alone"):
    mean = {"ocean": {"every": 60, "reduce": "mean", "lag": 10}}
    text = table("storage", recover=recover) + model("ocean", ranks, puts=True, **CUTS)
    return text + model("air", reads=mean, **CUTS)


def check_mean(frame):
    wet = np.repeat(COASTS, 2, axis=0)
    right = np.ma.array([values(t) for t in range(0, 60, 10)], mask=~wet).mean(axis=0)
    np.testing.assert_allclose(frame["x"].filled(-1).ravel(), right.filled(-1).ravel(), rtol=1e-12)
    np.testing.assert_allclose(frame.fraction("x").ravel(), wet.mean(axis=0).ravel(), atol=1e-12)


@pytest.mark.parametrize("grid, recover", [(all_corners, "together"), (own_corners, "alone")])
def test_an_open_mean_outlasts_two_coasts_a_rewind_and_a_plain_restart(story, grid, recover):
    run, sky = story(with_a_mean(1, recover)), all_corners(INDEX >= 0)
    for job, mask in enumerate(COASTS):
        if job:
            remask(run)
        put_job(ranks := oceans(run, mask, grid), 20 * job, checkpoint=False)
        ranks[0][0].close(), rewind(run.folder, 20 * job)
        put_job(ranks := oceans(run, mask, grid), 20 * job)
        with ranks[0][0], run.link("air", grid=sky) as air:
            air.checkpoint(20 * job + 20)
    run.down(), run.up(), oceans(run, COASTS[2], grid)
    check_mean(run.link("air", grid=sky).get("ocean", 60))


def test_ranks_with_their_own_corners_may_wet_a_halo_but_not_exchange_cells(story):
    def join(rank, mask, border=12):
        halo = (np.arange(24) >= border) != rank
        grid = Grid.polygons(*corners, mask.ravel(), cells=np.arange(24), shape=(24,))
        return run.link("ocean", rank, grid=grid, cells=np.arange(24), halo=halo), np.arange(24)

    run, sky = story(with_a_mean(2)), all_corners(INDEX >= 0)
    corners = globe(6, 4).cells().corner_degrees()
    for job, mask in enumerate(COASTS):
        if job:
            remask(run)
        if job == 1:
            with pytest.raises(ConfigError, match="has taken cells of another"):
                join(1, mask, border=9)
        put_job([join(rank, mask) for rank in (0, 1)], 20 * job)
        (air := run.link("air", grid=sky)).checkpoint(20 * job + 20)
    check_mean(air.get("ocean", 60))


def test_the_ranks_may_change_with_the_coast_and_after_it(story):
    run = story(with_a_mean(3))
    for job, (mask, ranks) in enumerate(zip(COASTS, [2, 3, 1], strict=True)):
        put_job(oceans(run, mask), 20 * job), run.link("air").checkpoint(20 * job + 20)
        run.down(), local.up(edit(run, with_a_mean(ranks)).spec, run.folder, remask=job < 2)
    oceans(run, COASTS[2])
    check_mean(run.link("air").get("ocean", 60))


def test_a_lagged_merge_of_land_and_sea_is_whole_across_the_seam_and_a_failover(story):
    text = "".join(model(name, puts=True, **CUTS) for name in ("ocean", "land")) + model(
        "air", **CUTS
    )
    for name in "ocean", "land":
        text += f'inputs.in.merge.{name} = {{ from = "{name}.out", lag = 10 }}\n'
    run = story(text, brokers=4)
    for job, mask in enumerate(COASTS):
        land, air = run.link("land", grid=globe(6, 4, ~mask)), run.link("air", broker="b1")
        ranks = [*oceans(run, mask), (land, INDEX)]
        if job == 2:
            run.holders("ocean"), run.holders("land"), run.kill_broker(run.holders("air")[0])
        put_job(ranks, 20 * job)
        for t in range(max(10, 20 * job), 20 * job + 20, 10):
            check(frame := air.get("in", t), t - 10)
            np.testing.assert_allclose(frame.fraction("x"), 1)
        air.checkpoint(20 * job + 20)
        if job < 2:
            remask(run)


def test_only_the_mask_may_change_and_a_wrong_one_can_be_put_right(story):
    run = story(with_a_mean(1))
    put_job(oceans(run, COASTS[0]), 0), run.link("air").checkpoint(20)
    run.down(), run.up()
    with pytest.raises(ConfigError, match="--remask"):
        oceans(run, COASTS[1])
    remask(run)
    for other in globe(6, 4, COASTS[1], west=1), globe(4, 6), globe(5, 4):
        with pytest.raises(ConfigError, match="Another grid needs a new run"):
            run.link("ocean", grid=other)
    oceans(run, INDEX == 0)
    for job in 1, 2:
        remask(run)
        (
            put_job(oceans(run, COASTS[job]), 20 * job),
            (air := run.link("air")).checkpoint(20 * job + 20),
        )
    check_mean(air.get("ocean", 60))


def test_a_consumers_new_cells_get_the_whole_mean_from_ranks_that_nobody_read(story):
    run = story(with_a_mean(2))
    for job, mask in enumerate(
        [INDEX < 6, INDEX < 6, INDEX < 6, INDEX < 6, INDEX >= 0, INDEX >= 0]
    ):
        if job == 4:
            remask(run)
        air = run.link("air", grid=globe(6, 4, mask))
        put_job(oceans(run, INDEX >= 0), 20 * job)
        if job == 3:
            air.get("ocean", 60)
        air.checkpoint(20 * job + 20)
    np.testing.assert_allclose(air.get("ocean", 120)["x"].filled(-1), values(85), rtol=1e-13)
