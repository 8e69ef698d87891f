"""`gridlink recover`: the operator's word that the other seeds' disks will not come back."""

import time

from gridlink.client import admin
from gridlink.cluster.store.embedded_etcd.process import FOUNDING, REFUSAL, ask_to_found
from gridlink.errors import ConfigError, Timeout
from gridlink.launch import locks
from gridlink.wire.folder import RunFolder

_PATIENCE = 120.0


def recover(folder: RunFolder) -> None:
    """Returns when a coordinator answers."""
    members = [folder.data_dir(name) / "etcd" for name in locks.running(folder)]
    members = [member for member in members if (member / "disk" / "member").exists()]
    if len(members) != 1:
        raise ConfigError(
            f"{folder.path} has {len(members)} running seeds with the coordinator's records. Start "
            "all three seeds, and give --dir the folder of the one that has kept its disk."
        )
    ask_to_found(member := members[0])
    give_up = time.monotonic() + _PATIENCE
    while (member / FOUNDING).exists():
        if time.monotonic() > give_up:
            raise Timeout("The seeds have not all rejoined yet, and go on trying. See their logs.")
        time.sleep(0.1)
    if (member / REFUSAL).exists():
        raise ConfigError(f"Nothing was changed: {(member / REFUSAL).read_text()}.")
    admin.progress(folder, _PATIENCE)
