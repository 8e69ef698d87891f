"""Cuts the power, and then replays with other values."""

from gridlink.broker.disk import FolderDisk
from gridlink.broker.storage.digest_log import DigestLog
from tests.harness import wait_until
from tests.support.stories import values


def cut_the_power(run, last, damage=lambda: None):
    """Once the holders' disks have caught up with the last put."""

    def has_it(name):
        log = DigestLog(None, FolderDisk(run.folder.data_dir(name), ".digests"), "b1")
        found = log.read(run.status().generation, 0).puts
        return last in found.get("ocean 0 out", ())

    for name in run.holders("ocean"):
        wait_until(lambda: has_it(name))  # noqa: B023
    names = list(run.broker_processes())
    for name in names:
        run.pause_broker(name)
    run.kill_broker(*names)
    damage()
    run.up()
    return run.link("ocean", broker="b1")


def put_other_values(ocean, t):
    ocean.put("out", t, {"x": values(t) + 0.5})
