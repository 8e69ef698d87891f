"""Each function takes one rule out of the production code, by pytest's `monkeypatch`."""

from msgspec.structs import replace

from gridlink.broker import context
from gridlink.broker.epoch import ShardEpoch
from gridlink.broker.exchange.cursors import CursorReporter
from gridlink.broker.health import wait_report
from gridlink.broker.net.tunnel import Tunnels
from gridlink.broker.replication import state_transfer
from gridlink.broker.replication.far import FarHolder
from gridlink.broker.replication.near import NearHolder
from gridlink.broker.sessions import Sessions
from gridlink.client import direct
from gridlink.client.direct import Sender
from gridlink.cluster.placement import Placer
from gridlink.cluster.rank_registry import RankRegistry
from gridlink.cluster.room_check import RoomCheck
from gridlink.wire import messages as m
from gridlink.wire.segment import Segment


def around(owner, name):
    """The decorated function is given the real method, and then the method's arguments."""

    def mutation(wrapper):
        def apply(monkeypatch):
            real = getattr(owner, name)

            def method(self, *arguments, **keywords):
                return wrapper(real, self, *arguments, **keywords)

            monkeypatch.setattr(owner, name, method)

        return apply

    return mutation


@around(Placer, "_sources")
def seed_from_anyone(real, placer, old):
    start, sources = real(placer, old)
    return (start, sources) if sources else ("empty", placer._fit)


@around(Placer, "_sources")
def seed_from_any_disk(real, placer, old):
    start, sources = real(placer, old)
    return start, sources or [b.holder for b in placer._brokers.live() if old.shard in b.disks]


@around(Placer, "_usable")
def trust_any_disk(real, placer, placement, state):
    return True


@around(Sender, "send")
def send_any_replay_directly(real, sender, packets, saved):
    real(sender, packets, True)


@around(FarHolder, "_put")
def far_acknowledges_repeats(real, far, peer, put, body):
    session = far._caller(peer)
    if session and put.time < (stream := session.member.streams[put.output]).next:
        peer.send(m.PutAck(put.ticket, stream.compare(put.time, body.digest), stream.next))
    else:
        real(far, peer, put, body)


@around(Segment, "pin")
def unpinned_slots(real, segment, put):
    real(segment, put)
    return segment.memory.view(put.slot, put.size), {}


@around(state_transfer, "thaw")
def copy_steps_without_their_total(real, frozen, find):
    state = real(frozen, find)
    for _, _, member in state.everyone():
        for stream in member.streams.values():
            for feed in stream.feeds.values():
                feed.total = None
    return state


@around(CursorReporter, "restart")
def asking_is_not_recorded(real, cursors, rank):
    cursor = cursors.members[rank].cursors[cursors._coupling.name]
    return replace(cursor, reach=cursor.unread)


@around(Sessions, "attach")
def _keep_earlier_lives(real, sessions, peer, attach):
    sessions.by_rank.pop((attach.component, attach.rank), None)
    return real(sessions, peer, attach)


@around(FarHolder, "_member")
def _take_calls_of_any_life(real, far, session):
    session.member = far._state.member(session.component, session.rank)
    return session.member


@around(NearHolder, "attached")
def leave_earlier_words_open(real, near, session, attach):
    near._open.pop((session.component, session.rank), None)
    real(near, session, attach)


def no_fence(monkeypatch):
    _keep_earlier_lives(monkeypatch)
    _take_calls_of_any_life(monkeypatch)
    leave_earlier_words_open(monkeypatch)


@around(RankRegistry, "claim")
def keep_marks(real, registry, claim):
    ranks = registry.ranks(claim.component)
    marks = {time: set(marked) for time, marked in ranks.taken.items()}
    reply = real(registry, claim)
    ranks.taken = marks
    return reply


@around(FarHolder, "_checkpoint")
def checkpoints_are_not_synced(real, far, peer, checkpoint, _):
    if session := far._caller(peer):
        far._order(checkpoint, session)


@around(RoomCheck, "_shortage")
def no_storage_check(real, check, component):
    return ""


@around(Tunnels, "pipe")
def tunnels_lead_nowhere(real, tunnels, peer, tunnel):
    peer.close()


@around(wait_report, "_wait")
def next_time_waits_for_ranks(real, *arguments):
    if wait := real(*arguments):
        wait.only_asks = False
    return wait


@around(ShardEpoch, "scrub")
def no_scrub(real, epoch):
    pass


def wait_for_packets_alone(monkeypatch):
    monkeypatch.setattr(direct, "PATIENCE", 1e6)


def no_sweep(monkeypatch):
    monkeypatch.setattr(context, "_collect", lambda: None)
