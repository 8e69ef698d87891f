"""A coupling with `conserve`, and the integral of a field."""

import numpy as np

from gridlink.config.spec import FieldSpec, ReadField
from tests.support.plan.exchange import couple, globe, tripolar

RANDOM = np.random.default_rng(0)
SOURCE, TARGET = (
    tripolar(RANDOM.random((12, 24)) > 0.3),
    globe(31, 17, RANDOM.random((17, 31)) > 0.2),
)
FIELDS = {"f": FieldSpec(levels=2), "cover": FieldSpec(units="%")}


def coupling(rule, method="bilinear", by="", fields=FIELDS, **settings):
    reads = {
        "fixed": ReadField(source="f", method=method, weight_by=by, conserve=rule),
        "loose": ReadField(source="f", method=method, weight_by=by),
        "true": ReadField(source="f", weight_by=by),
    }
    return couple(fields, reads, **settings)


def integral(values, fractions, normalize="covered", area=TARGET.area):
    return (values * (fractions if normalize == "covered" else 1)).filled(0) @ area.ravel()
