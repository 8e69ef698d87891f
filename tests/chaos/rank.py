"""One life of one rank: a synthetic model that records every call and what came back."""

import os
import random
import signal
import time
import traceback
from contextlib import nullcontext
from functools import partial
from itertools import count
from pathlib import Path

import numpy as np
import xxhash

import gridlink
from gridlink.client.join import joining_as
from tests.chaos import record
from tests.chaos.fortran import FortranLink
from tests.chaos.interrupts import Interrupts
from tests.chaos.record import Birth, Call, Seen
from tests.chaos.workload import OUTPUT, PATTERNS, STEP, invalid, level_offsets, values

CHANGE_NOTHING = (gridlink.PeerLost, gridlink.PeerStalled, gridlink.NotSaved, gridlink.Timeout)
"""After these errors the call is tried again."""
ACCEPTED_STEPS = 8


class Rank:
    def __init__(self, workload, records: Path, name, rank, power_cuts):
        self._workload, self._records, self._name, self._rank = workload, records, name, rank
        self._component = workload.components[name]
        self._cells = self._component.cells(rank)
        self._area = self._component.mesh.area[self._cells]
        self._offsets = level_offsets(self._component.levels or workload.levels)
        self._chance = random.Random()
        self._variant = self._chance.randrange(3) if self._component.drifts else 0
        self._progress = record.ProgressFile(records, name, rank)
        birth = Birth(name, rank, time.time(), power_cuts, self._variant, workload.layout)
        self._accepts = birth.accepts = self._progress.now.refused
        self._file = record.begin_life(records, birth)
        self._link, self._kept = None, None
        self._despite_interrupts = Interrupts(records).despite
        self._unfed = self._component.is_unfed(rank)
        self._lead = self._chance.choice([-12, 0, 12])

    def live(self, run, grid):
        """False if a guest has closed before the end."""
        first = self._call("join", "", 0, lambda call: self._join(call, run, grid))
        component, progress = self._component, self._progress
        visit = self._chance.choice([1, 5, 20, 60]) if component.guest else np.inf
        with self._link as link:
            for step in count(start := min(first.values())):
                if step >= (end := record.read_end(self._records) or step + 1):
                    break
                if step >= start + visit:
                    self._call("close", "", step, lambda _: link.close())
                    return False
                if self._accepts and step >= start + ACCEPTED_STEPS:
                    self._start_again(refused=False)
                progress.now.step, progress.now.error = step, ""
                progress.write()
                if component.checkpoint_every and step % component.checkpoint_every == 0:
                    self._call("checkpoint", "", step, lambda c: link.checkpoint(c.step * STEP))
                self._stand_still(step)
                uses = component.inputs.items()
                unread = [name for name, use in uses if use.window(step) and step >= first[name]]
                if component.produces:
                    self._call("put", OUTPUT, step, partial(self._put, unread))
                self._read(unread, step)
                self._recall()
                self._compute()
                if self._unfed:
                    self._keep_pace(step)
            if not component.produces:
                self._read_past(end, max(end, first["atmosphere"]) if component.guest else end)
            self._call("close", "", end, lambda _: link.close())
        progress.now.closed = True
        progress.write()
        return True

    def _call(self, kind, name, step, action):
        while True:
            call = Call(kind, name, step, time.time())
            record.append(self._file, call)
            native_before = self._count_native(kind)
            try:
                return action(call)
            except gridlink.GridlinkError as error:
                call.error, call.text = type(error).__name__, str(error)
                call.culprit = error.component, error.rank
                if isinstance(error, gridlink.ReplayMismatch | gridlink.EndOfStream):
                    return None
                if isinstance(error, gridlink.DataLost) and self._may_be_refused(kind, error):
                    call.lost_from, call.ended = error.time // STEP, time.time()
                    record.append(self._file, call)
                    self._start_again(refused=True)
                if not isinstance(error, gridlink.Timeout):
                    print(record.clock(time.time()), call.error, error, flush=True)
                    self._progress.now.error, self._progress.now.failed_at = call.error, time.time()
                    self._progress.write()
                if kind == "close" or not isinstance(error, CHANGE_NOTHING):
                    raise
            except Exception as error:
                call.error, call.text = type(error).__name__, str(error)
                raise
            finally:
                if kind in ("join", "checkpoint") and not call.error:
                    call.restart = self._link.restart_time // STEP
                call.ended, call.native = time.time(), self._count_native(kind) > native_before
                record.append(self._file, call)

    def _may_be_refused(self, kind, error):
        return (
            kind == "get" and self._component.fails and not self._accepts and error.time is not None
        )

    def _start_again(self, refused):
        self._progress.now.refused = refused
        self._progress.write()
        os.kill(os.getpid(), signal.SIGKILL)

    def _count_native(self, kind):
        if self._component.fortran or kind not in ("put", "get"):
            return 0
        return self._link._native_calls[kind == "get"]

    def _join(self, call, run, grid):
        """Returns the step at which this life begins each of its inputs and outputs."""
        component, progress = self._component, self._progress
        if self._link:
            self._link.abort()
        if component.fortran:
            link = FortranLink(self._workload, self._records, self._name, self._rank, run)
            progress.now.pid = link.pid
        elif component.guest:
            inputs = {name: use.settings() for name, use in component.inputs.items()}
            link = gridlink.attach(self._name, inputs, grid=grid, cells=self._cells, run=run)
            call.name = link.component
        else:
            with joining_as("viewer") if self._accepts else nullcontext():  # A viewer accepts.
                link = gridlink.join(self._name, self._rank, grid, self._cells, run=run)
        self._link = link
        first = {}
        if component.produces:
            call.next[OUTPUT] = unsaved = link.next_time(OUTPUT) // STEP
            first[OUTPUT] = max(0, unsaved - self._chance.randrange(6))
        if component.checkpoint_every:
            first = dict.fromkeys([*first, *component.inputs], link.restart_time // STEP)
        else:
            forgetful = component.guest or self._chance.random() < 0.3
            forgetful = forgetful or (component.land and self._workload.layout)
            for name in component.inputs:
                told = link.next_time(name) // STEP
                if forgetful or progress.now.reads.get(name, told + 1) > told:
                    call.next[name] = progress.now.reads[name] = told
                first[name] = progress.now.reads[name]
        progress.now.joined = True
        progress.write()
        return first

    def _read(self, unread, step):
        while unread:
            self._progress.now.reads[name := unread.pop(0)] = step
            self._progress.write()
            self._call("get", name, step, self._get)

    def _put(self, unread, call):
        """One that does not wait is often still on its way during the step's gets."""
        wait = self._chance.random() < 0.7
        if receipt := self._despite_interrupts(call, lambda: self._offer(call, wait)):
            if self._chance.random() < 0.7:
                self._read(unread, call.step)
            self._despite_interrupts(call, lambda: receipt.wait())

    def _offer(self, call, wait):
        """What lies under a mask is different each time, and must never matter."""
        cells, mask = self._cells, self._component.mesh.mask
        rubbish = self._chance.choice([np.nan, np.inf, self._chance.random()])
        fields = {"stamp": np.repeat(call.step + self._offsets, len(cells), axis=1)}
        for name, dtype in self._workload.patterns.items():
            hidden = invalid(name, cells, len(mask), call.step)
            data = values(cells, len(mask), call.step, self._variant).astype(dtype)
            data[hidden | ~mask[cells]] = rubbish
            fields[name] = np.ma.array(data, mask=hidden)
        try:
            return self._link.put(OUTPUT, call.step * STEP, fields, wait)
        finally:
            for array in fields.values():
                np.ma.getdata(array).fill(-1)

    def _get(self, call):
        call.timeout = self._chance.random() * 0.03 if self._chance.random() < 0.05 else None
        own = not self._component.fortran and self._chance.random() < 0.2
        blank = np.ma.masked_all if call.step % 3 == 0 else np.empty
        more = {"out": {"smooth": blank(len(self._cells))}} if own else {}
        frame = self._despite_interrupts(
            call, lambda: self._link.get(call.name, call.step * STEP, call.timeout, **more)
        )
        call.seen = self._look(frame)
        if own and self._look(frame, more["out"]).digest != call.seen.digest:
            raise AssertionError(f"out= does not hold the frame of {call.name} at {call.step}")
        if self._kept is None:
            self._kept = call, frame

    def _recall(self):
        """A frame is the caller's to keep, although its memory may have come from a pool."""
        if self._kept and self._chance.random() < 0.1:
            (get, frame), self._kept, now = self._kept, None, time.time()
            recall = Call("recall", get.name, get.step, now, now, seen=self._look(frame))
            record.append(self._file, recall)

    def _look(self, frame, out={}):  # noqa: B006
        sampled = self._workload.sampled(len(self._cells))
        seen, digest = Seen(frame.window, "", (None, None), {}, {}, {}), xxhash.xxh3_64()
        for name in PATTERNS:
            field = out.get(name, frame[name])
            field = field if np.ma.isMaskedArray(field) else np.ma.masked_invalid(field)
            data = field.filled(np.inf).astype(float)
            fraction = frame.fraction(name)
            seen.values[name] = data[sampled].tobytes()
            seen.fractions[name] = fraction[sampled].tobytes()
            kept = ~np.ma.getmaskarray(frame[name])
            seen.totals[name] = int(kept.sum()), float(data[kept] @ (fraction * self._area)[kept])
            digest.update(data.tobytes() + fraction.tobytes())
        present = ~np.ma.getmaskarray(frame["smooth"])
        if not np.ma.getmaskarray(frame["stamp"])[:, ~present].all():
            seen.stamps = -1, -1
        elif present.any():
            stamps = frame["stamp"].filled(np.nan)[:, present]
            stamps -= level_offsets(len(stamps))
            digest.update(stamps.tobytes())
            seen.stamps = tuple(
                float(np.nan_to_num(s, nan=-1)) for s in (stamps.min(), stamps.max())
            )
        seen.digest, seen.repeated = digest.hexdigest(), frame.repeated
        return seen

    def _read_past(self, end, start):
        name = "ocean" if self._component.land else "atmosphere"
        use = self._component.inputs[name]
        for step in filter(use.window, count(start)):
            self._call("get", name, step, self._get)
            if use.window(step)[-1] >= end:
                break

    def _stand_still(self, step):
        """For as long as a folder asks for that, so that the run stops level."""
        if (halt := self._records / f"halt-{step}").exists() and not self._component.guest:
            (halt / f"{self._name}.{self._rank}").touch()
            while halt.exists():
                time.sleep(0.02)

    def _keep_pace(self, step):
        """No get holds a rank over land back, so it stays some way ahead of rank 0, or behind."""
        patience = time.monotonic() + 0.5
        while time.monotonic() < patience and not record.read_end(self._records):
            if step < record.read_progress(self._records, self._name, 0).step + self._lead:
                break
            time.sleep(0.01)

    def _compute(self):
        """Uneven work. Now and then a pure consumer falls far enough behind to hold the others."""
        steps = self._chance.uniform(0.2, 1.2)
        if not self._component.produces:
            steps = 8 if self._workload.naps and self._chance.random() < 0.01 else steps / 4
        time.sleep(steps * self._workload.step_seconds)


def main(workload, records, run, grid, name, rank, power_cuts):
    """Never returns. A rank that ends by itself has status 0 if it closed."""
    status = 1
    try:
        while not Rank(workload, records, name, rank, power_cuts).live(run, grid):
            if record.read_progress(records, name, rank).pid != os.getpid():
                break
        status = 0
    except gridlink.GridlinkError:
        pass
    except Exception:
        traceback.print_exc()
    finally:
        os._exit(status)
