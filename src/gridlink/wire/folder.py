"""The run folder: how a process finds the run, its token and its brokers."""

import os
import stat
import weakref
from contextlib import suppress
from pathlib import Path

import msgspec
from msgspec import Struct
from msgspec.structs import replace

from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.util.checked_json import checked, with_digest
from gridlink.util.durable import write_whole
from gridlink.util.file_errors import GONE, PatientPath, StrictPath, confirmed, is_outage
from gridlink.util.file_locks import is_locked
from gridlink.util.own_files import ONLY_OWNER_WRITES, require_own, require_secret, secure_folder
from gridlink.util.starts import Past
from gridlink.wire import seal, stamp
from gridlink.wire.identity import UNNAMED, UNSTARTED, Identity, new_id
from gridlink.wire.records import Holder, RunRecord
from gridlink.wire.seal import Seal
from gridlink.wire.seating import Voter
from gridlink.wire.upgrade.home import Home, counts_as_sealed

FORMAT = 6
"""Formats 4 and 5 lack only fields that have defaults. Format 3 has no changeovers, and no
`storage.recover`. Those before it have no identity or digest, and in format 1 no value in etcd is
deflated."""
WITH_CHANGEOVERS = 4
OTHER_JOBS = ("PBS_JOBID", "LSB_JOBID", "FLUX_JOB_ID")
"""The variables by which schedulers other than Slurm name a job."""
_TRUSTED_FOLDERS = (
    "archive-folders",
    "brokers",
    "data",
    "exits",
    "grids",
    "inheritance",
    "lives",
    "locks",
    "logs",
    "nodes",
)
_LARGEST_MANIFEST = 64 << 20
_NO_RUN = (OSError, ValueError, RecursionError, msgspec.DecodeError, ConfigError)
"""What a look into a folder raises if that holds no run that this user can read."""
_NOWHERE = Path("/proc/removed")
"""Nothing is there, and nothing can be made there."""


class RunManifest(Struct, kw_only=True):
    run: RunSpec
    format: int = FORMAT
    local: list[str] = []
    """The brokers that `up` starts on this host. Ranks are dealt over them in order."""
    seeds: list[str] = []
    """The `host:port` of each seed broker. Without any, the first three local brokers are seeds."""
    outer_seed: str = ""
    """The seed as a login node reaches it, which may not be on the brokers' network."""
    simulated: bool = False
    identity: Identity | None = None
    """`RunFolder.create` fills in this and the rest."""
    seal: Seal | None = None
    is_unstarted: bool = False
    """It was written anew, and was then sealed by a command that starts no broker."""
    has_old_brokers: bool = False
    """Such a command has sealed it, and an earlier release made its last start."""
    home: Home | None = None
    crossing: str = ""
    """An earlier release had these two in place of a seal."""
    stamping: bool = False
    """The identity is new, and the disks may not have it yet."""
    has_unchecked_grids: bool = msgspec.field(default=False, name="begun_by_0_3")
    """It was begun before format 3, perhaps on such grids as are no longer made."""
    unnoted: RunSpec | None = msgspec.field(default=None, name="left_by_0_4")
    """The run as it was left by a release that noted no gains or masks. Only a folder that is
    `apart` keeps it past the next start."""
    mask_readers: dict[str, str] = {}
    """The `MaskReaders` of the guests before the last edit, whose records are gone."""


class BrokerInfo(Struct, frozen=True, kw_only=True):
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
    job: str = ""
    """The scheduler's job that it runs in, if any."""
    boot: int = 0
    """The same for all of a machine's brokers until it reboots, or 0 if that is not known."""
    identity: Identity = Identity()
    """As its disk was stamped when it started."""
    seal: str = ""
    """Its folder's seal name."""
    restored_in: int = 0
    """If its folder is marked as restored, the last generation of the steps that came with that."""
    expected_machines: int = 0
    """As given to `--machines`."""
    protocol: int = 0
    """That of its messages. Before protocol 6, it did not say."""
    domain: str = ""
    """The rack or blade with which its machine may fail, if that is known."""
    voter: Voter | None = None
    """If it can be given a seat in the run's own etcd."""
    command: str = ""
    """Random, and the same in all the lives that one `gridlink broker --seeds` starts."""
    heir: int = 0
    """The number of the folder of its disk that it writes in: see `heirs.py`."""

    @property
    def holder(self) -> Holder:
        return Holder(self.name, self.life, self.address, self.machine, self.boot)

    @property
    def machines(self) -> int:
        """How many the ranks are shared among, or 0 if that is not known."""
        count = self.share.partition("/")[2]
        return int(count) if count.isdecimal() else 0


