"""Models that do not restart to the same bits, and a check that no read mixes their lives."""

from collections import defaultdict

import numpy as np

from tests.support.edits.editing import variables
from tests.support.experiment import DAY, STEP

INEXACT = {"ocean": "2d", "air": "3d", "extra": 'replay = "rewind"'}


def history(run, component, call):
    """What the ranks last did at each time, which is what their state is made of."""
    found = defaultdict(dict)
    for rank, calls in enumerate(sorted(run.path.glob(f"{component}.*.calls"))):
        for kind, t, *numbers in map(str.split, calls.read_text().splitlines()):
            if kind == call:
                found[int(t)][rank] = [*map(float.fromhex, numbers)]
    return {t: np.concatenate([*map(ranks.get, sorted(ranks))]) for t, ranks in found.items()}


def require_one_version(run, days, folder):
    """Round-off between two versions of a step is far more than the tolerance here."""
    puts, gets = history(run, "ocean", "put"), history(run, "air", "get")
    assert sorted(puts) == list(range(0, days * DAY, STEP))
    rows = lambda field: field.reshape(6, -1).mean(axis=1)  # noqa: E731
    for t, got in gets.items():
        np.testing.assert_allclose(rows(got), rows(puts[t - 2 * STEP]), rtol=0, atol=1e-14)
    archived = {n: fields for n, fields in variables(folder).items() if n.startswith("sea")}
    assert len(archived) == days - 1
    for day, name in enumerate(sorted(archived)):
        mean = np.mean([puts[day * DAY + k * STEP] for k in range(1, 5)], axis=0)
        np.testing.assert_allclose(archived[name]["x"].ravel(), mean, rtol=0, atol=1e-14)
