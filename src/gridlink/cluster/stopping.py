"""How `down` leaves every shard on two disks, or says which it could not.

A broker that has stopped serving can pass nothing on. So the holders first write their shards
while they still serve: one that is silent, or whose disk fails, is then replaced as in any
failover. Only after that do they stop, and write the little that has come since.

A copy counts only if a broker reports it in this stop. What an earlier job saved may be gone.
"""

import logging
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any

from msgspec.structs import replace

from gridlink.cluster.membership import TICK, Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.placement import START_AGAIN
from gridlink.cluster.write_batcher import WriteBatcher
from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.records import NEVER, Holder, LogIndex, Placement
from gridlink.wire.report import Failure

log = logging.getLogger(__name__)

REPEATABLE = "Every component can repeat those steps."
"""It ends the verdict on a stop that has only lost holders. Launchers then ask for a next job."""
_MOVE_TICKS = 150
"""How long a stop waits for shards to get two sound holders."""
_MOST_MOVES = 4
"""The wait begins anew when a shard moves or its copy is made, but only for so many epochs."""
_SLOWEST_COPY = 1e6
"""Bytes a second. A copy that is under way is waited for as if it were so slow."""
_VOTE_TICKS = 600
"""How long it waits for a seed that is rejoining etcd, and so has none of the records."""
_LAST_CHANCE_TICKS = 20
"""How long it waits for a broker that is silent or whose disk fails, if none can take its place."""
_RETURN_TICKS = 50
"""How long the end of a run waits for a share's broker to start again, and hear of it."""
_NAMED = 4
"""How many shards with one copy an error describes."""


def loss(placements: Iterable[Placement]) -> Failure | None:
    """The next job goes on without a lost shard's steps, and no rank may have asked for them."""
    if lost := [placement for placement in placements if placement.lost]:
        names = ", ".join(placement.shard for placement in lost[:_NAMED])
        text = f"The run has stopped, but saved steps of the ranks on {names} are gone"
        return Failure("NotSaved", f"{text}: {lost[0].lost}.")
    return None