def scheduler_job() -> str:
    """This process's, if any. Slurm's is `cluster/id`."""
    if number := os.environ.get("SLURM_JOB_ID"):
        return f"{os.environ.get('SLURM_CLUSTER_NAME', '')}/{number}"
    return next((f"{name}={os.environ[name]}" for name in OTHER_JOBS if os.environ.get(name)), "")


def local_address(life: int) -> str:
    """A broker's Unix socket, in the abstract namespace."""
    return f"@gridlink-{life:x}"


class _Versioned(Struct):
    format: int
    unnoted: object = msgspec.field(default=msgspec.UNSET, name="left_by_0_4")
    """A release that noted no gains or masks did not write it."""


class _Owned(Struct):
    identity: Identity | None = None
    seal: Seal | None = None
    home: Home | None = None
    crossing: str = ""


def _recorded_name(manifest: RunManifest | _Owned) -> str:
    """The seal name that it has, if its seal is intact."""
    if manifest.seal:
        return manifest.seal.name
    return manifest.home.nonce + manifest.crossing if manifest.home else ""


def _owner_of(place: Path) -> _Owned:
    """Read whose folder it is. Any user may have put anything there, such as a named pipe."""
    flags = os.O_RDONLY | os.O_NONBLOCK | os.O_NOFOLLOW
    with open(place / "run.json", "rb", opener=lambda name, _: os.open(name, flags)) as file:
        found = os.fstat(file.fileno())
        if not stat.S_ISREG(found.st_mode) or found.st_size > _LARGEST_MANIFEST:
            raise ValueError("it is no manifest")
        return msgspec.json.decode(file.read(found.st_size), type=_Owned)


class _Entry:
    def __init__(self, name: str) -> None:
        self._name = name

    def __get__(self, folder: "RunFolder", _: type) -> Path:
        return folder.path / self._name


class _Anchor:
    """Follows a folder by its token's file, which is never replaced.

    Unlike the folder's own inode, that also tells when the folder has been emptied.
    """

    def __init__(self, folder: Path) -> None:
        self._given = self._place = StrictPath(folder)
        self._real, self._device = self._given.resolve(), folder.stat().st_dev
        self._token = (folder / "token").read_bytes()
        self._descriptor = os.open(folder / "token", os.O_RDONLY)
        weakref.finalize(self, os.close, self._descriptor)

    def place(self) -> Path:
        """While the file system does not answer, it is where it was last seen."""
        with suppress(OSError):
            self._place = confirmed(self._look, lambda place: place != self._place)
        return self._place

    def _look(self) -> StrictPath:
        if self._is_token(self._given / "token"):
            return self._given
        token = StrictPath(f"/proc/self/fd/{self._descriptor}").readlink()
        if token.name == "token" and self._is_token(token):
            return token.parent
        remains = next(path for path in (self._real, *self._real.parents) if path.exists())
        if remains.stat().st_dev != self._device:  # Its file system is not mounted just now.
            return self._place
        return StrictPath(_NOWHERE, self._given.relative_to("/"))

    def _is_token(self, file: Path) -> bool:
        try:
            found = file.stat()
        except GONE:
            return False
        try:
            return os.path.samestat(found, os.fstat(self._descriptor))
        except OSError:  # A descriptor may stay stale after the server has come back.
            return file.read_bytes() == self._token


