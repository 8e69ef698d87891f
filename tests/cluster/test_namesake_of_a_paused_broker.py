"""A broker is started in another place, under the name of one that is connected but silent."""

from unittest.mock import Mock

import pytest

from gridlink.cluster.membership import Membership
from gridlink.cluster.namesakes import Namesakes
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.report import Health


def enlistment(life, machine):
    card = BrokerInfo(name="m3", life=life, address="", machine=machine)
    return m.RegisterBroker(card, {}, Health(), "")


@pytest.mark.parametrize("then", ["wakes", "hangs up", "sleeps on"])
def test_it_waits_while_that_one_may_wake(then):
    brokers, let_in, newcomer = Membership(Mock(load=lambda *_: {})), Mock(), Mock()
    namesakes = Namesakes(brokers, let_in, 60)
    brokers.admit(first := brokers.enlist(Mock(), enlistment(1, "here"), 1))
    first.silent = True
    assert not namesakes.contests(Mock(), enlistment(2, "here"))
    assert namesakes.contests(newcomer, enlistment(3, "there"))
    brokers.ticks += 90
    namesakes.review()
    assert not let_in.called
    if then == "wakes":
        namesakes.answered(first, 3)
        assert "has that name" in newcomer.send.call_args.args[0].refusal
    elif then == "hangs up":
        brokers.closed(first.peer)
    if then != "hangs up":
        brokers.ticks += 10
    namesakes.review()
    assert let_in.called == (then != "wakes")
