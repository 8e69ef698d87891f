"""Runs a member of the run's own etcd for as long as this broker has a seat.

When a seat changes hands, all the members start again. To them that is a new job in which one disk
is empty, so the newcomer rejoins as a learner, and votes only once it has caught up.
"""

import logging
import socket
import threading
from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gridlink.cluster.store.embedded_etcd.program import which_etcd
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError
from gridlink.util.durable import write_whole
from gridlink.util.file_errors import StrictPath
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.identity import Identity, new_id
from gridlink.wire.seating import Seating, Voter
from gridlink.wire.status import SEEDS

if TYPE_CHECKING:
    from gridlink.cluster.store.embedded_etcd.member import EtcdMember

log = logging.getLogger(__name__)

FILE = "voters.json"


class Note(Struct, frozen=True):
    disk: str
    seating: Seating = Seating()


def read_note(data_dir: Path) -> Note | None:
    with suppress(FileNotFoundError, ValueError, msgspec.DecodeError):
        return msgspec.json.decode((data_dir / FILE).read_bytes(), type=Note)
    return None


class Seat:
    """A `Store`, which is unavailable while this broker has no seat."""

    def __init__(
        self,
        seeds: Sequence[str],
        seed: int | None,
        data_dir: Path,
        token: str,
        listen: str,
        may_open_port: bool,
    ) -> None:
        """A broker that is no seed can be given a seat only if it `may_open_port`."""
        if len(seeds) != SEEDS:
            raise ConfigError(f"A run has {SEEDS} seeds, but {len(seeds)} were given: {[*seeds]}.")
        self._can_vote = seed is not None or bool(may_open_port and which_etcd())
        self._seeds, self._seed, self._token, self._listen = seeds, seed, token, listen
        self._data_dir = StrictPath(data_dir)
        self._noted = read_note(self._data_dir)
        note = self._noted or Note(new_id())
        self.seating = note.seating.for_storing()
        self.voter = Voter(note.disk, data_dir.name, seed)
        self._member: EtcdMember | None = None
        self._runs_for: object = None
        """The `_circle` that the member was started in."""
        self._reserved = socket.socket()
        self._closing = threading.Event()
        self._thread = ThreadPoolExecutor(1, "seat")

    def begin(self, card: BrokerInfo) -> BrokerInfo:
        """Completes the broker's card. One that is no seed keeps a free port for its member."""
        port = int(card.address.rpartition(":")[2]) + 1
        if self._seed is None:
            self._reserved.bind((self._listen, 0))
            self._reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            port = self._reserved.getsockname()[1]
        self.voter = replace(self.voter, address=card.address, port=port, started=card.started)
        self.seating = self.seating.informed([self.voter])
        try:
            self._follow()
        except OSError:
            self._thread.submit(self._keep_trying)
        return replace(card, seed=bool(self.tenure), voter=self.voter if self._can_vote else None)

    @property
    def tenure(self) -> tuple[int, int] | None:
        """Its seat, and when it was given that. A member's disk lasts for one tenure."""
        return self._tenure(self.seating)

    def addresses(self) -> list[str]:
        """Of the seeds, and then of the other brokers that have seats."""
        moved = (each for each in self.seating.voters if each and each.seed is None)
        return [*self._seeds, *(voter.address for voter in moved if voter.address)]

    def hear(self, news: Seating, run: Identity) -> bool:
        """True if it was news. Another run's broker must not take a seat or a seating away."""
        old = self.seating
        is_later = (news.number, news.key) > (old.number, old.key)
        is_trusted = not run.lineage or news.run == run.run != ""
        chosen = news if is_later and (is_trusted or self._has_nothing_to_lose()) else old
        self.seating = chosen.informed([*old.voters, *news.voters, self.voter])
        if self.seating != old:
            self._thread.submit(self._keep_trying)
        return self.seating != old

    @property
    def votes(self) -> bool | None:
        member = self._present_member()
        return bool(member and member.votes) if self.tenure else None

    def get(self, key: str) -> bytes | None:
        return self._store().get(key)

    def read_all(self) -> dict[str, bytes]:
        return self._store().read_all()

    def swap(self, guard: str, expected: bytes | None, writes: Mapping[str, bytes]) -> bool:
        return self._store().swap(guard, expected, writes)

    def close(self) -> None:
        self._closing.set()
        self._thread.shutdown(cancel_futures=True)
        self._stop_member()
        self._reserved.close()

    def _has_nothing_to_lose(self) -> bool:
        has_records = self.tenure and (self._data_dir / "etcd/disk/member").exists()
        return not (self.seating.number or has_records)

    def _store(self) -> "EtcdMember":
        if member := self._present_member():
            return member
        raise StoreUnavailable("etcd member: waiting for the other voters' brokers")

    def _present_member(self) -> "EtcdMember | None":
        return self._member if self._runs_for == self._circle(self.seating) else None

    def _tenure(self, seating: Seating) -> tuple[int, int] | None:
        seat = seating.seat_of(self.voter)
        return None if seat is None else (seat, seating.since[seat])

    def _circle(self, seating: Seating) -> tuple[str, list[str]]:
        """The key, and each voter as it would be listed among seeds, if its address is known."""

        def listed(seat: int, voter: Voter | None) -> str:
            if voter is None or voter.seed is not None:
                return self._seeds[seat]
            host = voter.address.rpartition(":")[0]
            return f"{host}:{voter.port - 1}" if host else f"({voter.name})"

        return seating.key, [listed(*each) for each in enumerate(seating.voters)]

    def _keep_trying(self) -> None:
        complaint = ""
        while not self._closing.is_set():
            try:
                return self._follow()
            except (OSError, ConfigError) as error:
                if complaint != (complaint := str(error)):
                    log.warning("cannot follow a change of voters: %s", complaint)
                self._closing.wait(1)

    def _follow(self) -> None:
        """A seating is on disk before any member runs by it."""
        seating, before = self.seating, self._noted.seating if self._noted else Seating()
        circle, tenure = self._circle(seating), self._tenure(seating)
        if circle != self._runs_for:
            self._stop_member()
        if tenure != self._tenure(before):
            from gridlink.cluster.store.embedded_etcd.process import erase

            log.info("this broker %s", "is now a voter" if tenure else "is no longer a voter")
            erase(self._data_dir / "etcd")
        if (note := Note(self.voter.disk, seating)) != self._noted:
            write_whole(self._data_dir / FILE, msgspec.json.encode(note))
            self._noted = note
        has_company = sum(":" in each for each in circle[1]) > 1
        if tenure and has_company and not self._member:
            from gridlink.cluster.store.embedded_etcd.member import EtcdMember

            key, voters = circle
            self._member = EtcdMember(
                voters, tenure[0], self._data_dir, self._token + key, listen=self._listen
            )
            self._runs_for = circle

    def _stop_member(self) -> None:
        member, self._member, self._runs_for = self._member, None, None
        if member:
            member.close()
