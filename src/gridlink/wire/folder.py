"""The run folder: how a process finds the run, its token and its brokers."""

import os
from pathlib import Path

import msgspec
from msgspec import Struct

from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.wire.records import Holder

FORMAT = 2
"""Format 1 differs only in that no value in etcd is deflated."""


class Manifest(Struct, kw_only=True):
    run: RunSpec
    format: int = FORMAT
    local: list[str] = []
    """The brokers that `up` starts on this host. Ranks are dealt over them in order."""
    seeds: list[str] = []
    """The `host:port` of each seed broker. Without any, the first three local brokers are seeds."""
    simulated: bool = False


class Card(Struct, frozen=True, kw_only=True):
    """One life of a broker, and how to reach it."""

    name: str
    life: int
    """Random, and new at each start."""
    address: str
    machine: str
    """What fails as one: the host, or the broker itself when machines are simulated."""
    host: str = ""
    pid: int = 0
    data_dir: str = ""
    cores: float = 1e9
    """Its share of its host's."""
    seed: bool = False
    """Whether it may be the coordinator."""
    share: str = ""
    """The part of the ranks that its machine runs, if `gridlink broker` started them."""
    started: float = 0.0
    """By its machine's clock. It only settles which of two lives that both enlist is heard."""

    @property
    def holder(self) -> Holder:
        return Holder(self.name, self.life, self.address, self.machine)

    @property
    def machines(self) -> int:
        """How many the ranks are shared among, or 0 if that is not known."""
        count = self.share.partition("/")[2]
        return int(count) if count.isdecimal() else 0


def local_address(life: int) -> str:
    """A broker's Unix socket, in the abstract namespace."""
    return f"@gridlink-{life:x}"


class _Versioned(Struct):
    format: int


class RunFolder:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.path = Path(path).absolute()
        self.manifest_file = self.path / "run.json"
        self.token_file = self.path / "token"
        self.tls_file = self.path / "tls.pem"
        self.store_file = self.path / "cluster.sqlite"
        self.stopped_file = self.path / "stopped"
        """Exists from `down` to the next `up`."""
        self.inheritance_dir = self.path / "inheritance"
        self.handover_dir = self.path / "handover"
        """Exists while a change of decomposition is decided, but not yet in place."""

    def create(self, manifest: Manifest, token: str | None = None) -> None:
        """Write the manifest, any TLS key, and the token unless the folder has one."""
        self.path.mkdir(parents=True, exist_ok=True)
        if not self.token_file.exists():
            write_whole(self.token_file, (token or os.urandom(32).hex()).encode())
        if manifest.run.tls:
            from gridlink.wire.certificate import derive

            write_whole(self.tls_file, derive(self.token(), "wire", "run.gridlink.invalid"))
        write_whole(self.manifest_file, msgspec.json.encode(manifest))

    def manifest(self) -> Manifest:
        try:
            text = self.manifest_file.read_bytes()
            found = msgspec.json.decode(text, type=_Versioned).format
            if not 1 <= found <= FORMAT:
                raise ConfigError(
                    f"{self.path} is in format {found}, and this Gridlink reads formats up to "
                    f"{FORMAT}. Use the release that wrote it, or a later one."
                )
            return msgspec.json.decode(text, type=Manifest)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            raise ConfigError(
                f"{self.path} holds no run ({error}). Start one with `gridlink up RUN.toml --dir`."
            ) from None

    def token(self) -> str:
        try:
            token = self.token_file.read_text().strip()
        except (OSError, UnicodeDecodeError) as error:
            raise ConfigError(f"Cannot read the run's token in {self.path}: {error}") from None
        if not token:
            raise ConfigError(f"{self.token_file} is empty, which would let anyone in. Remove it.")
        return token

    def data_dir(self, broker: str) -> Path:
        return self.path / "data" / broker

    def log_file(self, name: str) -> Path:
        return self.path / "logs" / f"{name}.log"

    def post(self, card: Card) -> None:
        """Announce a broker that now listens."""
        (self.path / "brokers").mkdir(exist_ok=True)
        write_whole(self.path / "brokers" / f"{card.name}.json", msgspec.json.encode(card))

    def card(self, broker: str) -> Card | None:
        """The card of the broker's latest life, which may have ended."""
        try:
            text = (self.path / "brokers" / f"{broker}.json").read_bytes()
            return msgspec.json.decode(text, type=Card)
        except (OSError, ValueError, msgspec.DecodeError):
            return None

    def cards(self) -> list[Card]:
        names = sorted(file.stem for file in (self.path / "brokers").glob("*.json"))
        return [card for name in names if (card := self.card(name))]

    def seeds(self, manifest: Manifest) -> list[str]:
        """Where the brokers that may be the coordinator listen."""
        return manifest.seeds or [c.address for n in manifest.local[:3] if (c := self.card(n))]


def write_whole(path: Path, content: bytes, mode: int = 0o600) -> None:
    """Replace a file at once and durably. By default, only its owner can read it."""
    draft = path.with_name(f".{path.name}.{os.urandom(4).hex()}")
    with open(os.open(draft, os.O_WRONLY | os.O_CREAT | os.O_EXCL, mode), "wb") as file:
        file.write(content)
        file.flush()
        os.fsync(file.fileno())
    draft.replace(path)
    sync_folder(path.parent)


def sync_folder(path: Path) -> None:
    """Make the names in a folder durable, which syncing the files themselves does not."""
    descriptor = os.open(path, os.O_RDONLY | os.O_DIRECTORY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)
