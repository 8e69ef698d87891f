"""One rank of an OASIS model, from `oasis_init_comp` to `oasis_terminate`."""

import os
from collections.abc import Iterable
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridlink.client.net.discovery import REPLAY
from gridlink.errors import UsageError
from gridlink.grids.arrays import Floats
from gridlink.oasis import exits, namcouple, restarts
from gridlink.oasis.definitions import BOTH, IN, OUT, Definitions, GridPart, Share, Variable
from gridlink.oasis.entries import Info, Namcouple
from gridlink.oasis.exchange.connection import Connection, say
from gridlink.oasis.exchange.field_files import Site
from gridlink.oasis.exchange.receiver import Receiver
from gridlink.oasis.exchange.sender import Sender
from gridlink.oasis.exchange.team import Team
from gridlink.oasis.given_run import REHEARSAL, GivenRun
from gridlink.oasis.own_run import OwnRun
from gridlink.oasis.roles import Role, Store
from gridlink.oasis.world import World

UNCOUPLED = -1
"""The id of a field that the namcouple lacks."""
_WITH_OUTPUT = {Info.SENT: Info.SENT_AND_OUTPUT, Info.TO_RESTART: Info.TO_RESTART_AND_OUTPUT}


class Field(NamedTuple):
    """A variable, with the entries that it is in."""

    name: str
    shape: tuple[int, int]
    """Levels, and this rank's cells."""
    senders: list[Sender]
    receivers: list[Receiver]

    def put(self, time: int, arrays: dict[int, NDArray[Any]], write_restart: bool) -> Info:
        if not self.senders:
            raise UsageError("the namcouple does not have this field as a source.")
        return _one_code(
            sender.put(self.name, time, self._stacked(arrays, sender), write_restart)
            for sender in self.senders
        )

    def get(self, time: int, array: NDArray[Any]) -> Info:
        if not self.receivers:
            raise UsageError("the namcouple does not have this field as a target.")
        return self.receivers[0].get(self.name, time, self._shaped(array))

    def inquire(self, time: int) -> Info:
        return _one_code(sender.inquire(time) for sender in self.senders)

    def _stacked(self, arrays: dict[int, NDArray[Any]], sender: Sender) -> Floats:
        sets, map_file = sender.port.sets, sender.port.map_file
        if not self.shape[1]:
            return np.zeros((sets, *self.shape))
        if map_file and list(arrays) != list(range(sets)):
            raise UsageError(
                f"the put has {', '.join(f'fld{n + 1}' for n in arrays)}, but {map_file} has "
                f"weights for {sets}. If that map is of another order, remove it."
            )
        each = [self._shaped(arrays[n]) for n in range(sets)]
        return np.asarray(each if sets > 1 else each[0][None], np.float64)

    def _shaped(self, array: NDArray[Any]) -> NDArray[Any]:
        levels, cells = self.shape
        if array.size != levels * cells and cells:
            bundle = f", in each of {levels} fields of the bundle" * (levels > 1)
            raise UsageError(
                f"the array has {array.size} values, but this rank has {cells} cells{bundle}."
            )
        return array[: levels * cells].reshape(self.shape)


def _one_code(of_entries: Iterable[Info]) -> Info:
    """The last entry that is due decides, but OUTPUT only adds to what an earlier one did."""
    code = Info.OK
    for done in of_entries:
        if done is Info.OUTPUT:
            code = _WITH_OUTPUT.get(code, done)
        elif done is not Info.OK and (done is not Info.REDUCED or code is Info.OK):
            code = done
    return code


