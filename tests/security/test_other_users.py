"""Nothing of another user's is trusted, and nothing of ours is open to them."""

import os
import shutil
import socket
import stat
import subprocess
import sys
import tempfile
from contextlib import closing
from pathlib import Path

import pytest

import gridlink
from gridlink.client.net import poller
from gridlink.wire.folder import local_address
from tests.harness import PATIENCE, cli, wait_until
from tests.support.stories import exchange, pair, put

STRANGER = 64123
as_root = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as two users")


def mode(path):
    return stat.S_IMODE(path.stat().st_mode)


@as_root
@pytest.mark.parametrize("theirs", [".", "token", "launch.lock", "logs/ocean.bin", "data/b0"])
def test_a_folder_with_anything_of_another_user_s_is_refused_every_time(story, theirs):
    run = story(pair(), up=False)
    for name in ".", "logs", "logs/ocean.bin", "data", "data/b0":
        (run.dir / name).mkdir(exist_ok=True)
        (run.dir / name).chmod(0o777)
    for name in "token", "launch.lock":
        (run.dir / name).touch(0o600)
        (run.dir / name).write_text("x")
    os.chown(run.dir / theirs, STRANGER, STRANGER)
    before = set(run.dir.rglob("*"))
    try:
        for _ in range(2):
            with pytest.raises(gridlink.ConfigError, match="belongs to another user"):
                run.up()
        assert set(run.dir.rglob("*")) == before
    finally:
        os.chown(run.dir / theirs, 0, 0)


@as_root
def test_a_rank_does_not_join_by_another_user_s_token(story):
    run = story(pair())
    os.chown(run.folder.token_file, STRANGER, STRANGER)
    try:
        with pytest.raises(gridlink.ConfigError, match="belongs to another user"):
            run.link("ocean")
    finally:
        os.chown(run.folder.token_file, 0, 0)


@as_root
def test_the_owner_s_links_in_the_folder_bar_no_job(story, tmp_path):
    run = story(pair())
    (observations := tmp_path / "observations.nc").touch()
    os.chown(observations, STRANGER, STRANGER)
    (run.dir / "observations.nc").symlink_to(observations)
    (run.dir / "loop").symlink_to("loop")
    run.down()
    exchange(run.up().link("ocean"), run.link("air"), 0)


@as_root
def test_a_job_is_saved_and_stopped_whoever_has_come_to_own_its_folder(story):
    run = story(pair())
    put(run.link("ocean"), 0)
    for path in run.dir, run.folder.token_file:
        os.chown(path, STRANGER, STRANGER)
    try:
        assert [cli(word, "--dir", run.dir).returncode for word in ("status", "down")] == [0, 0]
    finally:
        for path in run.dir, run.folder.token_file:
            os.chown(path, 0, 0)
    assert run.up().link("ocean").next_time("out") == 10


def test_no_job_begins_with_a_token_that_others_can_read(story):
    run = story(pair())
    run.down()
    run.folder.token_file.chmod(0o644)
    with tempfile.TemporaryDirectory(dir="/tmp") as public:
        os.chmod(public, 0o755)
        (copy := shutil.copytree(run.dir, Path(public, "run"))).chmod(0o755)
        try:
            assert "chmod 600" in cli("up", run.file, "--dir", copy).stderr
        finally:
            cli("down", "--dir", copy)
    run.dir.chmod(0o700), run.folder.store_file.chmod(0o660)
    exchange(run.up().link("ocean"), run.link("air"), 0)
    assert mode(run.folder.token_file) == mode(run.folder.store_file) == 0o600


def test_a_folder_that_all_users_share_is_refused_and_keeps_its_mode(story, tmp_path):
    run = story(pair(), up=False)
    (scratch := tmp_path / "scratch").mkdir()
    scratch.chmod(0o1777)
    try:
        assert "is shared with other users" in cli("up", run.file, "--dir", scratch).stderr
    finally:
        cli("down", "--dir", scratch)
    assert mode(scratch) == 0o1777 and not any(scratch.iterdir())


def test_under_any_umask_and_behind_a_link_the_run_is_closed_to_others(story, tmp_path):
    run, umask = story(pair(), up=False), os.umask(0)
    try:
        (run.dir / "data").mkdir(parents=True)
        (disk := tmp_path / "local").mkdir()
        (run.dir / "data" / "b0").symlink_to(disk)
        put(run.up().link("ocean", broker="b0"), 0)
        run.down()
    finally:
        os.umask(umask)
    assert list(disk.glob("*.shard"))
    assert [path for path in (disk, *disk.iterdir()) if mode(path) & 0o077] == []
    folders = [path for path in (run.dir, *run.dir.rglob("*")) if path.is_dir()]
    assert [path for path in folders if mode(path) & 0o022] == []


