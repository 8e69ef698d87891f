"""Each check passes a faultless history, and fails on one that breaks its promise."""

from dataclasses import replace

import numpy as np
import pytest

from tests.chaos import checker, record
from tests.chaos.answers import Answers
from tests.chaos.checker import History, breaches
from tests.chaos.meshes import Lattice, Scrip
from tests.chaos.record import Birth, Call, Fault, Life, Seen
from tests.chaos.workload import (
    OUTPUT,
    PATTERNS,
    STEP,
    Component,
    Input,
    Workload,
    invalid,
    values,
)

END = 8
VIEWER = Component(1, Lattice(6, 1), {"sea": Input("ocean", max_behind=2)}, False)
WORKLOAD = Workload(
    seed=0,
    machines=5,
    components={
        "ocean": Component(1, Lattice(12, 1), checkpoint_every=2, drifts=True),
        "viewer": VIEWER,
        "probe": replace(VIEWER, guest=True),
    },
)


def frame(step, variant):
    """Each of the viewer's cells lies over two equal cells of the ocean."""
    seen = Seen((step * STEP,) * 2, f"{step}/{variant}", (step, step), {}, {}, {})
    cells = np.arange(12)
    for name, dtype in PATTERNS.items():
        put = values(cells, 12, step, variant).astype(dtype).astype(float)
        pairs = np.ma.array(put, mask=invalid(name, cells, 12, step)).reshape(6, 2)
        seen.values[name] = pairs.mean(1).filled(np.inf).tobytes()
        seen.fractions[name] = (pairs.count(1) / 2).tobytes()
        seen.totals[name] = int(pairs.mean(1).count()), float(pairs.sum() * 2 * 360 / 12)
    return seen


def call(kind, name, step, began, **outcome):
    return Call(kind, name, step, began, began + 0.01, **outcome)


class Story:
    """The ocean dies after step 4, and stays dead until the viewer has been told.

    It comes back with other values, and replays from its checkpoint at 4. The viewer is then
    killed, and repeats its last read. A guest attaches before step 1, and is killed after step 2.
    Step s happens at second s, or at 100 + s.
    """

    def __init__(self):
        def put(step, start=0, **outcome):
            return call("put", OUTPUT, step, start + step, **outcome)

        def get(step, start=0):
            return call("get", "sea", step, start + step + 0.5, seen=frame(step, int(step > 4)))

        self.workload = WORKLOAD
        self.join = call("join", "", 0, 100, restart=4, next={OUTPUT: 5})
        self.replay = put(4, 100, error="ReplayMismatch")
        self.lost = Call("get", "sea", 5, 5.5, 20, "PeerLost", culprit=("ocean", 0))
        self.repeat, self.beyond = get(5, 100.2), call("get", "sea", END, 109, error="EndOfStream")
        self.repeat.seen.repeated = True
        self.checkpoint = call("checkpoint", "", 4, 3.5)
        first = [call("join", "", 0, -1, next={OUTPUT: 0}), *map(put, range(4))]
        second = [self.join, self.replay, *(put(step, 100) for step in range(5, END))]
        self.ocean = [
            Life(Birth("ocean", 0, -2, 0, 0), [*first, self.checkpoint, put(4)]),
            Life(Birth("ocean", 0, 99, 0, 1), [*second, call("close", "", END, 108)]),
        ]
        first = [call("join", "", 0, -1), *map(get, range(5)), self.lost, get(5, 100)]
        second = [call("join", "", 0, 105.65), self.repeat, get(6, 100), get(7, 100), self.beyond]
        self.viewer = [
            Life(Birth("viewer", 0, -2, 0, 0), first),
            Life(Birth("viewer", 0, 105.6, 0, 0), [*second, call("close", "", END, 110)]),
        ]
        self.recall = call("recall", "sea", 1, 3.6, seen=frame(1, 0))
        self.viewer[0].calls.insert(5, self.recall)
        self.attach = call("join", "probe", 0, 0.6, next={"sea": 1})
        self.attach_again = call("join", "probe", 0, 3.3, next={"sea": 3})
        second = [self.attach_again, get(3), get(4), *(get(step, 100) for step in range(5, END))]
        second += [call("get", "sea", END, 109, error="EndOfStream"), call("close", "", END, 110)]
        self.probe = [
            Life(Birth("probe", 0, 0.5, 0, 0), [self.attach, get(1), get(2)]),
            Life(Birth("probe", 0, 3.2, 0, 0), second),
        ]
        self.faults = [Fault("abandon_rank", "ocean:0", 4.5, 99, 106)]

    def read(self, step):
        return next(c for life in self.viewer for c in life.calls if c.seen and c.step == step)

    def change(self, part, field, cell, value, step=3):
        columns = getattr(self.read(step).seen, part)
        column = np.frombuffer(columns[field]).copy()
        column[cell] = value(column[cell])
        columns[field] = column.tobytes()

    def miscount(self, cells=0, factor=1.0):
        """As if in a cell that is not recorded by itself."""
        count, integral = (totals := self.read(3).seen.totals)["smooth"]
        totals["smooth"] = count + cells, factor and integral * factor

    def lose_a_step(self):
        """A power cut takes step 4, which the viewer has read under the default `lost_reads`."""
        viewer = {"viewer": replace(VIEWER, fails=True)}
        self.workload = replace(WORKLOAD, components=WORKLOAD.components | viewer)
        self.ocean[1].birth.power_cuts = self.viewer[1].birth.power_cuts = 1
        self.join.next[OUTPUT] = 4

    def breaches(self):
        lives = {("ocean", 0): self.ocean, ("viewer", 0): self.viewer, ("probe", 0): self.probe}
        return breaches(History(self.workload, lives, self.faults, END))