class RunFolder:
    manifest_file = _Entry("run.json")
    token_file = _Entry("token")
    tls_file = _Entry("tls.pem")
    store_file = _Entry("cluster.sqlite")
    stopped_file = _Entry("stopped")
    """Exists from `down` to the next `up`."""
    resumed_file = _Entry("resumed")
    """What that becomes. A supervisor removes it, and so learns when a later job has begun."""
    restored_file = _Entry("restored")
    """From `adopt --restored`. It holds `BrokerInfo.restored_in`."""
    inheritance_dir = _Entry("inheritance")
    handover_dir = _Entry("handover")
    """Exists while a change of decomposition is decided, but not yet in place."""

    def __init__(self, path: str | os.PathLike[str]) -> None:
        self.given_path: Path = StrictPath(path).absolute()
        self._held = False
        self._anchor: _Anchor | None = None

    def is_half_edited(self) -> bool:
        """The manifest is the last to leave a handover. A user's folder may have that name too."""
        return (self.handover_dir / self.manifest_file.name).exists()

    def outwait_outages(self) -> None:
        """From now on, its files are waited for while the file system fails to answer."""
        self.given_path = PatientPath(self.given_path)

    def hold(self) -> None:
        """From now on, or from `create`, follow the folder: another run may take its name."""
        self._held = True
        if self._anchor is None and self.token_file.exists():
            self._anchor = _Anchor(self.given_path)

    @property
    def path(self) -> Path:
        """Where the folder is now. Once a held folder is removed, every use of this fails."""
        if self._anchor is None:
            return self.given_path
        return type(self.given_path)(self._anchor.place())

    @property
    def removed(self) -> bool:
        return self.path.is_relative_to(_NOWHERE)

    def displacement(self) -> str:
        """What has become of a held folder, unless it is where it was."""
        if (path := self.path) == self.given_path:
            return ""
        if path.is_relative_to(_NOWHERE):
            return f"{self.given_path} was removed, or its token was"
        return f"{self.given_path} was moved to {path}"

    def secure(self) -> None:
        """Make the folder, or see that it is this user's, before anything in it is used."""
        secure_folder(self.path, ONLY_OWNER_WRITES, _TRUSTED_FOLDERS)

    def create(self, manifest: RunManifest, token: str | None = None, apart: bool = False) -> None:
        """Write the manifest, any TLS key, and the token unless the folder has one.

        A new folder, a copy and one of an earlier format each get an identity of their own. One
        that is `apart` is one machine's part of a run, whose identity is the coordinator's to give.
        It stays in format 3 until `raise_format`, since its release may have to finish a read.
        """
        self.secure()
        for secret in self.token_file, self.tls_file:
            require_secret(secret)
        for records in self.path.glob(f"{self.store_file.name}*"):
            with suppress(FileNotFoundError):  # A live store's log comes and goes.
                records.chmod(records.stat().st_mode & 0o700)
        identity, stamping = self.identify(apart)
        name = self.seal_name() if self.manifest_file.exists() else ""
        if not self.token_file.exists():
            write_whole(self.token_file, (token or os.urandom(32).hex()).encode())
        if self._held:
            self.hold()
        if manifest.run.tls:
            from gridlink.wire.certificate import derive

            write_whole(self.tls_file, derive(self.token(), "wire", "run.gridlink.invalid"))
        manifest = replace(manifest, format=FORMAT, home=None, crossing="")
        if self.manifest_file.exists():
            before = self.manifest()
            if apart and before.format == 3:
                manifest = replace(manifest, format=3)
            manifest = replace(manifest, has_unchecked_grids=before.has_unchecked_grids)
            manifest = replace(manifest, mask_readers=before.mask_readers)
        own = self._renew_seal(name)
        manifest = replace(manifest, identity=identity, seal=own, stamping=stamping)
        self.write_manifest(manifest)
        seal.remove_earlier(self.path, own)
        if stamping:
            for disk in self._disks():
                self._restamp(disk, bool(identity.copy_of))
            self.write_manifest(replace(manifest, stamping=False))

    def reseal(self) -> None:
        """As `create`, for a stopped run that is not being started."""
        manifest = self.manifest()
        is_old = manifest.has_old_brokers or not manifest.seal
        self.create(replace(manifest, is_unstarted=not self.has_started(), has_old_brokers=is_old))

    def _renew_seal(self, name: str) -> Seal:
        """A live run keeps its seal, since other hosts may have cached the manifest."""
        last = self.manifest().seal if name else None
        if last and seal.matches(self.path, last) and self._is_in_use():
            return last
        return seal.make(self.path, name or new_id())

    def is_sealed(self) -> bool:
        """Whether this is the very folder that was last sealed, under whatever name."""
        return bool(self.seal_name())

    def is_new_folder(self) -> bool:
        """Whether the folder itself was made anew since it was sealed, and not only its files."""
        own = self.manifest().seal
        return bool(own and not seal.has_folders_inode(self.path, own) and not self.is_sealed())

    def has_started(self) -> bool:
        """Whether the brokers that it names were started in this very folder."""
        return self.is_sealed() and not self.manifest().is_unstarted

    def past(self, run: RunRecord) -> Past:
        """The past that the coordinator's record tells, with the seal name that applies here."""
        name = run.seal if self.is_apart() else self.seal_name()
        return Past(name, run.start_list, run.rewinds, run.starts)

    def restored_in(self) -> int:
        with suppress(ValueError, *GONE):
            return int(self.restored_file.read_bytes())
        return 0

    def seal_name(self) -> str:
        """Empty if the seal is broken, until a start draws a new name."""
        manifest = self.manifest()
        if (own := manifest.seal) is None:
            is_intact = manifest.home and counts_as_sealed(self.manifest_file, manifest.home)
            return _recorded_name(manifest) if is_intact else ""
        if seal.matches(self.path, own):
            return "" if self._is_clone(own) else own.name
        # While brokers run in this very folder, no `chmod -R` or purge may shut its ranks out.
        if seal.has_folders_inode(self.path, own) and self._is_in_use():
            return own.name
        return "" if self.manifest().seal == own else self.seal_name()  # A start has renewed it.

    def _is_clone(self, own: Seal) -> bool:
        """A snapshot of a whole file system has even the inodes and birth times of its original."""
        place = Path(os.fsdecode(own.path))
        with suppress(*_NO_RUN):
            if place != self.path and not seal.is_same_folder(place, self.path):
                theirs = _owner_of(place).seal
                return bool(theirs and theirs.name == own.name and seal.matches(place, theirs))
        return False

    def _is_in_use(self) -> bool:
        """Whether a broker has its lock here. No broker may ask: the look would undo its lock."""
        return any(map(is_locked, (self.path / "locks").glob("*.lock")))

    def is_apart(self) -> bool:
        """Whether it is one machine's own folder, of a run whose machines share none."""
        identity = self.manifest().identity
        return bool(identity and not identity.run)

    def has_other_folder_at(self, place: Path) -> bool:
        """Whether this run's original, or a copy or a backup of it, lies there."""
        with suppress(*_NO_RUN):
            own, found = self.manifest(), _owner_of(place)
            ours, theirs = own.identity, found.identity
            if self.is_apart() and place.stat().st_uid == self.path.stat().st_uid:
                other = RunFolder(place)  # Another machine's folder has other brokers' disks.
                if {d.name for d in self._disks()} & {d.name for d in other._disks()}:
                    ours, theirs = self.served(), other.served()
            has_one_name = "" != _recorded_name(own) == _recorded_name(found)
            if has_one_name or (ours and theirs and ours.is_related_to(theirs)):
                return not seal.is_same_folder(place, self.path)
        return False

    def raise_format(self) -> None:
        if (manifest := self.manifest()).format < FORMAT:
            self.write_manifest(replace(manifest, format=FORMAT))

    def write_manifest(self, manifest: RunManifest) -> None:
        """Its last key is a digest. A changed digit would otherwise pass for an edit of the run."""
        write_whole(self.manifest_file, with_digest(msgspec.json.encode(manifest)))

    def identify(self, apart: bool = False) -> tuple[Identity, bool]:
        """The identity to start with, and whether the disks have yet to be given it.

        It changes nothing, and raises `ConfigError` if any disk is another run's.
        """
        before = self.manifest() if self.manifest_file.exists() else None
        fresh = Identity("" if apart else new_id())
        if before is None or before.identity is None or not (last := before.seal or before.home):
            # Apart, a new folder may be given a disk of an earlier release: the coordinator judges.
            for disk in () if apart else self._disks():
                if before is None or stamp.read(disk):
                    stamp.check(disk, stamp.Stamp(fresh))
            return fresh, True
        identity, stamping = before.identity, before.stamping
        for disk in () if apart else self._disks():
            found = stamp.read(disk)
            if not (stamping and (found is None or found.identity.run in identity.copy_of)):
                stamp.check(disk, stamp.Stamp(identity if identity.run else fresh))
        if not self.is_sealed() and self._is_copy(last, apart):
            return Identity(fresh.run, (*identity.copy_of, identity.run)), True
        return identity if identity.run or apart else fresh, stamping

    def original(self) -> Path | None:
        """If this folder was written anew, the run's other folder that lies where it was sealed."""
        manifest = self.manifest()
        if (last := manifest.seal or manifest.home) and not self.is_sealed():
            place = Path(os.fsdecode(last.path))
            return place if self.has_other_folder_at(place) else None
        return None

    def _is_copy(self, last: Seal | Home, apart: bool) -> bool:
        """For a folder that was written anew. One in its old place, or on another file system with
        no original in sight, has been restored or moved. So has a machine's own folder.

        Raises `ConfigError` if a copy has only links to what may be its original's.
        """
        original, path, place = self.original(), self.path, Path(os.fsdecode(last.path))
        is_beside = path.stat().st_dev == last.device
        with suppress(OSError):
            is_beside &= not seal.is_same_folder(place, path)
        if original:
            self._refuse_sharing(RunFolder(original))
        elif is_beside and not apart and (linked := self._linked()):
            raise ConfigError(
                f"{path} is a copy of {place}, but {linked} is only a link, to "
                "what that run may use under another name. Copy the folder with `cp -aL`. If this "
                "is the run itself, give it its old name for one start."
            )
        return bool(original) or (is_beside and not apart)

    def own_stamp(self) -> stamp.Stamp:
        """What an unused disk is given."""
        manifest = self.manifest()
        run = manifest.identity.run if manifest.identity else ""
        return stamp.Stamp(Identity(run), "" if run else self._token_hash())

    def run_id(self) -> str:
        """The run to greet, if the folder knows it. A copy's cards name its original's brokers.

        A folder that an earlier release last started has no brokers that this one could greet.
        """
        manifest = self.manifest()
        if manifest.identity is None or not (manifest.seal or manifest.home):
            return ""
        is_old = manifest.has_old_brokers or not manifest.seal
        if self.data_dir("").exists() and (is_old or not self.has_started()):
            return UNSTARTED
        return manifest.identity.run

    def served(self) -> Identity:
        """Where machines share no folder, the run that has admitted a broker of this one."""
        for file in (self.path / "brokers").glob("*.run"):
            with suppress(ValueError, *GONE):
                run = file.read_text()
                try:
                    found = stamp.read(self.data_dir(file.stem))
                except (ConfigError, OSError):  # A failing disk must not silence its machine.
                    return Identity(run)
                if found and run in found.identity.lineage:
                    return found.identity
        return Identity()

    def _disks(self) -> list[Path]:
        return sorted(self.data_dir("").glob("*/"))

    def _linked(self) -> Path | None:
        """A disk that lies outside the folder, or a store that has another name too."""
        if self.store_file.exists() and self.store_file.stat().st_nlink > 1:
            return self.store_file
        inside = self.path.resolve()
        return next((d for d in self._disks() if not d.resolve().is_relative_to(inside)), None)

    def _restamp(self, disk: Path, copied: bool) -> None:
        own, found = self.own_stamp(), stamp.read(disk)
        if own.identity.run:
            stamp.write(disk, own)
        elif found is None and stamp.has_data(disk):  # Each machine comes to the same identity.
            stamp.write(disk, replace(own, identity=Identity(own.seal)))
        elif copied and found and found.seal == own.seal:
            parents = (*found.identity.copy_of, found.identity.run or UNNAMED + new_id())
            stamp.write(disk, replace(own, identity=Identity("", parents)))

    def _token_hash(self) -> str:
        import hashlib

        return hashlib.sha256(f"disk {self.token()}".encode()).hexdigest()[:32]

    def _refuse_sharing(self, original: "RunFolder") -> None:
        """Links in a copy lead to what is still its original's."""
        for own in (self.token_file, self.store_file, self.data_dir(""), *self._disks()):
            theirs = original.path / own.relative_to(self.path)
            with suppress(FileNotFoundError):
                if own.samefile(theirs):
                    raise ConfigError(
                        f"{self.path} is a copy of {original.path}, but {own} is only a link to "
                        "what that run uses. Copy the folder with `cp -aL`."
                    )

    def manifest(self) -> RunManifest:
        try:
            text = self.manifest_file.read_bytes()
            version = msgspec.json.decode(text, type=_Versioned)
            found = version.format
            if not 1 <= found <= FORMAT:
                raise ConfigError(
                    f"{self.path} is in format {found}, and this Gridlink reads formats up to "
                    f"{FORMAT}. Use the release that wrote it, or a later one."
                )
            manifest = msgspec.json.decode(checked(text), type=RunManifest)
            if version.unnoted is msgspec.UNSET:
                manifest = replace(manifest, unnoted=manifest.run)
            return replace(manifest, has_unchecked_grids=True) if found < 3 else manifest
        except (ValueError, msgspec.DecodeError) as error:
            raise ConfigError(
                f"{self.manifest_file} is damaged ({error}). Restore it from a copy, or start the "
                "run in a new folder."
            ) from None
        except OSError as error:
            if is_outage(error):
                raise
            raise ConfigError(
                f"{self.path} holds no run ({error}). Start one with `gridlink up RUN.toml --dir`."
            ) from None

    def token(self) -> str:
        try:
            if os.geteuid() or self.token_file.stat().st_uid != self.path.stat().st_uid:
                require_own(self.token_file)  # Root may watch or stop any user's run.
            token = self.token_file.read_text().strip()
        except (OSError, UnicodeDecodeError) as error:
            if isinstance(error, OSError) and is_outage(error):
                raise
            raise ConfigError(f"Cannot read the run's token in {self.path}: {error}") from None
        if not token:
            raise ConfigError(f"{self.token_file} is empty, which would let anyone in. Remove it.")
        return token

    def data_dir(self, broker: str) -> Path:
        return self.path / "data" / broker

    def run_id_file(self, broker: str) -> Path:
        """Where machines share no folder, the identity that this broker's disk last had."""
        return self.path / "brokers" / f"{broker}.run"

    def log_file(self, name: str) -> Path:
        return self.path / "logs" / f"{name}.log"

    def post(self, card: BrokerInfo) -> None:
        """Announce a broker that now listens."""
        (self.path / "brokers").mkdir(ONLY_OWNER_WRITES, exist_ok=True)
        self._host_dir(card.host).mkdir(ONLY_OWNER_WRITES, exist_ok=True)
        (self._host_dir(card.host) / card.name).touch()
        write_whole(self.path / "brokers" / f"{card.name}.json", msgspec.json.encode(card))

    def withdraw(self, card: BrokerInfo) -> None:
        """Undo `post`, so that ranks do not take this broker for their machine's."""
        (self.path / "brokers" / f"{card.name}.json").unlink(missing_ok=True)

    def card(self, broker: str) -> BrokerInfo | None:
        """The card of the broker's latest life, which may have ended."""
        try:
            text = (self.path / "brokers" / f"{broker}.json").read_bytes()
            return msgspec.json.decode(text, type=BrokerInfo)
        except (OSError, ValueError, msgspec.DecodeError) as error:
            if isinstance(error, OSError) and is_outage(error):
                raise
            return None

    def brokers(self) -> list[str]:
        return sorted(file.stem for file in (self.path / "brokers").glob("*.json"))

    def cards(self) -> list[BrokerInfo]:
        return [card for name in self.brokers() if (card := self.card(name))]

    def cards_on(self, host: str) -> list[BrokerInfo]:
        """Without opening the others, which each rank would do on a shared file system."""
        names = sorted(file.name for file in self._host_dir(host).glob("*"))
        return [card for name in names if (card := self.card(name)) and card.host == host]

    def _host_dir(self, host: str) -> Path:
        """It has an empty file for each broker that has run on the host."""
        return self.path / "brokers" / f"{host}.host"

    def seeds(self, manifest: RunManifest) -> list[str]:
        """Where the brokers that may be the coordinator listen."""
        return manifest.seeds or [c.address for n in manifest.local[:3] if (c := self.card(n))]
