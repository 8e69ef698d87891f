"""Every input setting through real ranks and brokers, against the data plane in one process."""

import numpy as np
import pytest

import gridlink
from gridlink.config.coupling import couplings
from gridlink.regrid.export import write_map
from tests.harness import PATIENCE, results
from tests.support.plan.exchange import Exchange, dealt, globe, tripolar

RUN = """
[components.ocean]
ranks = 3
[components.ocean.outputs.surface]
every = 10
fields.sst = {{}}
fields.ice = {{ levels = 2, dtype = "float32" }}
fields.thickness = {{ levels = 2 }}
[components.ocean.outputs.flow]
every = 10
grid = "corners"
fields.u = {{}}
fields.v = {{}}

[components.air]
ranks = 2
[components.air.inputs.states]
from = "ocean.surface"
fill = "nearest"
fields.tos = {{ from = "sst", method = "bilinear" }}
fields.near = {{ from = "sst", method = "nearest" }}
fields.thickness = {{ weight_by = "ice" }}
[components.air.inputs.fluxes]
from = "ocean.surface"
every = 20
reduce = "mean"
normalize = "cell"
strays = "nearest"
areas = "model"
budget = true
fields.sst = {{ method = "conservative2" }}
fields.ice = {{}}
[components.air.inputs.flow]
from = "ocean.flow"
vectors = [["u", "v"]]
[components.air.inputs.mapped]
from = "ocean.surface"
fields = ["sst"]
weights = "{map}"
"""


def test_every_setting_on_a_running_cluster_gives_the_bits_of_one_process(start_run, tmp_path):
    random = np.random.default_rng(0)
    ocean = {"": tripolar(random.random(288) < 0.7), "corners": globe(20, 9, angle=np.arange(180))}
    air = globe(30, 15, random.random(450) < 0.9, model_area=globe(30, 15).area * 1.01)
    write_map(tmp_path / "map.nc", "bilinear", ocean[""].cells(), air.cells(), 1)
    run = start_run(RUN.format(map=tmp_path / "map.nc"))
    owned = {name: dealt(grid, 3, seed=1) for name, grid in ocean.items()}
    read_by = dealt(air, 2)

    def noise(*shape):
        return np.ma.masked_less(random.random(shape), 0.05)

    puts = {
        t: {
            "surface": {"sst": noise(288), "ice": noise(2, 288), "thickness": noise(2, 288)},
            "flow": {"u": noise(180), "v": noise(180)},
        }
        for t in (0, 10, 20)
    }

    def produce(rank):
        cells = {name: split[rank] for name, split in owned.items()}
        with gridlink.join("ocean", grid=ocean, cells=cells) as link:
            for t, outputs in puts.items():
                for name, fields in outputs.items():
                    own = cells[link.spec.outputs[name].grid]
                    link.put(name, t, {k: values[..., own] for k, values in fields.items()})

    def consume(rank):
        with gridlink.join("air", grid=air, cells=read_by[rank]) as link:
            due = [(name, t) for t in puts for name in link.spec.inputs if link.due(name, t)]
            return {(name, t): link.get(name, t) for name, t in due}

    producers = run.spawn_all("ocean", produce)
    frames = results(run.spawn_all("air", consume))
    results(producers)

    assert len(frames[0]) == 10
    for (name, t), frame in frames[0].items():
        coupling = couplings(run.spec.components)[f"air.{name}"]
        window = [puts[s][coupling.input.output] for s in frame.window[not coupling.reduced :]]
        serial = Exchange(coupling, ocean[coupling.output.grid], air).frames(*window)[0]
        for field, wanted in serial.items():
            found = np.ma.concatenate([each[name, t][field] for each in frames], axis=-1)
            assert wanted.count() > 100 and found.tolist() == wanted.tolist()
    sent, received = np.sum([each["fluxes", 20].budget("sst") for each in frames], axis=0)
    np.testing.assert_allclose(received, sent, rtol=1e-12)


@pytest.mark.parametrize(
    ("cells", "setting", "message"),
    [
        ([[0, 1, 2], [2, 3]], "", "cell 2 of the grid belongs to both rank 0 and rank 1"),
        ([[0, 1], [3]], "", "cell 2 of the grid belongs to no rank"),
        ([[0, 1], [2, 3]], 'weights = "{map}"', "this map's source grid has 6 cells"),
        ([[0, 1], [2, 3]], 'areas = "model"', "neither grid has areas of its own"),
    ],
)
def test_a_plan_that_cannot_be_made_fails_the_get_with_its_cause(
    start_run, tmp_path, cells, setting, message
):
    write_map(tmp_path / "map.nc", "conservative", globe(3, 2).cells(), globe(4, 2).cells(), 1)
    run = start_run(
        f"""
        components.ocean = {{ ranks = 2, outputs.surface = {{ every = 10, fields.sst = {{}} }} }}
        components.air.ranks = 1
        [components.air.inputs.sea]
        from = "ocean.surface"
        {setting.format(map=tmp_path / "map.nc")}
        """
    )

    def produce(rank):
        with gridlink.join("ocean", grid=globe(2, 2), cells=cells[rank]) as link:
            link.put("surface", 0, {"sst": np.ones(len(cells[rank]))})

    run.spawn_all("ocean", produce)
    with (
        pytest.raises(gridlink.ConfigError, match=message),
        run.join("air", grid=globe(4, 2)) as link,
    ):
        link.get("sea", 0, timeout=PATIENCE)