class Component:
    def __init__(self, world: World) -> None:
        if world.is_coupled and REPLAY in os.environ:
            raise UsageError(
                "an OASIS model cannot be replayed. To run it alone, give it `oasis = true` in a "
                "run file, and have `gridlink stand-in` put its partners' fields from netCDF files."
            )
        self.world, self._home = world, Path.cwd()
        """Where its files are. The model may move until `oasis_enddef`."""
        self.namcouple = world.everyone.from_root(self._read_namcouple, Namcouple)
        ends = (end for entry in self.namcouple.entries for end in (entry.source, entry.target))
        self._coupled_names = {name for end in ends for name in end.fields}
        self._definitions = Definitions(world.name)
        self._fields: list[Field] = []
        self._senders: list[Sender] = []
        self._receivers: list[Receiver] = []
        self._connection: Connection | None = None
        self._run: OwnRun | GivenRun | None = None
        self._exit_mark: exits.ExitMark | None = None
        self._is_defined = self._has_ended = False
        self._had_cells = False
        """Whether it defined some, though it is left out. It may then make no put or get."""

    def define_partition(self, name: str, share: Share) -> int:
        shares = self._open_definitions().shares
        name = name or f"#{sum(key.startswith('#') for key in shares) + 1}"
        if name in shares:
            raise UsageError("this rank has a partition of this name already.")
        shares[name] = share
        return len(shares)

    def define_variable(self, name: str, partition: int, levels: int, way: int) -> int:
        own = self._open_definitions()
        if name not in self._coupled_names or not self.world.is_coupled:
            return UNCOUPLED
        if self.world.is_left_out:
            self._fields.append(Field(name, (max(levels, 1), 0), [], []))
            return len(self._fields)
        if way not in (IN, OUT, BOTH):
            raise UsageError(f"{way} is neither OASIS_In nor OASIS_Out.")
        if name in own.variables:
            raise UsageError("this rank has defined this field already.")
        own.variables[name] = made = Variable(self._partition(partition), max(levels, 1), way)
        cells = int(own.shares[made.partition].lengths.sum())
        self._fields.append(Field(name, (made.levels, cells), [], []))
        return len(self._fields)

    def describe_grid(
        self, name: str, shape: tuple[int, int, int], partition: int, values: Floats
    ) -> None:
        if self.world.is_coupled and not self.world.is_left_out:
            key = self._partition(partition) if partition >= 0 else ""
            self._open_definitions().grid_parts.append(GridPart(name, shape, key, values.copy()))

    def end_definitions(self) -> None:
        if not self.world.is_coupled:
            return
        own, self._is_defined, self._home = self._open_definitions(), True, Path.cwd()
        if self.world.is_left_out:
            self._had_cells = any(len(share.starts) for share in own.shares.values())
            self._definitions = own = Definitions(own.component)
        own.is_root, own.home = self.world.local.rank == 0, os.fsencode(self._home)
        self.world.coupled.meet()
        self.world.recount()
        kind = GivenRun if "GRIDLINK_COMPONENT" in os.environ else OwnRun
        self._run = kind(self.world.coupled, self.namcouple, self._home)
        if role := self._run.begin(own).get(own.component):
            self._take_up(role, self._run.folder)
        own.grid_parts.clear()

    def field(self, number: int) -> Field:
        if not self._is_defined or self._has_ended:
            raise UsageError("this call must come between oasis_enddef and oasis_terminate.")
        if self._had_cells:
            raise UsageError("the model has left this rank out of its coupling communicator.")
        if not 0 < number <= len(self._fields):
            why = "is that of a field that the namcouple lacks" if number == UNCOUPLED else ""
            raise UsageError(f"the id {number} {why or 'does not come from oasis_def_var'}.")
        return self._fields[number - 1]

    def terminate(self) -> None:
        if self._has_ended:
            return
        for sender in self._senders:
            sender.finish()
        if self._connection:
            self._connection.close(any(each.has_gets_left for each in self._receivers))
        if isinstance(self._run, GivenRun):
            self._run.terminate()
        self._has_ended = True

    def finalize(self) -> None:
        """In MPI_Finalize. Only there may a model be made to wait for all the others."""
        self.terminate()
        folders = [self._run.folder, self._home] if isinstance(self._run, OwnRun) else []
        self._exit_mark = exits.mark_all(self.world.everyone, folders)
        if self._run:
            self._run.end()
        self._run = None

    def fails_at_exit(self, status: int) -> bool:
        if isinstance(self._run, OwnRun) and self.world.rank == 0:
            say(f"{self.world.name} ends without MPI_Finalize, so no restart file changes.")
        if self._exit_mark and not self._run and (failure := self._exit_mark.report(status)):
            say(f"UsageError: {failure}")
            return True
        return False

    def _take_up(self, role: Role, folder: Path) -> None:
        comm, store = self.world.component, Store(folder)
        teams = {}
        for key, ranks in role.teams.items():
            share = self._definitions.shares.get(key)
            cells = share.cells() if share else np.zeros(0, np.int64)
            members = comm.split(0 if comm.rank in ranks else -1)
            teams[key] = Team(members, cells, store[role.owners[key]], comm.rank)
        site = Site(self.namcouple, self.world.name, self.world.number, self._home, store)
        self._connection = link = Connection(
            folder, role, comm.rank, teams, is_patient=isinstance(self._run, OwnRun)
        )
        self._senders = [Sender(port, teams[port.partition], site, link) for port in role.sends]
        self._receivers = [
            Receiver(port, teams[port.partition], site, link) for port in role.receives
        ]
        for field in self._fields:
            field.senders.extend(each for each in self._senders if field.name in each.port.levels)
            field.receivers.extend(
                each for each in self._receivers if field.name in each.port.levels
            )
        for sender in self._senders:
            sender.begin()

    def _read_namcouple(self) -> Namcouple:
        read = namcouple.load(Path(namcouple.NAME))
        if REHEARSAL in os.environ or "GRIDLINK_COMPONENT" not in os.environ:  # The job is new.
            with restarts.sole_job(self._home, read):
                restarts.admit_job(self._home)
        return read

    def _open_definitions(self) -> Definitions:
        if self._is_defined:
            raise UsageError("oasis_enddef has been called already.")
        return self._definitions

    def _partition(self, number: int) -> str:
        if not 0 < number <= len(self._definitions.shares):
            raise UsageError(f"the id {number} does not come from oasis_def_partition.")
        return list(self._definitions.shares)[number - 1]
