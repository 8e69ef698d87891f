"""Jobs in which a field becomes extensive, and so needs other producer ranks."""

from gridlink.client import admin
from tests.harness import PATIENCE, wait_until


def await_release(run, piece):
    placements = admin.browse(run.folder, PATIENCE).placements.values()
    wait_until(lambda: not any(admin.saved_piece(run.folder, each, piece) for each in placements))
