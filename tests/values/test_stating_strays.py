"""A run that would lose a total is refused before any frame, until it states `strays`."""

import netCDF4
import numpy as np
import pytest

import gridlink
from gridlink import ConfigError
from gridlink.apps.choices import guest_inputs
from gridlink.config.runfile import parse
from gridlink.regrid.export import write_map
from tests.harness import cli
from tests.support.edits.editing import edit
from tests.support.grids import shapes
from tests.support.meanings import band

TEXT = """
[components.land]
ranks = 2
outputs.out = { every = 1, fields.q = { units = "m3 s-1", extensive = true } }
[components.sea]
ranks = 2
[components.sea.inputs.in]
from = "land.out"
"""
LAND, SEA = band(0, 20, 40, 60, 80), band(0, 20, 40, 60, 80, mask=[1, 1, 0, 0])
REMEDY = r'input sea\.in: "q" is extensive.*strays = "nearest".*strays = "drop"'


def join(run):
    """Each rank has a shard of its own. No rank of the sea has a cell over land's second."""
    places = [(rank, f"b{rank}") for rank in (0, 1)]
    land = [run.link("land", r, b, grid=LAND, cells=[2 * r, 2 * r + 1]) for r, b in places]
    return land, [run.link("sea", r, b, grid=SEA, cells=[r]) for r, b in places]


def put(link, *times):
    for t in times:
        link.put("out", t, {"q": [1.0, 1.0]})


def stop(run, *links):
    for link in links:
        link.close()
    run.down()


@pytest.mark.parametrize(("word", "total"), [("drop", 2), ("nearest", 4)])
def test_every_rank_is_refused_and_then_gets_the_saved_steps_with_no_edit(story, word, total):
    run = story(TEXT)
    land, sea = join(run)
    put(land[0], 0)
    put(land[1], 0, 1)
    for link in sea:
        with pytest.raises(ConfigError, match=REMEDY):
            link.get("in", 0, timeout=60)
    stop(run, *land, *sea)

    edit(run, TEXT + f'strays = "{word}"')
    assert cli("check", run.file, "--dir", run.dir).returncode == 0
    land, sea = join(run.up())
    put(land[0], 1)
    put(land[1], 1)  # A step that was left incomplete is read once its saved piece is repeated.
    for t in 0, 1:
        assert sum(link.get("in", t, timeout=60)["q"].sum() for link in sea) == total
    assert not run.folder.manifest().run.edits
    stop(run, *land, *sea)

    if word == "drop":
        land, sea = join(edit(run, TEXT).up())
        with pytest.raises(ConfigError, match=REMEDY):
            sea[0].get("in", 2, timeout=60)


@pytest.mark.parametrize("size", [2, 4], ids=["a whole region", "land left out"])
def test_ranks_with_their_own_corners_are_asked_if_they_leave_cells_out(story, size):
    def join_with_own_corners(run):
        lon, lat = SEA.cells().corner_degrees()
        land, sea = [], []
        for r in 0, 1:
            own = gridlink.Grid.polygons(
                lon[[r]], lat[[r]], cells=[r], shape=(size,), parallels=True
            )
            land.append(run.link("land", r, f"b{r}", grid=LAND, cells=[2 * r, 2 * r + 1]))
            sea.append(run.link("sea", r, f"b{r}", grid=own, cells=[r]))
        return land, sea

    land, sea = join_with_own_corners(run := story(TEXT))
    for link in land:
        put(link, 0)
    if size == 4:
        for link in sea:
            with pytest.raises(ConfigError, match=REMEDY):
                link.get("in", 0, timeout=60)
        stop(run, *land, *sea)
        land, sea = join_with_own_corners(edit(run, TEXT + 'strays = "nearest"').up())
    assert sum(link.get("in", 0, timeout=60)["q"].sum() for link in sea) == pytest.approx(size)


@pytest.mark.parametrize("order", [1, 2])
def test_conserve_is_refused_at_every_rank_if_its_map_moves_flux(story, tmp_path, order):
    """Land's first cell lies west of the sea. The sea's second cell has no source at all."""
    land, sea = band(0, 0.1, 0.2, 1), band(0.1, 2, 4)
    write_map(path := tmp_path / "map.nc", "conservative", land.cells(), sea.cells(), 1, np.inf)
    with netCDF4.Dataset(path, "a") as file:
        file["S"][1:] += np.array([-0.1, 0.1]) * (order == 2)
    text = TEXT.replace(", extensive = true", "").replace("m3 s-1", "W m-2")
    text += f'weights = "{path}"\nnormalize = "cell"\nconserve = "scale"'
    run, links = story(text), []
    for r, cells in enumerate([[0], [1, 2]]):
        links.append(run.link("land", r, f"b{r}", grid=land, cells=cells))
        links.append(run.link("sea", r, f"b{r}", grid=sea, cells=[r]))
    side = "source" if order == 1 else "target"
    for link in links[1::2]:
        with pytest.raises(ConfigError, match=f"{side} cell 0.*`conserve` would delete"):
            link.get("in", 0, timeout=60)


