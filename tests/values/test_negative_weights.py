"""Patch and second-order maps, whose weights may be negative."""

import numpy as np
import pytest

from gridlink import ConfigError
from tests.harness import cli
from tests.support.meanings import band, first_frames, holds, reduced, row, run_file
from tests.support.plan.maps import RIVERS, second_order
from tests.support.stories import globe
from tests.support.values.negative_weights import make_map, read_across_the_edit

SOURCE, TARGET = band(0, 1, 2, 3, 4, 5, 6), band(0, 3, 6)


@pytest.mark.parametrize("ranks", [1, 3])
def test_a_map_gives_its_own_matrix_product(story, tmp_path, ranks):
    source, target, random = globe(36, 18), globe(8, 5, west=7), np.random.default_rng(2)
    keys, matrix = make_map(
        tmp_path / "map.nc", source, target, lambda s: s * random.uniform(-0.5, 2, len(s))
    )
    assert matrix.min() < -1e-3
    text = run_file('fields = ["x"]', cell=keys + 'normalize = "cell"', covered=keys)
    run, x = story(text.replace("ranks = 1", f"ranks = {ranks}")), random.normal(size=source.size)
    for rank in range(ranks):
        cells = np.arange(rank, source.size, ranks)
        run.link("a", rank, grid=source, cells=cells).put("out", 0, {"x": x[cells]})
    shares = np.array_split(np.arange(target.size), ranks)
    links = [
        run.link("b", r, grid={"cell": target, "covered": target}, cells={"cell": c, "covered": c})
        for r, c in enumerate(shares)
    ]
    for link, rows in zip(links, (matrix[cells] for cells in shares), strict=True):
        holds(link.get("cell", 0), "x", rows @ x, rows.sum(axis=1))
        holds(link.get("covered", 0), "x", rows @ x / rows.sum(axis=1))


def test_beside_an_invalid_or_masked_source_the_negative_weights_are_dropped(story, tmp_path):
    keys, _ = make_map(tmp_path / "map.nc", SOURCE, TARGET, lambda _: [-0.5, 0.5, 1] * 2)
    puts = [{"x": row(np.nan, 2, None, 8, 2, 4)}, {"x": row(8, 2, 5, 8, 2, 4)}]
    inputs = {
        "now": keys,
        "cell": keys + 'normalize = "cell"',
        "mean": keys + reduced("mean", 2),
        "most": keys + reduced("max", 2),
    }
    inputs = {name: (TARGET, text) for name, text in inputs.items()}
    frames = first_frames(story, 'fields = ["x"]', SOURCE, puts, **inputs)
    holds(frames["now"], "x", [2, 1], [1 / 3, 1])
    holds(frames["cell"], "x", [2 / 3, 1])
    holds(frames["mean"], "x", [3.5, 1], [2 / 3, 1])
    assert frames["most"]["x"][0, 1] == 1

    coast = band(0, 1, 2, 3, 4, 5, 6, mask=[1, 1, 0, 1, 1, 1])
    frames = first_frames(story, 'fields = ["x"]', coast, puts[1:], now=inputs["now"])
    holds(frames["now"], "x", [2, 1], [1 / 3, 1])


def test_check_reads_the_map(tmp_path):
    for method, status in (("Higher-order Patch", 0), ("Largest area fraction", 1)):
        keys, _ = make_map(tmp_path / "map.nc", SOURCE, TARGET, lambda s: s - 0.1, method)
        (tmp_path / "run.toml").write_text(run_file('fields = ["x"]', one=keys))
        done = cli("check", tmp_path / "run.toml")
        assert bool(done.returncode) == status == ("Use a conservative" in done.stderr)


@pytest.mark.parametrize("delivery", ["direct", "bundled"])
@pytest.mark.parametrize("mask", [None, ~RIVERS.mask[None]], ids=["invalid", "masked"])
def test_a_read_that_a_second_order_map_refuses_is_made_after_the_advised_edit(
    story, tmp_path, mask, delivery
):
    by_map, advice = f'weights = "{second_order(tmp_path)[0]}"', 'method = "conservative2"'
    run = story(run_file('fields = ["x"]', one=f'{by_map}\ndelivery = "{delivery}"'))

    def links():
        return run.link("a", grid=globe(8, 1, mask)), run.link("b", grid={"one": globe(16, 1)})

    a, b = links()
    a.put("out", 0, {"x": RIVERS[None]})
    with pytest.raises(ConfigError, match=f"would not conserve.*{advice}"):
        b.get("one", 0)
    a.close(), b.close(), run.down()
    run.file.write_text(run.file.read_text().replace(by_map, advice))
    assert cli("up", run.file, "--dir", run.dir).returncode == 0
    a, b = links()
    a.put("out", 1, {"x": RIVERS[None]})
    for t in (0, 1):
        frame = b.get("one", t)
        assert (frame["x"] * frame.fraction("x")).sum() / 2 == pytest.approx(RIVERS.sum(), 1e-12)


def test_the_edit_is_taken_though_only_one_rank_lies_beside_the_invalid_source(story, tmp_path):
    west, east = read_across_the_edit(story, tmp_path)
    assert west.tolist() + east.tolist() == [0, 0, None, None, *np.arange(2, 8).repeat(2)]


def test_the_edit_waits_for_a_rank_that_the_map_has_not_stopped(story, tmp_path):
    by_map = f'weights = "{second_order(tmp_path)[0]}"'
    text = run_file('fields = ["x"]', one=by_map).replace("b]\nranks = 1", "b]\nranks = 2")
    run, edited = story(text), tmp_path / "edited.toml"
    edited.write_text(text.replace(by_map, 'method = "conservative2"'))

    def read_at(rank):
        halves = enumerate(np.arange(16).reshape(2, 8))
        links = [run.link("b", r, grid={"one": globe(16, 1)}, cells={"one": c}) for r, c in halves]
        links[rank].get("one", 0)
        links[0].close(), links[1].close(), run.down()

    with run.link("a", grid=globe(8, 1)) as link:
        link.put("out", 0, {"x": np.arange(8.0)[None]})
    read_at(1)
    assert "only some ranks of b" in cli("up", edited, "--dir", run.dir).stderr
    run.up(), read_at(0)
    assert cli("up", edited, "--dir", run.dir).returncode == 0
