"""Bad messages to the brokers of a running exchange, which must keep its answers and its brokers.

FUZZ_SEEDS=N tries more seeds than the first.
"""

import os
import random
import socket
import ssl
from contextlib import closing, suppress
from unittest.mock import Mock

import pytest
from msgspec import DecodeError, msgpack

from gridlink.broker.state.carryover import registration_in
from gridlink.client import admin, join
from gridlink.config.fingerprint import fingerprint
from gridlink.errors import GridlinkError
from gridlink.plan.codec import encode
from gridlink.plan.registration import register
from gridlink.wire import messages as m
from gridlink.wire.body import Body
from gridlink.wire.carryover import KeptFeed, KeptStream, RankCarryover, RankPosition
from gridlink.wire.channel import Channel
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.knock import CallerChannel
from gridlink.wire.report import Health
from tests.fuzz.mutations import spoil_bytes, spoil_encoded
from tests.fuzz.senseless import invent, invent_body, kinds
from tests.fuzz.streams import has_shaken_hands
from tests.harness import PATIENCE
from tests.support.stories import GRID, INDEX, Pending, model, pair, put, read, table
from tests.support.strangers import connect, framed

pytestmark = pytest.mark.parametrize("seed", range(int(os.environ.get("FUZZ_SEEDS", "1"))))


class Caller:
    """A connection with the token, and no manners."""

    def __init__(self, run, card):
        host, port = card.address.split(":")
        self._channel = Channel(connect((host, int(port)), run.folder.token()))
        self._channel.sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._channel.queue(m.Hello(m.PROTOCOL, "", ""))
        self.close = self._channel.close

    def ask(self, message, answer):
        self._channel.queue(message)
        self._channel.flush()
        while True:
            for found, _ in self._channel.receive():
                if isinstance(found, answer):
                    return found

    def say(self, message, body=None):
        """Returns once the broker has dealt with it, or has hung up."""
        self._channel.queue(message, body)
        with suppress(ConnectionError):
            self.ask(m.Ping(), m.Pong)


class Bystanders:
    """An ocean and an air in one shard with `stray`, which nobody needs."""

    def __init__(self, start, heirs=0, tls=False):
        reads, others = {"sea": {"source": "ocean", "max_behind": 1000}}, table("network", tls=tls)
        if heirs:
            others += model("heir", heirs, puts=True, reads=reads)
            reads = reads | {"heirs": {"source": "heir", "reduce": "mean", "every": 80}}
        self.run = run = start(pair(max_behind=1) + model("stray", puts=True, reads=reads) + others)
        self._links = run.link("ocean", broker="b0"), run.link("air", broker="b0")
        self.stray = run.link("stray", broker="b0")
        self.fingerprint = fingerprint(run.folder.manifest().run)
        self._pids, self._time = self._brokers(), 0
        self.step()

    def _brokers(self):
        return {name: process.pid for name, process in self.run.broker_processes().items()}

    def step(self):
        """The second put is held until the first is read, so credit has to work too."""
        times, self._time = (self._time, self._time + 10), self._time + 20
        puts = Pending(put, self._links[0], *times)
        read(self._links[1], *times)
        puts.result()

    def placement(self):
        with closing(Caller(self.run, self.run.folder.card("b0"))) as caller:
            return caller.ask(m.Locate("b0"), m.Moved).placement

    def finish(self):
        """A step that is put now is still there in the next job."""
        self.step()
        put(self._links[0], self._time)
        assert self._brokers() == self._pids
        admin.stop(self.run.folder, PATIENCE)
        self.run.down()
        read(self.run.up().link("air"), self._time)


@pytest.fixture
def live(story):
    return Bystanders(story)


def test_damaged_frames_harm_nobody(live, seed):
    dice, hello = random.Random(seed), framed(m.Hello(m.PROTOCOL, "", ""))
    for _ in range(10):
        for _ in range(60):
            message = invent(dice, dice.choice(kinds(m.ToShard)), ("b0",), epoch=0)
            frame = framed(message, dice.randbytes(dice.choice((0, 40))))
            data = dice.choice((hello + spoil_bytes(dice, frame), spoil_bytes(dice, hello + frame)))
            host, port = dice.choice(live.run.folder.cards()).address.split(":")
            with connect((host, int(port)), live.run.folder.token()) as sock:
                sock.sendall(data)
        live.step()
    live.finish()


