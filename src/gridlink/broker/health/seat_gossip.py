"""Passes news of the voters between a broker, the seeds, and the brokers that seek it."""

import logging
from collections.abc import Callable

from gridlink.cluster.store.embedded_etcd.seat import Seat
from gridlink.wire import messages as m
from gridlink.wire.env import Env, Peer
from gridlink.wire.identity import Identity
from gridlink.wire.seating import Attendee
from gridlink.wire.status import SEEDS

log = logging.getLogger(__name__)

_LEAST_PATIENCE = 30.0
"""Seconds in which two voters of an earlier job come to have a coordinator."""


class SeatGossip:
    def __init__(
        self, env: Env, seat: Seat, identity: Callable[[], Identity], spread: Callable[[], None]
    ) -> None:
        """`spread` is called when the `greeting`, or this broker's tenure, has changed."""
        self._now, self._seat, self._identity, self._spread = env.now, seat, identity, spread
        self._met: dict[Peer, Attendee] = {}
        self._seeds: dict[int, Attendee] = {}
        """As they last were."""
        self._orphaned_at: float | None = None
        self._has_been_led = False
        self.greeting = self._greeting()

    def receive(self, peer: Peer, message: m.AboutSeats) -> None:
        seat = self._seat
        if isinstance(message, m.Seated):
            self._met[peer] = message.sender
            if message.sender.voter.seed is not None:
                self._seeds[message.sender.voter.seed] = message.sender
            seat.hear(message.rumours, message.sender, self._identity(), self._now())
        elif isinstance(message, m.SeatingDecided):
            seat.obey(message.seating)
        elif isinstance(message, m.GetSeats):
            if message.decided:
                seat.obey(message.decided, by_operator=True)
            self._orphaned_at = None
            present = [seat.attendee(self._identity()), *self._met.values()]
            peer.send(m.Seats(0, seat.hearsay.latest.seating, present))
        self._review()

    def closed(self, peer: Peer) -> None:
        self._met.pop(peer, None)

    def why_undone(self) -> str:
        """Why the broker must leave at once, if a restored voter has come and this is none."""
        if not (restored := self._seat.undone_by):
            return ""
        return (
            f"{restored} was restored from a backup, and this voter's folder is not marked as "
            "part of that restore. To go back to the backup, empty this folder if the backup "
            "lacks it. Otherwise restore it too, and give it `gridlink adopt --restored`. To go on "
            f"from the later job instead, empty the folder of {restored}."
        )

    def tick(self, is_led: bool, lost: float) -> str:
        """Once a second. Gives why the broker must leave, if it must."""
        seat, me = self._seat, self._seat.attendee(self._identity())
        seat.outlive_rivals()
        self._review()
        if restored := seat.hearsay.restored:
            return (
                f"the folders of {', '.join(restored)} were restored from a backup, but "
                f"{seat.hearsay.own.origin} is of a later job, from which the run has gone on. "
                "Stop all the brokers. To go back to the backup, restore it again, and empty the "
                "folders that it lacks. To go on from the later job, just start them again."
            )
        self._has_been_led |= is_led and bool(me.identity.run)
        seeds = self._seeds if me.voter.seed is None else self._seeds | {me.voter.seed: me}
        are_empty = sum(not seed.identity.lineage for seed in seeds.values()) == SEEDS
        if is_led or self._has_been_led or not (are_empty and self.greeting):
            self._orphaned_at = None
            return ""
        reason = (
            f"the seeds know of no saved step, but {seat.hearsay.latest.origin} is of an earlier "
            "run, whose voters have no quorum. To go on with that run, start all its machines, and "
            "then run `gridlink recover` if need be. To give it up, move that folder away."
        )
        if self._orphaned_at is None:
            self._orphaned_at = self._now()
            log.info("%s", reason)
        return reason if self._now() - self._orphaned_at >= max(lost, _LEAST_PATIENCE) else ""

    def _review(self) -> None:
        self._seat.review(self._identity(), self._now())
        if (greeting := self._greeting()) != self.greeting:
            self.greeting = greeting
            self._spread()

    def _greeting(self) -> m.Seated | None:
        """There is none while the voters are just the seeds, and have never been restored."""
        me = self._seat.attendee(self._identity())
        rumours = self._seat.hearsay.rumours(me.identity)
        if me.restore.count or any(each.seating.number for each in rumours):
            return m.Seated(me, rumours)
        return None
