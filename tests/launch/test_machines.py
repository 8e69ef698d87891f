"""`gridlink broker`, with a folder and a loopback address for each machine, and real etcd."""

import socket
from contextlib import ExitStack, suppress

import pytest

from gridlink.cluster.etcd_member import find_etcd
from gridlink.errors import ConfigError
from gridlink.launch.station import Station, locate, split_address
from tests.harness import cli, gridlink_command, results, wait_until
from tests.launch.runs import EVERY_STEP, coupled, reads

HOSTS = [f"127.0.0.{n}" for n in range(1, 5)]


def free_seeds():
    """Each seed needs its port and the next."""
    while True:
        with suppress(OSError), ExitStack() as held:
            port = held.enter_context(socket.create_server((HOSTS[3], 0))).getsockname()[1]
            for host in HOSTS[:3]:
                for number in (port, port + 1):
                    held.enter_context(socket.create_server((host, number)))
            return ",".join(f"{host}:{port}" for host in HOSTS[:3])


def is_listening(url):
    with socket.socket() as probe:
        return probe.connect_ex(split_address(url.removeprefix("http://"))) == 0


@pytest.fixture
def token(tmp_path):
    path = tmp_path / "token"
    path.touch(0o600)
    path.write_text("0123456789abcdef" * 2 + "\n")
    return path


def start_machines(run, token, *options):
    seeds = free_seeds()
    return [
        run.start(
            gridlink_command(
                *("broker", run.file, "--dir", run.path / f"disk{index}", "--name", f"m{index}"),
                *("--seeds", seeds, "--token-file", token, "--listen", host),
                *("--machine", f"m{index}", "--share", f"{index}/{len(HOSTS)}", *options),
            )
        )
        for index, host in enumerate(HOSTS)
    ]


def test_one_command_on_each_machine_runs_the_whole_run_and_ends(start_run, token):
    run = start_run(coupled(), up=False)
    outputs = results(start_machines(run, token))
    for output, rank in zip(
        outputs, ["ocean 0", "ocean 1", "atmosphere 0", "atmosphere 1"], strict=True
    ):
        assert f"{rank} begins" in output
    assert reads(run, "ocean", 1) == reads(run, "atmosphere", 1) == EVERY_STEP


def test_the_users_own_etcd_replaces_the_seeds_members(start_run, token):
    run = start_run(coupled(), up=False)
    clients, peers, _ = (f"http://{address}" for address in free_seeds().split(","))
    etcd = [find_etcd(), "--listen-client-urls", clients, "--advertise-client-urls", clients]
    run.start([*etcd, "--listen-peer-urls", peers])
    wait_until(lambda: is_listening(clients) and is_listening(peers))
    results(start_machines(run, token, "--etcd", clients))
    assert reads(run, "atmosphere", 1) == EVERY_STEP
    assert not list(run.path.glob("disk*/data/*/etcd"))


def test_a_crash_on_one_machine_ends_the_run_on_all(start_run, token):
    run = start_run(coupled(), up=False)
    (run.path / "crash-atmosphere-1-3").touch()
    machines = start_machines(run, token)
    assert [machine.wait() for machine in machines] == [1, 1, 1, 1]
    assert "RunFailed: atmosphere rank 1 exited" in machines[3].output


def test_a_token_must_be_given_and_private(start_run, token):
    run = start_run(coupled(), up=False)
    broker = ["broker", run.file, "--dir", run.dir, "--seeds", free_seeds()]
    assert "the same --token-file" in cli(*broker).stderr
    token.chmod(0o644)
    assert "chmod 600" in cli(*broker, "--token-file", token).stderr


def test_a_broker_knows_itself_among_the_seeds_by_address_and_port():
    seeds = ["localhost:7700", "127.0.0.1:7702", "127.0.0.2:7700"]

    def place(**options):
        found = locate(Station(name="b", machine="m", **options), seeds)
        return found.seed, found.port

    assert place(port=7700) == (0, 7700)
    assert place(port=7702) == (1, 7702)
    assert place(listen="127.0.0.2") == (2, 7700)
    assert place(port=7800) == (None, 7800)
    assert place(listen="127.0.0.3") == (None, 0)
    with pytest.raises(ConfigError, match="Several seeds"):
        place()


def test_a_seed_without_a_port_is_refused():
    with pytest.raises(ConfigError, match="not host:port"):
        locate(Station(name="b", machine="m"), ["localhost"])
