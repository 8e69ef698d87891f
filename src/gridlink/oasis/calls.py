"""The functions that the Fortran routines call. Each takes one text, and then integers.

An array arrives as its address and its size, which is -1 if the array is absent.
"""

import ctypes
import traceback
from functools import lru_cache
from typing import Any

import numpy as np
from numpy.typing import NDArray

from gridlink.apps.embedding import netcdf_guard
from gridlink.errors import GridlinkError, UsageError
from gridlink.oasis import mpi
from gridlink.oasis.component import UNCOUPLED, Component
from gridlink.oasis.definitions import IN, Share
from gridlink.oasis.mpi import Comm
from gridlink.oasis.world import World

_me: Component | None = None


def load(_: str) -> None:
    netcdf_guard.install()


def init_comp(name: str, world: int, is_coupled: int, *mpi_routines: int) -> int:
    global _me
    if _me:
        raise UsageError("it has been called already.")
    if not name.strip():
        raise UsageError("the component's name is blank.")
    mpi.adopt(mpi_routines)
    _me = Component(World(Comm(world), name.strip(), bool(is_coupled)))
    return _me.world.number


def debug_level(_: str) -> int:
    return _component().namcouple.debug_level


def runtime(_: str) -> int:
    return _component().namcouple.runtime


def count_entries(_: str) -> int:
    return len(_component().namcouple.entries)


def list_entries(_: str, *places: int) -> None:
    """Fills the arrays of mod_oasis_namcouple."""
    kinds = "i4", "i4", "i4", "S5000", "S5000", "S80", "S80"
    for at, entry in enumerate(_component().namcouple.entries):
        ends = entry.source, entry.target
        texts = [*(":".join(end.fields) for end in ends), *(end.grid for end in ends)]
        row = entry.period, entry.lag, entry.sequence, *(t.encode().ljust(5000) for t in texts)
        for address, size, kind, value in zip(places[::2], places[1::2], kinds, row, strict=True):
            _view(address, size, kind)[at] = value


def get_localcomm(_: str) -> int:
    return _component().world.local.handle


def set_couplcomm(_: str, comm: int) -> None:
    _component().world.local = Comm(comm)


def create_couplcomm(_: str, colour: int, comm: int) -> int:
    world = _component().world
    world.local = Comm(comm).split(colour)
    return world.local.handle


def get_intercomm(other: str) -> int:
    return _component().world.intercomm(other.strip()).handle


def get_intracomm(other: str) -> int:
    return _component().world.intracomm(other.strip()).handle


def get_multi_intracomm(lines: str, address: int, size: int) -> int:
    names = [line.strip() for line in lines.splitlines()]
    if size < len(names):
        raise UsageError(f"root_ranks has room for {size} of the {len(names)} components.")
    comm, roots = _component().world.union(names)
    _view(address, size, "i4")[: len(names)] = roots
    return comm.handle


def def_partition(name: str, cells: int, address: int, size: int) -> int:
    if not _component().world.is_coupled:
        return UNCOUPLED
    share = Share.described(_view(address, size, "i4").astype(np.int64), cells)
    return _component().define_partition(name.strip(), share)


def def_var(name: str, partition: int, levels: int, way: int) -> int:
    return _component().define_variable(name.strip(), partition, levels, way)


def write_grid(
    name: str, corners: int, rows: int, columns: int, partition: int, address: int, size: int
) -> None:
    values = _view(address, size, "f8")
    _component().describe_grid(name.strip(), (corners, rows, columns), partition, values)


def enddef(_: str) -> None:
    with np.errstate(all="ignore"):
        _component().end_definitions()


def put(_: str, number: int, time: int, write_restart: int, width: int, *places: int) -> int:
    if not _component().world.is_coupled:
        return 0
    field, kind = _component().field(number), f"f{width}"
    pairs = enumerate(zip(places[::2], places[1::2], strict=True))
    arrays = {n: _view(address, size, kind) for n, (address, size) in pairs if size > 0 or not n}
    try:
        with np.errstate(all="ignore"):  # Masked cells may hold anything.
            return field.put(time, arrays, bool(write_restart))
    except UsageError as error:
        raise UsageError(f"{field.name} at t={time}: {error}") from None


def get(_: str, number: int, time: int, width: int, address: int, size: int) -> int:
    if not _component().world.is_coupled:
        return 0
    field = _component().field(number)
    try:
        with np.errstate(all="ignore"):
            return field.get(time, _view(address, size, f"f{width}"))
    except UsageError as error:
        raise UsageError(f"{field.name} at t={time}: {error}") from None


def refuse_section(_: str) -> None:
    raise UsageError("an array with gaps may have at most four dimensions. Pass a copy of it.")


def put_inquire(_: str, number: int, time: int) -> int:
    return 0 if number == UNCOUPLED else _component().field(number).inquire(time)


def get_ncpl(_: str, number: int) -> int:
    field = _component().field(number)
    return len(field.senders) + len(field.receivers)


def get_freqs(_: str, number: int, way: int, address: int, size: int) -> None:
    field = _component().field(number)
    periods = [each.entry.period for each in (field.receivers if way == IN else field.senders)]
    if size < len(periods):
        raise UsageError(f"{field.name} is in {len(periods)} entries, but ncpl is {size}.")
    _view(address, size, "i4")[:] = periods + [0] * (size - len(periods))


def terminate(_: str) -> None:
    _component().terminate()


def finalize(_: str) -> None:
    if _me:
        _me.finalize()


def at_exit(status: int) -> int:
    return int(bool(_me and _me.fails_at_exit(status)))


def describe(error: BaseException) -> tuple[int, bytes]:
    """The status and the message of a call that has raised."""
    who = f"{_me.world.name} rank {_me.world.rank}: " if _me else ""
    routine = traceback.extract_tb(error.__traceback__)[0].name if error.__traceback__ else "call"
    if isinstance(error, GridlinkError | OSError):
        text = f"{type(error).__name__}: {who}oasis_{routine}: {str(error).removeprefix(who)}"
    else:
        text = f"{who}oasis_{routine}: {''.join(traceback.format_exception(error))}"
    return 1, text.encode(errors="replace")


def _component() -> Component:
    if _me is None:
        raise UsageError("oasis_init_comp must be called first.")
    return _me


@lru_cache(1024)
def _view(address: int, size: int, kind: str) -> NDArray[Any]:
    """The model's own memory."""
    if size <= 0:  # A compiler may pass an empty array on as if it were absent.
        return np.zeros(0, kind)
    memory = (ctypes.c_char * (size * np.dtype(kind).itemsize)).from_address(address)
    return np.frombuffer(memoryview(memory), kind)
