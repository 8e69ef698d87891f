"""Public: the run file as data, and the arithmetic of its times."""

from gridlink.config.attributes import OF_CONTENTS
from gridlink.config.bearings import bearings_as_got
from gridlink.config.coupling import Coupling, MergedCoupling, StackedCoupling, inputs_of
from gridlink.config.cuts import PENDING, cut_period
from gridlink.config.description import describe_levels
from gridlink.config.directions import ON_EARTH, on_earth
from gridlink.config.ensembles import NO_MONTHLY_STATISTICS
from gridlink.config.levels import Axis, attributes, axis_of, dimension_names
from gridlink.config.meaning import component_of
from gridlink.config.members import MEMBER_ATTRIBUTES, member_of, own_component, written_name
from gridlink.config.other_levels import why_not_archived
from gridlink.config.quantities import duration_text
from gridlink.config.spec import (
    LAYER_SHARE,
    MAIN_GRID,
    SCALARS,
    ComponentSpec,
    FieldSpec,
    InputSpec,
    Levels,
    RunSpec,
)
from gridlink.config.times.periods import (
    Duration,
    Months,
    Period,
    count_due,
    divides,
    due_times,
    longest,
    next_due,
)
from gridlink.config.units import conversion
from gridlink.config.versions import version_at
from gridlink.plan.pieces import field_shape

__all__ = [
    "LAYER_SHARE",
    "MAIN_GRID",
    "MEMBER_ATTRIBUTES",
    "NO_MONTHLY_STATISTICS",
    "OF_CONTENTS",
    "ON_EARTH",
    "PENDING",
    "SCALARS",
    "Axis",
    "ComponentSpec",
    "Coupling",
    "Duration",
    "FieldSpec",
    "InputSpec",
    "Levels",
    "MergedCoupling",
    "Months",
    "Period",
    "RunSpec",
    "StackedCoupling",
    "attributes",
    "axis_of",
    "bearings_as_got",
    "component_of",
    "conversion",
    "count_due",
    "cut_period",
    "describe_levels",
    "dimension_names",
    "divides",
    "due_times",
    "duration_text",
    "field_shape",
    "inputs_of",
    "longest",
    "member_of",
    "next_due",
    "on_earth",
    "own_component",
    "version_at",
    "why_not_archived",
    "written_name",
]
