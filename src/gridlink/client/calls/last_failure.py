"""Whether a close may be a model's answer to a failed call, and so must not detach its rank."""

from collections.abc import Iterable

from gridlink.client.getting.between import AnyInput
from gridlink.client.putting.output import Output


class LastFailure:
    """A model in Fortran may make all of a step's calls before it looks at their statuses, and
    then stop with 0. So it has gone on only once it has made a whole step, and the next's gets."""

    def __init__(self, inputs: Iterable[AnyInput], outputs: Iterable[Output]) -> None:
        cursors = [flow.cursor for flow in inputs]
        self._reads = [(c, c.made_before + 2 * c.coupling.input.every) for c in cursors]
        self._puts = [(flow, flow.expected) for flow in outputs]

    def is_left_behind(self) -> bool:
        has_read = all((cursor.next or 0) >= time for cursor, time in self._reads)
        return has_read and all(flow.expected != time for flow, time in self._puts)