def hidden_cell():
    return np.frombuffer(frame(3, 0).values["patchy"]).argmax()


def fail(call, error, text=""):
    call.error, call.text = error, text


SPOILERS = {
    checker.acknowledged_puts_survive: {
        "an acknowledged step is gone": lambda s: s.join.next.update({OUTPUT: 4}),
        "a redecomposition loses a step that all had put": lambda s: (
            setattr(s.ocean[1].birth, "layout", 1),
            s.join.next.update({OUTPUT: 4}),
        ),
        "a replaced life saves a step": lambda s: s.ocean[0].calls.append(call("put", "", 5, 101)),
        "a power cut goes back past the checkpoint": lambda s: (
            setattr(s.ocean[1].birth, "power_cuts", 1),
            s.join.next.update({OUTPUT: 3}),
        ),
    },
    checker.reads_hold_their_own_step: {
        "one cell is stale": lambda s: setattr(s.read(3).seen, "stamps", (2, 3)),
        "the window is wrong": lambda s: setattr(s.read(3).seen, "window", (0, 3 * STEP)),
    },
    checker.reads_hold_the_first_saved_values: {
        "a replay replaces saved values": lambda s: setattr(s.read(4), "seen", frame(4, 1)),
        "a value is a little off": lambda s: s.change("values", "smooth", 1, lambda v: v + 1e-6),
        "a value is NaN": lambda s: s.change("values", "smooth", 1, lambda _: np.nan),
        "a cell is missing": lambda s: s.change("values", "smooth", 1, lambda _: np.inf),
        "a cell is made up": lambda s: s.change("values", "patchy", hidden_cell(), lambda _: 60),
        "a fraction is wrong": lambda s: s.change("fractions", "smooth", 1, lambda _: 0.5),
        "one of all the cells is missing": lambda s: s.miscount(cells=-1),
        "one of all the cells is made up": lambda s: s.miscount(cells=1),
        "the integral is not conserved": lambda s: s.miscount(factor=1 + 1e-10),
        "the integral is NaN": lambda s: s.miscount(factor=None),
    },
    checker.repeated_reads_have_the_same_bits: {
        "the bits differ": lambda s: setattr(s.repeat.seen, "digest", "other"),
        "they differ after a power cut that took nothing": lambda s: (
            setattr(s.viewer[1].birth, "power_cuts", 1),
            setattr(s.repeat.seen, "digest", "other"),
        ),
    },
    checker.a_redecomposition_changes_no_bit: {
        "the last bit differs": lambda s: (
            setattr(s.viewer[1].birth, "layout", 1),
            s.change("values", "smooth", 1, lambda v: np.nextafter(v, 0), step=5),
        ),
    },
    checker.kept_frames_do_not_change: {
        "a later read overwrites one": lambda s: setattr(s.recall, "seen", frame(3, 0)),
    },
    checker.no_read_is_skipped_or_doubled: {
        "a gap in a life": lambda s: s.viewer[0].calls.remove(s.read(2)),
        "a gap between lives": lambda s: (s.viewer[0].calls.pop(), s.viewer[1].calls.pop(1)),
        "a read that still waited for its put is passed": lambda s: (
            s.viewer[0].calls.pop(),
            s.viewer[1].calls.pop(1),
            fail(s.lost, ""),
            setattr(s.lost, "ended", None),
            setattr(s.viewer[1].join, "next", {"sea": 6}),
            setattr(s.viewer[1].join, "ended", 50),
        ),
        "a read comes twice": lambda s: s.viewer[0].calls.insert(2, s.read(0)),
    },
    checker.a_read_that_comes_again_is_marked: {
        "it has no mark": lambda s: setattr(s.repeat.seen, "repeated", False),
        "it has none after a power cut": lambda s: (
            setattr(s.viewer[1].birth, "power_cuts", 1),
            setattr(s.repeat.seen, "repeated", False),
        ),
    },
    checker.a_reader_of_a_lost_step_is_refused: {"it reads on": Story.lose_a_step},
    checker.a_replaced_life_reads_nothing: {
        "one more get": lambda s: s.viewer[0].calls.append(call("get", "sea", 6, 106.5)),
    },
    checker.replays_are_told_apart: {
        "a difference passes": lambda s: fail(s.replay, ""),
        "a first put is refused": lambda s: fail(s.ocean[1].calls[2], "ReplayMismatch"),
        "a first put is refused after a power cut": lambda s: (
            setattr(s.ocean[1].birth, "power_cuts", 1),
            fail(s.ocean[1].calls[2], "ReplayMismatch"),
        ),
        "a lost put is refused though it is the same": lambda s: (
            setattr(s.ocean[1].birth, "power_cuts", 1),
            setattr(s.ocean[1].birth, "variant", 0),
            setattr(s.join, "next", {OUTPUT: 4}),
        ),
    },
    checker.puts_wait_for_slow_consumers: {
        "a put is one read too early": lambda s: setattr(s.read(1), "began", 3.2),
        "a get that timed out makes room": lambda s: (
            s.viewer[0].calls.insert(2, call("get", "sea", 1, 1.5, error="Timeout")),
            setattr(s.read(1), "began", 3.2),
        ),
        "a get that still waits makes room": lambda s: setattr(s.ocean[0].calls[2], "began", 3.2),
    },
    checker.storage_is_bounded: {
        "100 steps are kept": lambda s: setattr(s.faults[0], "stored", (2 * 100 * 12 * 6 * 8, 0)),
        "a log is never cut": lambda s: setattr(s.faults[0], "stored", (0, 100 << 20)),
    },
    checker.checkpoints_hold: {
        "a complete one is forgotten": lambda s: setattr(s.join, "restart", 0),
        "one is made up": lambda s: setattr(s.join, "restart", 6),
    },
    checker.errors_have_a_cause: {
        "PeerLost comes early": lambda s: setattr(s.lost, "ended", 10),
        "PeerLost names a live rank": lambda s: setattr(s.lost, "culprit", ("viewer", 0)),
        "PeerLost names a dead guest": lambda s: (
            s.probe.pop(),
            setattr(s.lost, "culprit", ("probe", 0)),
        ),
        "NotSaved comes half a second early": lambda s: (
            s.faults.append(Fault("cut_off", "m1", s.replay.ended - WORKLOAD.lost + 0.5)),
            fail(s.replay, "NotSaved"),
        ),
        "NotSaved with no outage": lambda s: fail(s.replay, "NotSaved"),
        "RunStopped with no stop": lambda s: fail(s.replay, "RunStopped"),
        "EndOfStream before the end": lambda s: fail(s.repeat, "EndOfStream"),
        "Timeout in a call with none": lambda s: fail(s.repeat, "Timeout"),
        "Timeout comes early": lambda s: (
            fail(s.repeat, "Timeout"),
            setattr(s.repeat, "timeout", 1),
        ),
        "ReplayMismatch in a get": lambda s: fail(s.repeat, "ReplayMismatch"),
        "DataLost": lambda s: fail(s.repeat, "DataLost"),
        "the newest life is fenced": lambda s: fail(s.repeat, "UsageError", "taken its place"),
    },
    checker.a_dead_producer_is_named: {
        "no error comes": lambda s: s.viewer[0].calls.remove(s.lost),
        "it names another": lambda s: setattr(s.lost, "culprit", ("ocean", 1)),
    },
    checker.every_rank_finishes: {
        "a close hangs": lambda s: setattr(s.ocean[1].calls[-1], "ended", None),
        "the stream never ends": lambda s: fail(s.beyond, "Timeout"),
    },
    checker.guests_begin_with_the_next_window: {
        "it passes a step": lambda s: s.attach.next.update(sea=2),
        "it gets an old step": lambda s: s.attach.next.update(sea=0),
    },
    checker.guests_get_every_step: {
        "a gap in a visit": lambda s: s.probe[1].calls.pop(2),
        "a gap after a death": lambda s: s.probe[0].calls.pop(),
        "a get that timed out is passed": lambda s: fail(s.probe[0].calls[-1], "Timeout"),
    },
    checker.guests_keep_their_place: {
        "it is dropped at once": lambda s: setattr(s.attach_again, "name", "probe-2"),
    },
    checker.guests_hold_their_producers: {
        "a put passes a guest": lambda s: setattr(s.probe[1].calls[3], "began", 107.2),
    },
}


