"""A run folder in each format of shard files, which every later release must resume.

Never write an archive anew to make this pass. For a new format, add an archive beside it:

    python -m tests.upgrade.test_stored_run tests/stored/format_4.tar.gz

One whose name ends in `_power_cut` is of a synced run, whose logs end in changes, not a snapshot.
"""

import sys

import numpy as np
import pytest
from msgspec.structs import replace

import gridlink
from gridlink.cluster.store import etcd_store
from gridlink.folder import locks
from gridlink.plan import codec
from gridlink.wire.folder import FORMAT
from tests.harness import cli
from tests.support import stored
from tests.support.stories import (
    NORTH,
    SOUTH,
    blames,
    values,
)
from tests.support.upgrade.run_folder import GRIDS, TEXT, run_file, steps, store


@pytest.mark.parametrize(
    "archive", sorted(stored.HERE.glob("format_*.tar.gz")), ids=lambda p: p.name
)
def test_a_stored_run_resumes_with_its_steps_digests_and_part_filled_mean(story, archive):
    run = story(run_file(archive), up=False)
    stored.unpack(archive, run.dir)
    run.up()
    assert run.folder.manifest().format == FORMAT
    ocean = [run.link("ocean", r, cells=c) for r, c in enumerate((SOUTH, NORTH))]
    air = run.link("air", grid=GRIDS)
    assert [link.restart_time for link in (*ocean, air)] == [40] * 3
    assert ocean[0].next_time("out") == 70
    with blames(gridlink.ReplayMismatch, "ocean", 0, 30):
        ocean[0].put("out", 30, {"x": -values(30, SOUTH)})
    steps(ocean, air, range(40, 110, 10))


def test_the_live_brokers_of_an_earlier_release_are_left_to_it(story):
    run = story(TEXT)
    for card in (cards := run.folder.cards()):
        run.folder.post(replace(card, protocol=0))
    try:
        for command in ["up", run.file], ["rewind"], ["down"]:
            assert "of another release" in cli(*command, "--dir", run.dir).stderr
        assert len(run.broker_processes()) == 3
    finally:
        run.kill_broker(*run.broker_processes())
    assert len(run.up().status().brokers) == len(cards)


def test_so_are_those_that_are_still_starting_or_run_on_another_host(story):
    """All that shows of such a broker is its lock."""
    (run := story(TEXT)).down()
    run.folder.write_manifest(replace(run.folder.manifest(), format=4))
    with locks.claim(run.folder, "b0"):
        for command in ["rewind"], ["up", run.file], ["down"]:
            assert "of another release" in cli(*command, "--dir", run.dir).stderr
    assert run.folder.manifest().format == 4


def test_an_array_of_a_large_plan_reads_as_format_2_wrote_it():
    written = bytes.fromhex(
        "94a33c6934920203c4147801636760606084e25fffffff87b1012a8a0403a86465666c61746564"
    )
    assert codec.decode(written, np.ndarray).tolist() == [[7, 8, 9], [3, 4, 5]]


def test_a_large_value_in_etcd_reads_as_format_2_wrote_it():
    written = bytes.fromhex("c178014b4c4a1c85a321301a0223340400f3b48610")
    assert etcd_store._inflated(written) == b"ab" * 512


def test_a_folder_of_a_later_format_is_refused(story):
    run = story(TEXT)
    run.down()
    manifest = run.folder.manifest_file
    manifest.write_text(manifest.read_text().replace('"format":', '"format":9'))
    with pytest.raises(gridlink.ConfigError, match="format 9"):
        run.up()


if __name__ == "__main__":
    store(sys.argv[1])