def test_nearest_is_an_edit_once_a_read_has_been_made(story):
    run = story(TEXT + 'strays = "drop"')
    land, sea = join(run)
    for link in land:
        put(link, 0)
    assert sum(link.get("in", 0, timeout=60)["q"].sum() for link in sea) == 2
    stop(run, *land, *sea)
    stop(edit(run, TEXT).up())
    land, sea = join(edit(run, TEXT + 'strays = "nearest"').up())
    for link in land:
        put(link, 1)
    assert sum(link.get("in", 1, timeout=60)["q"].sum() for link in sea) == 4
    assert run.folder.manifest().run.edits == 1


def test_a_guest_and_a_part_of_a_merge_are_asked_too(story):
    text = TEXT.replace('from = "land.out"', 'merge.rivers = { from = "land.out"}')
    run = story(text)
    land, sea = join(run)
    guests = [
        gridlink.attach(name, {"in": {"from": "land.out"} | word}, grid=SEA, run=run.dir)
        for name, word in {"silent": {}, "stating": {"strays": "drop"}}.items()
    ]
    for link in land:
        put(link, 0)
    for link in guests[0], *sea:
        with pytest.raises(ConfigError, match='strays = "drop"'):
            link.get("in", 0, timeout=60)
    assert guests[1].get("in", 0, timeout=60)["q"].sum() == 2
    stop(run, *land, *sea, *guests)
    land, sea = join(edit(run, text.replace('out"}', 'out", strays = "drop"}')).up())
    assert sum(link.get("in", 0, timeout=60)["q"].sum() for link in sea) == 2


@pytest.mark.parametrize("command", ["check", "plan"])
def test_it_is_refused_before_the_run_if_the_run_file_names_the_grids(tmp_path, command):
    grids = {"land": shapes.regular(12), "sea": shapes.with_land(shapes.rotated(8))}
    text = TEXT
    for name, grid in grids.items():
        file = shapes.save(grid, tmp_path / f"{name}.nc")
        text = text.replace(f"{name}]\n", f'{name}]\ngrid = "{file}"\n')
    (tmp_path / "run.toml").write_text(text)
    done = cli(command, tmp_path / "run.toml")
    assert done.returncode and 'strays = "nearest"' in " ".join(done.stderr.split())
    (tmp_path / "run.toml").write_text(text + 'strays = "drop"')
    assert cli(command, tmp_path / "run.toml").returncode == 0


def test_an_archived_region_of_a_curved_grid_needs_no_word(story, tmp_path):
    """The cells round the region are masked in the archive, but are no coast."""
    grid = shapes.rotated(12)
    file = shapes.save(grid, tmp_path / "land.nc")
    text = TEXT.replace("ranks = 2", "ranks = 1").replace("land]\n", f'land]\ngrid = "{file}"\n')
    run = story(text)
    with run.join("land") as land:
        land.put("out", 0, {"q": np.ones(grid.shape)})
    command = (
        "archive",
        "--component",
        "sea",
        "--dir",
        run.dir,
        "--out",
        tmp_path / "out",
        "--region",
        "0,90,0,60",
    )
    done = cli(*command)
    assert done.returncode == 0, done.stderr
    assert [*(tmp_path / "out").rglob("*.nc")]


def test_a_guest_archiver_or_viewer_states_it_for_its_totals_alone():
    others = 'outputs.air = { every = 1, fields = ["t"] }\n[components.sea]'
    run = parse(
        TEXT.replace("[components.sea]", others).replace("fields.q", 'fields.t = "K", fields.q')
    )
    found = guest_inputs(run, [], [], 1, strays="drop")
    assert found["land_out"]["strays"] == "drop" and "strays" not in found["land_air"]
    assert guest_inputs(run, [], ["q"], 1, strays="nearest")["land_out"]["strays"] == "nearest"
    with pytest.raises(ConfigError, match='would also move "t"'):
        guest_inputs(run, [], [], 1, strays="nearest")
