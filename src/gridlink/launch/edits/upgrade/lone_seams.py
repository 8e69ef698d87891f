"""0.6.0 gave seams no twins, so a mean that a rewind opened again lacked the new mask's cells."""

from gridlink.config.coupling import couplings
from gridlink.config.cuts import cut_period
from gridlink.launch.edits.stored_run import StoredRun
from gridlink.wire.folder import FORMAT, RunFolder


def need_twins(folder: RunFolder) -> bool:
    """Whether such a mean may yet be read. Any edit gives it the cells of both masks.

    Today's edits leave a seam without a twin only if no window's saved puts reach their time. Its
    last window may then be open, but began before, and no other reaches that time.
    """
    run, is_upgrade = folder.manifest().run, folder.manifest().format < FORMAT
    since, lone = run.edited_at or 0, []
    for each in couplings(run.components).values() if cut_period(run) else ():
        if (seams := each.input.seams) and each.spans and not each.input.twin_seams:
            windows = [each.window(end - each.input.every) for end in seams]
            ended = windows if is_upgrade else windows[:-1]
            if windows[-1][0] >= since or any(last >= since for _, last in ended):
                lone.append((each, max(seams)))
    if not lone:
        return False
    cut = min(StoredRun(folder).view.cuts(), default=run.begin)
    return any(each.first_after(cut) < end for each, end in lone)
