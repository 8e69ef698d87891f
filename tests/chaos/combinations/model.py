"""One life of one rank. It compares each frame with the oracle's, and notes the read."""

import json
import random
import time
import zlib
from contextlib import suppress
from itertools import count

import numpy as np

import gridlink
from tests.chaos.combinations import oracle
from tests.chaos.interrupts import Interrupts
from tests.chaos.record import Call

_LONGEST = 200
"""No read that exists is further than this past the end."""
_CHANGES = [
    lambda array: array.__setitem__(..., np.ma.masked),
    lambda array: array.__setitem__(..., 3),
    lambda array: array.harden_mask(),
    lambda array: array.shrink_mask(),
    lambda array: array.unshare_mask(),
    lambda array: array.setflags(write=False),
    lambda array: setattr(array, "shape", (1, array.size)),
]


def _form(keys):
    """What tells an input from an earlier one of its name."""
    parts = [(p["from"], p["every"], p["lag"], p["reduce"]) for p in oracle.parts(keys)]
    return zlib.crc32(repr([parts, [part["fields"] for part in oracle.parts(keys)]]).encode())


def stop_switch(path):
    """The models stop soon after this file is made."""
    return path / "stop"


class Model:
    def __init__(self, scenario, path, name, rank, keys):
        self._scenario, self._name, self._keys, self._path = scenario, name, keys, path
        mesh, layout = scenario.meshes[name], scenario.layouts[name]
        self._cells, self._halo = mesh.cells(rank, keys["ranks"], layout)
        self._rank, self._chance, self._interrupts = rank, random.Random(), Interrupts(path)
        self._late = self._chance.choice([0, 0, 1, 3])
        """Steps by which its checkpoints lag, as when restart files are written meanwhile."""
        self._kept, self._own, self._more = [], {}, self._chance.randrange(4)

    def live(self, folder):
        scenario, keys = self._scenario, self._keys
        place = {"grid": scenario.meshes[self._name].grid(), "cells": self._cells, "run": folder}
        if self._name == "guest":
            link = gridlink.attach("guest", keys["inputs"], **place)
        else:
            link = gridlink.join(self._name, self._rank, halo=self._halo, **place)
        if not scenario.uneven:
            with link, np.errstate(all="ignore"):
                return self._steps(link)
        try:
            with np.errstate(all="ignore"):
                self._steps(link)
        finally:
            link.close()

    def _must_stop(self):
        """Once it is told to, each rank of a model goes on for its own few steps."""
        self._more -= "outputs" in self._keys and stop_switch(self._path).exists()
        return self._more < 0

    def _steps(self, link):
        scenario, inputs, end = self._scenario, self._keys["inputs"], self._scenario.end
        outputs, interval = self._keys.get("outputs", {}), self._keys.get("checkpoint_every")
        restart = link.restart_time
        first = {name: restart if interval else link.next_time(name) for name in inputs}
        self._note("join", restart=restart, rank=self._rank, first=first)
        for t in count(start := restart if interval else min(first.values())):
            late = self._late * (t != end)
            if interval and (t - late) % interval == 0 and t - late > start:
                link.checkpoint(t - late)
                self._note("checkpoint", t=t - late, rank=self._rank)
            if end and t >= (end if interval else end + _LONGEST):
                return
            if self._must_stop():
                self._note("early stop")
                return
            if self._name == "guest" and self._chance.random() < 0.02:
                return
            for name in (name for name, keys in outputs.items() if t % keys["every"] == 0):
                self._put(link, name, t)
            for name, keys in inputs.items():
                due = oracle.exists(scenario, keys, t)
                if t >= link.couplings[name].first:  # An input that was added begins later.
                    assert link.due(name, t) == due, f"due({name}, {t}) is not {due}"
                if due and t >= max(first[name], link.couplings[name].first):
                    self._get(link, name, t)
            if outputs:
                time.sleep(self._chance.uniform(0, 0.03))

    def _put(self, link, name, t):
        whole, wait = oracle.put(self._scenario, f"{self._name}.{name}", t), self._chance.random()
        cells = 0 if self._keys["outputs"][name].get("scalars") else self._cells
        fields = {field: self._laid_out(array[..., cells]) for field, array in whole.items()}
        self._note("put", t=t)
        call = Call("put", name, t, 0)
        self._interrupts.despite(call, lambda: link.put(name, t, fields, wait < 0.5))

    def _laid_out(self, array):
        """In one of the ways in which models hold them, with rubbish where it is invalid."""
        rubbish = self._chance.choice([np.nan, np.inf, -1e30, 0])
        data, mask = np.ma.filled(array, rubbish), np.ma.getmaskarray(array)
        forms = [
            lambda a: a,
            lambda a: a.copy("F"),
            lambda a: np.stack([a, a], -1)[..., 0],
            lambda a: np.flip(np.flip(a).copy()),
            lambda a: a.astype(a.dtype.newbyteorder()),
        ]
        data, mask = (np.asarray(self._chance.choice(forms)(a)) for a in (data, mask))
        return np.ma.array(data, mask=mask) if mask.any() or self._chance.random() < 0.5 else data

    def _get(self, link, name, t):
        keys, frame = self._keys["inputs"][name], None
        puts = oracle.puts_of(self._scenario, keys, t)
        read = {
            "input": name,
            "form": _form(keys),
            "t": t,
            "version": [oracle.version(self._scenario, s) for s in puts],
        }
        may_pass = "checkpoint_every" not in self._keys
        self._note("ask", cells=self._cells.tolist(), may_pass=may_pass, **read)
        out = self._own.get(name) if self._chance.random() < 0.4 else None
        while frame is None:
            timeout, call = self._chance.choice([None, None, 0]), Call("get", name, t, 0)
            with suppress(gridlink.Timeout):
                frame = self._interrupts.despite(call, lambda x=timeout: link.get(name, t, x, out))
        assert frame.window == (puts[0], puts[-1]), f"{name} at {t} has the window {frame.window}"
        eras = (era.get(self._name, {}).get("inputs", {}) for era in self._scenario.earlier)
        forms = [keys, *(era[name] for era in eras if name in era)]
        matching = [k for k in forms if set(oracle.parts(k)[0]["fields"]) == set(frame)]
        assert matching, f"{name} at {t} has the fields {list(frame)}"
        for field in frame:
            self._compare(frame, matching[0], field, f"{name}.{field} at {t}")
        self._note("get", cells=self._cells.tolist(), bits=self._bits(frame, keys), **read)
        for field, array in (out or {}).items():
            np.testing.assert_array_equal(np.ma.filled(array, np.nan), frame[field].filled(np.nan))
        if all(oracle.parts(form) == oracle.parts(keys) for form in forms) and not out:
            make = self._chance.choice([np.empty, np.ma.masked_all])
            self._own.setdefault(name, {f: make(frame[f].shape, frame[f].dtype) for f in frame})
        self._use(frame, matching[0], bool(out))

    def _bits(self, frame, keys):
        """A checksum for each field and cell."""
        if self._is_scalar(keys):
            return {}
        both = {f: np.vstack([frame[f].filled(np.nan), frame.fraction(f)]).T for f in frame}
        return {field: [zlib.crc32(cell.tobytes()) for cell in both[field]] for field in both}

    def _is_scalar(self, keys):
        return "from" in keys and self._scenario.output(keys["from"]).get("scalars")

    def _use(self, frame, keys, borrowed):
        """A frame is the model's to keep, and to change."""
        chance = self._chance
        if chance.random() < 0.2 and not borrowed:
            self._kept.append((frame, keys))
        elif chance.random() < 0.5 and len(self._cells):
            for field in frame:
                frame.fraction(field)[...] = 7
                chance.choice(_CHANGES)(frame[field])
        if len(self._kept) > 2:
            frame, keys = self._kept.pop(0)
            for field in frame:
                self._compare(frame, keys, field, f"the kept {field} at {frame.time}")

    def _compare(self, frame, keys, field, what):
        value, fraction = oracle.read(self._scenario, self._name, keys, field, frame.time)
        cells, got = 0 if self._is_scalar(keys) else self._cells, np.ma.filled(frame[field], np.nan)
        value, sure = value[..., cells], np.ones(got.shape, bool)
        assert (np.ma.getmaskarray(frame[field]) == np.isnan(got)).all(), f"{what}: an odd mask"
        if fraction is None:  # Where a bilinear blend reaches is not worked out.
            sure = ~np.isnan(got) & ~np.isnan(value)
        else:
            np.testing.assert_allclose(
                frame.fraction(field), fraction[..., cells], 0, 1e-9, 1, what
            )
        slack = 1e-6 * abs(np.nan_to_num(value)).max(initial=1e-9)
        units = {part["fields"][field].get("units") for part in oracle.parts(keys)}
        if got.dtype == np.float32 and "degC" in units:  # It was rounded while it was in kelvin.
            slack += float(np.spacing(np.float32(273.15))) / 2
        np.testing.assert_allclose(got[sure], value[sure], 0, slack, True, what)

    def _note(self, kind, **facts):
        with open(self._path / "calls", "ab", 0) as file:
            file.write(json.dumps({"kind": kind, "who": self._name, **facts}).encode() + b"\n")
