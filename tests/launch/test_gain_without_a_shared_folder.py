"""No machine sees all of a consumer's cursors, so the coordinator checks a gain as a job begins."""

import os
from unittest.mock import patch

import numpy as np
import pytest

import gridlink
from gridlink.wire.folder import RunFolder
from tests.cluster.seeds import etcd_or_skip
from tests.harness import cli, gridlink_command, results, wait_until
from tests.launch.runs import HOSTS, free_seeds, token_file
from tests.runs.test_gain_needs_other_producer_ranks import AVERAGED, GAINED, LAND, SEA

FAR_SEA = gridlink.Grid.rectilinear([8, 30, 40], [0, 10])
"""Its second cell has no sources."""


class Machines:
    """The sea's ranks are on the last seed, and on a machine that is none."""

    def __init__(self, run):
        self.run, self.seeds, self.sea = run, free_seeds(), SEA
        self.folders = [RunFolder(run.path / f"disk{index}") for index in range(4)]

    def start(self, text, *indices):
        self.run.file.write_text(text)
        return [
            self.run.start(
                gridlink_command(
                    *("broker", self.run.file, "--dir", self.folders[k].path, "--name", f"m{k}"),
                    *("--seeds", self.seeds, "--token-file", token_file(self.run)),
                    *("--listen", HOSTS[k], "--machine", f"m{k}"),
                )
            )
            for k in indices or range(4)
        ]

    def cards(self):
        return [folder.card(f"m{k}") for k, folder in enumerate(self.folders)]

    def join(self, name, rank):
        k, grid = (rank, LAND) if name == "land" else (rank + 2, self.sea)
        with patch.dict(os.environ, GRIDLINK_BROKER=f"m{k}"):
            folder = self.folders[k].path
            return gridlink.join(name, rank=rank, run=folder, grid=grid, cells=np.array([rank]))

    def job(self, text, *ends):
        """Gives what each of the sea's ranks got."""
        before, brokers = {None, *self.cards()}, self.start(text)
        wait_until(lambda: before.isdisjoint(self.cards()) or not all(b.alive for b in brokers))
        assert all(each.alive for each in brokers), [each.output for each in brokers]
        land, sea = ([self.join(name, rank) for rank in (0, 1)] for name in ("land", "sea"))
        for link in land:
            for t in range(link.next_time("out"), 4):
                link.put("out", t, {"x": np.full(1, 10.0)})
        got = [
            [round(link.get("in", t)["x"].filled(0)[0]) for t in range(link.next_time("in"), end)]
            for link, end in zip(sea, ends, strict=True)
        ]
        for link in *sea, *land:
            link.close()
        assert cli("down", "--dir", self.folders[0].path).returncode == 0
        results(brokers)
        return got

    def refuse(self, text, why, *indices):
        for broker in self.start(text, *indices):
            assert broker.wait() and why in broker.output, broker.output


@pytest.fixture
def machines(start_run):
    etcd_or_skip()
    return Machines(start_run(AVERAGED, up=False))


def test_it_is_refused_within_a_read_and_taken_after_a_job_without_it(machines):
    assert machines.job(AVERAGED, 1, 2) == [[10], [10, 10]]
    for _ in range(2):
        machines.refuse(GAINED, "only some ranks of sea have made the read at t=1")
    assert machines.job(AVERAGED, 2, 2) == [[10], []]
    assert machines.job(GAINED, 3, 3) == [[12], [8]]


def test_once_taken_it_stays_wherever_the_ranks_stop(machines):
    machines.job(AVERAGED, 1, 1)
    assert machines.job(GAINED, 2, 3) == [[12], [8, 8]]
    machines.refuse(AVERAGED, "holds a different run")
    assert machines.job(GAINED, 3, 3) == [[12], []]


def test_it_does_not_wait_for_a_rank_with_no_sources(machines):
    machines.sea = FAR_SEA
    assert machines.job(AVERAGED, 2, 1) == [[10, 10], [0]]
    assert machines.job(GAINED, 3, 1) == [[12], []]
