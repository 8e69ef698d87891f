"""The plan counts all the pieces that a holder can keep, and each of them once."""

from itertools import combinations_with_replacement, product

from gridlink.config.spec import FieldSpec, RunSpec
from gridlink.plan.summary import reads_kept, worst_storage
from tests.simulator.scenario import Geometry, Scenario, component
from tests.simulator.scripting import HOME
from tests.support.plan.exchange import couple
from tests.support.simulator.room import BEHIND, COPY, finishes, on_disks


def test_a_second_reader_of_the_same_steps_needs_no_larger_disk():
    reader = component(1, "ocean", produces=False, max_behind=BEHIND, delivery="bundled")
    components = {"ocean": component(1), "air": reader, "archive": reader}
    run = RunSpec(components=components, durability="disk")
    homes = {(name, 0): HOME for name in components}
    on_disks(2 * COPY, Scenario(run, homes, geometry=Geometry(2000)), finishes)


def test_the_plan_covers_every_mix_of_periods_and_lags():
    kinds = [
        couple({"f": FieldSpec()}, steps=every, lag=lag, max_behind=behind)
        for every, lag, behind in product((1, 2, 3), (0, 1, 2), (3, 7))
    ]
    for readers in combinations_with_replacement(kinds, 3):
        kept = max(len({s for c in readers for s in latest(c, now)}) for now in range(60, 66))
        planned = worst_storage({"out": readers[0].output}, {"out": 8}, readers) // 9 - 1
        assert kept <= planned
        assert kept == planned or len({c.input.every for c in readers}) > 1


def latest(coupling, now):
    return [s for s in range(now) if coupling.read_of(s) is not None][-reads_kept(coupling) :]
