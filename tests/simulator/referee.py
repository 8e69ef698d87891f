"""Checks each call's result against the promises, knowing only what the ranks gave and got."""

from collections import defaultdict
from itertools import product
from math import inf

import numpy as np

from gridlink.config.coupling import couplings
from gridlink.config.times.periods import due_times, most_periods
from tests.simulator.attempts import Attempts
from tests.simulator.clock import Breach
from tests.simulator.scenario import FIELD


class Referee:
    """A rank is (component, number), a piece (*rank, time), and a reader (*rank, input)."""

    def __init__(self, scenario, copies):
        """`copies` counts the broker lives that have, or had, a piece."""
        self._durable, self._copies, self._holes = scenario.durable, copies, scenario.holes
        self._geometry, self._syncs = scenario.geometry, scenario.durable
        self.specs = dict(scenario.run.components)
        if scenario.guest:
            self.specs["guest"] = scenario.guest
        self.readers = {
            (*rank, coupling.name): coupling
            for coupling in couplings(self.specs).values()
            for rank in self._ranks(coupling.consumer)
        }
        self.attempts = Attempts(self.specs)
        self._offered = defaultdict(dict)
        """Each piece's values, by variant, with NaN where they are invalid."""
        self._stands = {}
        self._bits = {}
        self.results = {}
        """The bits that each read gave last."""
        self.saved = defaultdict(int)
        """Each rank's first put that has not been acknowledged."""
        self.made = defaultdict(set)
        self.noted = defaultdict(set)
        """Reads whose gets were stopped or broken off, when only their return was left."""
        self.asked = defaultdict(int)
        self.checkpoints = defaultdict(int)
        self._marks = defaultdict(set)
        self._offered_checkpoints = defaultdict(int)
        self._built_on = defaultdict(set)
        """By rank: the time of each read, with a producer rank and the last put that it holds."""
        self._final = defaultdict(int)
        """Each rank's first put that no checkpoint, detach or close of a reader rests on."""
        self._closing = set()
        self._detached = set()
        self.amnesia = set()
        """The generations in which all brokers may have died, until a later one begins."""
        self.has_forgotten = False
        self.keeps_puts = False
        """Whether each of those generations ended in a job, with one machine's crash."""
        self.certain = defaultdict(set)
        """The reads that were made, and that no power cut may have taken."""
        self._readers_of = defaultdict(dict)
        """For each of those: the lives that got it, and whether it was marked as repeated."""
        self._fence = self._reads_fence = 0

    def starts(self, rank):
        self._marks[rank].clear()

    def joined(self, rank, generation, restart_time, before):
        """`before` is the component's complete checkpoint when the join began."""
        if any(ended < generation for ended in self.amnesia):
            self._forget(generation)
        most = min(self._offered_checkpoints[other] for other in self._ranks(rank[0]))
        if not before <= restart_time <= most:
            raise Breach("checkpoint", f"{rank} restarts at {restart_time}, not {before}..{most}")

    def resumes_puts(self, rank, unsaved, known=inf):
        if unsaved < min(self.saved[rank], known):
            raise Breach("lost", f"{rank} was acknowledged to {self.saved[rank]}, not {unsaved}")

    def resumes_gets(self, reader, time):
        coupling = self.readers[reader]
        skipped = set(due_times(coupling.input.every, coupling.first, time)) - self.made[reader]
        if skipped:
            raise Breach("skipped", f"{reader} goes on at {time}, without {sorted(skipped)}")

    def unbegun(self):
        """The first step that no rank has begun to put."""
        return max((piece[2] + 1 for piece, values in self._offered.items() if values), default=0)

    def guest_begins(self, reader, time, unbegun):
        """`unbegun` is as of when its `attach` returned."""
        if time > (due := self.readers[reader].first_from(unbegun)):
            raise Breach("skipped", f"{reader} begins at {time}, and attached before {due}")

    def repeats_one_at_most(self, reader, time):
        made = sorted(read for read in self.certain[reader] if read >= time)
        if len(made) > 1 and (self._syncs or not self.amnesia):
            raise Breach("repeats", f"{reader} is told to go on at {time}, but has made {made}")

    def marks_duplicates(self, reader, time, life, repeated, generation):
        if generation >= self._reads_fence and (self._syncs or not self.amnesia):
            lives = self._readers_of[reader, time]
            lives[life] = repeated
            if not all(lives[later] for later in sorted(lives)[1:]):
                raise Breach("repeats", f"{reader} got {time} again, and was not told so")

    def drops(self, component):
        """It is being detached."""
        self._detached.update(self._ranks(component))

    def may_skip(self, reader):
        return reader[:2] in self._detached

    def offers(self, piece, variant):
        offered = self._offered[piece]
        if variant not in offered:
            random = np.random.default_rng([*piece[0].encode(), *piece[1:], variant])
            values = offered[variant] = random.uniform(1, 2, len(self._cells(piece[:2])))
            values[1:][random.random(len(values) - 1) < self._holes] = np.nan  # Variants differ.
        return np.ma.masked_invalid(offered[variant]) if self._holes else offered[variant]

    def acknowledged(self, piece, variant, same, generation):
        rank, time = piece[:2], piece[2]
        if generation < self._fence:
            return
        self._require_saved(piece)
        if same:
            self._settle(piece, variant)
        elif self._stands.get(piece) == variant or len(self._offered[piece]) == 1:
            raise Breach("mismatch", f"{piece} was replayed exactly, and is said to differ")
        self.saved[rank] = max(self.saved[rank], time + 1)
        for reader in self.readers:
            if reader[0] != "guest" and not self.may_skip(reader):
                self._require_credit(reader, rank, time)

    def got(self, reader, time, frame, generation):
        coupling, values = self.readers[reader], frame[FIELD]
        last = time - coupling.input.lag
        first = time - coupling.input.every - coupling.input.lag + 1 if coupling.reduced else last
        if tuple(frame.window) != (first, last):
            raise Breach("wrong", f"{reader} at {time} got {values} of {frame.window}")
        self.made[reader].add(time)
        if generation >= self._reads_fence:
            self.certain[reader].add(time)
        self.results[reader, time] = values.tobytes()
        binding = generation >= self._fence
        needs, steps = self.needs(reader), range(first, last + 1)
        pieces = [(*producer, step) for step in steps for producer in needs]
        shares = np.hstack([np.empty((len(values), 0)), *needs.values()])
        found = np.array([values.filled(-1), frame.fraction(FIELD)])

        def explains(variants):
            puts = [self._offered[piece][v] for piece, v in zip(pieces, variants, strict=True)]
            window = np.concatenate([[], *puts]).reshape(len(steps), -1)
            return abs(found - _regridded(window, shares, coupling.input.reduce)).max() < 1e-11

        matches = filter(explains, product(*(self._candidates(piece, binding) for piece in pieces)))
        if (match := next(matches, None)) is None:
            raise Breach("wrong", f"{reader} at {time} got {values}, which no saved puts give")
        if not binding:
            return
        self._built_on[reader[:2]].update((time, producer, last) for producer in needs)
        shown = {}
        for piece, *variants in zip(pieces, match, *matches, strict=True):
            self._require_saved(piece)
            if len(set(variants)) == 1:  # Invalid cells, or an extreme, may hide a put.
                self._settle(piece, variants[0])
                shown[piece] = variants[0]
        self.attempts.check(reader, shown)
        if self._bits.setdefault((reader, time), values.tobytes()) != values.tobytes():
            raise Breach("wrong", f"{reader} at {time} got other bits than before")

    def offers_checkpoint(self, rank, time):
        self._offered_checkpoints[rank] = max(self._offered_checkpoints[rank], time)

    def checkpointed(self, rank, time, generation=inf):
        self._marks[rank].add(time)
        if all(time in self._marks[other] for other in self._ranks(rank[0])):
            self.checkpoints[rank[0]] = max(self.checkpoints[rank[0]], time)
            for other in self._ranks(rank[0]) if generation >= self._fence else ():
                self._settle_reads(other, time)

    def closed(self, rank, generation):
        """No power cut may take what it has put or read."""
        if generation >= self._fence:
            self._settle_reads(rank, inf)
            self._final[rank] = max(self._final[rank], self.saved[rank])

    def _settle_reads(self, rank, before):
        for time, producer, last in () if rank in self._detached else self._built_on[rank]:
            if time < before:
                self._final[producer] = max(self._final[producer], last + 1)

    def closes(self, rank):
        self._closing.add(rank)

    def all_closing(self, ranks):
        return self._closing.issuperset(ranks)

    def ended(self, reader):
        """A budget's rank 0 gets all that was sent, so it needs every producer rank."""
        coupling = self.readers[reader]
        needs_all = coupling.input.budget and reader[1] == 0
        needed = self._ranks(coupling.producer) if needs_all else self.needs(reader)
        if self._closing.isdisjoint(needed):
            raise Breach(
                "error", f"{reader} was told EndOfStream, but no producer of its has closed"
            )

    def relent(self):
        """Both disks may have gone back in time, which nothing that is left can show.

        From now on a read has only to be made of values that were put for its steps.
        """
        self._fence, self._durable = inf, True
        self.saved.clear()

    def _forget(self, generation):
        """What nothing final rests on, and was only in memory, may be put again and differ."""
        self.amnesia = {ended for ended in self.amnesia if ended >= generation}
        self.has_forgotten |= not self.keeps_puts
        if not self._syncs:
            self._reads_fence = generation
            self.certain.clear()
            self._readers_of.clear()
        if self._durable or self.keeps_puts:
            return
        self._fence, self._bits = generation, {}
        self._built_on.clear()
        self._stands = {p: v for p, v in self._stands.items() if p[2] < self._on_disk(p[:2])}
        for rank, time in self.saved.items():
            self.saved[rank] = min(time, self._on_disk(rank))

    def _on_disk(self, rank):
        return max(self.checkpoints[rank[0]], self._final[rank])

    def _candidates(self, piece, binding):
        return [self._stands[piece]] if binding and piece in self._stands else self._offered[piece]

    def _settle(self, piece, variant):
        if self._stands.setdefault(piece, variant) != variant:
            raise Breach("replaced", f"the first saved bytes of {piece} did not stand")

    def _require_saved(self, piece):
        if self._copies(*piece) < 2:
            raise Breach("unsaved", f"{piece} is acknowledged or seen, but not on two brokers")

    def _require_credit(self, reader, producer, time):
        coupling = self.readers[reader]
        spec, most = coupling.input, coupling.input.max_behind
        if reader[:2] in self._closing:  # Its producer has room to end its own job.
            most = (
                inf if coupling.checkpoint_every else max(most, most_periods(spec.every, spec.lag))
            )
        if producer in self.needs(reader):
            reads = due_times(spec.every, coupling.first, time + spec.lag + 1)
            if len(set(reads) - self.made[reader] - self.noted[reader]) > most:
                raise Breach("behind", f"{producer} put {time}, too far ahead of {reader}")

    def needs(self, reader):
        """For each producer rank that it needs, the weights of that rank's cells."""
        producer = self.readers[reader].producer
        rows = self._geometry.weights(producer, reader[0])[self._cells(reader)]
        shares = {other: rows[:, self._cells(other)] for other in self._ranks(producer)}
        return {other: share for other, share in shares.items() if share.any()}

    def _ranks(self, component):
        return [(component, number) for number in range(self.specs[component].ranks)]

    def _cells(self, rank):
        return self._geometry.cells(rank[0], self.specs[rank[0]].ranks, rank[1])


def _regridded(window, shares, reduce):
    """The values of a read, -1 where missing, and its fractions. `window` has a row a step."""
    steps, counts = len(window), (~np.isnan(window)).sum(0)
    if reduce == "sum":
        totals, weight, counts = np.nansum(window, 0), counts > 0, steps * (counts > 0)
    elif reduce in ("min", "max"):
        totals, weight = {"min": np.fmin, "max": np.fmax}[reduce].reduce(window), counts > 0
    else:
        totals, weight = np.nansum(window, 0), counts
    covered, values = shares @ weight, np.full(len(shares), -1.0)
    np.divide(shares @ np.nan_to_num(totals), covered, out=values, where=covered > 0)
    return values, shares @ counts / steps
