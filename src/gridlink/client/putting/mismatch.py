"""What to tell a rank whose replay of a step is not the step that was saved."""

import numpy as np

from gridlink.client.net.session import Session
from gridlink.config.spec import ComponentSpec, OutputSpec
from gridlink.plan.field_groups import piece_order, planes_of
from gridlink.regrid.blocks import columns
from gridlink.wire.body import Body

DIFFERS = "its values differ from those saved for this step before the restart, which stand"
REPLACES = (
    "its values differ from those put for this step before a power cut, which consumers may have "
    "read. Those are gone, so the new ones are saved"
)
GUESSED = (
    "its values differ from those that the model put for this step after its loop, when run.end "
    "was earlier. An input may have read them, so they stand. To go on as one long run would, "
    "use `gridlink rewind --to` a cut that is a whole period or more before this put. To go on "
    "all the same, rename the output"
)
MISMATCHES = {
    "exact": ("differs",),
    "keep-first": (),
    "rewind": ("differs", "forgotten"),
    "together": ("differs",),  # Only a stand-in replays.
}
"""For each setting of `replay`, the outcomes of a put that it does not let pass."""


def explain(
    session: Session,
    spec: ComponentSpec,
    output: str,
    time: int,
    piece: Body | None,
) -> str:
    from gridlink.client import admin

    text = f"{DIFFERS}." if piece else "it cannot be compared with the step that was saved."
    if spec.replay in ("rewind", "together"):
        return f"{text} `gridlink run` now rewinds; without it, use `gridlink rewind`."
    if piece and session.placement:
        name = f"{session.component} {session.rank} {output} {time}"
        if saved := admin.saved_piece(session._locator.folder, session.placement, name):
            text += f" These differ: {', '.join(_differing(spec.outputs[output], saved, piece))}."
    return (
        f"{text} If the model was changed, stop the run and go back to a checkpoint with `gridlink "
        'rewind`. If it does not restart to the same bits, set replay = "rewind".'
    )


def _differing(output: OutputSpec, saved: Body, replayed: Body) -> list[str]:
    names = [name for name in piece_order(output) for _ in range(planes_of(output.fields[name]))]
    found = {
        name
        for name, old, new in zip(names, columns(saved.data), columns(replayed.data), strict=True)
        if old.values.tobytes() != new.values.tobytes()
        or not np.array_equal(np.asarray(old.counts), np.asarray(new.counts))
    }
    return sorted(found)
