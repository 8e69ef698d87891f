"""A machine exits with 0 only if its own broker has heard that the run has finished."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from gridlink.cluster.membership import Membership
from gridlink.cluster.stopping import Stopping
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import RunRecord
from gridlink.wire.report import Health


@pytest.mark.parametrize("returns", [True, False])
def test_the_end_waits_a_while_for_a_broker_that_has_just_died(returns):
    def enlist(life):
        card = BrokerInfo(name="m3", life=life, address="", machine="m3", share="3/4")
        message = Mock(spec=m.RegisterBroker, card=card, disks={}, health=Health())
        brokers.admit(broker := brokers.enlist(Mock(), message, run.generation))
        return broker

    def is_over_after(ticks):
        brokers.ticks += ticks
        stopping.finish()
        return stopping.over

    run, records = RunRecord(generation=1, stopping=True, finished=True), Mock(load=lambda *_: {})
    brokers = Membership(records)
    stopping = Stopping(SimpleNamespace(run=run, placements={}), records, brokers, Mock())
    brokers.closed(enlist(1).peer)
    assert not is_over_after(0) and not is_over_after(30)
    if returns:
        enlist(2).stored = True
    assert is_over_after(0 if returns else 30)
