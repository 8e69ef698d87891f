"""A run whose records `gridlink recover` rebuilds."""

import zlib

import msgspec

import gridlink
from gridlink.wire.messages import KeptRecords
from tests.harness import cli, wait_until
from tests.support.etcd.seeded import Seeded
from tests.support.etcd.seeds import etcd_or_skip
from tests.support.stories import GRID, NORTH, SOUTH, pair, put, read

TEXT = pair(ocean={"checkpoint_every": 10, "ranks": 2}, max_behind=8)


def ocean(seeded, machines=(3, 4)):
    return [
        gridlink.join("ocean", rank=rank, grid=GRID, cells=cells, run=seeded.folder(machine))
        for rank, (cells, machine) in enumerate(zip((SOUTH, NORTH), machines, strict=True))
    ]


def advance(links, *times, checkpoint=0):
    for link, cells in zip(links, (SOUTH, NORTH), strict=True):
        put(link, *times, cells=cells)
    for link in links if checkpoint else ():
        link.checkpoint(checkpoint)


def begun(start_run, settings=""):
    """The step at 20 is past the checkpoint, and that at 0 has been read."""
    etcd_or_skip()
    seeded = Seeded(start_run(settings + TEXT, up=False))
    links, air = ocean(seeded), seeded.join("air")
    advance(links, 0, 10, checkpoint=20)
    advance(links, 20)
    read(air, 0)
    return seeded, links, air


def recover(seeded, machine=4, options=("--go-back",)):
    done = cli("recover", "--dir", seeded.folder(machine), *options)
    assert done.returncode == 0, done.stderr
    return done.stderr


def kept(seeded, index):
    wait_until((file := seeded.folder(index) / f"data/m{index}/records").exists)
    return msgspec.msgpack.decode(zlib.decompress(file.read_bytes()), type=KeptRecords)
