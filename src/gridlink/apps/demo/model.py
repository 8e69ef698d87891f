"""One rank of a synthetic model: the ocean, the atmosphere or the sea ice.

A step is a put and the gets, then a quota of processor time, and a sum across all the models. The
quota goes on checking the frames, filling the next fields, and arithmetic. A step without the
coupler checks the last frames again.
"""

import math
import os
import time
from collections import deque
from pathlib import Path

import numpy as np

from gridlink import Frame, Link, join
from gridlink.apps.demo import rounds, usage
from gridlink.apps.demo.allreduce import Allreduce
from gridlink.apps.demo.audit import check_read
from gridlink.apps.demo.ledger import Ledger, Records
from gridlink.apps.demo.meter import Meter
from gridlink.apps.demo.rounds import Arm
from gridlink.apps.demo.scenario import CONSUMERS, STEP
from gridlink.apps.demo.synthetic import Fields, Indices
from gridlink.apps.demo.wiring import BUDGETS, FEEDS, FIELDS, OUTPUT
from gridlink.apps.demo.work import Work, core_share
from gridlink.apps.demo.world import World

_SETTLED = 1.5
"""The coupler has settled when it uses at most this multiple of its median in the controls."""
_MOST_SETTLING_STEPS = 24
_CONTROLS_REMEMBERED = 24


