"""Shards that are placed among the first few brokers all have to move later."""

from unittest.mock import Mock

from gridlink.cluster.membership import Membership
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.report import Health


def arrive(brokers, machines, of):
    for n in machines:
        card = BrokerInfo(name=f"b{n}", life=n + 1, address="", machine=f"m{n}", share=f"{n}/{of}")
        brokers.admit(brokers.enlist(Mock(), m.RegisterBroker(card, {}, Health(), ""), 1))


def growing_after(brokers, ticks):
    for _ in range(ticks):
        brokers.tick(0)
    return brokers.growing


def no_brokers():
    return Membership(Mock(load=lambda *_: {}))


def test_placement_waits_for_the_machines_that_the_shares_tell_of():
    brokers = no_brokers()
    arrive(brokers, range(3), of=300)
    assert growing_after(brokers, 20)
    arrive(brokers, range(3, 300), of=300)
    assert not growing_after(brokers, 5)


def test_a_machine_that_never_comes_delays_it_only_for_a_while():
    brokers = no_brokers()
    arrive(brokers, range(299), of=300)
    assert not growing_after(brokers, 30)


def test_a_small_run_does_not_wait():
    brokers = no_brokers()
    arrive(brokers, range(2), of=5)
    assert not brokers.growing


def test_a_new_coordinator_gives_many_brokers_longer_to_find_it():
    earlier = no_brokers()
    arrive(earlier, range(1000), of=1000)
    brokers = Membership(Mock(load=lambda key, _: earlier.known if key == "broker/" else {}))
    slow = brokers.known["b999"].card.holder
    growing_after(brokers, 99)
    assert brokers.awaited(slow)
    growing_after(brokers, 1)
    assert not brokers.awaited(slow)


def test_no_second_spare_is_called_while_a_broker_s_next_life_is_being_let_in():
    brokers = no_brokers()
    arrive(brokers, range(3), of=3)
    brokers.closed(brokers.by_name["b2"].peer)
    assert not brokers.is_at_hand(brokers.known["b2"])
    card = BrokerInfo(name="b2", life=9, address="", machine="m2", share="2/3")
    brokers.enlist(Mock(), m.RegisterBroker(card, {}, Health(), ""), 1)
    assert brokers.is_at_hand(brokers.known["b2"])
