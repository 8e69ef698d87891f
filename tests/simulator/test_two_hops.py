"""Relays fail in every way, and the brokers at the ends see each message once and in order."""

from collections import Counter
from itertools import permutations
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from gridlink.broker import depot, detour, dispatch, freight, gathering
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.records import Holder
from tests.simulator import faults
from tests.simulator.clock import Breach
from tests.simulator.nemesis import simulate
from tests.simulator.network import End
from tests.simulator.scripting import AIR, HOME, OCEAN, after, one_way, play

RELAYED = one_way(air={"delivery": "relayed", "max_behind": 1}, steps=30, pace=0.02)
RELAY = "b2"
"""The archive's broker, which is in the ocean's row and the air's column."""
FAR = Holder("b1", 1, "", "")


@pytest.mark.parametrize("first", range(0, 40, 10))
def test_random_faults_break_no_promise(first):
    for seed in range(first, first + 10):
        try:
            simulate(seed, relayed=True)
        except Breach as breach:
            breach.add_note(f"python -m tests.simulator --relayed --first {seed} --trace")
            raise


def test_random_faults_alone_find_a_sender_that_trusts_its_relay(monkeypatch):
    ship = freight.Carrier.ship

    def trusting(self, life, topic, time, parcels, answered):
        ship(self, life, topic, time, parcels, lambda arrived: None)
        answered(True)

    monkeypatch.setattr(freight.Carrier, "ship", trusting)
    with pytest.raises(Breach):
        for seed in range(100):
            simulate(seed, relayed=True)


def test_with_no_fault_every_bundle_goes_by_the_relay_and_the_bits_are_the_same():
    sent, ended = Counter(), False

    def count(end, message):
        nonlocal ended
        ended |= isinstance(message, m.Close)  # Its refusal takes along what has no receipt yet.
        if not (ended and isinstance(message, m.Numbered)):
            sent[end.process.name, type(message), getattr(message, "topic", None)] += 1

    world = play(RELAYED, lambda world: world.network.taps.append(count))
    assert sent["b3", m.Freight, "Bundle air.in"] == sent[RELAY, m.Freight, ""] >= RELAYED.steps
    assert sent["b3", m.Numbered, None] == 0
    one_hop = one_way(air={"delivery": "bundled", "max_behind": 1}, steps=30, pace=0.02)
    assert world.referee.results == play(one_hop, lambda world: None).referee.results


@pytest.mark.parametrize("lost", ["to the relay", "from the relay", "the receipts"])
def test_a_relay_that_falls_silent_costs_one_short_wait(lost):
    silent = {
        "to the relay": lambda end, sent: isinstance(sent, m.Freight) and sent.topic,
        "from the relay": lambda end, sent: isinstance(sent, m.Freight) and not sent.topic,
        "the receipts": lambda end, sent: isinstance(sent, m.Receipt),
    }[lost]

    def story(world):
        after(world, AIR, "get", 3)
        send, losses, by_ocean = End.send, [], {m.Freight: [], m.Numbered: []}

        def lossy(end, message, body=None):
            if end.process.name == HOME and type(message) in by_ocean:
                by_ocean[type(message)].append(world.clock.now)
            if silent(end, message):
                losses.append(world.clock.now)
            else:
                send(end, message, body)

        with patch.object(End, "send", lossy):
            began = world.clock.now
            after(world, AIR, "get", 9)
            assert world.clock.now - began < 2 * dispatch.LEAST_PATIENCE
            after(world, AIR, "get", 25)
        assert by_ocean[m.Numbered][0] == pytest.approx(losses[0], abs=0.301)
        assert by_ocean[m.Freight][-1] <= by_ocean[m.Numbered][0]

    play(RELAYED, story)


@pytest.mark.parametrize("leg", ["Bundle air.in", ""])
def test_a_relay_is_destroyed_with_a_bundle_in_its_hands(leg):
    def story(world):
        after(world, OCEAN, "put", 3)
        assert faults.on_message(world, lambda _, sent: getattr(sent, "topic", None) == leg)
        faults.destroy_broker(world, RELAY)

    play(RELAYED, story)


class Stub:
    """An `Env` and a `Peer` that note what is asked of them."""

    closed = False

    def __init__(self):
        self.sent, self.received, self.timers = [], [], []

    def send(self, message, body=None):
        self.sent.append((message, body))

    def redeliver(self, peer, message, body):
        self.received.append(message)

    def later(self, delay, action):
        self.timers.append((delay, action))

    def run(self, seconds):
        timers, self.timers = self.timers, []
        for delay, action in timers:
            action() if delay <= seconds else self.later(delay - seconds, action)


def pulls(count):
    """Sent on a detour: the messages, the parcels for a relay, and what went by one hop."""
    stub, parcels = Stub(), []
    near = detour.Detour(stub, stub, 1, FAR, lambda _, __, parcel: not parcels.append(parcel))
    messages = [m.Pull("b1", 1, "b0", 1, "air.in", time, [0]) for time in range(count)]
    for message in messages:
        near.send(message)
    return SimpleNamespace(messages=messages, parcels=parcels, one_hop=stub.sent)


def test_parcels_in_any_order_and_twice_are_received_once_and_in_order():
    sent = pulls(3)
    for arrivals in permutations(sent.parcels * 2):
        stub = Stub()
        far = detour.Detour(stub, stub, -1, FAR, None)
        assert all(far.receive(parcel.number, parcel.text, None) for parcel in arrivals)
        assert stub.received == sent.messages


def test_neither_end_of_a_detour_keeps_more_than_its_window():
    sent, stub = pulls(detour.WINDOW + 2), Stub()
    assert [message.number for message, _ in sent.one_hop] == list(range(1, detour.WINDOW + 2))
    far, last = detour.Detour(stub, stub, -1, FAR, None), sent.parcels[-1]
    assert not far.receive(last.number, last.text, None)
    for message, _ in sent.one_hop:
        assert far.receive(message.number, message.text, None)
    assert stub.received == sent.messages[:-1]


def test_a_broker_that_gives_no_receipts_is_sent_a_bounded_amount():
    frozen, answers = Stub(), []
    carrier = freight.Carrier(Stub(), lambda life: frozen)
    parcel = freight.Parcel(1, 1, 1, b"", memoryview(bytes(freight.MOST_BYTES // 4)))
    for _ in range(6):
        carrier.ship(1, "", 0, [parcel], answers.append)
    assert (len(frozen.sent), answers) == (4, [False] * 2)
    carrier.closed(frozen)
    assert answers == [False] * 6


def test_a_relay_waits_for_the_senders_of_the_last_read_but_not_for_long():
    env, receiver, senders = Stub(), Stub(), [Stub() for _ in range(3)]
    relay = depot.Depot(env, freight.Carrier(env, lambda life: receiver))
    body = Body.of(freight._encode([freight.Parcel(1, 1, 1, b"", None)]))

    def round_of(senders, time, then=0):
        """The number of parcels in each freight that is sent on."""
        receiver.sent.clear()
        for sender in senders:
            relay.take(sender, m.Freight(0, "topic", time), body)
            env.run(0)
        env.run(then)
        return [len(freight.unload(load)) for _, load in receiver.sent]

    assert round_of(senders, 0) == [1, 1, 1]
    assert round_of(senders, 1) == [3]
    assert round_of(senders[:2], 2) == []
    assert round_of([], 2, then=gathering.HOLD) == [2]
    assert round_of(senders[:2], 3) == [2]
    assert round_of(senders[2:], 2) == [1]
