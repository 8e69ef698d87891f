"""Tells ranks and the coordinator that long work is advancing, so that `lost` does not count it.

Only work that calls wait for is told, and only by the broker that sees its bytes move. So a holder
that is busy with anything else hides no partner that is stuck.
"""

from collections.abc import Mapping

from gridlink.broker.context import Context
from gridlink.broker.disk import Disk
from gridlink.broker.replication.replica import Replica
from gridlink.cluster.membership import beat_seconds
from gridlink.wire import messages as m
from gridlink.wire.env import Peer

_LONG = 0.4
"""Seconds after which a job is worth telling of."""
_LOOKS_IN_LOST = 6


class HeadwayReporter:
    def __init__(
        self,
        context: Context,
        disk: Disk,
        replicas: Mapping[str, Replica],
        watchers: Mapping[Peer, str],
        is_in_job: bool,
    ) -> None:
        self._context, self._disk, self._is_in_job = context, disk, is_in_job
        self._replicas, self._watchers = replicas, watchers
        self._looked_at = context.env.now()
        self._inactive: set[str] = set()

    def tick(self, disk_error: str) -> None:
        context, now = self._context, self._context.env.now()
        usual = beat_seconds(context.subscriptions.run_shards)
        if (span := now - self._looked_at) < min(usual, context.view.spec.lost / _LOOKS_IN_LOST):
            return
        self._looked_at = now
        for shard, replica in self._replicas.items():
            found = self._work_of(replica, not (disk_error or replica.disk_error))
            if replica.placement and found and (latest := min(found))[0] <= span:
                work = f"broker {context.me.name} is {latest[1]}"
                headway = m.Headway(shard, replica.placement.epoch, work, latest[0])
                context.tell(headway)
                self.pass_on(headway)
        self._ask_about_others()

    def pass_on(self, headway: m.Headway) -> None:
        for peer, shard in self._watchers.items():
            if shard == headway.shard:
                peer.send(headway)

    def _work_of(self, replica: Replica, disk_is_sound: bool) -> list[tuple[float, str]]:
        """Each with the seconds since it advanced. A failing disk is busy, and gets nowhere."""
        found = [(peer.quiet(), "copying the steps") for peer in replica.awaited_senders()]
        store, role = replica.store, replica.role
        if not disk_is_sound:
            # A job's brokers share a file system, whose troubles pass, and which no move escapes.
            return [*found, (0.0, "waiting for its file system")] if self._is_in_job else found
        if store.syncs.age > _LONG if role else replica.is_beginning and store.busy:
            found.append((self._disk.quiet(), "writing to its disk"))
        if not role and store.copy_reads.age:
            found.append((self._disk.quiet(), "reading the steps from its disk"))
        if role and role.epoch.computations.age > _LONG:
            found.append((0.0, "preparing reads"))
        return found

    def _ask_about_others(self) -> None:
        """A rank is not connected to the holders of an epoch that has yet to begin."""
        placements = map(self._context.view.placements.get, set(self._watchers.values()))
        inactive = {each.shard for each in placements if each and each.holders and not each.active}
        lasting, self._inactive = inactive & self._inactive, inactive
        if lasting:
            self._context.tell(m.GetHeadway(sorted(lasting)))
