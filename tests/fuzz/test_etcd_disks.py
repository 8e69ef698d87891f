"""One seed's etcd files are damaged between jobs. Each broker must read what was written.

FUZZ_SEEDS=N tries more seeds than the first.
"""

import os
import random
from contextlib import ExitStack

import pytest

from tests.fuzz.mutations import spoil_bytes
from tests.support.etcd.members import open_member, seeds, unstarted  # noqa: F401
from tests.support.etcd.seeds import eventually


@pytest.mark.parametrize("seed", range(int(os.environ.get("FUZZ_SEEDS", "1"))))
def test_any_damage_to_one_members_files_loses_nothing(seeds, seed):  # noqa: F811
    dice = random.Random(seed)
    written = {f"placement/b{k}": dice.randbytes(40 * k) for k in range(1, 40)}
    eventually(lambda: seeds.store.swap("never set", None, written))
    disk = seeds.disk(dice.randrange(3)) / "etcd/disk"
    eventually(lambda: b"placement/b39" in (disk / "member/snap/db").read_bytes())
    seeds.kill(0, 1, 2)

    file = next(disk.rglob(dice.choice(("db", "db", "db", "*.wal", "mark.json"))))
    content = file.read_bytes()
    file.write_bytes(spoil_bytes(dice, content, len(content.rstrip(b"\0"))))

    with ExitStack() as stack:
        members = [stack.enter_context(open_member(seeds, index)) for index in range(3)]
        for member in members:
            assert eventually(member.read_all) == written | {"key": b"first"}
        for index in range(3):
            assert seeds.read(index) == written | {"key": b"first"}
