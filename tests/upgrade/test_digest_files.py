"""Which digest an earlier release's files name for a step."""

import pytest
from msgspec import msgpack

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.horizon_log import HorizonLog
from gridlink.wire.body import Body

NAME, UNSEEN, SEEN = "ocean 0 out", b"unseen..", b"seen...."


def stands(digest, epoch=1):
    return [1, 0, [(NAME, 10, 0, digest)], epoch]


def offered(digest, epoch=1, life=1, attachment=1):
    return {"of": (NAME, 0, (1, epoch, life, attachment)), "put": (10, digest)}


def read(folder, *texts):
    disk = FolderDisk(folder, ".digests")
    records = [len(text).to_bytes(4, "little") + Body.of(text).digest + text for text in texts]
    disk.write("b1", 1, 0, [record.ljust(disk.block, b"\0") for record in records])
    return HorizonLog(None, FolderDisk(folder, ".horizons"), "b1", disk).read(1, 0, 0).digests


def listed(entry):
    return b"\xdd\0\0\0\1" + msgpack.encode(entry)


def test_a_record_of_an_earlier_release_is_read(tmp_path):
    found = read(tmp_path, msgpack.encode([1, 0, [(NAME, 0, 10, 2 * SEEN), (NAME, 50, 0, SEEN)]]))
    assert found.whole and found.puts == {NAME: {0: SEEN, 10: SEEN, 50: SEEN}}


@pytest.mark.parametrize(
    ("weaker", "stronger"),
    [
        (offered(UNSEEN), offered(SEEN, attachment=2)),
        (offered(UNSEEN, attachment=5), offered(SEEN, life=2)),
        (offered(UNSEEN, life=3), stands(SEEN)),
        (stands(UNSEEN), offered(SEEN, epoch=2)),
    ],
)
def test_the_order_of_records_and_of_disks_does_not_matter(tmp_path, weaker, stronger):
    for texts in ([listed(weaker), listed(stronger)], [listed(stronger), listed(weaker)]):
        one, other = (read(tmp_path, text) for text in texts)
        one.merge(other)
        assert one.puts == read(tmp_path, *texts).puts == {NAME: {10: SEEN}}


def test_a_file_with_a_gap_or_with_only_zeros_is_not_whole(tmp_path):
    first, later = listed(stands(SEEN)), listed(offered(SEEN))
    assert read(tmp_path, first, later, b"").whole
    assert not any(read(tmp_path, *texts).whole for texts in ([first, b"", later], [b""]))
