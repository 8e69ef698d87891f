"""A broker's log file is usually on the disk whose fullness it reports."""

import select
import subprocess
import sys

from tests.harness import PATIENCE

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


STALLED = """
import logging
from gridlink.util.logs import log_as_broker
log_as_broker()
for number in range(200):
    logging.error("%s %d", "100%" * 1000, number)
print("it goes on", flush=True)
"""


def test_a_log_that_takes_no_lines_holds_no_broker_up_and_gets_them_all_later():
    """A pipe that nobody reads stands for the file system."""
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    with subprocess.Popen([sys.executable, "-c", STALLED], **pipes) as broker:
        went_on, _, _ = select.select([broker.stdout], [], [], PATIENCE)
        lines = broker.communicate()[1].splitlines()
    assert went_on
    assert [int(line.split()[-1]) for line in lines] == list(range(200))