def test_damaged_handshakes_harm_nobody(live, seed):
    """Frames in place of a knock, a spoilt knock, and a spoilt reply to the broker's answer."""
    dice, token = random.Random(seed), live.run.folder.token()
    hello = framed(m.Hello(m.PROTOCOL, token, ""))
    for _ in range(10):
        for case in range(90):
            message = invent(dice, dice.choice(kinds(m.ToShard)), ("b0",), epoch=0)
            frames = hello + framed(message, dice.randbytes(dice.choice((0, 40))))
            host, port = dice.choice(live.run.folder.cards()).address.split(":")
            with connect((host, int(port))) as sock:
                caller = CallerChannel(sock, token)
                said = caller._handshake._sock = Mock(recv=sock.recv)
                if case % 3:
                    caller.flush()
                if case % 3 == 2:
                    sock.sendall(said.sendall.call_args.args[0])
                    while not caller.trusted:
                        caller.receive()
                words = said.sendall.call_args.args[0] if case % 3 else b""
                whole = spoil_bytes(dice, words + frames)
                sock.sendall(dice.choice((spoil_bytes(dice, words) + frames, whole)))
        live.step()
    live.finish()


def test_damaged_tls_harms_nobody(story, seed):
    dice, live = random.Random(seed), Bystanders(story, tls=True)
    context = ssl.create_default_context(cafile=live.run.dir / "tls.pem")
    context.check_hostname = False
    context.load_cert_chain(live.run.dir / "tls.pem")
    frames = framed(m.Hello(m.PROTOCOL, live.run.folder.token(), "")) + framed(m.Ping(), b"body")
    for case in range(200):
        incoming, outgoing, flights = ssl.MemoryBIO(), ssl.MemoryBIO(), dice.randrange(3)
        session = context.wrap_bio(incoming, outgoing)
        host, port = dice.choice(live.run.folder.cards()).address.split(":")
        with socket.create_connection((host, int(port)), PATIENCE) as sock:
            while not has_shaken_hands(session) and flights:
                sock.sendall(outgoing.read())
                incoming.write(sock.recv(1 << 16))
            if flights == 2:
                sock.sendall(outgoing.read())
                session.write(spoil_bytes(dice, frames))
            data = outgoing.read()
            sock.sendall(data if flights == 2 and case % 2 else spoil_bytes(dice, data))
        if case % 40 == 0:
            live.step()
    live.finish()


def test_senseless_messages_from_a_stranger_harm_nobody(live, seed):
    """It is not told to stop or rewind the run, nor given a rank or coupling to speak for."""
    dice, allowed = (
        random.Random(seed),
        [kind for kind in kinds() if kind not in (m.Stop, m.Rewind)],
    )
    for _ in range(10):
        given = {"shard": "b0", "epoch": live.placement().epoch, "run": live.fingerprint}
        for _ in range(100):
            message = invent(dice, dice.choice(allowed), ("out", "x"), **given)
            with closing(Caller(live.run, dice.choice(live.run.folder.cards()))) as caller:
                caller.say(message, invent_body(dice))
        live.step()
    live.finish()


def test_senseless_words_of_an_enlisted_broker_harm_nobody(live, seed):
    """Its heartbeats and surveys go into the answers that others ask for."""
    dice, folder = random.Random(seed), live.run.folder
    words = [
        m.Heartbeat,
        m.Heartbeat,
        m.WaitReport,
        m.Ready,
        m.EpochFailed,
        m.Suspect,
        m.Halted,
        m.GetProgress,
        m.GetStatus,
    ]
    [leader] = (broker.name for broker in admin.status(folder).brokers if broker.coordinator)
    names = ("ocean", "ocean.out", "stray", "out")
    for life in range(1, 11):
        with closing(Caller(live.run, folder.card(leader))) as caller:
            caller.ask(invent(dice, m.FindLeader, ()), m.LeaderInfo)
            card = BrokerInfo(
                name="odd", life=life, address="@nowhere", machine="odd", started=life
            )
            caller.ask(m.RegisterBroker(card, {}, Health(), live.fingerprint), m.Update)
            for _ in range(10):
                caller.say(invent(dice, dice.choice(words), names))
                admin.progress(folder)
        admin.status(folder)
        live.step()
    live.finish()


def test_senseless_tunnels_harm_nobody(live, seed):
    """They name real brokers, so that what follows is passed on."""
    dice, lives = random.Random(seed), [card.life for card in live.run.folder.cards()]
    for _ in range(10):
        route = {"shard": "b0", "epoch": live.placement().epoch}
        for _ in range(20):
            with closing(Caller(live.run, dice.choice(live.run.folder.cards()))) as caller:
                caller.say(m.Tunnel(dice.choice((*lives, 0))))
                for _ in range(4):
                    message = invent(dice, dice.choice(kinds(m.FromShard)), ("out",), **route)
                    caller.say(message, invent_body(dice))
        live.step()
    live.finish()


