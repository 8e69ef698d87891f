"""Spoilt files. Each must give a result, or the error that its reader promises."""

import logging
import re
import shutil
import sqlite3
from functools import partial
from types import SimpleNamespace

import numpy as np

from gridlink.apps.archive.months import Month
from gridlink.broker.disk import FolderDisk
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import freeze
from gridlink.broker.storage.changes import replay
from gridlink.broker.storage.shard_file import read_log
from gridlink.broker.storage.shard_store import ShardStore, Unreadable
from gridlink.client.frame import Budget, Frame
from gridlink.client.joining.carryover import inherit
from gridlink.client.offline.recording import write_label
from gridlink.client.offline.recording_file import Sent, Track
from gridlink.client.offline.replay import ReplayLink
from gridlink.cluster.store import sqlite_worker
from gridlink.config.coupling import couplings
from gridlink.config.description import describe
from gridlink.config.runfile import load, parse
from gridlink.dates import DAY
from gridlink.edits.handover import carry_over
from gridlink.errors import ConfigError, DataLost, GridlinkError
from gridlink.plan.registration import register
from gridlink.wire.folder import RunFolder, RunManifest
from tests.fuzz.mutations import spoil_bytes
from tests.support import stored
from tests.support.plan.exchange import bits
from tests.support.stories import GRID, INDEX, NORTH, SOUTH, pair, values
from tests.support.upgrade.run_folder import TEXT, store

RUN_FILE = """\
[run]
name = "halvard"
start = "2030-01-01"
calendar = "noleap"
[timeouts]
lost = "60s"
[storage]
memory = "2GiB"
durability = "auto"
[components.ocean]
ranks = 4
command = "python ocean.py" # naïve
checkpoint_every = "1d"
[components.ocean.outputs.surface]
every = "30min"
fields.sst = { units = "K", levels = 2 }
fields.u = { units = "m s-1", dtype = "float32" }
fields.v = { units = "m/s", dtype = "float32" }
[components.ocean.inputs.wind]
from = "air.wind"
lag = "1h"
[components.air]
ranks = 2
outputs.wind = { every = 3600, fields = ["u"] }
[components.air.inputs.sea]
from = "ocean.surface"
fields = ["sst", "u", "v"]
vectors = [["u", "v"]]
every = "1h"
lag = "PT30M"
reduce = "mean"
max_behind = 4
"""
_TOML_VALUES = (
    *("0", "-1", "1.5", "nan", "inf", "1e308", "true", "9" * 30, "9" * 5000, "0x7fffffffffffffff"),
    *("[]", "{}", "[[]]", "[1]", '[["u"]]', '["u", "u"]', "[{}]", "{ a = 1 }", "[" * 2000),
    *("2030-02-30", "0001-01-01", "12:00:00", "2030-01-01T00:00:00+05:00", '"0000-00-00"'),
    *('""', '" "', '"."', '"\\u0000"', '"٣h"', '"²"', '"1e400s"', '"nan"', '"-1h"', '"P"', '"~x"'),
    *(f'"{"9" * 4000}d"', '"99999999999999999d"', '"1000003s"', '"air.wind"', '"ocean.surface"'),
    *('"5h"', '"30d"', '"m/(s)2"', '"1e999 K"', '"((m))"', '"kg/m^-99"', '"min"', '"bilinear"'),
    *(f'1{sign * 80_000}"' for sign in (" !", " //", "=  ", ", {")),
)
_TOML_KEYS = ("grid", "grids", "weights", "initial", "fields", "every", "budget", "fields.sst")


def run_files(folder):
    path = folder / "run.toml"

    def case(dice):
        lines = RUN_FILE.splitlines()
        at, value = dice.randrange(len(lines)), dice.choice(_TOML_VALUES)
        if spans := [found.span() for found in re.finditer(r'"[^"]*"|\b\d+\b', lines[at])]:
            start, end = dice.choice(spans)
            inner = lines[at][:start] + value + lines[at][end:]
            lines[at] = dice.choice((inner, inner, f"{lines[at].split(' = ')[0]} = {value}", ""))
        elif dice.random() < 0.7:
            lines[at] += f"\n{dice.choice(_TOML_KEYS)} = {value}"
        else:
            lines[at] = dice.choice((f"[{lines[at]}]", "", dice.choice(lines)))
        content = "\n".join(lines).encode()
        path.write_bytes(spoil_bytes(dice, content) if dice.random() < 0.2 else content)
        try:
            describe(load(path))
        except ConfigError as error:
            assert str(path) in str(error), error
            return "refused"
        return "accepted"

    return case


