"""Whether empty records are a new run's, or have been lost.

Seeds that have all lost their disks look like a new run's, but other machines know better. So no
rank joins while a machine has an earlier run, nor before every machine has shown its disk, if
their number is known. A leftover disk looks just the same, so only `gridlink recover` rebuilds.
"""

import logging
from typing import Any

from msgspec.structs import replace

from gridlink.cluster.membership import TICK, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.recovery.rebuilding import Rebuilding
from gridlink.cluster.store.interface import REPLACING
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire import messages as m
from gridlink.wire.env import Peer
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.report import Failure
from gridlink.wire.status import Cause, Status

log = logging.getLogger(__name__)

_REJOINING = 120.0
"""Seconds that `recover` may wait for all three to vote, before it asks for the merge."""
_REMEDY = (
    "To go on with that run, start all its machines, and then run `gridlink recover` on one that "
    "has kept its disk. To give it up, use a new --dir on every machine"
)


def _may_go_back(checkpoints: dict[str, int]) -> str:
    names = list(checkpoints)
    times = ", ".join(f"{name} at t={checkpoints[name]}" for name in names)
    return (
        f"{' and '.join(names)} may have gone on with the lost machines alone, and the disks that "
        f"are left cannot tell. They would restart {times}. If the run got no further, or to give "
        "up its later steps, add --go-back."
    )


