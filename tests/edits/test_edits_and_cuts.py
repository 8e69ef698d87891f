"""A run goes back only to a real cut, and an edit takes it nowhere by itself."""

import pytest

import gridlink
from gridlink.apps import stand_in_hooks
from gridlink.cluster.metadata import ClusterMetadata
from gridlink.cluster.rewinding import choose_cut
from gridlink.config.runfile import parse
from gridlink.wire.records import ComponentRecord
from tests.harness import results
from tests.support.edits.readers import halves, put_halves
from tests.support.edits.redecompose import refused, resume
from tests.support.rewind.jobs import rewind
from tests.support.stories import NORTH, Pending, check, exchange, model, pair, put, read

CUTS = {"checkpoint_every": 40}
INEXACT = CUTS | {"replay": "rewind"}


def test_a_model_that_gains_checkpoints_and_rewinds_at_once_goes_on_where_it_was(story):
    run = story(pair())
    with run.link("ocean") as ocean, run.link("air") as air:
        exchange(ocean, air, 0, 10, 20)
        put(ocean, 30, 40)
    run.down()
    ocean = resume(run, pair(INEXACT, CUTS)).link("ocean")
    assert (ocean.restart_time, list(ocean.rewinds)) == (50, [])
    read(run.link("air"), 30, 40)


def test_an_edit_does_not_rewind_even_an_inexact_model(story):
    run = story(pair(INEXACT | {"ranks": 2}, CUTS))
    oceans, air = halves(run, "ocean"), run.link("air")
    put_halves(oceans, 0, 10, 20, 30)
    read(air, 0, 10, 20, 30)
    for link in (*oceans, air):
        link.checkpoint(40)
    put(oceans[1], 40, cells=NORTH)
    run.down()
    refused(run, pair(INEXACT, CUTS), "rewind, or finish the job")
    assert "Rewound to t=40" in rewind(run)
    exchange(run.up().link("ocean"), run.link("air"), 40)


def view_of(**records):
    text = model("ocean", puts=True, checkpoint_every=80)
    view = ClusterMetadata(parse(text + model("air", puts=True, reads={"ocean": {}}, **CUTS)))
    for name, record in records.items():
        view.set(f"component/{name}", record)
    return view


def test_a_run_whose_cuts_are_not_known_goes_to_its_beginning_only_when_told():
    """0.3.0 recorded only each component's last checkpoint."""
    view = view_of(ocean=ComponentRecord(checkpoint=800), air=ComponentRecord(checkpoint=840))
    with pytest.raises(gridlink.ConfigError, match="it keeps none"):
        choose_cut(view, None, ())
    assert choose_cut(view, 0, ()) == 0
    early = view_of(ocean=ComponentRecord(checkpoint=80), air=ComponentRecord(checkpoint=40))
    assert choose_cut(early, None, ()) == 0


def test_a_cut_suits_a_detached_model_that_still_puts():
    ocean = ComponentRecord(checkpoint=160, checkpoints=(80, 160))
    air = ComponentRecord(checkpoint=120, checkpoints=(80, 160), detached=True)
    assert choose_cut(view_of(ocean=ocean, air=air), None, ()) == 80


def job_past_two_cuts(story, end, **input):
    run = story(pair(CUTS, **input))
    with run.link("ocean") as ocean, run.link("air") as air:
        for t in range(0, end, 10):
            put(ocean, t)
            if air.due("ocean", t):
                air.get("ocean", t)
            if t % 40 == 30:
                ocean.checkpoint(t + 10)
    run.down()
    return run


def test_checkpoint_every_is_not_dropped_past_a_checkpoint(story):
    run = job_past_two_cuts(story, 100)
    refused(run, pair(), "ocean has steps .* past its restart_time")
    rewind(run)
    resume(run, pair()).link("ocean")
    run.down()
    assert resume(run, pair(CUTS)).link("ocean").restart_time == 80
    run.down()
    assert "Rewound to t=40" in rewind(run, "--to", 40)


def test_a_consumer_that_gains_checkpoints_goes_on_from_a_read_that_its_cut_kept(story):
    run = job_past_two_cuts(story, 120, lag=20)
    resume(run, pair(CUTS, CUTS, lag=20)).link("ocean")
    check(run.link("air").get("ocean", 120), 100)
    run.down(), rewind(run, "--to", 80), put(run.up().link("ocean"), 80)
    air = run.link("air")
    assert air.restart_time == 100
    check(air.get("ocean", 100), 80)


def test_a_model_that_takes_over_from_a_stand_in_is_a_model(story):
    run = story(pair(CUTS))
    run.link("ocean").abort()
    stand_in_hooks.declare_timeless(gridlink.RunHandle(run.dir), "ocean")
    put(run.link("ocean"), 0, 10)
    run.down()
    more = pair(CUTS).replace("fields.x =", "fields.y = {}\nfields.x =")
    refused(run, more, "ocean has steps .* past its restart_time")


def test_the_first_of_a_chain_of_models_keeps_the_cut_of_the_last(story):
    every = {"checkpoint_every": 10}
    text = model("a", puts=True, **every)
    for source, name in "ab", "bc", "cd":
        reads = {"i": {"source": source, "lag": 10, "max_behind": 20}}
        text += model(name, puts=name != "d", reads=reads, **every)
    run = story(text)
    links = {name: run.link(name) for name in "abcd"}

    def step(link, end):
        for t in range(0, end + 10, 10):
            link.checkpoint(t)
            if link.spec.inputs and t:
                link.get("i", t)
            if link.spec.outputs:
                put(link, t)
        if link.spec.outputs:
            link.checkpoint(end + 10)

    ends = {"a": 130, "b": 90, "c": 50, "d": 20}  # Each as far as it is let.
    results([Pending(step, links[name], end) for name, end in ends.items()])
    links["d"].checkpoint(30)
    run.down()
    assert "Rewound to t=30" in rewind(run)
