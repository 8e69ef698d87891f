"""Set-up must not cost a near holder, or a new coordinator, the square of the inputs."""

from msgspec import msgpack

from gridlink.broker.exchange.read_server import ReadServer
from gridlink.broker.replication.near import NearHolder
from gridlink.cluster import metadata
from gridlink.config.spec import RunSpec
from gridlink.wire import messages as m
from gridlink.wire.records import ComponentRecord
from tests.simulator.scenario import component
from tests.simulator.scripting import OCEAN, one_way, play


def test_a_stored_schedule_has_only_its_own_input_reviewed(monkeypatch):
    changed, review, reviewed, found = NearHolder._changed, ReadServer.review, [], []

    def noted(self):
        reviewed.append(self.coupling.key)
        review(self)

    def watched(self, entry, session):
        reviewed.clear()
        changed(self, entry, session)
        if isinstance(entry.write, m.StoreSchedule):
            found.append(len(reviewed))

    monkeypatch.setattr(ReadServer, "review", noted)
    monkeypatch.setattr(NearHolder, "_changed", watched)
    scenario = one_way()
    scenario.homes.update(dict.fromkeys(scenario.homes, scenario.homes[OCEAN]))
    play(scenario, lambda _: None)
    assert found == [1, 1]


def test_a_new_coordinator_goes_through_the_inputs_once_and_not_for_each_component(monkeypatch):
    readers = {f"reader{n}": component(1, "ocean", produces=False) for n in range(20)}
    view = metadata.ClusterMetadata(RunSpec(components={"ocean": component(1), **readers}))
    before, as_fed, fed = dict(view.couplings), metadata.ClusterMetadata._as_fed, []

    def counted(self, coupling):
        fed.append(coupling.key)
        return as_fed(self, coupling)

    monkeypatch.setattr(metadata.ClusterMetadata, "_as_fed", counted)
    record = msgpack.encode(ComponentRecord(checkpoint=10))
    view.apply({f"component/{name}": record for name in view.specs})
    assert len(before) == 20 and fed == list(before)
    assert all(view.couplings[key] is coupling for key, coupling in before.items())
