"""One machine of a run that has a broker on each, and no shared file system."""

import re
from codecs import BOM_UTF8
from collections.abc import Sequence
from pathlib import Path

from msgspec.structs import replace

from gridlink.config.spec import RunSpec
from gridlink.errors import ConfigError
from gridlink.folder import locks
from gridlink.folder.next_start import check_start
from gridlink.folder.ownership import refuse_entangled_copy, require_own
from gridlink.launch.broker_config import (
    BrokerConfig,
    is_loopback,
    local_config,
    locate,
    split_address,
)
from gridlink.launch.local import local_manifest
from gridlink.launch.resume import begin_job, refuse_memory_only, refuse_unchecked, resumed
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder, RunManifest
from gridlink.wire.identity import new_id

SHORTEST_TOKEN = 16
LONGEST_TOKEN = 256


def settle(
    run: RunSpec,
    folder: RunFolder,
    config: BrokerConfig,
    seeds: Sequence[str],
    token_file: Path | None,
    own_machine: bool = False,
) -> BrokerConfig:
    """Make the folder ready for this broker, and work out its place in the run.

    Without seeds it is one of the local brokers of `up`. `own_machine` says that the user named
    its machine, which may then be a simulated one.
    """
    if not re.fullmatch(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,63}", config.name):
        raise ConfigError('A broker\'s --name is 1 to 64 letters, digits, "_", "-" and ".".')
    if config.etcd and not seeds:
        raise ConfigError("--etcd needs --seeds: the brokers that may be the coordinator.")
    if len(set(seeds)) < len(seeds):
        raise ConfigError("--seeds names one address twice.")
    token = _read_token(token_file) if token_file else None
    with locks.turn(folder):
        if not folder.token_file.exists():
            if seeds and not token:
                raise ConfigError(
                    "Give every machine the same --token-file. To make one:\n"
                    "    (umask 077; openssl rand -hex 32 > token)"
                )
        elif token and token != folder.token():
            raise ConfigError(
                f"{folder.path} belongs to a run with another token than {token_file}."
            )
        if seeds:
            if folder.store_file.exists():
                raise ConfigError(f"{folder.path} holds a run that was started without --seeds.")
            refuse_entangled_copy(folder, bool(config.etcd))
            config = replace(locate(config, seeds), command=new_id())
            if not own_machine and all(is_loopback(split_address(seed)[0]) for seed in seeds):
                refuse_memory_only(run)
            manifest = RunManifest(run=resumed(run, folder, not config.seed), seeds=list(seeds))
        else:
            require_own(folder)
            check_start(folder)
            refuse_unchecked(run, folder)
            manifest = local_manifest(run, folder, None, False)
            usual = local_config(config.name, manifest)
            machine = config.machine if own_machine else usual.machine
            config = replace(config, machine=machine, seed=usual.seed, shared_host=True)
        begin_job(folder, manifest, token, apart=bool(seeds))
    return config


def refuse_new_host_name(folder: RunFolder, name: str) -> None:
    """For a broker that is named after its host. To adopt a disk might take another host's."""
    if folder.data_dir(name).exists() or folder.card(name):
        return
    for disk in sorted(folder.data_dir("").glob("*/")):
        if stamp.has_data(disk) and locks.holder(folder, disk.name) is None:
            raise ConfigError(
                f"This host is called {name}, but {disk} holds what broker {disk.name} has saved, "
                f"and no broker is using it. To go on with it, add --name {disk.name}. To add a "
                f"broker with an empty disk, add --name {name}."
            )


def _read_token(path: Path) -> str:
    try:
        with open(path, "rb") as file:
            token = file.read(LONGEST_TOKEN + 6).removeprefix(BOM_UTF8).strip()
        open_to_others = path.stat().st_mode & 0o077
    except OSError as error:
        raise ConfigError(f"Cannot read the token file {path}: {error.strerror}.") from None
    if not re.fullmatch(rb"[!-~]{%d,%d}" % (SHORTEST_TOKEN, LONGEST_TOKEN), token):
        raise ConfigError(
            f"{path} must hold one word of {SHORTEST_TOKEN} to {LONGEST_TOKEN} ASCII characters, "
            "such as `openssl rand -hex 32` prints."
        )
    if open_to_others:
        raise ConfigError(f"Other users can read the token. Run: chmod 600 {path}")
    return token.decode()
