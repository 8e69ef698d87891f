"""How a process finds its run, its rank and its own machine's broker."""

import os
import re
import socket
import time
from contextlib import suppress
from dataclasses import dataclass

from gridlink.errors import ConfigError
from gridlink.wire.folder import BrokerInfo, RunFolder, RunManifest, local_address
from gridlink.wire.sockets import is_listening

RunPlace = str | os.PathLike[str] | RunFolder | None

RECORD, REPLAY, REPLAY_FROM = "GRIDLINK_RECORD", "GRIDLINK_REPLAY", "GRIDLINK_REPLAY_FROM"
"""Set by `gridlink record` and `gridlink replay`."""
STARTED_BY = "GRIDLINK_STARTED_BY"
"""Set by `gridlink run`: its run's identity and folder, whose name another run may take."""
ONE_RANK = "GRIDLINK_ONE_RANK"
"""Set for a command that is taken to be one rank, to the `launcher_ranks` that it inherits."""
STARTED_TWICE = "started this process, though Gridlink runs the command once for each rank"

RANK_VARIABLES = (
    "GRIDLINK_RANK",
    "OMPI_COMM_WORLD_RANK",
    "PMI_RANK",
    "MV2_COMM_WORLD_RANK",
    "FLUX_TASK_RANK",
    "PALS_RANKID",
    "PMIX_RANK",
    "SLURM_PROCID",
)
"""Launchers have srun start their daemons, whose last two variables the ranks inherit."""
_SIZE_VARIABLES = {
    "OMPI_COMM_WORLD_RANK": "OMPI_COMM_WORLD_SIZE",
    "PMI_RANK": "PMI_SIZE",
    "MV2_COMM_WORLD_RANK": "MV2_COMM_WORLD_SIZE",
    "FLUX_TASK_RANK": "FLUX_JOB_SIZE",
    "SLURM_PROCID": "SLURM_STEP_NUM_TASKS",
}
_START_VARIABLES = {
    "OMPI_COMM_WORLD_RANK": ["PMIX_NAMESPACE"],
    "SLURM_PROCID": ["SLURM_JOB_ID", "SLURM_STEP_ID"],
}
_BROKER_START = 10.0
"""Seconds after a launcher has written the run's manifest, in which its broker may yet come."""


def find_folder(run: RunPlace = None) -> RunFolder:
    if isinstance(run, RunFolder):
        return run
    place = run or os.environ.get("GRIDLINK_RUN")
    if not place:
        raise ConfigError(
            "No run was named. Pass run=DIR, or set GRIDLINK_RUN to the run's folder."
        )
    folder = RunFolder(place)
    run_id, _, path = os.environ.get(STARTED_BY, "").partition(":")
    if run_id and path == str(folder.path) and folder.run_id() != run_id:
        raise ConfigError(f"{path} now holds another run than the one that started this process.")
    return folder


def launcher_ranks() -> list[str]:
    return [f"{name}={os.environ[name]}" for name in RANK_VARIABLES[1:] if name in os.environ]


def _refuse_hidden_launcher(component: str) -> None:
    """Each copy of such a command starts all the ranks, and they would displace each other."""
    harmless = "0", os.environ.get("GRIDLINK_RANK")
    for setting in launcher_ranks():
        if setting not in os.environ[ONE_RANK].split() and setting.split("=")[1] not in harmless:
            raise ConfigError(
                f"A launcher {STARTED_TWICE} ({setting}). "
                f"Add `starts_ranks = true` to [components.{component}]."
            )


def _counts_fewer(variable: str, ranks: int) -> bool:
    """Whether it is an outer launcher's, with too few processes to tell the ranks apart."""
    size = os.environ.get(_SIZE_VARIABLES.get(variable, ""), "")
    return size.isdecimal() and int(size) < ranks


def launched_processes(rank: int | None) -> int | None:
    """How many processes the launcher started, or None if nothing says.

    `rank` is the one that the model gave. With neither that nor a launcher, it runs alone.
    """
    source = next((name for name in RANK_VARIABLES if name in os.environ), None)
    if source is None:
        return 1 if rank is None else None
    size = os.environ.get(_SIZE_VARIABLES.get(source, ""), "")
    is_its_own = rank is None or os.environ[source].strip() == str(rank)
    return int(size) if size.isdecimal() and is_its_own else None


def find_rank(component: str, ranks: int, rank: int | None = None) -> int:
    """The only rank of a component needs no variable, and ignores those of an enclosing job."""
    if ranks > 1 and ONE_RANK in os.environ and os.environ.get("GRIDLINK_COMPONENT") == component:
        _refuse_hidden_launcher(component)
    source = "rank="
    if rank is None:
        names = RANK_VARIABLES[:1] if ranks == 1 else RANK_VARIABLES
        found = (name for name in names if name in os.environ)
        source = min(found, key=lambda name: _counts_fewer(name, ranks), default="")
        if not source and ranks == 1:
            return 0
        text = os.environ.get(source, "").strip()
        if not text.isdecimal():
            raise ConfigError(
                f"{component} has {ranks} ranks, and nothing says which this one is. "
                f"Pass rank=, or set {source or 'GRIDLINK_RANK'} to a whole number."
            )
        rank = int(text)
    if isinstance(rank, bool) or not hasattr(rank, "__index__") or not 0 <= rank < ranks:
        raise ConfigError(
            f"{source} gives rank {rank!r}, but the run file gives {component} the ranks "
            f"0 to {ranks - 1}."
        )
    return int(rank)