def test_a_faultless_history_has_no_breach():
    assert Story().breaches() == {}


def test_a_replaced_life_s_late_put_does_not_date_the_read_of_that_step():
    story = Story()
    late = call("put", OUTPUT, 5, 108, error="UsageError", text="taken its place")
    story.ocean[0].calls.append(late)
    assert "puts_wait_for_slow_consumers" not in story.breaches()


def test_every_check_has_a_way_to_fail():
    assert list(SPOILERS) == checker.CHECKS


@pytest.mark.parametrize(
    ("check", "spoil"),
    [pytest.param(c, s, id=name) for c, found in SPOILERS.items() for name, s in found.items()],
)
def test_a_breach_is_found(check, spoil):
    story = Story()
    spoil(story)
    assert check.__name__ in story.breaches()


@pytest.mark.parametrize("lost_reads", ["prevent", "accept"])
def test_only_a_reader_that_accepts_may_get_a_second_version(monkeypatch, lost_reads):
    story, check = Story(), checker.repeated_reads_have_the_same_bits.__name__
    life = Life(Birth("ocean", 0, 105.55, 1, 2), [call("join", "", 0, 105.56, next={OUTPUT: 4})])
    story.ocean.append(life)
    story.viewer[1].birth.power_cuts, story.repeat.seen.digest = 1, "other"
    monkeypatch.setattr(Component, "lost_reads", lost_reads)
    assert (check in story.breaches()) == (lost_reads == "prevent")


