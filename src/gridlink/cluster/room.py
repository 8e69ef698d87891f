"""Whether the disks have room for all that `gridlink plan` says the brokers may keep.

A disk that fills could hold the very put that leads to the checkpoint that frees it. The brokers
of one machine are taken to share a disk.
"""

from collections import Counter, defaultdict
from collections.abc import Collection, Iterable

from gridlink.cluster.membership import Broker, Membership
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.plan.summary import worst_disk


def worst_by_shard(
    view: ClusterMetadata, producers: Iterable[str], readers: Collection[Coupling]
) -> Counter[str]:
    worst, cuts = Counter[str](), view.most_cuts
    by_producer = defaultdict[str, list[Coupling]](list)
    for coupling in readers:
        by_producer[coupling.producer].append(coupling)
    for name in producers:
        spec, ranks, fed = view.specs[name], view.components[name].shards, by_producer[name]
        for shard, footprint in view.footprints.get(name, {}).items() if spec.outputs else ():
            sizes, placement = footprint.piece_bytes, view.placements.get(shard)
            logs_puts = placement is not None and placement.logs_puts
            worst[shard] += worst_disk(
                spec, ranks.get(shard, 0), sizes, fed, cuts, tight=True, logs_puts=logs_puts
            )
    return worst


class Room:
    """For one look at the disks. It changes nothing."""

    def __init__(self, view: ClusterMetadata, brokers: Membership, worst: Counter[str]) -> None:
        self._view, self._brokers, self._worst = view, brokers, worst
        self._machines: dict[str, list[Broker]] = {}
        for broker in brokers.live():
            self._machines.setdefault(broker.holder.machine, []).append(broker)
        self._held: dict[str, list[str]] = {machine: [] for machine in self._machines}
        """By machine, a shard for each copy."""
        for shard in worst:
            for holder in filter(brokers.alive, view.placements[shard].holders):
                self._held[holder.machine].append(shard)
        self._checkpointing = {
            shard
            for name, spec in view.spec.components.items()
            if spec.checkpoint_every
            for shard in view.components[name].shards
        }

    def shortage(self, shards: Collection[str]) -> str:
        """Why a disk that holds one of these is too small, unless copies can go elsewhere."""
        for machine, held in self._held.items():
            if not any(shard in shards for shard in held) or self._fits(machine, held):
                continue
            own = [shard for shard in held if self._is_home(machine, shard)]
            if not (self._fits(machine, own) and self._can_shed(machine)):
                return (
                    f"the disk of broker {self._machines[machine][0].holder.name} may have to keep "
                    f"{self._need(held) / 2**20:,.0f} MiB, a failover included, but its steps and "
                    f"free disk come to {self.size(machine) / 2**20:,.0f} MiB. Lower max_behind or "
                    'checkpoint_every, set storage.recover = "together", '
                    "or use more machines or a larger disk."
                )
        return ""

    def cramped(self) -> dict[str, int]:
        """The machines that should pass other machines' copies on, and the room that they lack."""
        return {
            machine: self._need(held)
            for machine, held in self._held.items()
            if not self._fits(machine, held) and self._can_shed(machine)
        }

    def size(self, machine: str) -> int:
        healths = [broker.health for broker in self._machines.get(machine, ())]
        free = min((health.disk_free for health in healths), default=0)
        return free + sum(health.disk_bytes for health in healths)

    def _need(self, shards: list[str]) -> int:
        """A failover brings one more."""
        sizes = [self._worst[shard] for shard in shards]
        return sum(sizes) + max(sizes, default=0)

    def _fits(self, machine: str, shards: list[str]) -> bool:
        """Steps that are synced, saved by a checkpoint or spilled are all on the disk."""
        need, placements = self._need(shards), self._view.placements
        if need <= self.size(machine):
            return True
        written = any(
            placements[shard].durable or placements[shard].logs_puts or shard in self._checkpointing
            for shard in shards
        )
        return not written and need <= self._view.spec.memory

    def _is_home(self, machine: str, shard: str) -> bool:
        return any(broker.holder.name == shard for broker in self._machines[machine])

    def _can_shed(self, machine: str) -> bool:
        """Whether it has copies of other machines' shards, and there is room for them elsewhere."""
        copies = [shard for shard in self._held[machine] if not self._is_home(machine, shard)]
        added: dict[str, list[str]] = {}
        for shard in copies:
            for other, held in self._held.items():
                more = [*added.get(other, ()), shard]
                if shard not in held and self._fits(other, held + more) and self._takes(other):
                    added[other] = more
                    break
            else:
                return False
        return bool(copies)

    def _takes(self, machine: str) -> bool:
        brokers = self._brokers
        return machine not in brokers.cramped and any(
            brokers.fit(broker.holder) and broker.holder.name not in brokers.slow
            for broker in self._machines[machine]
        )
