"""0.6.0 gave seams no twins, so a mean that a rewind opened again lacked the new mask's cells."""

from gridlink.config.coupling import couplings
from gridlink.config.cuts import cut_period
from gridlink.folder.stored_run import StoredRun
from gridlink.upgrade.lone_seams import note, noted
from gridlink.wire.folder import RunFolder

_WITH_TWINS = 5
"""The first format of the run's folder in which seams have twins."""


def need_twins(folder: RunFolder) -> bool:
    """Whether such a mean may yet be read. Any edit gives it the cells of both masks.

    Today's edits leave a seam without a twin only if no window's saved puts reach their time. Its
    last window may then be open, but began before, and no other reaches that time.

    An edit hides saved steps until their producer joins. So if it can, it waits for the rewind,
    after which that producer has to put again.

    It notes the seams for the ranks' joins, in case the edit fails or a rewind comes in mid-job.
    """
    run, is_upgrade = folder.manifest().run, folder.manifest().format < _WITH_TWINS
    since, lone, known = run.edited_at or 0, [], noted(folder, run)
    for each in couplings(run.components).values() if cut_period(run) else ():
        if (seams := each.input.seams) and each.spans and not each.input.twin_seams:
            windows = [each.window(end - each.input.every) for end in seams]
            ended = [last >= since for _, last in windows]
            shows_later = windows[-1][0] >= since or any(ended[:-1])
            if shows_later or (is_upgrade and ended[-1]) or each.key in known:
                lone.append((each, max(seams), shows_later and not run.rewinds_by_itself))
    if not lone:
        return False
    view = StoredRun(folder).view
    cut, rewinds = min(view.cuts(), default=run.begin), view.run.rewinds
    lone = [(each, end, can_wait) for each, end, can_wait in lone if each.first_after(cut) < end]
    note(folder, run, {each.key: end for each, end, _ in lone})
    return any(
        not can_wait or any(since <= to and each.first_after(to) < end for to in rewinds)
        for each, end, can_wait in lone
    )
