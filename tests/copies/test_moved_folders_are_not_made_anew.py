"""A live run's folder may be moved just after any look at it."""

import os
from contextlib import suppress
from functools import partial
from types import SimpleNamespace

import pytest

from gridlink import RunHandle
from gridlink.apps.archive.ranks import Ranks
from gridlink.broker.storage.own_disk import OwnDisk
from gridlink.client.presence import claimant_of, fence_for
from gridlink.cluster.store.embedded_etcd.member import EtcdMember
from gridlink.launch.broker_config import BrokerConfig
from gridlink.util.logs import open_log
from gridlink.util.outside import notes
from gridlink.util.starts import Past
from gridlink.wire import stamp
from gridlink.wire.folder import RunFolder, RunManifest
from gridlink.wire.identity import Identity
from tests.support.archive.ocean import OCEAN


@pytest.fixture
def folder(start_run):
    run = start_run(OCEAN, up=False)
    run.folder.create(RunManifest(run=run.spec))
    return run.folder


def move(folder):
    folder.given_path.rename(folder.given_path.with_name("moved"))


def move_before(monkeypatch, module, name, folder):
    """At the next call of that function."""
    function = getattr(module, name)

    def moving(*arguments):
        monkeypatch.setattr(module, name, function)
        move(folder)
        return function(*arguments)

    monkeypatch.setattr(module, name, moving)


def disk_of(folder, identity):
    folder.hold()
    folder.data_dir("b0").mkdir(parents=True)
    stamp.write(folder.data_dir("b0"), stamp.Stamp(identity))
    return OwnDisk(folder, "b0", lambda: "this run")


def test_a_broker_that_looks_at_its_stamp_just_then_changes_nothing(folder, monkeypatch):
    disk = disk_of(folder, Identity("this run"))
    folder.run_id_file("b0").parent.mkdir()
    folder.run_id_file("b0").write_text("this run")
    move_before(monkeypatch, stamp, "read", folder)
    disk.stamp()
    assert not folder.given_path.exists() and folder.run_id_file("b0").exists()


def test_a_broker_that_writes_its_stamp_just_then_does_so_again(folder, monkeypatch):
    disk = disk_of(folder, Identity())
    move_before(monkeypatch, stamp, "write", folder)
    with pytest.raises(FileNotFoundError):
        disk.stamp()
    disk.stamp()
    assert not folder.given_path.exists()
    assert stamp.read(folder.data_dir("b0")).identity.run == "this run"


def test_an_archive_is_not_noted_in_the_old_place(folder, monkeypatch):
    monkeypatch.setattr(os, "access", lambda *_: move(folder) or True)
    notes.note_folder(folder.path, folder.path / "archive")
    assert not folder.given_path.exists()


def broker(folder):
    """It was given the old name, and has only now come to run."""
    return partial(BrokerConfig(name="b0", machine="m0").serve, RunFolder(folder.path))


def etcd(folder):
    """As before each new start of an etcd that has ended."""
    member = SimpleNamespace(_folder=folder.data_dir("b0") / "etcd", _token=folder.token())
    member._orders = SimpleNamespace(index=0)
    return partial(EtcdMember._prepare_folder, member)


def log(folder):
    return partial(open_log, folder.log_file("ocean.0"))


def fence(folder):
    link = SimpleNamespace(run_id="run", folder=folder, component="archiver", rank=0, rewinds=())
    link.spec, link._session = SimpleNamespace(ranks=1), SimpleNamespace(generation=1, life=1)
    claimant = claimant_of(folder, lambda: Past("seal"))
    return fence_for(link, claimant, folder.path / "archive", ".gridlink/passes")[1].open


def sign(folder):
    consumer = SimpleNamespace(name="archiver", own_rank=0, handle=RunHandle(folder))
    return partial(Ranks, consumer, folder.path / "archive/.gridlink/positions")


@pytest.mark.parametrize("prepare", [broker, etcd, log, fence, sign])
def test_nor_does_any_other_writer_make_the_old_place(folder, prepare):
    write = prepare(folder)
    move(folder)
    with suppress(FileNotFoundError):
        write()
    assert not folder.given_path.exists()