def test_senseless_business_for_a_worker_harms_no_other_input(live, seed):
    """It names an input that exists, and its cells are mostly those of a real registration."""
    dice, stray = random.Random(seed), live.run.folder.manifest().run.components["stray"]
    own = encode(register(stray, {"": GRID}, {}, {}))
    for _ in range(10):
        cells = msgpack.encode({0: spoil_encoded(dice, own) if dice.random() < 0.7 else own})
        placement = live.placement()
        route = {"shard": "b0", "epoch": placement.epoch, "coupling": "stray.sea"}
        for _ in range(20):
            with closing(Caller(live.run, placement.near)) as caller:
                body = Body.of(cells) if dice.random() < 0.9 else invent_body(dice)
                caller.say(invent(dice, m.AssignCells, ("b0",), **route), body)
                caller.say(invent(dice, m.PullSums, ("b0",), **route))
        live.step()
    live.finish()


@pytest.mark.parametrize("cells", [None, Body.of(b"\xc1")], ids=["none", "damaged"])
def test_a_worker_with_no_cells_does_not_cost_its_broker_a_survey(live, seed, cells):
    placement = live.placement()
    route = {"shard": "b0", "epoch": placement.epoch, "coupling": "stray.later"}
    dice, pull = random.Random(seed), {"times": [0], **route}
    for message, body in (
        (invent(dice, m.AssignCells, ("b0",), **route), cells),
        (invent(dice, m.PullSums, ("b0",), urgent=False, **pull), None),
        (invent(dice, m.PullSums, ("b0",), urgent=True, **pull), None),
    ):
        with closing(Caller(live.run, placement.near)) as caller:
            caller.say(message, body)
    live.run.status()
    assert "after its CollectWaits" not in (live.run.dir / "logs/b0.log").read_text()
    live.finish()


def test_senseless_business_about_one_input_harms_no_other(live, seed):
    """Tables, pulls, bundles, cursors and releases that name a coupling which exists."""
    dice = random.Random(seed)
    business = [*kinds(m.FromShard), m.Release, m.Released, m.Synced]
    for _ in range(10):
        placement = live.placement()
        route = {"shard": "b0", "epoch": placement.epoch, "coupling": "stray.sea"}
        for _ in range(30):
            with closing(Caller(live.run, dice.choice(placement.holders))) as caller:
                for _ in range(3):
                    message = invent(dice, dice.choice(business), ("b0", "stray.sea"), **route)
                    caller.say(message, invent_body(dice))
        live.step()
    live.finish()


def test_senseless_calls_of_one_rank_harm_no_other(live, seed):
    dice = random.Random(seed)
    calls = [kind for kind in kinds(m.Call) if kind is not m.Attach] + [
        m.Put,
        m.Get,
        m.RequestCredit,
    ] * 2
    put(live.stray, 0)
    live.stray.abort()
    for attachment in range(100, 400):
        placement = live.placement()
        route = {"shard": "b0", "epoch": placement.epoch}
        rank = dice.choice((0, 0, 0, 0, 0, 1, -1))
        attach = m.Attach("stray", rank, 1, attachment, 1, {}, ticket=1, **route)
        with (
            closing(Caller(live.run, placement.far)) as far_holder,
            closing(Caller(live.run, placement.near)) as near_holder,
        ):
            for caller in (near_holder, far_holder):
                caller.say(attach)
            for _ in range(2):
                call = invent(dice, dice.choice(calls), ("out", "sea"), **route)
                dice.choice((far_holder, far_holder, far_holder, near_holder)).say(
                    call, invent_body(dice)
                )
            if attachment % 20 == 0:
                live.step()
    live.finish()


def test_senseless_heritages_harm_no_other_rank(story, seed, monkeypatch):
    """Their digests are sound, so only their contents can stop a shard."""
    dice, live = random.Random(seed), Bystanders(story, heirs=40)
    (live.run.folder.inheritance_dir / "heir").mkdir(parents=True)

    def inherit(place, run, component, rank, registration, history, grids):
        piece = memoryview(dice.randbytes(96))
        feeds = {"stray.heirs": KeptFeed(0, {0: piece}, {40: piece}, {60: piece})}
        standing = RankPosition({"sea": (0, 10, 20)}, 0, 40, False, False)
        streams = {"out": KeptStream(50, bytes(16), feeds)}
        own = encode(registration)
        content = msgpack.encode(RankCarryover(memoryview(own), standing, streams))
        while True:  # A broker hangs up on one that it cannot decode, and the rank would try again.
            with suppress(DecodeError):
                spoilt = Body.of(spoil_encoded(dice, content))
                if registration_in(spoilt).data.tobytes() == own:  # so that the heirs are planned
                    return spoilt

    monkeypatch.setattr(join, "inherit", inherit)
    for rank in range(40):
        with suppress(GridlinkError):
            live.run.link("heir", rank, broker="b0", cells=INDEX.ravel()[rank : rank + 1]).abort()
        live.step()
    live.run.folder.inheritance_dir.joinpath("heir").rmdir()
    live.finish()