class Model:
    def __init__(self, world: World, name: str, rank: int, cells: Indices, record: Records) -> None:
        self._scenario = world.scenario
        self._name = name
        self._rank = rank
        self._cells = cells
        self._record = record
        domain = world.domains[name]
        self._grid = domain.grid
        self._area = domain.area(cells)
        scales = {field: scale for field, (_, scale) in FIELDS[name].items()}
        self._fields = Fields(scales, domain.patterns(cells))
        self._invalid = ~world.valid(name, cells) if name == "ice" else None
        self._answers = {
            input_name: world.answer(
                feed, domain, cells, self._scenario.interpolates(name, feed.producer)
            )
            for input_name, feed in FEEDS[name].items()
        }
        self._share = core_share(self._scenario)
        self._sum: Allreduce | None = None
        self._measuring = False
        self._at_rest: deque[float] = deque(maxlen=_CONTROLS_REMEMBERED)
        place, machine_of = self._scenario.places(name)[rank], self._scenario.machine_of
        self._is_first_here = not place or machine_of(place - 1) != machine_of(place)

    def run(self, directory: Path) -> None:
        record, last = self._record, self._scenario.steps
        self._work = Work()
        self._next = self._fields.fill(0, self._invalid)
        if not record["joined"]:
            record["private_before"], record["joined"] = usage.private_bytes(), time.time()
        record["launched"], record["rejoined"] = usage.launched(), time.time()
        with join(
            self._name, rank=self._rank, grid=self._grid, cells=self._cells, run=directory
        ) as link:
            first = link.restart_time // STEP
            self._next = self._fields.fill(first, self._invalid)
            self._exchange(link, first)
            record["resumed"] = time.time()
            self._begin(link, first, directory)
            self._step = first
            self._compute(self._seconds(first), again=False)
            while self._step < last:
                self._round(link, rounds.round_of(self._step + 1))
            self._frames.clear()
            record["private"] = usage.private_bytes()
            record["broker"] = usage.peak_bytes(int(record["home_pid"]))

    def _seconds(self, step: int) -> float:
        """How long the slowest ranks compute after this step's exchange."""
        return self._scenario.step_seconds

    def _exchange(self, link: Link, step: int) -> None:
        t, between_checkpoints = step * STEP, self._scenario.checkpoint_steps
        began = time.monotonic()
        self._frames: dict[str, Frame] = {}
        if between_checkpoints and step and step % between_checkpoints == 0:
            link.checkpoint(t)
        putting = time.monotonic()
        link.put(OUTPUT, t, self._next)
        self._record["put"][step] = time.monotonic() - putting
        self._frames = {name: link.get(name, t) for name in self._answers if link.due(name, t)}
        for frame in self._frames.values():  # What is built on demand must not hide in the quota.
            list(frame.values())
        self._record["exchange"][step] = time.monotonic() - began
        self._record["ended"][step] = time.time()

    def _begin(self, link: Link, step: int, directory: Path) -> None:
        scenario, record, ledger = self._scenario, self._record, Ledger(directory)
        if card := link.folder.card(os.environ.get("GRIDLINK_BROKER", "")):
            record["home"], record["home_pid"] = card.name.encode(), card.pid
        if not record["started"]:
            ledger.await_start()
        if scenario.sums:
            self._sum = Allreduce(scenario, self._name, self._rank, directory)
            has_restarted = self._sum.sum(step + float(record["started"]))
            if scenario.controls and not has_restarted:
                self._sum.widen()
                self._measuring = not math.isnan(self._sum.sum())
        record["started"] = record["started"] or time.time()
        consumers = [ledger.gather(scenario, name) for name in CONSUMERS if self._is_first_here]
        pids = [pid for each in consumers for pid in each["pid"][each["home"] == record["home"]]]
        self._meter = Meter(int(record["home_pid"]), list(map(int, pids)))
        self._summed_at = time.monotonic()

    def _round(self, link: Link, number: int) -> None:
        steps = range(self._step + 1, rounds.steps_of(number, self._scenario.steps).stop)
        seconds, costs = self._seconds(steps[0]), self._record["uncoupled"][number]
        for arm in rounds.order(number):
            if arm == Arm.COUPLED:
                for step in steps:
                    self._step = step
                    self._exchange(link, step)
                    self._compute(self._seconds(step), self._record["coupled"][step], again=False)
                self._settle(seconds, costs[Arm.SETTLING])
            elif self._measuring and seconds:
                more = 1 + rounds.KNOWN_SHARE * (arm == Arm.KNOWN)
                self._at_rest.append(self._compute(seconds * more, costs[arm]) / seconds)
        if self._measuring:
            self._record["rounds"] = number + 1

    def _settle(self, seconds: float, cost: Records) -> None:
        """Every rank gets the same sums, so all stop after the same step."""
        usual = sorted(self._at_rest or [math.inf])[len(self._at_rest) // 2]
        for _ in range(_MOST_SETTLING_STEPS if seconds else 0):
            if not self._measuring or self._compute(seconds, cost) <= _SETTLED * usual * seconds:
                return

    def _compute(self, seconds: float, cost: Records | None = None, again: bool = True) -> float:
        """Finish a step, and add it to `cost`. Returns the coupler's processor time in it."""
        with self._meter.own_code():
            turns = self._advance(seconds * self._scenario.load_of(self._rank), again)
            cpu = self._meter.lap()
            used = sum(cpu) if self._is_first_here else cpu[0]
            used = self._sum.sum(used) if self._sum else used
            now = self._sum.completed if self._sum else time.monotonic()
            if cost is not None:
                cost["steps"] += 1
                cost["seconds"] += now - self._summed_at
                cost["turns"] += turns
                cost["cpu"] += cpu
            self._summed_at = now
            self._measuring &= not math.isnan(used)
        return used

    def _advance(self, seconds: float, again: bool) -> int:
        wake, quota = time.monotonic() + seconds, time.thread_time() + seconds * self._share
        self._use_frames(self._step, again)
        self._next = self._fields.fill(self._step + 1, self._invalid)
        if self._scenario.working:
            return self._work.until(quota)
        time.sleep(max(0, wake - time.monotonic()))
        return 0

    def _use_frames(self, step: int, again: bool = False) -> None:
        """Using them again costs the same, and leaves the record alone."""
        for name, frame in self._frames.items():
            answer = self._answers[name]
            if name == BUDGETS.get(self._name):
                integrals = self._add_up(frame)
                if not again:
                    self._record["sent"][step], self._record["received"][step] = integrals
            if again:
                answer.wrong_values(frame, FEEDS[self._name][name].steps_in(step * STEP))
            else:
                check_read(self._record, self._name, name, step * STEP, frame, answer)

    def _add_up(self, frame: Frame) -> tuple[float, float]:
        """Integrate what was sent and what came, over the area that the two grids share."""
        name, scale = next(iter(self._answers[BUDGETS[self._name]].scales.items()))
        shared = self._area * frame.fraction(name)
        return np.sum(self._fields.state * shared), np.sum(frame[name].filled(0) * shared) / scale
