"""The shards of an input with totals agree on whether it loses any, whatever fails meanwhile.

The first third of the ocean is land, which no rank has. The air puts a total of 1 in each cell.
"""

from dataclasses import dataclass

import numpy as np
import pytest
from msgspec.structs import replace

from gridlink import ConfigError
from gridlink.client import join
from gridlink.cluster import changeover
from gridlink.config.spec import FieldSpec, OutputSpec, RunSpec
from gridlink.wire import messages as m
from tests.simulator.clock import Breach, sleep, until
from tests.simulator.histories import FAULTS, Experiment, Model
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Geometry, Scenario, component
from tests.simulator.world import World
from tests.support.simulator.listening import listen


@dataclass(frozen=True)
class EqualCoasts(Geometry):
    def _mask(self, name):
        return self._edges(name)[1:] > 121


@dataclass(frozen=True)
class WideLand(Geometry):
    def _mask(self, name):
        return self._edges(name)[1:] > (201 if name == "ocean" else 0)


class Rank(Model):
    def _step_through(self, link, rewinds):
        self.history, outcomes = 0, self._world.outcomes
        if link.spec.outputs:
            return link.put(OUTPUT, 0, {FIELD: np.ones(link.cell_shapes[""])})
        try:
            found = round(link.get(INPUT, 0)[FIELD].sum(), 9)
        except ConfigError as error:
            assert 'strays = "drop"' in str(error)
            found = "refused"
        if outcomes.setdefault(self.key, found) != found:
            raise Breach("strays", f"{self} had {outcomes[self.key]}, and then {found}")


class Coast(Experiment):
    def __init__(self, seed, loses, extensive=True, large=False, air=("b0", "b1"), geometry=None):
        output = OutputSpec(every=1, fields={FIELD: FieldSpec(extensive=extensive)})
        components = {
            "air": replace(component(len(air)), outputs={OUTPUT: output}),
            "ocean": component(3, "air", produces=False),
        }
        homes = {("air", k): home for k, home in enumerate(air)}
        homes |= {("ocean", k): f"b{2 + k}" for k in range(3)}
        geometry = geometry or (Geometry(land=True) if loses else EqualCoasts())
        run = RunSpec(components=components, durability="disk", lost=30.0)
        scenario = Scenario(run, homes, 5, as_if_large=large, geometry=geometry)
        World.__init__(self, scenario, seed, model=Rank)
        self.carryovers, self.outcomes = {}, {}
        self._wanted = ["refused" if loses else round(4 / 3, 9)] * 3

    def strike(self, fault, kind, count):
        """At the `count`th message of this kind that belongs to the search."""
        ends = []

        def tap(end, sent):
            is_search = isinstance(sent, kind) and (
                sent.strays is not None if kind is m.ReportWeights else "/strays" in sent.coupling
            )
            ends.extend([end] * is_search)

        self.network.taps.append(tap)
        assert until(lambda: len(ends) > count, 20, 0.0002)
        if fault != "new coordinator":
            return self._strike(fault, ends[count])
        nodes = {name: broker.node for name, broker in self.brokers.items()}
        (name,) = (n for n, node in nodes.items() if node.candidate and node.candidate.coordinator)
        self.brokers[name].kill()
        sleep(15)
        self.start_broker(name)

    def end(self):
        if not until(lambda: all(rank.finished for rank in self.ranks.values()), 200):
            raise Breach("hang", f"{[r for r in self.ranks.values() if not r.finished]} wait")
        if [*self.outcomes.values()] != self._wanted:
            raise Breach("strays", f"the ocean had {self.outcomes}")


@pytest.mark.parametrize("registers_land", [True, False])
@pytest.mark.parametrize("loses", [True, False])
@pytest.mark.parametrize("fault", [*FAULTS, "new coordinator"])
def test_all_ranks_are_refused_or_none_is(fault, loses, registers_land, monkeypatch):
    if not registers_land:
        monkeypatch.setattr(join, "searched_grids", lambda *_: set())
    moments = [(m.QueryCells, 0), (m.QueryReply, 0), *((m.ReportWeights, k) for k in range(3))]
    for seed, moment in enumerate(moments):

        def script(world, moment=moment):
            world.start(), world.in_background()
            world.strike(fault, *moment)
            world.end()

        Coast(seed, loses, large=bool(seed % 2)).play(script)


def test_a_shard_that_planned_without_the_others_would_be_noticed(monkeypatch):
    hear = changeover.Changeovers.hear

    def as_of_all(self, report):
        for shard in ("b2", "b3", "b4") if report.strays == "" else ():
            hear(self, replace(report, shard=shard))

    monkeypatch.setattr(changeover.Changeovers, "hear", as_of_all)
    with pytest.raises(Breach, match="the ocean had"):
        Coast(0, loses=True).play(lambda world: (world.start(), world.end()))


@pytest.mark.parametrize("extensive", [False, True])
def test_only_an_input_with_totals_is_searched_or_told_of_all_shards(extensive):
    def script(world):
        queries, reports = listen(world, m.QueryCells), listen(world, m.ReportWeights)
        world.start()
        assert until(lambda: len(world.outcomes) == 3, 60)
        assert bool(reports) == any("/strays" in each.coupling for each in queries) == extensive
        if not extensive:
            assert {(each.origin, each.shard) for each in queries} < {
                (reader, sender) for reader in ("b2", "b3", "b4") for sender in ("b0", "b1")
            }

    Coast(0, loses=False, extensive=extensive, large=True).play(script)


@pytest.mark.parametrize("large", [False, True])
def test_once_searched_an_input_with_totals_has_only_its_neighbours_as_partners(large):
    def script(world):
        subscriptions = listen(world, m.SubscribeCursors)
        world.start(), world.end()
        pairs = {(each.origin, each.shard) for each in subscriptions}
        assert ("b4", "b1") in pairs and ("b4", "b0") not in pairs

    Coast(0, loses=False, large=large).play(script)


@pytest.mark.parametrize("large", [False, True])
def test_a_shard_that_lies_all_on_land_keeps_its_steps_for_an_input_that_is_refused(large):
    """The next job's run file may send them to the sea."""

    def script(world):
        world.start(), world.end()
        sleep(5)
        node = world.brokers["b0"].node
        coupling = node.view.couplings[f"ocean.{INPUT}"]
        assert node.view.consumers_of(coupling, "b0") == []
        assert node.replicas["b0"].state.feed(coupling, 1).floor == 0

    air = ["b1", "b0", *["b1"] * 4]
    Coast(0, loses=True, large=large, air=air, geometry=WideLand()).play(script)
