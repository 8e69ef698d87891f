"""Public: what a run tells about itself, as `gridlink status` and `plan` print it in JSON."""

from gridlink.wire.plan_report import PlanReport
from gridlink.wire.records import REWOUND, not_back
from gridlink.wire.report import ProgressSummary
from gridlink.wire.status import (
    SEEDS,
    BrokerStatus,
    Cause,
    CauseKind,
    ComponentStatus,
    InputStatus,
    RankState,
    RankStatus,
    Status,
    Timing,
)

__all__ = [
    "REWOUND",
    "SEEDS",
    "BrokerStatus",
    "Cause",
    "CauseKind",
    "ComponentStatus",
    "InputStatus",
    "PlanReport",
    "ProgressSummary",
    "RankState",
    "RankStatus",
    "Status",
    "Timing",
    "not_back",
]
