"""A merged input at one rank: its parts are read in turn, and their frames become one."""

from collections.abc import Mapping

from gridlink.client.frame import Frame
from gridlink.client.getting.input import Input
from gridlink.client.getting.input_of_parts import InputOfParts
from gridlink.client.getting.merger import Merger, PartAssembler
from gridlink.client.getting.versions import of_its_time
from gridlink.config.coupling import MergedCoupling
from gridlink.plan.registration import LocalCells


class PartInput(Input):
    _is_whole = False

    @property
    def part_assembler(self) -> PartAssembler:
        """Once it has made a get."""
        assert isinstance(self.assembler, PartAssembler)
        return self.assembler

    def _assembler_type(self) -> type[PartAssembler]:
        return PartAssembler


class MergedInput(InputOfParts[MergedCoupling, PartInput]):
    def __init__(
        self, coupling: MergedCoupling, parts: Mapping[str, PartInput], share: LocalCells
    ) -> None:
        super().__init__(coupling, parts)
        self._share = share
        self._merger: Merger | None = None

    def fetch(self, time: int, began: float, timeout: float | None) -> Frame:
        self._fetch_parts(time, began, timeout)
        assemblers = [part.part_assembler for part in self.parts.values()]
        if self._merger is None or self._merger.parts != assemblers:  # Each plan has its own.
            self._merger = Merger(self.coupling, self._share, assemblers)
        frame, read = self._merger.merge(time), self.coupling.input
        return of_its_time(frame, read) if read.versions else frame
