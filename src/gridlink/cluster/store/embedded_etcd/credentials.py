"""The certificate by which a run's seeds know each other."""

from pathlib import Path

from gridlink.cluster.store.etcd_http import Login
from gridlink.util.durable import write_whole
from gridlink.wire import certificate

NAME = "seed.gridlink.invalid"


def write_credentials(folder: Path, token: str) -> None:
    write_whole(folder / "seed.pem", certificate.derive(token, "etcd", NAME))


def seed_login(folder: Path) -> Login:
    file = str(folder / "seed.pem")
    return Login(ca_file=file, cert_file=file, server_name=NAME)
