"""A namcouple as data, and the codes by which a put or get says what it did."""

from enum import IntEnum
from typing import Literal

from msgspec import Struct

Reduction = Literal["INSTANT", "AVERAGE", "ACCUMUL", "T_MIN", "T_MAX"]
Conserv = Literal["GLOBAL", "GLBPOS", "GSSPOS", "BASBAL", "BASPOS", "BSSPOS"]


class Info(IntEnum):
    OK = 0
    RECEIVED = 3
    SENT = 4
    REDUCED = 5
    TO_RESTART = 6
    OUTPUT = 7
    SENT_AND_OUTPUT = 8
    TO_RESTART_AND_OUTPUT = 9
    INPUT = 11
    RECEIVED_AND_OUTPUT = 12
    AWAITS_GROUP = 14


class Linear(Struct, frozen=True):
    """BLASOLD or BLASNEW."""

    factor: float = 1.0
    constant: float = 0.0

    def __bool__(self) -> bool:
        return (self.factor, self.constant) != (1, 0)


class Scrip(Struct, frozen=True):
    """SCRIPR's line."""

    method: str
    fills: bool
    """Whether a target with no source takes the nearest."""
    grid_kind: str
    label: str
    """As in the name of its map file."""
    neighbours: int = 0
    variance: float = 0.0
    normalization: str = ""
    second_order: bool = False
    bins: tuple[int, int] = (1, 1)
    """That restrict a search for neighbours: how many in latitude, and in longitude."""


class End(Struct, frozen=True, kw_only=True):
    """What an entry says of its source, or of its target."""

    fields: tuple[str, ...]
    grid: str = ""
    shape: tuple[int, int] | None = None
    """Rows and columns. Only their product is to be trusted."""
    linear: Linear = Linear()
    checked: bool = False
    """CHECKIN or CHECKOUT."""


class Entry(Struct, frozen=True, kw_only=True):
    number: int
    """From 1."""
    line: int
    source: End
    target: End
    status: Literal["EXPORTED", "EXPOUT", "OUTPUT", "INPUT"]
    period: int
    file: str
    """The restart file, or what INPUT reads."""
    lag: int = 0
    sequence: int = 1
    reduction: Reduction = "INSTANT"
    mapping: str = ""
    maps_at_target: bool = False
    """It decides in which grid CONSERV also counts the cells that are on no rank."""
    scrip: Scrip | None = None
    conserv: Conserv | None = None

    def __str__(self) -> str:
        return f"namcouple:{self.line}: {self.source.fields[0]} to {self.target.fields[0]}"

    @property
    def travels(self) -> bool:
        return self.status in ("EXPORTED", "EXPOUT")

    @property
    def has_restart(self) -> bool:
        return self.lag > 0 or self.reduction != "INSTANT"

    @property
    def is_written(self) -> bool:
        return self.status in ("EXPOUT", "OUTPUT")

    @property
    def conserves(self) -> bool:
        """In OASIS, CONSERV is a part of applying the map."""
        return bool(self.conserv and self.map_file)

    @property
    def map_file(self) -> str:
        if self.mapping or not self.scrip:
            return self.mapping
        return f"rmp_{self.source.grid}_to_{self.target.grid}_{self.scrip.label}.nc"


class Namcouple(Struct, frozen=True, kw_only=True):
    entries: list[Entry]
    runtime: int
    debug_level: int = 0
    starts_from_zeros: bool = False
    """$NNOREST: a restart file may be absent."""
    drops_bad_links: bool = False
    """$NWGTOPT: a map may name cells that do not exist."""
    file_format: str = "NETCDF3_CLASSIC"
    idle: list[str] = []
    """The settings that it has, and that change no result."""