class RollCall:
    def __init__(
        self, view: ClusterMetadata, brokers: Membership, apart: bool, records: WriteBatcher
    ) -> None:
        """Unless the machines are `apart`, their folder has shown every disk already."""
        self._view, self._brokers, self._apart = view, brokers, apart
        self._half_rebuilt = bool(records.committed.get(REPLACING))
        self._doubted = records.doubted
        self._machines = 0
        self._shares: set[int] = set()
        self._expected, self._come = 0, set[str]()
        """How many machines `--machines` has said that there are, and those that have come."""
        self._earlier: dict[str, BrokerInfo] = {}
        self.waiting: dict[Peer, m.RegisterBroker] = {}
        """The brokers with an earlier run, until it is rebuilt or they are sent away."""
        self._asked: set[Peer] = set()
        self._runs: dict[str, Rebuilding] = {}
        self._taken: dict[Peer, m.TakenCheckpoints] = {}
        self._stirred_at = 0
        for record in brokers.known.values():
            self.admitted(record.card)

    @property
    def is_blank(self) -> bool:
        """Whether the records are of no run yet. They get an identity with their first rank."""
        return self._apart and not (self._view.run.identity.run or self._view.placements)

    @property
    def awaits_recovery(self) -> bool:
        return bool(self.waiting) or self._half_rebuilt

    @property
    def is_open(self) -> bool:
        is_new = not (self._view.placements or self._earlier)
        return self.awaits_recovery or (self._is_short and is_new)

    @property
    def _is_short(self) -> bool:
        return len(self._shares) < self._machines or len(self._come) < self._expected

    @property
    def has_found_a_new_run(self) -> bool:
        is_whole = bool(self._machines or self._expected) and not self._is_short
        return self.is_blank and is_whole and not self.why_refuse()

    def knows(self, run: str) -> bool:
        """Whether one who speaks for that run may be obeyed."""
        earlier = (card.identity.run for card in self._earlier.values() if self.is_blank)
        return run in ("", self._view.run.identity.run, *earlier)

    def admitted(self, card: BrokerInfo) -> None:
        self._earlier.pop(card.name, None)
        if self._apart:
            self._expected = max(self._expected, card.expected_machines)
            self._come.add(card.machine)
        if card.machines and self._apart:
            self._machines = card.machines
            self._shares.add(int(card.share.partition("/")[0]))

    def hold(self, peer: Peer, enlist: m.RegisterBroker) -> None:
        self._earlier[enlist.card.name] = enlist.card
        if not self.waiting:
            log.warning("%s", self.why_refuse())
        self.waiting[peer], self._stirred_at = enlist, self._brokers.ticks
        self._asked.add(peer)
        peer.send(m.GetKeptRecords())

    def hear(self, peer: Peer, kept: m.KeptRecords) -> None:
        self._asked.discard(peer)
        if enlist := self.waiting.get(peer):
            run = kept.run.identity.run or enlist.card.identity.run
            if run not in self._runs:
                self._runs[run] = Rebuilding(self._view.spec, self._doubted)
            self._runs[run].add(kept, enlist.disks.values(), self._taken.get(peer))

    def hear_taken(self, peer: Peer, taken: m.TakenCheckpoints) -> None:
        self._taken[peer] = taken

    def closed(self, peer: Peer) -> None:
        self.waiting.pop(peer, None)
        self._taken.pop(peer, None)
        self._asked.discard(peer)

    def tick(self) -> None:
        patience = self._view.spec.lost + _REJOINING * bool(self._doubted)
        if (self._brokers.ticks - self._stirred_at) * TICK >= patience:
            while self.waiting:
                refusal = f"its disk belongs to another run: {self.why_refuse()}"
                self.waiting.popitem()[0].send(m.Shutdown(refusal=refusal))

    def rebuilt(self, go_back: bool) -> dict[str, Any] | Failure:
        """The earlier run's records, or why they cannot be had. `PeerStalled` may yet pass."""
        self._stirred_at = self._brokers.ticks
        heard = [each for peer, each in self.waiting.items() if peer not in self._asked]
        if self._asked or not heard:
            return Failure("PeerStalled", "no broker with an earlier run is running.")
        (run, card), *others = {each.card.identity.run: each.card for each in heard}.items()
        if others:
            text = f"{card.name} and {others[0][1].name} have the disks of different runs."
            return Failure("ConfigError", f"{text} Start the wrong one with an empty folder.")
        if not ((rebuilding := self._runs.get(run)) and rebuilding.finds_records(run)):
            text = "no broker has kept a copy of this run's records. Put a seed's folder back."
            return Failure("ConfigError", text)
        cards = {name: record.card for name, record in self._brokers.known.items()}
        cards |= {each.card.name: each.card for each in heard}
        if absent := rebuilding.absent(cards):
            text = f"broker {absent[0]} has not come. Start it, if need be with an empty folder."
            return Failure("PeerStalled", text)
        if not go_back and (absent := rebuilding.absent_others(cards)):
            return Failure(
                "PeerStalled",
                f"broker {absent[0]} has not come, and may know of later steps. Start it, if need "
                "be with an empty folder, or add --go-back.",
            )
        if lost := rebuilding.lost(heard):
            text = f"no broker that has come has the saved steps of the ranks on {lost[0]}."
            return Failure("PeerStalled", f"{text} Put back the folder of one of their holders.")
        if not go_back and (unsure := rebuilding.unwitnessed({each.card.name for each in heard})):
            return Failure("ConfigError", _may_go_back(unsure))
        return rebuilding.records(cards.values())

    def why_refuse(self) -> str:
        if self._half_rebuilt:
            return f"a recovery is under way, or was cut short. {_REMEDY}."
        if self._view.placements or not self._earlier:
            return ""
        card = next(iter(self._earlier.values()))
        return (
            f"the seeds know of no saved step, but {card.data_dir} on {card.machine} has those of "
            f"an earlier run, so no new run begins. {_REMEDY}."
        )

    def explain(self, status: Status) -> Status:
        """No rank is started meanwhile, so no rank's wait names this cause."""
        if not self.is_open or self._view.run.waking:
            return status
        text, begin = f"No rank can start yet: {self.why_wait()}.", self._view.spec.begin
        cause = Cause(kind="brokers", component="", rank=0, time=begin, text=text)
        return replace(status, causes=[cause, *status.causes])

    def why_wait(self) -> str:
        if self.awaits_recovery:
            return self.why_refuse().removesuffix(".")
        rule = "a new run begins once every machine has shown that it holds no earlier one"
        for absent in sorted({*range(self._machines)} - self._shares):
            return f"{rule}, and the machine with --share {absent}/{self._machines} has not come"
        return f"{rule}, and only {len(self._come)} of --machines {self._expected} have come"
