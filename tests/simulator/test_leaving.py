"""Detaches and guests across rewinds."""

import pytest

from gridlink.cluster.metadata import ClusterMetadata
from gridlink.wire.records import ComponentRecord
from tests.simulator import leaving
from tests.simulator.clock import Breach

MISSING_RULES = {
    "a reader may be behind the cut": (ClusterMetadata, "cut_for", lambda _, name, time: time),
    "a rewind undoes a detach": (ComponentRecord, "undone_at", lambda *_: set()),
}


@pytest.mark.parametrize("seed", range(30))
def test_every_read_of_the_last_history_is_made(seed):
    leaving.simulate(seed)


@pytest.mark.parametrize("rule", MISSING_RULES)
def test_a_missing_rule_would_be_noticed(rule, monkeypatch):
    monkeypatch.setattr(*MISSING_RULES[rule])
    with pytest.raises(Breach):
        for seed in range(200):
            leaving.simulate(seed)


@pytest.mark.parametrize("seed", [194, 212, 215, 259])
def test_checkpoints_go_on_without_a_rank_that_has_detached_and_closed(seed):
    leaving.simulate(seed, harsh=True)


def test_a_rank_that_read_past_its_components_checkpoint_reads_again():
    leaving.simulate(153, harsh=True)


def test_a_rank_that_detaches_after_an_earlier_lifes_reads_makes_them_again():
    leaving.simulate(54300095, harsh=True)


def test_a_shard_that_left_during_a_slow_read_of_its_disk_is_freed():
    leaving.simulate(54300085, harsh=True)
