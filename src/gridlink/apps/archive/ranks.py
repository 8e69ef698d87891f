"""What the archiver's ranks know of each other, so that none waits for a file in vain.

They may begin at different reads, as when one was killed just after a file appeared. And a stream
may end for only some of them. So each posts its position. A position counts only once its rank has
joined this job, and a rank removes its last one before it joins.

It also leaves a sign with its pid, before it joins and whenever it posts. So a running rank whose
sign never shows is in another folder.
"""

import os
import time
from collections.abc import Collection, Mapping
from contextlib import suppress
from pathlib import Path

import msgspec

from gridlink import Link
from gridlink.apps.archive import hooks
from gridlink.apps.consumer import Consumer
from gridlink.apps.polling import IN_BACKGROUND, interval
from gridlink.errors import ConfigError, EndOfStream, PeerLost, PeerStalled, Timeout
from gridlink.status import RankStatus, Status
from gridlink.util.durable import make_folder

POSITIONS = "positions"
_FIRST_LOOKS = 5.0
"""Seconds between looks at the status, until it has shown that the ranks share the folder."""


class _Position(msgspec.Struct):
    unread: dict[str, int] = {}
    ended: set[str] = set()


def components_in(folder: Path) -> set[str]:
    """Those of which some rank has left a sign or a position."""
    return {file.name.split(".")[-2] for file in folder.glob("*.*.*")}


