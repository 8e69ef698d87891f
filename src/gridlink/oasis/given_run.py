"""A rank's side of `gridlink run`, which has made the run already, or is about to."""

import os
import time
from pathlib import Path

import xxhash
from msgspec import Struct

from gridlink.errors import ConfigError, RunStopped
from gridlink.folder import locks
from gridlink.oasis.definitions import Definitions
from gridlink.oasis.entries import Namcouple
from gridlink.oasis.mpi import Comm
from gridlink.oasis.roles import Role, Store
from gridlink.plan import codec
from gridlink.util.durable import write_whole
from gridlink.wire.folder import RunFolder

REHEARSAL = "GRIDLINK_OASIS_REHEARSAL"
"""Names the file in which a command is to leave its `Statement`. It is then ended."""


class Statement(Struct):
    """All that one command brings to `oasis_enddef`."""

    home: str
    namcouple: Namcouple
    ranks: list[Definitions]


class Casting(Struct):
    """What was made of a statement."""

    digest: str
    roles: dict[str, Role]


def casting_file(store: Store, component: str) -> Path:
    return store.path / f"{component}.casting"


def running_mark(store: Store, component: str) -> Path:
    """Exists until the command's latest life has reached `oasis_terminate`."""
    return store.path / f"{component}.running"


def digest(statement: Statement) -> str:
    """Without the grids, whose masked cells a model need not fill."""
    ranks = [(own.component, own.shares, own.variables) for own in statement.ranks]
    return xxhash.xxh3_128_hexdigest(codec.encode((statement.namcouple, ranks)))


class GivenRun:
    """All the coupled ranks of one command make each call together."""

    folder: Path

    def __init__(self, comm: Comm, namcouple: Namcouple, home: Path) -> None:
        self._comm, self._namcouple, self._home = comm, namcouple, home
        self._name = os.environ["GRIDLINK_COMPONENT"]

    def begin(self, own: Definitions) -> dict[str, Role]:
        self.folder = Path(os.environ["GRIDLINK_RUN"])
        statement = Statement(str(self._home), self._namcouple, self._comm.gather(own, Definitions))
        return self._comm.from_root(lambda: self._roles(statement), dict[str, Role])

    def terminate(self) -> None:
        if self._comm.rank == 0:
            running_mark(Store(self.folder), self._name).unlink(missing_ok=True)

    def end(self) -> None:
        """`gridlink run` replaces the restart files, once every command has ended well."""
        self._comm.meet()

    def _roles(self, statement: Statement) -> dict[str, Role]:
        if answer := os.environ.get(REHEARSAL):
            write_whole(Path(answer), codec.encode(statement))
            while locks.supervised(RunFolder(self.folder)):
                time.sleep(1)
            raise RunStopped("the `gridlink run` that started this model has ended.")
        name = self._name
        if not (path := casting_file(Store(self.folder), name)).exists():
            raise ConfigError(f"Add `oasis = true` to [components.{name}] in the run file.")
        casting = codec.decode(path.read_bytes(), Casting)
        if casting.digest != digest(statement):
            raise ConfigError(
                "The namcouple, or the model's partitions or fields, are not as they were when "
                "this run began. Begin a new run."
            )
        running_mark(Store(self.folder), name).touch()
        return casting.roles
