"""A broker is started in another place, under the name of one that is silent."""

from unittest.mock import Mock

import pytest

from gridlink.cluster.membership import BrokerRecord, Membership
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
    assert not namesakes.contests(Mock(), enlistment(2, "here"), 1)
    assert namesakes.contests(newcomer, enlistment(3, "there"), 1)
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


@pytest.mark.parametrize("then", ["wakes", "sleeps on"])
def test_so_it_does_for_one_that_has_yet_to_find_a_new_coordinator(then):
    def receive(peer, enlist):
        if not namesakes.contests(peer, enlist, 1):
            let_in.append(peer)

    brokers, let_in = Membership(Mock(load=lambda *_: {})), []
    namesakes, paused = Namesakes(brokers, receive, 60), enlistment(1, "here")
    brokers.known["m3"] = BrokerRecord(paused.card, 1)
    assert not namesakes.contests(Mock(), enlistment(2, "here"), 1)
    assert not namesakes.contests(Mock(), enlistment(2, "there"), 2), "in the next job"
    receive(newcomer := Mock(), enlistment(3, "there"))
    brokers.ticks += 90
    namesakes.review()
    assert not let_in
    if then == "wakes":
        first = brokers.enlist(Mock(), paused, 1)
        namesakes.review()
        first.peer.send.assert_called_once_with(m.NameClaimed(3))
        namesakes.answered(first, 3)
        assert "has that name" in newcomer.send.call_args.args[0].refusal
    brokers.ticks += 10
    namesakes.review()
    assert let_in == [newcomer] * (then != "wakes")
