"""The readers of a rank that closed and then crashed, which may have taken that for the end."""

from collections.abc import Collection, Iterator

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.config.coupling import Coupling
from gridlink.config.spec import RunSpec
from gridlink.wire.status import RankStatus, Status


class FalseEnds:
    def __init__(
        self,
        run: RunSpec,
        models: Collection[str] = (),
        their_end: int = 0,
        seen: Collection[tuple[str, int, int]] = (),
    ) -> None:
        """These `models` have an end of their own, and take no other's close for one."""
        self._models, self._their_end = models, their_end
        self._specs, self._couplings = run.components, ClusterMetadata(run).couplings.values()
        self.seen = set(seen)
        """The lives that have been replaced. A later close of one is void, and misleads nobody."""

    def misled(self, status: Status, producer: str, ranks: Collection[int]) -> list[Coupling]:
        """By these ranks, which are to restart."""
        own = _ranks_of(producer, status, ranks)
        found = list(self._misled(status, producer, own))
        self.seen.update((producer, rank.rank, rank.life) for rank in own)
        if not self._specs[producer].checkpoint_every:  # Not every restart of it is recorded.
            return found
        spared = next(each.restarted_with for each in status.components if each.name == producer)
        return [coupling for coupling in found if coupling.consumer not in spared]

    def restarting_along(self, status: Status, first: str) -> dict[str, str]:
        """The readers that a restart of all of `first` entails, each with who misled it."""
        along, producers = {}, [first]
        for producer in producers:
            closed = [rank for rank in _ranks_of(producer, status) if rank.state == "closed"]
            for coupling in self._misled(status, producer, closed):
                spec = self._specs[reader := coupling.consumer]
                if reader not in producers and spec.command and spec.can_restart:
                    along[reader] = producer
                    producers.append(reader)
        return along

    def _misled(self, status: Status, producer: str, own: list[RankStatus]) -> Iterator[Coupling]:
        """A reader that closed further back chose to."""
        ended = [r for r in own if r.ended and (producer, r.rank, r.life) not in self.seen]
        detached = {component.name for component in status.components if component.detached}
        for coupling in self._couplings if ended else ():
            if coupling.producer != producer or coupling.consumer in detached:
                continue
            if coupling.member in {each.member for each in status.lost_members}:
                continue
            unput = min(rank.outputs.get(coupling.input.output, 0) for rank in ended)
            is_whole = producer in self._models and unput >= self._their_end
            if is_whole or coupling.consumer in self._models:
                continue
            for reader in _ranks_of(coupling.consumer, status):
                if reader.ended and reader.state != "closed":  # It is being restarted already.
                    continue
                unread = reader.inputs.get(coupling.name, coupling.first)
                if coupling.exists(unread) and coupling.window(unread)[1] >= unput:
                    yield coupling


def _ranks_of(
    component: str, status: Status, numbers: Collection[int] | None = None
) -> list[RankStatus]:
    return [rank for rank in status.ranks_of(component, numbers) if rank.state != "absent"]