def spoil_one(dice, sound, folder, favourites=()):
    """A copy of the folder in which one file is damaged, gone, or has another's bytes."""
    shutil.rmtree(folder, ignore_errors=True)
    shutil.copytree(sound, folder)
    files = sorted(path for path in folder.rglob("*") if path.is_file())
    victim = dice.choice(files + [folder / name for name in favourites] * (len(files) // 3))
    chance = dice.random()
    if chance < 0.05:
        victim.unlink()
    elif chance < 0.15:
        victim.write_bytes(dice.choice(files).read_bytes())
    else:
        victim.write_bytes(spoil_bytes(dice, victim.read_bytes()))
    return folder


def _stored_run(folder):
    store(folder / "stored.tar.gz")
    shutil.unpack_archive(folder / "stored.tar.gz", folder / "stored")
    return folder / "stored"


def _shards(folder):
    """Each shard's state, and the bytes of each of its blobs that can be read."""
    disk, found = FolderDisk(folder), {}
    for shard, files in disk.files().items():
        storage = ShardStore(SimpleNamespace(now=float), disk, MemoryBudget(0), shard, files)
        if state := storage.load():
            found[shard], blobs = freeze(state)
            for blob in blobs:
                try:
                    found[blob.digest] = storage.reader(blob)().tobytes()
                except Unreadable:
                    found[blob.digest] = None
    return found


def shard_files(folder):
    """Of every format. A log that has lost its end may give an earlier state, but no other."""
    for archive in stored.HERE.glob("format_*.tar.gz"):
        stored.unpack(archive, folder / archive.name)
    _stored_run(folder)
    disks = sorted({path.parent for path in folder.rglob("*.shard")})
    sound = {disk: _shards(disk) for disk in disks}
    assert all(found and None not in found.values() for found in sound.values())
    earlier = {disk: set(_earlier_states(disk)) for disk in disks}
    logging.disable()

    def case(dice):
        disk = dice.choice(disks)
        found = _shards(spoil_one(dice, disk, folder / "spoilt"))
        for name, content in found.items():
            if isinstance(name, bytes):
                assert content in (None, sound[disk].get(name, content)), "another step"
            else:
                assert content in earlier[disk], "a state that the disk never had"
        return "accepted" if found == sound[disk] else "refused"

    return case


def _earlier_states(folder):
    disk = FolderDisk(folder)
    for shard, files in disk.files().items():
        for number, size in files.items():
            log = read_log(disk, shard, {number: size})
            for count in range(len(log)):
                yield freeze(replay(log[: count + 1], partial(Blob, MemoryBudget(0))))[0]


def store_files(folder):
    keys = {f"placement/b{k}": bytes([k]) * 90 * k for k in range(20)}
    db = sqlite_worker.connect(str(folder / "sound"))
    assert sqlite_worker.swap(db, "leader", None, keys)
    db.close()

    def case(dice):
        for old in folder.glob("spoilt*"):
            old.unlink()
        content = spoil_bytes(dice, (folder / "sound").read_bytes())
        (folder / "spoilt").write_bytes(content)
        try:
            db = sqlite_worker.connect(str(folder / "spoilt"))
            try:
                found = sqlite_worker.read_all(db)
                assert found == (keys if len(content) > 1 else {}), "other keys than were written"
                assert found == {key: sqlite_worker.get(db, key) for key in found}
            finally:
                db.close()
        except (sqlite3.Error, UnicodeDecodeError):
            return "refused"
        return "accepted"

    return case


def recordings(folder):
    """Only an integral sent may be lost without an error, and is then NaN."""
    run = parse(pair(lag=10, budget=True) + "fields.x = {}\n")
    coupling, air = couplings(run.components)["air.ocean"], run.components["air"]
    registration, times = register(air, {"": GRID}, {}, {}), (10, 20)
    (source := RunFolder(folder / "run")).create(RunManifest(run=run))
    write_label(folder / "sound", source, run, "air")
    track = Track.create(folder / "sound", coupling, registration.grids[""])
    (sent := Sent(folder / "sound", coupling)).path.touch()
    for t in times:
        fields, budgets = {"x": np.ma.masked_greater(values(t), t + 0.3)}, {"x": Budget(t, 0)}
        frame = Frame(t, coupling.window(t), fields, lambda _: INDEX / 24, budgets, {})
        track.write(frame)
        sent.write(frame)

    def replayed(place):
        grids = {"": GRID}
        link = ReplayLink(place, "air", 0, lambda spec: (register(spec, grids, {}, {}), grids))
        frames = [link.get("ocean", t) for t in times]
        found = [(f.window, bits({n: (f[n], f.fraction(n)) for n in f})) for f in frames]
        return found, np.array([frame.budget("x").sent for frame in frames])

    expected, integrals = replayed(folder / "sound")
    assert tuple(integrals) == times

    def case(dice):
        try:
            found, integrals = replayed(spoil_one(dice, folder / "sound", folder / "spoilt"))
        except GridlinkError:
            return "refused"
        assert found == expected, "other frames"
        assert (np.isnan(integrals) | (integrals == times)).all(), "another budget"
        return "accepted"

    return case


def month_totals(folder):
    """An archiver restarts before a month's last day. Its mean is the right one, or is left out."""
    run = parse('run.start = "2030-02-01"\n' + pair(every=DAY, reduce="mean"))
    coupling, cells = couplings(run.components)["air.ocean"], np.arange(2000.0)
    logging.disable()

    def add(month, day):
        fields = {"x": np.ma.masked_less(cells + day, 30)}
        frame = Frame(0, (0, 0), fields, lambda _: ~fields["x"].mask / 2, specs={})
        whole = month.add(day * DAY, (day + 1) * DAY, frame)
        return whole and (whole, month.means()["x"].tobytes())

    band, file = range(2000), folder / "0-2000.totals"
    month = Month(run, coupling, folder, band, 0)
    assert not any(add(month, day) for day in range(27))
    sound, expected = file.read_bytes(), add(month, 27)

    def case(dice):
        ends = dice.choice((slice(200), slice(-600, None), slice(None)))
        file.write_bytes(sound.replace(sound[ends], spoil_bytes(dice, sound[ends]), 1))
        restarted = Month(run, coupling, folder, band, 0)
        restarted.restore(band)
        found = add(restarted, 27)
        assert found in (None, expected), "another mean"
        return "accepted" if found else "refused"

    return case


def heirs(folder):
    """A run that is carried over to other cells, and what gives a new rank its carryover."""
    run = RunFolder(_stored_run(folder))
    run.create(run.manifest())
    spec = parse(TEXT.replace("checkpoint_every", 'replay = "keep-first"\ncheckpoint_every'))
    carry_over(spec, run, new_cells=True)
    for copy in run.inheritance_dir.glob("*/*.copy"):  # Or any damage would be passed over.
        copy.unlink()
    ocean = spec.components["ocean"]

    def rank_carryover(place, cells):
        registration = register(ocean, {"": GRID}, {"": cells}, {})
        return inherit(place / "ocean", spec, "ocean", 0, registration, lambda: 0).data.tobytes()

    return run.inheritance_dir, rank_carryover


def inheritance(folder):
    sound, rank_carryover = heirs(folder)
    choices = (SOUTH, NORTH, INDEX[:, :3])
    expected = [rank_carryover(sound, cells) for cells in choices]

    def case(dice):
        choice = dice.randrange(len(choices))
        try:
            found = rank_carryover(spoil_one(dice, sound, folder / "spoilt"), choices[choice])
        except DataLost as error:
            assert str(folder / "spoilt") in str(error), error
            return "refused"
        assert found == expected[choice], "another heritage"
        return "accepted"

    return case


TARGETS = {
    target.__name__.replace("_", "-"): target
    for target in (run_files, shard_files, store_files, recordings, month_totals, inheritance)
}
