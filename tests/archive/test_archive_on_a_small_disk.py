"""A real disk fills, at any point of a file. The run waits, and goes on when it has room."""

import shlex
import subprocess

import pytest

from tests.harness import gridlink_command, wait_until
from tests.support.archive.histories import NORTHERN, means, put_daily
from tests.support.archive.tape import MEANS

SCRIPT = """
mount -t tmpfs -o size={size}k none "$1/disk" || exit 9
(while ! test -e "$1/room"; do sleep 0.1; done; mount -o remount,size=50m "$1/disk") &
{command} --out "$1/disk/out" && cp -r "$1/disk/out" "$1/out"
status=$?; touch "$1/room"; wait; exit $status
"""


@pytest.mark.parametrize("size", [100, 400, 420])
def test_compressing_waits_for_room(start_run, tmp_path, size):
    if subprocess.run(["unshare", "-rm", "true"], capture_output=True).returncode:
        pytest.skip("no mount namespace can be made")
    (tmp_path / "disk").mkdir()
    run = start_run(MEANS)
    with run.join("ocean", grid=NORTHERN) as ocean:
        put_daily(ocean, range(20))
    command = shlex.join(map(str, gridlink_command("archive", "--component", "archiver")))
    script = SCRIPT.format(size=size, command=command)
    rank = run.start(["unshare", "-rm", "sh", "-c", script, "sh", str(tmp_path)])
    wait_until(lambda: "the run waits until there is room" in rank.output or not rank.alive)
    (tmp_path / "room").touch()
    rank.result()
    assert means(tmp_path / "out") == [*range(20)]
