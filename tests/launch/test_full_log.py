"""A broker's log file is usually on the disk whose fullness it reports."""

import subprocess
import sys

BROKER = """
import logging, pathlib
from gridlink.util.logs import log_as_broker
log_as_broker(pathlib.Path("/dev/full"))
logging.error("no room")
"""


def test_a_log_on_a_full_disk_gives_its_line_and_no_traceback():
    ended = subprocess.run([sys.executable, "-c", BROKER], capture_output=True, text=True)
    assert ended.returncode == 0 and "no room" in ended.stderr
    assert "Traceback" not in ended.stderr