@pytest.mark.parametrize("kind", ["a pipe", "a link to an endless file", "a huge file", "brackets"])
def test_a_copy_starts_whatever_is_called_a_manifest_in_its_old_place(story, tmp_path, kind):
    run = story(pair())
    run.down()
    moved = shutil.copytree(run.dir, run.dir.with_name("moved"))
    (file := run.folder.manifest_file).unlink()
    if kind == "a pipe":
        os.mkfifo(file)
    elif kind == "brackets":
        file.write_text('{"run":' + "[" * 100_000)
    elif kind == "a huge file":
        file.touch(), os.truncate(file, 1 << 40)
    else:
        os.mkfifo(tmp_path / "endless"), file.symlink_to(tmp_path / "endless")
    search = f"from gridlink.wire.folder import RunFolder; RunFolder({str(moved)!r}).identify()"
    try:
        subprocess.run([sys.executable, "-c", search], check=True, timeout=PATIENCE)
    finally:
        file.unlink()


LINGERING = f"""
import os, socket, struct, sys
from contextlib import suppress
"".encode("idna")
os.setuid({STRANGER})
own = socket.create_server(("127.0.0.1", 0))
slow = socket.create_connection(own.getsockname())
with suppress(BlockingIOError):
    while True:
        slow.send(bytes(1 << 16), socket.MSG_DONTWAIT)
slow.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 3600))
caller = socket.socket(socket.AF_UNIX)
caller.connect("\\0" + sys.argv[1][1:])
socket.send_fds(caller, [b"\\xff" * 28], [slow.fileno()])
slow.close()
print(flush=True)
input()
"""


@as_root
def test_a_descriptor_whose_close_blocks_holds_up_no_broker(story):
    run = story(pair(), brokers=2)
    ocean, air = run.link("ocean"), run.link("air")
    broker, address = run.broker_processes()["b0"], local_address(run.folder.card("b0").life)
    words, pipe = [sys.executable, "-c", LINGERING, address], subprocess.PIPE
    broker.suspend()  # So that the broker is left with the last copy of the descriptor.
    with subprocess.Popen(words, stdin=pipe, stdout=pipe) as stranger:
        try:
            sent = stranger.stdout.readline()
            broker.resume()
            assert sent
            exchange(ocean, air, 0, 10, 20)
        finally:
            stranger.kill()


def test_a_launcher_s_temporary_folder_is_new_private_and_removed(story, tmp_path):
    (launcher := tmp_path / "mpirun").write_text(
        f'#!/bin/sh\nstat -c "%a %n" "$OMPI_MCA_orte_tmpdir_base" >> {tmp_path}/folders\n'
    )
    launcher.chmod(0o700)
    run = story(f'[components.ocean]\nranks = 1\ncommand = "{launcher} -n 1 true"\n', up=False)
    for _ in range(2):
        assert cli("run", run.file, "--dir", run.dir).returncode == 0
    modes, paths = zip(
        *map(str.split, (tmp_path / "folders").read_text().splitlines()), strict=True
    )
    assert modes == ("700", "700") and len(set(paths)) == 2
    assert not any(map(os.path.exists, paths))


def test_a_rank_hangs_up_on_a_caller_that_does_not_greet_it(story, monkeypatch):
    run = story(pair(), brokers=2)
    with closing(poller.Poller(run.folder, run.spec)) as rank:
        host, port = rank.listen("127.0.0.1", "ocean/0/1", lambda *_: None).split(":")
        with socket.create_connection((host, int(port)), PATIENCE) as silent:
            wait_until(lambda: rank.wait(0))
            later = rank.now() + 31
            monkeypatch.setattr(rank, "now", lambda: later)
            rank.wait(0)
            assert silent.recv(1) == b""


TRANSLATING = """
ip link set lo up
nft 'add table ip t; add chain ip t out { type nat hook postrouting priority 100; }'
nft add rule ip t out meta l4proto tcp snat to 127.0.0.9
exec "$@"
"""


@as_root
@pytest.mark.skipif(not shutil.which("nft"), reason="it needs nft")
def test_a_run_works_where_the_network_translates_every_caller_s_address(tmp_path):
    demo = [sys.executable, "-m", "gridlink", "demo", "--steps=4", "--fraction=0.01"]
    words = ["unshare", "--net", "sh", "-ec", TRANSLATING, "sh", *demo]
    done = subprocess.run(words, cwd=tmp_path, capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