def find_start(ranks: int) -> str:
    """The name of this start of `mpirun` or `srun`, if that has started all the ranks.

    It is empty under `gridlink run`, which tells the coordinator of its restarts itself.
    """
    for variable, names in () if STARTED_BY in os.environ else _START_VARIABLES.items():
        if variable in os.environ and not _counts_fewer(variable, ranks):
            return ".".join(os.environ[name] for name in names if name in os.environ)
    return ""


@dataclass
class RunLocator:
    """The brokers that a process can ask, as its run folder lists them."""

    folder: RunFolder
    manifest: RunManifest
    home: str = ""
    """The name of its own machine's broker."""
    is_guest: bool = False

    @classmethod
    def of_rank(
        cls, folder: RunFolder, manifest: RunManifest, component: str, rank: int
    ) -> "RunLocator":
        home = os.environ.get("GRIDLINK_BROKER", "")
        if not home and manifest.local:
            before = total = 0
            for name, spec in manifest.run.components.items():
                before = total if name == component else before
                total += spec.ranks
            home = manifest.local[(before + rank) % total * len(manifest.local) // total]
        if manifest.local and (card := folder.card(home)):
            _refuse_other_host(folder, card)
        locator = cls(folder, manifest, home, is_guest=component not in manifest.run.components)
        if not locator.is_guest:  # A guest often runs where no broker does.
            with suppress(OSError):
                locator._await_broker()
        return locator

    def _await_broker(self) -> None:
        """Wait for this machine's broker, if the run is only starting. A rank keeps its shard."""
        if self.home or self.home_card():
            return
        age = max(0.0, time.time() - self.folder.manifest_file.stat().st_mtime)
        deadline = time.monotonic() + _BROKER_START - age
        while time.monotonic() < deadline and not (self.stopped() or self.home_card()):
            time.sleep(0.1)

    def shard(self) -> str:
        """The shard for a rank that joins for the first time.

        It has the name of the machine's broker, or else that of the host. The coordinator moves a
        host's shard to that host when a broker starts there.

        A guest takes another broker's shard instead. Shards are never removed, and every guest may
        come from a new host.
        """
        self.home_card()
        if self.is_guest and not self.home and (names := self.folder.brokers()):
            return names[os.getpid() % len(names)]
        return self.home or re.sub(r"[^\w.-]|^[.-]|^$", "_", socket.gethostname(), flags=re.ASCII)

    def home_card(self) -> BrokerInfo | None:
        """The card of this machine's broker, if it has one."""
        if self.home:
            return self.folder.card(self.home)
        host = socket.gethostname()
        card = self.folder.card(host)
        if card is None or card.host != host:
            cards = self.folder.cards_on(host) or self._outside_container()
            card = cards[os.getpid() % len(cards)] if cards else None
        self.home = card.name if card else ""
        return card

    def _outside_container(self) -> list[BrokerInfo]:
        """The folder's only broker, if it runs on this machine under another host name."""
        cards = self.folder.cards() if len(self.folder.brokers()) == 1 else []
        return [card for card in cards if is_listening(local_address(card.life))]

    def start(self, component: str) -> str:
        spec = self.manifest.run.components.get(component)
        return find_start(spec.ranks) if spec else ""

    def machine(self) -> str | None:
        """Brokers on this machine are reached through shared memory."""
        card = None
        with suppress(OSError):
            card = self.home_card()
        return card.machine if card and card.host == socket.gethostname() else None

    def address(self, attempt: int) -> str | None:
        """Its own broker's first, then the seeds', then the rest in turn.

        A folder that cannot be read just now has none, and is looked at again by the next attempt.
        """
        with suppress(OSError):
            return self._address(attempt)
        return None

    def _address(self, attempt: int) -> str | None:
        home = self.home_card()
        if self.manifest.outer_seed and attempt % 2 and self.machine() is None:
            return self.manifest.outer_seed
        if attempt == 0 and home:
            return home.address
        seeds = self.folder.seeds(self.manifest)
        others = [name for name in self.folder.brokers() if name not in self.manifest.local[:3]]
        if not seeds and not others:
            return None
        turn = (attempt + os.getpid()) % (len(seeds) + len(others))
        if turn < len(seeds):
            return seeds[turn]
        card = self.folder.card(others[turn - len(seeds)])
        return card.address if card else None

    def seeds(self) -> list[str]:
        with suppress(OSError):
            return self.folder.seeds(self.manifest)
        return []

    def stopped(self) -> bool:
        with suppress(OSError):
            return self.folder.stopped_file.exists()
        return False


def _refuse_other_host(folder: RunFolder, card: BrokerInfo) -> None:
    """As in a batch job, whose `mpirun` uses other nodes. A container may still reach it."""
    if card.host in ("", socket.gethostname()) or folder.stopped_file.exists():
        return
    if not is_listening(local_address(card.life)):
        raise ConfigError(
            f"This rank runs on {socket.gethostname()}, but the brokers of {folder.path} serve "
            f"only {card.host}. Under Slurm, start them with `gridlink run RUN.toml &`, which "
            "needs no commands. Outside Slurm, start one on each node, as in `mpirun -pernode "
            "gridlink broker RUN.toml --dir LOCAL_DIR --token-file FILE --listen 0.0.0.0 "
            "--seeds A:7700,B:7700,C:7700`, and then the models with GRIDLINK_RUN=LOCAL_DIR."
        )
