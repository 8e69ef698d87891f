"""Begins a job as a supervisor does, and ends it by a power cut."""

from gridlink.client import admin
from gridlink.wire import messages as m
from tests.harness import PATIENCE
from tests.support.stories import pair

TEXT = pair({"command": "true"}, max_behind=1)


def begin_supervised_job(run):
    """As `gridlink run` does, which starts only the ocean."""
    admin.tell(run.folder, m.Relaunch(1, {}, 7, 1, ["ocean"]), PATIENCE)
