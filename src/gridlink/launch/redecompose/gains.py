"""A gained `vectors` or `extensive` is a setting, unless its new weights may need steps that were
not kept. Then it is checked, and made, as an edit is."""

from gridlink.config.coupling import couplings
from gridlink.config.edits import with_settings
from gridlink.config.spec import RunSpec
from gridlink.launch.redecompose.earlier_carryovers import refuse_other_cells
from gridlink.launch.redecompose.earlier_plans import lack_producers
from gridlink.launch.redecompose.stored_run import StoredRun
from gridlink.plan.vectors_and_totals import plan_name
from gridlink.wire.folder import RunFolder


def gains_lack_producers(stored: RunSpec, run: RunSpec, folder: RunFolder) -> bool:
    """Raises `ConfigError` if not even an edit could make them."""
    were, now = couplings(stored.components), couplings(with_settings(stored, run).components)
    stored_run = StoredRun(folder)
    records = stored_run.view.components
    replanned = [
        key
        for key, old in were.items()
        if plan_name(old) != plan_name(now[key])
        if stored.components[old.producer].ranks > 1 or old.name in records[old.consumer].whole_from
    ]
    if replanned:
        stored_run.open_states(after_a_crash=True)
    for key in replanned:
        refuse_other_cells(stored_run, were[key], [now[key]])
    return any(lack_producers(stored_run, were[key], now[key], now[key]) for key in replanned)