@pytest.mark.parametrize(
    ("power_cuts", "lost_from", "is_warranted"), [(1, 4, True), (0, 4, False), (1, 6, False)]
)
def test_only_a_power_cut_that_took_a_read_may_refuse(power_cuts, lost_from, is_warranted):
    (story := Story()).lose_a_step()
    story.viewer[1].birth.power_cuts, story.repeat.lost_from = power_cuts, lost_from
    fail(story.repeat, "DataLost")
    assert ("errors_have_a_cause" not in story.breaches()) == is_warranted


def test_a_record_keeps_an_unfinished_call_and_drops_a_torn_line(tmp_path):
    birth, get = Birth("viewer", 0, 1, 0, 0), call("get", "sea", 3, 2, seen=frame(3, 0))
    unfinished = Call("get", "sea", 4, 3)
    with record.begin_life(tmp_path, birth) as file:
        for entry in (Call("get", "sea", 3, 2), get, unfinished):
            record.append(file, entry)
        file.write(b'{"call":"ge')
    assert record.read_lives(tmp_path) == {("viewer", 0): [Life(birth, [get, unfinished])]}


def test_on_a_real_grid_the_range_leaves_out_other_steps_and_other_lives(real_grids):
    cube, gaussian = (
        Scrip(str(real_grids / f"scrip_{name}.nc"))
        for name in ("cubed_sphere_ne30pg2", "gaussian_t42")
    )
    viewer = Component(1, gaussian, {"air": Input("air")})
    answers = Answers(
        Workload(0, {"air": Component(1, cube), "viewer": viewer}, 5), "viewer", "air"
    )
    right, later, replayed = (
        answers.answer("smooth", float, {step: np.array([variant])})
        for step, variant in [(3, 0), (4, 0), (3, 1)]
    )
    assert right.present.mean() > 0.8 and not right.missing.any()
    assert (right.high < later.low).all() and (right.high < replayed.low).all()
