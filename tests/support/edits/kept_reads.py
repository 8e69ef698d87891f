"""Stops a job with reads still to make, and tells which steps were kept."""

from gridlink.broker.planning.weights_report import KeptReads
from gridlink.client import admin
from gridlink.folder.stored_run import StoredRun
from gridlink.plan import codec
from gridlink.wire import messages as m
from tests.harness import PATIENCE, wait_until


def first_kept(run, rank=0):
    """Of an ocean rank's reads. A mean has no piece whose release could be awaited."""
    view = admin.browse(run.folder, PATIENCE)
    (key,), kept = view.couplings, {}
    for shard in list(view.placements):
        request = m.Inspect("kept", key, shard=shard, ticket=1)
        body = admin._ask_shard(run.folder, view.placements, request, PATIENCE)
        kept |= codec.decode(body.data, KeptReads)
    return kept[rank][0]


def stored_feeds(run, producer):
    stored = StoredRun(run.folder)
    stored.open_states()
    members = sorted(stored.members(producer).items())
    return [next(iter(member.streams["out"].feeds.values())) for _, member in members]


def stop_when(run, producer, condition):
    """Stops the run in a state that its brokers come to by themselves, if they are up."""

    def stopped():
        run.down()
        return condition(*stored_feeds(run, producer)) or not run.up().holders(producer)

    wait_until(stopped)
