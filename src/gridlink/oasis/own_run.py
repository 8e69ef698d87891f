"""Under a plain `mpirun`, the ranks make the run themselves: its folder, and a broker a machine.

As under Slurm, the machines share the folder, and the first one's broker is the only coordinator.
"""

import os
import shutil
import socket
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.errors import GridlinkError, UsageError
from gridlink.launch.broker_config import EVERYWHERE, LOOPBACK, BrokerConfig, address_facing
from gridlink.oasis import exits, keeper, restarts
from gridlink.oasis.definitions import Definitions, Model
from gridlink.oasis.entries import Namcouple
from gridlink.oasis.exchange.connection import say
from gridlink.oasis.mpi import Comm
from gridlink.oasis.roles import Role, Store
from gridlink.util.logs import open_log, tail
from gridlink.util.threads import ONE_THREAD
from gridlink.wire.folder import RunFolder, RunManifest

RUNS = "gridlink-runs"
NETWORK = "GRIDLINK_NETWORK"
"""Names the first machine's interface for the fields."""
_DIAL_SECONDS = 3.0


class _Machine(Struct):
    host: str
    rank: int
    """The first that runs on it, which starts its keeper."""
    busy_cores: set[int]


class OwnRun:
    """All the coupled ranks make each call together."""

    folder: Path

    def __init__(self, comm: Comm, namcouple: Namcouple, home: Path) -> None:
        self._comm, self._namcouple, self._home = comm, namcouple, home
        self._keeper: subprocess.Popen[bytes] | None = None
        self._claims = ExitStack()

    def begin(self, own: Definitions) -> dict[str, Role]:
        comm = self._comm
        definitions, machines = comm.gather(own, Definitions), self._machines()
        here = [machine.host for machine in machines].index(socket.gethostname())
        keeps = machines[here].rank == comm.rank
        address = self._first_address(keeps) if len(machines) > 1 else LOOPBACK
        with socket.socket() as reserved:  # Bound but not listening, it keeps the port for us.
            reserved.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            if comm.rank == 0:
                reserved.bind((LOOPBACK if address == LOOPBACK else EVERYWHERE, 0))
            port = comm.broadcast(reserved.getsockname()[1], int)
            place, roles = comm.from_root(
                lambda: self._plan(definitions, f"{address}:{port}"), tuple[str, dict[str, Role]]
            )
            self.folder = Path(place)
            if not roles:
                return roles
            brokers = _brokers(here, len(machines), comm.size, address, port)
            if keeps:
                self._start_keeper(keeper.Orders(brokers, machines[here].busy_cores))
            comm.meet()
        os.environ["GRIDLINK_BROKER"] = brokers[comm.rank * len(brokers) // comm.size].name
        return roles

    def end(self) -> None:
        self._comm.meet()
        if self._comm.rank == 0:
            try:
                with self._claims:
                    restarts.publish(Store(self.folder), self._home, self._namcouple.file_format)
            except UsageError as error:
                (self.folder / exits.FAILURE).write_text(str(error))
            if self._keeper:
                self._stop()
        self._comm.meet()
        if self._keeper:
            self._keeper.communicate()
        self._comm.meet()
        if self._comm.rank == 0:  # Only the logs, the report and any archive are of use now.
            Store(self.folder).remove()
            shutil.rmtree(RunFolder(self.folder).data_dir(""), ignore_errors=True)

    def _machines(self) -> list[_Machine]:
        own = _Machine(socket.gethostname(), self._comm.rank, os.sched_getaffinity(0))
        found: dict[str, _Machine] = {}
        for each in self._comm.gather(own, _Machine):
            found.setdefault(each.host, each).busy_cores |= each.busy_cores
        return self._comm.broadcast(list(found.values()), list[_Machine])

    def _first_address(self, dials: bool) -> str:
        """The first machine's, on the fastest of its networks that all the others reach."""
        from gridlink.launch.slurm.networks import Network, choose, own_networks

        comm, ours = self._comm, own_networks() if dials else []
        with socket.socket() as listener:
            if comm.rank == 0:
                listener.listen(socket.SOMAXCONN)
            offer = ours, listener.getsockname()[1]
            networks, port = comm.broadcast(offer, tuple[list[Network], int])
            missed = [
                (at, socket.gethostname())
                for at, network in enumerate(networks if dials and comm.rank else [])
                if not _answers(network.address, port)
            ]
            for misses in comm.gather(missed, list[tuple[int, str]]):
                for at, host in misses:
                    networks[at].unreached_by.append(host)
        return comm.from_root(lambda: choose(networks, os.environ.get(NETWORK, "")).address, str)

    def _plan(self, definitions: list[Definitions], seed: str) -> tuple[str, dict[str, Role]]:
        from gridlink.config.document import Document, Table
        from gridlink.config.runfile import from_table
        from gridlink.launch.resume import begin_job, resumed
        from gridlink.oasis.planning.wiring import Wiring, run_name

        models: dict[str, Model] = {}
        for name in dict.fromkeys(own.component for own in definitions):
            models[run_name(name, models)] = Model([d for d in definitions if d.component == name])
        for home in {self._home, *(model.home for model in models.values() if model.variables)}:
            self._claims.enter_context(restarts.sole_job(home, self._namcouple))
            restarts.admit_job(home)
        folder = RunFolder(_new_folder(self._home))
        (store := Store(folder.path)).path.mkdir()
        (folder.path / exits.MARKS).mkdir()
        components: dict[str, object] = {}
        roles = Wiring(self._namcouple, models, components, store).roles
        if roles:
            settings = {
                "run": {"name": "oasis"},
                "timeouts": {"stalled": "5min"},
                "storage": {"disposable": True},
            }
            document = Document("the run of this namcouple", self._home)
            run = from_table(Table(document, (), {**settings, "components": components}))
            begin_job(folder, RunManifest(run=resumed(run, folder), seeds=[seed], outer_seed=seed))
            say(f"This job's run is in {folder.path}")
        return str(folder.path), {models[name].name: role for name, role in roles.items()}

    def _start_keeper(self, orders: keeper.Orders) -> None:
        from gridlink.launch.local import await_brokers

        folder = RunFolder(self.folder)
        log = folder.log_file(f"{orders.brokers[0].name}.keeper")
        words = keeper.__name__, str(folder.path), msgspec.json.encode(orders).decode()
        with open(open_log(log), "ab") as output:
            self._keeper = process = subprocess.Popen(
                [sys.executable, "-P", "-m", *words],
                stdin=subprocess.PIPE,
                stdout=output,
                stderr=output,
                env=_environment(),
                start_new_session=True,
            )

        def check() -> None:
            if process.poll() is not None:
                raise GridlinkError(f"The brokers did not start. From {log}:\n{tail(log)}")

        await_brokers(folder, [broker.name for broker in orders.brokers], (), check)

    def _stop(self) -> None:
        """The models' work is done, so nothing that goes wrong here may fail the job."""
        from gridlink.client import admin
        from gridlink.launch.supervision.last_reads import LastReads

        folder = RunFolder(self.folder)
        try:
            last_reads = LastReads(folder, folder.manifest().run.lost, until_closed=True)
            while last_reads.are_due():
                time.sleep(0.1)
            admin.stop(folder, finished=True)
            folder.stopped_file.touch(0o600)
        except (GridlinkError, OSError) as error:
            say(f"The job has finished, but its brokers did not stop in good order: {error}")


def _brokers(
    machine: int, machines: int, ranks: int, address: str, port: int
) -> list[BrokerConfig]:
    """A lone machine has one for every four ranks, from two to eight (journal/oasis.md).

    They count as machines, so that steps stay in memory. No later job resumes this run, and so the
    disk would save nothing.
    """
    is_alone = machines == 1
    return [
        BrokerConfig(
            name=f"b{index}",
            machine=f"b{index}" if is_alone else socket.gethostname(),
            listen=LOOPBACK if is_alone else EVERYWHERE,
            port=0 if index else port,
            advertise=address_facing(address, port) if machine else address,
            seed=None if index else 0,
            shared_host=True,
        )
        for index in (range(min(max(ranks // 4, 2), 8)) if is_alone else (machine,))
    ]


def _new_folder(home: Path) -> Path:
    """Time begins at 0 in every job, so each is a new run."""
    (home / RUNS).mkdir(exist_ok=True)
    made = Path(tempfile.mkdtemp(prefix=time.strftime("oasis-%Y%m%d-%H%M%S-"), dir=home / RUNS))
    (made / "latest").symlink_to(made.name)
    (made / "latest").replace(home / RUNS / "latest")
    return made


def _answers(address: str, port: int) -> bool:
    with suppress(OSError), socket.create_connection((address, port), _DIAL_SECONDS):
        return True
    return False


def _environment() -> dict[str, str]:
    """The job's PYTHONPATH and PYTHONHOME may be meant for another Python than the library's."""
    kept = {name: value for name, value in os.environ.items() if not name.startswith("PYTHON")}
    return kept | ONE_THREAD | {"PYTHONPATH": os.pathsep.join(filter(None, sys.path))}
