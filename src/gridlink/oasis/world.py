"""The components under one `mpirun`, and the communicators within and between them."""

from gridlink.errors import UsageError
from gridlink.oasis.mpi import Comm
from gridlink.util.wording import shown, suggestion


class World:
    """Every rank of the communicator makes one, at the same time."""

    def __init__(self, given: Comm, name: str, is_coupled: bool) -> None:
        self.name, self.is_coupled = name, is_coupled
        self.everyone = given.split(0)  # Our messages must never meet the model's.
        self._ranks = self._census(self.everyone, self.everyone.rank)
        self.number = list(self._ranks).index(name) + 1
        self.local = given.split(self.number)
        """The model's own, which it may narrow to the ranks that couple."""
        self.rank = self.local.rank
        self.coupled = given.split(0 if is_coupled else -1)
        self.component = given.split(self.number if is_coupled else -1)

    @property
    def is_left_out(self) -> bool:
        """Of the ranks that the model lets couple. What it defines then counts for nothing."""
        return not self.local.size

    def recount(self) -> None:
        """For all coupled ranks, once they can narrow their communicators no more."""
        self._ranks |= self._census(self.coupled, self.local.rank)

    def intercomm(self, other: str) -> Comm:
        if other == self.name:
            raise UsageError(f"{other} is this very component. Name another.")
        return self.local.connect(self.everyone, self._ranks_of(other)[0])

    def intracomm(self, other: str) -> Comm:
        return self.intercomm(other).unite(last=list(self._ranks).index(other) < self.number)

    def union(self, names: list[str]) -> tuple[Comm, list[int]]:
        """Also each one's first rank in it, or -1 for a blank name."""
        roots = [self._ranks_of(name)[0] if name else -1 for name in names]
        if self.name not in names:
            raise UsageError(f"the components must include the caller's own, {self.name}.")
        ranks = [rank for name, own in self._ranks.items() if name in names for rank in own]
        return self.everyone.subset(ranks), [ranks.index(r) if r >= 0 else -1 for r in roots]

    def _ranks_of(self, name: str) -> list[int]:
        if name not in self._ranks:
            hint = suggestion(name, self._ranks)
            raise UsageError(f"no component under this mpirun is named {shown(name)}. {hint}")
        return self._ranks[name]

    def _census(self, among: Comm, order: int) -> dict[str, list[int]]:
        """Each component's ranks among everyone. One with a negative `order` is left out."""
        ranks: dict[str, list[int]] = {}
        own = order, self.name, self.everyone.rank
        for place, name, rank in sorted(among.gather(own, tuple[int, str, int])):
            if place >= 0:
                ranks.setdefault(name, []).append(rank)
        return among.broadcast(ranks, dict[str, list[int]])