class Ranks:
    def __init__(self, consumer: Consumer, folder: Path) -> None:
        self._consumer, self._folder = consumer, folder
        self._run_folder = hooks.given_path(consumer.handle).resolve()
        self._passed: dict[str, int] = {}
        self._away_since: dict[tuple[int, int, str], float] = {}
        self._asked = time.monotonic()
        self._status = Status(run="")
        self.is_ousted = False
        """Whether the run seems to count this process no more. A get would say why."""
        for file in folder.glob(f"*-*.{consumer.name}.{consumer.own_rank}"):
            file.unlink(missing_ok=True)
        self._old_signs = [*folder.glob(f"*.{consumer.name}.{consumer.own_rank}")]
        self._seen: set[str] = set()
        """Every name that the folder has had, since the archive may be moved away."""
        self._unseen: set[str] | None = None
        """The signs that were lacking at the last look."""
        with suppress(OSError):  # `post` outwaits a full disk.
            self._leave_sign()

    def _leave_sign(self) -> None:
        if not self._folder.exists():
            make_folder(self._folder, within=self._run_folder)
        (self._folder / self._sign(self._consumer.own_rank, os.getpid())).touch()
        self._seen.update(os.listdir(self._folder))

    def post(self, link: Link, unread: Mapping[str, int], ended: Collection[str]) -> None:
        while self._old_signs:  # Until this life had joined, an earlier one counted as running.
            self._old_signs.pop().unlink(missing_ok=True)
        self._leave_sign()
        position = _Position(dict(unread), set(ended))
        self._file(link, link.rank).write_bytes(msgspec.json.encode(position))

    def have_passed(self, name: str, t: int) -> bool:
        """Whether `look` has found a rank that will never write this read."""
        return t < self._passed.get(name, 0)

    def look(self, link: Link, name: str, t: int, awaited: Collection[int]) -> None:
        """Raises if the wait for these ranks cannot end in this job."""

        def positions() -> dict[int, _Position]:
            return {rank: self._position(link, rank) for rank in awaited if rank != link.rank}

        run = self._consumer.run
        rest = run.lost / 4 if self._unseen == set() else _FIRST_LOOKS
        is_due = time.monotonic() - self._asked > max(rest, interval(run, IN_BACKGROUND))
        if is_due or any(
            p.unread.get(name, 0) > t or name in p.ended for p in positions().values()
        ):
            with suppress(Timeout):
                # First, or a position could be an earlier job's.
                statuses = self._statuses(link)
                own = statuses[link.rank]
                self.is_ousted = (own.pid, own.state) != (os.getpid(), "running")
                self._heed(name, t, [(statuses[rank], each) for rank, each in positions().items()])

    def _heed(self, name: str, t: int, others: list[tuple[RankStatus, _Position]]) -> None:
        away = self._elsewhere([rank for rank, _ in others])  # Their positions here are old.
        joined = [(r, p) for r, p in others if r.state not in ("absent", "lost") and r not in away]
        self._passed[name] = max((each.unread.get(name, 0) for _, each in joined), default=0)
        if self.have_passed(name, t):
            return
        for rank, position in joined:
            if self._has_ended(name, t) if rank.state == "closed" else name in position.ended:
                raise EndOfStream(f"it has ended for rank {rank.rank}.")
        if self._consumer.inputs is None:  # A guest's rank may be started again at leisure.
            self._refuse_to_outwait([rank for rank, _ in others])

    def _has_ended(self, name: str, t: int) -> bool:
        """For a rank that has closed. It may have done so before the producer went on."""
        consumer, status = self._consumer, self._status
        is_detached = any(c.detached for c in status.components if c.name == consumer.name)
        return (
            is_detached
            or consumer.inputs is not None
            or any(
                rank.ended and rank.outputs.get(part.input.output, 0) <= part.window(t)[1]
                for part in consumer.couplings[name].each_part()
                if part.member not in {each.member for each in status.lost_members}
                for rank in status.ranks
                if rank.component == part.producer
            )
        )

    def _elsewhere(self, others: list[RankStatus]) -> list[RankStatus]:
        """Those that are in this job, with no sign here.

        It raises at a second look, by which a moved archive would have its signs again. A rank
        that waits in a get cannot leave one meanwhile.
        """
        with suppress(FileNotFoundError):
            self._seen.update(os.listdir(self._folder))
        signs = {self._sign(rank.rank, rank.pid): rank for rank in others if rank.pid}
        before, lacking = self._unseen or set(), signs.keys() - self._seen
        self._unseen = {sign for sign in lacking if signs[sign].state == "running"}
        for rank in (signs[sign] for sign in sorted(before & lacking)):
            raise ConfigError(
                f"{rank.component} rank {rank.rank}, on {rank.host}, does not write into "
                f"{self._folder.parents[1]}, so no file can be finished. Give all the ranks one "
                "--out that they share, or use one rank: no read is lost."
            )
        return [signs[sign] for sign in lacking if signs[sign].state != "closed"]

    def _refuse_to_outwait(self, others: list[RankStatus]) -> None:
        run, now = self._consumer.run, time.monotonic()
        keys = [(rank.rank, rank.life, rank.state) for rank in others]
        self._away_since = {key: self._away_since.get(key, now) for key in keys}
        for rank, since in zip(others, self._away_since.values(), strict=True):
            who = f"its file waits for {rank.component} rank {rank.rank}, which"
            if rank.state == "lost" and now - since > run.lost:
                raise PeerLost(f"{who} is lost. Start it again.", rank.component, rank.rank)
            if rank.state in ("absent", "closed") and now - since > run.stalled:
                raise PeerStalled(f"{who} has not joined. Start it.", rank.component, rank.rank)

    def _statuses(self, link: Link) -> dict[int, RankStatus]:
        """A replay has no brokers to ask. A guest that has left has no ranks."""
        self._asked, component = time.monotonic(), link.component
        unlisted = RankStatus(component=component, rank=0)
        unlisted.state = "closed" if link.run_id else "running"
        if link.run_id:
            self._status = self._consumer.handle.status()
        found = {rank.rank: rank for rank in self._status.ranks if rank.component == component}
        return dict.fromkeys(range(link.spec.ranks), unlisted) | found

    def _position(self, link: Link, rank: int) -> _Position:
        with suppress(FileNotFoundError, msgspec.DecodeError):  # It is being written.
            return msgspec.json.decode(self._file(link, rank).read_bytes(), type=_Position)
        return _Position()

    def _sign(self, rank: int, pid: int) -> str:
        return f"{pid}.{self._consumer.name}.{rank}"

    def _file(self, link: Link, rank: int) -> Path:
        return self._folder / f"{link.run_id}-{len(link.rewinds)}.{link.component}.{rank}"
