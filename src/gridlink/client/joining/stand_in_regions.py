"""Refuses a reader that needs cells outside the region that a stand-in puts."""

from gridlink.config.coupling import gets_of
from gridlink.config.spec import ComponentSpec, RunSpec, own_program
from gridlink.errors import ConfigError
from gridlink.grids.cells import Cells
from gridlink.plan.registration import Registration
from gridlink.wire.folder import RunFolder
from gridlink.wire.regions import Region, read_note, regions_of


class RegionCheck:
    """For one rank. It checks before the join, and again at each input's first get.

    The second check is for a stand-in that joins later than this rank.
    """

    def __init__(self, folder: RunFolder, run: RunSpec, name: str, spec: ComponentSpec) -> None:
        self._folder, self._run, self._is_guest = folder, run, name not in run.components
        self._reads = gets_of({**run.components, name: spec}, name)
        self._cells: dict[str, Cells] = {}
        self._from_brokers: dict[str, dict[str, Region]] = {}

    def before_join(self, registration: Registration) -> None:
        self._cells = {name: share.cells for name, share in registration.grids.items()}
        for name in self._reads:
            self._check(name, is_planned=False)

    def at_first_get(self, name: str) -> None:
        self._check(name, is_planned=True)

    def _check(self, name: str, is_planned: bool) -> None:
        for part in self._reads[name].each_part():
            region = self._regions(part.producer).get(part.output.grid)
            if not region or region.serves(part.input, self._cells[part.input.grid]):
                continue
            from gridlink.client.joining.stored_grids import may_remask

            if is_planned or not may_remask(self._folder, part.producer):  # It may yet put more.
                raise ConfigError(
                    f'the input "{name}" needs cells of {part.producer} outside the region that '
                    "it puts, which is that of the run's first readers. Read within that region, "
                    "with a method that needs no distant cells. Or have all cells put: give "
                    f"{part.producer} two ranks, and start the next job with --remask."
                )

    def _regions(self, producer: str) -> dict[str, Region]:
        folder, spec = self._folder, self._run.components[producer]
        if note := read_note(folder.path, producer):
            return note.by_grid if note.command == spec.command else {}
        if not self._is_guest or folder.store_file.exists() or folder.stopped_file.exists():
            return {}
        # The stand-in may have left its note on a machine that shares no folder with this one.
        if producer not in self._from_brokers:
            from gridlink.client import admin
            from gridlink.client.joining.stored_grids import joined_cells
            from gridlink.cluster.metadata import COMMON

            record = admin.browse(folder, max(20, self._run.lost), COMMON).components[producer]
            # One that an earlier release began declares its region only when it next joins.
            is_stand_in = record.is_regional or record.timeless or own_program(spec) == "stand-in"
            if record.registration == "sealed" and is_stand_in:
                self._from_brokers[producer] = regions_of(joined_cells(folder, producer))
        return self._from_brokers.get(producer, {})
