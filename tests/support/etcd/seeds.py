"""Three seeds, each a process with a real etcd member, that a test can kill, freeze and move."""

import contextlib
import json
import logging
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path

import psutil
import pytest

from gridlink.cluster.store.embedded_etcd.credentials import seed_login, write_credentials
from gridlink.cluster.store.embedded_etcd.member import EtcdMember, find_etcd, proxy_addresses
from gridlink.cluster.store.embedded_etcd.process import peer_url
from gridlink.cluster.store.etcd_http import Gateway, Login
from gridlink.cluster.store.etcd_store import EtcdStore
from gridlink.cluster.store.interface import StoreUnavailable
from gridlink.errors import ConfigError

TOKEN = "a token for tests"


def etcd_or_skip():
    try:
        return find_etcd()
    except ConfigError:
        pytest.skip("etcd is not installed")


def free_address():
    """A loopback host of its own, with a port and the next."""
    from tests.support.ports import free_port  # A seed runs this file without `tests` on its path.

    host = ".".join(str(random.SystemRandom().randint(1, 254)) for _ in range(3))
    return f"127.{host}:{free_port()}"


def eventually(call, patience=90):
    """The first true result of a call."""
    deadline = time.monotonic() + patience
    while True:
        try:
            if outcome := call():
                return outcome
        except StoreUnavailable as error:
            outcome = error
        assert time.monotonic() < deadline, outcome
        time.sleep(0.05)


@contextlib.contextmanager
def lone_etcd(folder, login=None):
    """A user's own etcd, with its default settings. Given a login, it demands that certificate."""
    host, port = free_address().split(":")
    client = f"{'https' if login else 'http'}://{host}:{port}"
    peer = f"http://{host}:{int(port) + 1}"
    flags = [
        f"--data-dir={folder / 'disk'}",
        f"--listen-client-urls={client}",
        f"--advertise-client-urls={client}",
        f"--listen-peer-urls={peer}",
        f"--initial-advertise-peer-urls={peer}",
        f"--initial-cluster=default={peer}",
    ]
    if login:
        certificate = folder / "certificate.pem"
        certificate.write_text(Path(login.cert_file).read_text().split("-----BEGIN PRIVATE")[0])
        flags += [
            "--client-cert-auth",
            f"--cert-file={certificate}",
            f"--trusted-ca-file={certificate}",
            f"--key-file={login.cert_file}",
        ]
    gateway = Gateway([client], login or Login())
    with subprocess.Popen([etcd_or_skip(), *flags], stderr=subprocess.DEVNULL) as etcd:
        try:
            eventually(lambda: gateway.call("kv/range", {"key": b"any"}))
            yield client
        finally:
            etcd.kill()


class Seeds:
    def __init__(self, folder):
        self.folder = folder
        self.processes = {}
        write_credentials(folder, TOKEN)
        self.move()

    def move(self):
        """Give all three new addresses, as the next job of a chain does."""
        self.addresses = [free_address() for _ in range(3)]
        self.urls = [
            f"https://{host}:{port}" for host, port in proxy_addresses(self.addresses).values()
        ]
        self.login = seed_login(self.folder)
        self.store = EtcdStore(self.urls, "gridlink", self.login)
        self.gateway = Gateway(self.urls, self.login)

    def disk(self, index):
        return self.folder / f"seed{index}"

    def log(self, index):
        """What the seed's latest life has logged."""
        return (self.folder / f"seed{index}.log").read_text()

    def start(self, *indices):
        for index in indices:
            command = [sys.executable, __file__, str(index), self.disk(index), *self.addresses]
            with open(self.folder / f"seed{index}.log", "w") as log:
                self.processes[index] = subprocess.Popen(command, stdin=subprocess.PIPE, stderr=log)

    def serving(self, *indices):
        for index in indices:
            eventually(lambda index=index: self.log(index).endswith("serving\n"))

    def family(self, index):
        """The broker, its supervisor and its etcd."""
        broker = psutil.Process(self.processes[index].pid)
        return [broker, *broker.children(recursive=True)]

    def kill(self, *indices):
        """SIGKILL the brokers alone, and see that their members die with them."""
        doomed = [process for index in indices for process in self.family(index)]
        for index in indices:
            self.processes[index].kill()
        for index in indices:
            self.processes.pop(index).communicate()
        eventually(lambda: not any(map(alive, doomed)))

    def empty(self, index):
        shutil.rmtree(self.disk(index))

    def copy_disk(self, index, name):
        family = self.family(index) if index in self.processes else []
        for process in family:
            process.suspend()
        subprocess.run(["cp", "-a", self.disk(index), self.folder / name], check=True)
        for process in family:
            process.resume()

    def restore_disk(self, index, name):
        self.empty(index)
        (self.folder / name).rename(self.disk(index))

    def marked_revision(self, index):
        return json.loads((self.disk(index) / "etcd/disk/mark.json").read_text())["revision"]

    def members(self):
        """Each voting member's ID, by its seed's index."""
        listed = eventually(lambda: self.gateway.call("cluster/member/list", {}))["members"]
        indices = {peer_url(index): index for index in range(3)}
        return {indices[m["peerURLs"][0]]: m["ID"] for m in listed if not m.get("isLearner")}

    def leader(self):
        status = eventually(lambda: self.gateway.call("maintenance/status", {}).get("leader"))
        return next(index for index, member in self.members().items() if member == status)

    def write(self, key, value):
        eventually(lambda: self.store.swap("never set", None, {key: value}))

    def read(self, index):
        """Every key, as one member gives them."""
        with contextlib.closing(EtcdStore([self.urls[index]], "gridlink", self.login)) as store:
            return eventually(lambda: [store.read_all()])[0]


def alive(process):
    try:
        return process.status() != psutil.STATUS_ZOMBIE or process.num_threads() > 1
    except psutil.NoSuchProcess:
        return False


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(relativeCreated)6d %(message)s")
    index, addresses = int(sys.argv[1]), sys.argv[3:]
    host = addresses[index].partition(":")[0]
    with contextlib.closing(EtcdMember(addresses, index, Path(sys.argv[2]), TOKEN, listen=host)):
        sys.stdin.read()