class Stopping:
    def __init__(
        self,
        view: ClusterMetadata,
        records: WriteBatcher,
        brokers: Membership,
        publish: Callable[[str, Any], None],
    ) -> None:
        self._view, self._records, self._brokers, self._publish = view, records, brokers, publish
        self.request: m.Stop | None = None
        self._began = self._last_chance = 0
        self._stages: dict[str, dict[tuple[int, bool], int]] = {}
        """By shard, the tick at which it was first seen in each epoch, being copied and settled."""
        self._asked: set[tuple[Broker, str, int]] = set()
        self._flushed: dict[tuple[int, str], LogIndex] = {}
        """What each life is known to have on disk of each shard."""
        self._unsaved: dict[tuple[Holder, str], dict[str, int]] = {}
        """What each life had of each shard when it stopped serving, as in `RunRecord.unsaved`."""
        self._voters: set[int] = set()
        """The lives that have been seen to vote. One slow answer of etcd's takes no record away."""
        self.told: set[str] = set()
        """The brokers that are known to have heard of the stop."""
        self._saved_before = view.run.saved_in
        """The last generation whose stop an earlier coordinator completed."""
        self.over = self._has_lingered = False
        self.failure: Failure | None = None

    def begin(self, request: m.Stop) -> None:
        if self.request is None:
            self.request, self._began = request, self._brokers.ticks
        self._brokers.changed = True

    def is_of_next_job(self, card: BrokerInfo) -> bool:
        """Whether its machine has ended this job already. It tries again until the others have."""
        run = self._view.run
        is_old = self._saved_before == run.generation
        has_heard = is_old or card.name in self.told or (self.over and not self.lingers())
        return run.stopping and has_heard and self._brokers.is_new_command(card)

    def flushed(self, broker: Broker, flushed: m.Flushed) -> None:
        self._flushed[broker.holder.life, flushed.shard] = flushed.log_index
        self._brokers.changed = True

    def halted(self, broker: Broker, halted: m.Halted) -> None:
        broker.disks, broker.stored = halted.disks, True
        self._unsaved |= {(broker.holder, shard): each for shard, each in halted.unsaved.items()}
        self.told.add(broker.holder.name)
        self._brokers.changed = True

    def prepare(self) -> None:
        """Have the brokers stop, once every shard that can be is on two disks."""
        view, brokers = self._view, self._brokers
        if self.request is None:
            return
        for broker in brokers.live():
            if broker.health.disk_error:  # It would seem sound again once it has given all up.
                brokers.shunned.add(broker.holder.life)
        placements, waited = view.placements.values(), brokers.ticks - self._began
        unready = [placement for placement in placements if not self._flush(placement)]
        if max((self._patience(p) - self._waited(p) for p in unready), default=0) > 0:
            return
        if self._voteless() and waited < _VOTE_TICKS:
            return
        request = self.request
        run = replace(view.run, stopping=True, failed=request.failed, finished=request.finished)
        self._publish("run", replace(run, cut_short=request.cut_short, lost=request.lost, job=None))
        brokers.changed = True

    def _record_unsaved(self) -> None:
        """Puts go on until the holders halt. The next job may go by either holder's disk."""
        view, found = self._view, dict[str, int]()
        for shard, placement in view.placements.items():
            keys = [(holder, shard) for holder in placement.complete]
            reports = [self._unsaved[key] for key in keys if key in self._unsaved]
            if keys and not reports:
                return
            for output in set().union(*reports):
                time = max(report.get(output, 0) for report in reports)
                found[output] = min(time, found.get(output, time))
        unsaved = dict(sorted(found.items()))
        self._publish("run", replace(view.run, unsaved=unsaved, unsaved_in=view.run.generation))

    def finish(self) -> None:
        """Record how far each shard got, unless brokers are still writing."""
        brokers, placements = self._brokers, list(self._view.placements.values())
        awaited = any(brokers.awaited(h) for p in placements for h in p.complete)
        self._last_chance = self._last_chance or brokers.ticks + _LAST_CHANCE_TICKS
        sound = (broker for broker in brokers.live() if not broker.health.disk_error)
        due = brokers.by_name.values() if brokers.ticks < self._last_chance else sound
        if self.over or awaited or self._returning() or not all(broker.stored for broker in due):
            return
        run = self._view.run
        is_early = brokers.ticks - self._began < _VOTE_TICKS and run.saved_in != run.generation
        if self._voteless() and is_early:
            return
        self.over = True
        unsaved: list[str] = []
        unseen: list[str] = []
        single = []
        for placement in placements:
            copies = self._close(placement) or self._saved_earlier(placement)
            if len(copies) == 1:
                single.append(self._one_copy(placement, copies[0]))
            elif placement.complete and not (copies or placement.lost):
                on_disk = placement.synced or placement.closed_at != NEVER
                (unseen if on_disk else unsaved).append(placement.shard)
        if run.saved_in == run.generation:  # By an earlier coordinator, which sent brokers away.
            return
        if unsaved:
            text = f"No broker could write the steps of the ranks on {', '.join(unsaved)} to disk."
            text += " The next job has to start from the last checkpoints."
            self.failure = Failure("NotSaved", text)
        elif unseen:
            text = (
                f"The run has stopped, but no broker that answers has vouched for the steps of the "
                f"ranks on {', '.join(unseen[:_NAMED])}. Keep all the disks, and start all the "
                "brokers in the next job."
            )
            self.failure = Failure("NotSaved", text)
        elif single:
            more = f" So have those of {len(single) - _NAMED} more." * (len(single) > _NAMED)
            text = (
                f"The run has stopped, but with one copy of some steps. {' '.join(single[:_NAMED])}"
                f"{more} Keep the disks that have them: the next job makes the second copies."
            )
            self.failure = Failure("NotSaved", text)
        elif failure := loss(placements):
            self.failure = failure
        elif (voteless := self._voteless()) and not run.finished:  # As if it were absent.
            text = (
                f"The run has stopped with all its steps on two disks, but the seed {voteless[0]} "
                "has not rejoined etcd, and may lack the coordinator's records. Keep the other "
                "seeds' disks."
            )
            self.failure = Failure("NotSaved", text)
        if text := self._repeatable({*unsaved, *unseen}):
            self.failure = Failure(
                "NotSaved", f"{self.failure.text} {text}" if self.failure else text
            )
        if self.failure and (self.lingers() or self._has_paused()):  # It may yet show its copy.
            self.over, self.failure = False, None
            return
        if run.unsaved_in != run.generation:
            self._record_unsaved()
        if not self.failure:
            self._publish("run", replace(self._view.run, saved_in=run.generation))

    def _repeatable(self, uncopied: set[str]) -> str:
        """Not if a living broker's disk has failed, or the user has to restore or rewind."""
        placements = self._view.placements.items()
        if not (struck := [each for shard, each in placements if each.lost or shard in uncopied]):
            return ""
        run = self._view.spec

        def is_mended(placement: Placement) -> bool:
            if not placement.lost:
                return not any(map(self._brokers.alive, placement.complete))
            _, can_go_back, and_then = placement.lost.partition(START_AGAIN)
            return bool(can_go_back) and (run.rewinds_by_itself or not and_then)

        can_restart = all(spec.command and spec.can_restart for spec in run.components.values())
        return REPEATABLE if can_restart and all(map(is_mended, struck)) else ""

    def _returning(self) -> bool:
        """Whether a machine whose broker has just died may yet be told that all has finished."""
        brokers, run = self._brokers, self._view.run
        began = self._last_chance - _LAST_CHANCE_TICKS
        if not run.finished or run.saved_in == run.generation:
            return False
        return brokers.ticks < began + _RETURN_TICKS and bool(self._absent_shares())

    def lingers(self) -> bool:
        """Whether the brokers of a finished run stay for a machine that may only be cut off.

        Nobody else could tell it how the run ended. The steps are saved before this wait.
        """
        brokers, lost = self._brokers, self._view.spec.lost
        if not self._view.run.finished or (brokers.ticks - self._last_chance) * TICK >= lost:
            return False
        silent = [
            card.machine
            for card in self._absent_shares()
            if card.life not in brokers.dropped_out and brokers.silence(card.life) < lost
        ]
        if silent and not self._has_lingered:
            log.warning("the run has finished, and waits to tell machine %s so", silent[0])
            self._has_lingered = True
        return bool(silent)

    def _has_paused(self) -> bool:
        """Whether a broker that has written in this stop has since been silent, within `lost`."""
        brokers, writers = self._brokers, {life for life, _ in self._flushed}
        if (brokers.ticks - self._last_chance) * TICK >= self._view.spec.lost:
            return False
        return any(b.silent and b.holder.life in writers for b in brokers.by_name.values())

    def _absent_shares(self) -> list[BrokerInfo]:
        return [
            record.card
            for name, record in self._brokers.known.items()
            if record.card.share and record.generation == self._view.run.generation
            if self._brokers.missing(name) and not record.draining
        ]

    def _voteless(self) -> list[str]:
        live = self._brokers.live()
        self._voters |= {b.holder.life for b in live if b.health.votes}
        seated = (b.holder for b in live if b.health.votes is not None and not b.tunnelled)
        return [holder.name for holder in seated if holder.life not in self._voters]

    def _waited(self, placement: Placement) -> int:
        """A stuck disk shows only some time after a write begins, and each stage may begin one."""
        stages, ticks = self._stages.setdefault(placement.shard, {}), self._brokers.ticks
        if len(stages) < 2 * _MOST_MOVES:
            stages.setdefault((placement.epoch, placement.settled), ticks)
        return ticks - max(stages.values())

    def _patience(self, placement: Placement) -> float:
        """In ticks. A broker that an earlier coordinator has halted copies nothing."""
        brokers, source = self._brokers, None if placement.settled else placement.source
        joiners = (holder for holder in placement.holders if holder != source)
        if source and brokers.alive(source) and any(map(brokers.fit, joiners)):
            donor = brokers.by_name[source.name]
            size = 0 if donor.stored else max(donor.health.memory_bytes, donor.health.disk_bytes)
            return _MOVE_TICKS + size / _SLOWEST_COPY / TICK
        can_move = sum(brokers.fit(broker.holder) for broker in brokers.live()) >= 2
        return _MOVE_TICKS if can_move else _LAST_CHANCE_TICKS

    def _flush(self, placement: Placement) -> bool:
        """False while it is worth waiting for this shard."""
        brokers, shard, epoch = self._brokers, placement.shard, placement.epoch
        if not any(brokers.alive(h) or brokers.awaited(h) for h in placement.complete):
            return not self._may_come_from_disk(placement)
        if not (placement.settled and all(map(brokers.alive, placement.holders))):
            return False
        for broker in (brokers.by_name[holder.name] for holder in placement.holders):
            if (broker, shard, epoch) not in self._asked:
                self._asked.add((broker, shard, epoch))
                self._records.after(partial(broker.peer.send, m.Flush(shard)))
        return all(self._has(holder, shard, (epoch, 0)) for holder in placement.holders)

    def _may_come_from_disk(self, placement: Placement) -> bool:
        """For a shard whose last holders are away. Their brokers may have started again."""
        if placement.complete and placement.generation < self._view.run.generation:
            return True
        return not (placement.lost or placement.awaits) and any(
            map(self._brokers.gone, placement.complete)
        )

    def _has(self, holder: Holder, shard: str, index: LogIndex) -> bool:
        return self._flushed.get((holder.life, shard), (-1, 0)) >= index

    def _close(self, placement: Placement) -> list[Holder]:
        """Record how far a stopped shard got. Gives the holders whose disks have all that."""
        brokers, shard = self._brokers, placement.shard
        alive = (brokers.by_name[h.name] for h in placement.complete if brokers.alive(h))
        indices = {
            broker.holder: broker.disks[shard].log_index for broker in alive if broker.stored
        }
        if not any(holder in indices for holder in placement.whole):
            return []
        epoch, number = min(indices.values())
        if placement.complete_in == placement.generation:
            # Later epochs took no writes, so a holder that missed them may lack nothing.
            epoch = min(epoch, placement.complete_epoch)
        # An earlier coordinator may have counted a holder that has since left.
        end = min((epoch, number), placement.closed_at)
        self._publish(f"placement/{shard}", replace(placement, floor=end, closed_at=end))
        return [h for h in placement.whole if h in indices or self._has(h, shard, end)]

    def _saved_earlier(self, placement: Placement) -> list[Holder]:
        """The brokers whose disks still have all that the last `down` left of the shard."""
        return [
            broker.holder
            for broker in self._brokers.live()
            if broker.stored and broker.holder.life not in placement.damaged
            if broker.holder.name != placement.partial
            if (disk := broker.disks.get(placement.shard)) and disk.log_index >= placement.closed_at
        ]

    def _one_copy(self, placement: Placement, holder: Holder) -> str:
        other = next(each for each in placement.complete if each.name != holder.name)
        if not (broker := self._brokers.named(other.name)):
            why = "is gone or silent"
        elif broker.health.disk_error:
            why = f"cannot write to its disk ({broker.health.disk_error})"
        elif other.name == placement.partial:
            why = "has yet to copy the older ones"
        else:
            why = "has started again, and has not been given its copy"
        return (
            f"Those of the ranks on {placement.shard} have one, on broker {holder.name}, since "
            f"{other.name} {why}."
        )
