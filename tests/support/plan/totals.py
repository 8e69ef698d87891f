"""A run that trades a total."""

from gridlink.config.spec import FieldSpec
from tests.support.plan.exchange import couple

TOTAL = couple({"f": FieldSpec(extensive=True)})
