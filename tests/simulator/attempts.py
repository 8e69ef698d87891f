"""The referee's check that no read mixes two attempts of a model.

An attempt ends when all of a component's ranks are dead at once. A read may hold a piece of an
earlier attempt beside one of a later attempt only if that rank has since put the same values, or
has gone on past them.
"""

from collections import Counter, defaultdict
from math import inf

from tests.simulator.clock import Breach


class Attempts:
    def __init__(self, specs):
        self._specs = specs
        self._attempt = Counter()
        self._lives = defaultdict(list)
        """By component, the lives of its present attempt."""
        self._of_life = {}
        self._offered_in = defaultdict(set)
        """By piece and variant."""
        self._passed = defaultdict(dict)
        """By rank and attempt: the time before which it repeats no put."""

    def starts(self, life):
        """Once a rank has restarted alone, or died as it joined, nothing shows where an attempt
        ends. A rank that has finished has vouched for good."""
        name = life.key[0]
        lives = self._lives[name]
        is_whole = len({each.key for each in lives}) == len(lives) == self._specs[name].ranks
        if is_whole and all(each.link and not (each.alive or each.is_closing) for each in lives):
            self._attempt[name] += 1
            lives.clear()
        lives.append(life)
        self._of_life[life] = self._attempt[name]

    def offers(self, life, time, variant):
        self._offered_in[(*life.key, time), variant].add(self._of_life[life])
        self.passes(life, time)

    def passes(self, life, time=inf):
        passed, attempt = self._passed[life.key], self._of_life[life]
        passed[attempt] = max(time, passed.get(attempt, 0))

    def check(self, reader, variants):
        """`variants` gives each piece's, for the pieces whose values show which it is."""
        offers = {piece: self._offered_in[piece, v] for piece, v in variants.items()}
        newest = max((min(each, default=0) for each in offers.values()), default=0)
        for piece, attempts in offers.items():
            passed = (time for a, time in self._passed[piece[:2]].items() if a >= newest)
            is_vouched = max(attempts, default=newest) >= newest or piece[2] < max(
                passed, default=0
            )
            if not is_vouched and self._specs[piece[0]].replay != "keep-first":
                raise Breach("mixed", f"{reader} got {piece} beside a later attempt's pieces")
