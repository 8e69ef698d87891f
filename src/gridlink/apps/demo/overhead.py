"""What coupling cost over a stretch of steps, from the models' records."""

from collections.abc import Mapping
from math import nan
from typing import NamedTuple, Self

import numpy as np
from msgspec import Struct
from scipy.special import stdtrit

from gridlink.apps.demo.ledger import Records
from gridlink.apps.demo.rounds import Arm, steps_of
from gridlink.apps.demo.scenario import MODELS, Scenario
from gridlink.apps.demo.synthetic import Flags, Floats

_BASELINE = [Arm.FREE, Arm.NULL]


class Estimate(NamedTuple):
    mean: float = nan
    margin: float = nan
    """Half the width of its 95% interval."""

    @classmethod
    def of(cls, added: Floats, base: Floats, special: Flags | None = None) -> Self:
        """`added` as a percentage of `base`, from a pair for each round.

        The `special` rounds are a fixed share of a run, so their differing from the rest is not
        chance.
        """
        ratio = float(added.sum() / base.sum())
        groups = [errors := added - ratio * base]
        if len(errors) < 2:
            return cls(100 * ratio)
        if special is not None and 2 <= special.sum() <= len(errors) - 2:
            groups = [errors[special], errors[~special]]
        sizes = np.array([len(group) for group in groups])
        variances = sizes * [group.var(ddof=1) for group in groups]
        if not (total := variances.sum()):
            return cls(100 * ratio, 0.0)
        freedom = 1 / ((variances / total) ** 2 / (sizes - 1)).sum()  # Welch and Satterthwaite
        return cls(100 * ratio, float(100 * stdtrit(freedom, 0.975) * total**0.5 / base.sum()))


class Overhead(Struct, frozen=True):
    """Each figure is NaN if no round was completed."""

    steps: int = 0
    """The coupled steps that were measured."""
    free_step_seconds: float = nan
    percent: Estimate = Estimate()
    p99_percent: float = nan
    null_percent: Estimate = Estimate()
    known_percent: Estimate = Estimate()
    lost_work_percent: Estimate = Estimate()
    """How much less arithmetic the same processor time yields, as when caches are cold."""

    @classmethod
    def of(cls, scenario: Scenario, records: Mapping[str, Records], steps: range) -> Self:
        """A step lasts from one global sum to the next, on the clock of the sum's root."""
        root = records[MODELS[0]][0]
        if not (rounds := _whole_rounds(scenario, root, steps)):
            return cls()
        uncoupled = root["uncoupled"][list(rounds)]
        counts = np.array([len(each) for each in rounds.values()])
        every = scenario.checkpoint_steps or scenario.steps + 1
        checkpoints = np.array([any(s % every == 0 for s in each) for each in rounds.values()])

        def excess(coupled: Floats, others: Floats, sign: int = 1) -> Estimate:
            free = others[:, _BASELINE].mean(axis=1)
            spent = [coupled[each].sum() for each in rounds.values()] + others[:, Arm.SETTLING]
            added = spent - free * (counts + uncoupled["steps"][:, Arm.SETTLING])
            return Estimate.of(sign * added, free * counts, checkpoints)

        def turns(kind: str) -> Floats:
            return np.asarray(sum(records[name][kind]["turns"].sum(axis=0) for name in MODELS))

        coupled, others = root["coupled"]["seconds"], uncoupled["seconds"]
        free, free_step = others[:, Arm.FREE], float(others[:, _BASELINE].mean())
        slow = np.percentile(np.concatenate([coupled[each] for each in rounds.values()]), 99)
        return cls(
            steps=int(counts.sum()),
            free_step_seconds=free_step,
            percent=excess(coupled, others),
            p99_percent=100 * (float(slow) / free_step - 1),
            null_percent=Estimate.of(others[:, Arm.NULL] - free, free),
            known_percent=Estimate.of(others[:, Arm.KNOWN] - free, free),
            lost_work_percent=excess(turns("coupled"), turns("uncoupled")[list(rounds)], sign=-1),
        )


class ProcessorTime(NamedTuple):
    """The coupler's, in ms for a coupled step, over all machines."""

    ranks: float
    brokers: float
    consumers: float
    at_rest: float
    """What all three use during a free step too. It is part of the figures above."""

    @classmethod
    def of(cls, scenario: Scenario, records: Mapping[str, Records], steps: range) -> Self:
        ranks = np.concatenate([records[name] for name in MODELS])
        _, one_of_each = np.unique(ranks["home"], return_index=True)

        def total(kind: str) -> Floats:
            seconds: Floats = ranks[kind]["cpu"].sum(axis=0)
            seconds[..., 1] = ranks[kind]["cpu"][one_of_each, ..., 1].sum(axis=0)
            return seconds

        used, at_rest = total("coupled")[steps].sum(axis=0), np.array(nan)
        if rounds := list(_whole_rounds(scenario, ranks[0], steps)):
            others = total("uncoupled")[rounds]
            at_rest = others[:, _BASELINE].mean(axis=(0, 1))
            settling = ranks[0]["uncoupled"]["steps"][rounds, Arm.SETTLING].sum()
            used += others[:, Arm.SETTLING].sum(axis=0) - settling * at_rest
        return cls(*(1e3 * np.append(used / len(steps), at_rest.sum())).tolist())


def _whole_rounds(scenario: Scenario, root: Records, steps: range) -> dict[int, range]:
    rounds = {number: steps_of(number, scenario.steps) for number in range(root["rounds"])}
    return {
        number: each
        for number, each in rounds.items()
        if each[0] in steps and each[-1] in steps and root["uncoupled"]["steps"][number].all()
    }
