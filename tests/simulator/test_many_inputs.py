"""Set-up must not cost a near holder the square of its inputs."""

from gridlink.broker.exchange.read_server import ReadServer
from gridlink.broker.replication.near import NearHolder
from gridlink.wire import messages as m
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
