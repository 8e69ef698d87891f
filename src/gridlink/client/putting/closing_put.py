"""The put that a model makes after its loop, for an input that is read between puts.

It stands for good, so it must be the put that a longer job would have made. It may not be if it is
for a time that the model has not come to, or if the model has left out a get that it usually makes
first. Such a put is a *guess*.
"""

from collections.abc import Mapping

from gridlink.client.getting.between import AnyInput
from gridlink.config.spec import OutputSpec
from gridlink.errors import UsageError

_STAYS = "If no input reads ahead any more, rename the output: one that was put ahead stays so."


class ClosingPut:
    def __init__(
        self, output: OutputSpec, inputs: Mapping[str, AnyInput], in_a_chain: bool
    ) -> None:
        self._output, self._inputs, self._in_a_chain = output, inputs, in_a_chain
        self._got_first: set[str] = set()
        """The inputs whose get has come before the put of the same time."""
        self.guess = 0
        """The time of the closing put, if that was one."""

    def check(self, time: int, checkpoint: int) -> None:
        """Before any put. In a chain a guess is refused, as early as it can be foreseen."""
        end, ahead, inputs = self._output.end, self._output.ahead, self._inputs
        got = {
            name
            for name, flow in inputs.items()
            if flow.cursor.next is not None and flow.cursor.next - flow.coupling.input.every >= time
        }
        self._got_first |= got
        lacking = [
            name
            for name in sorted(self._got_first)
            if not end % inputs[name].coupling.input.every
            if (name not in got if time >= end else not inputs[name].coupling.exists(end))
        ]
        is_early = time > end and checkpoint >= end
        is_guess = end <= time < end + self._output.every and (is_early or lacking)
        if not self._in_a_chain:
            self.guess = time if is_guess and ahead else self.guess
            return
        if is_guess and not ahead:
            raise UsageError(f"the job has ended at t={end}. link.due says which puts to make.")
        if is_early:
            raise UsageError(
                f"the job has ended at t={end}, and an input reads ahead to this put. Make --for a "
                "multiple of the output's period, or give that input a lag. A model that knows "
                f"the values may put them before its checkpoint. {_STAYS}"
            )
        if ahead and lacking:
            raise UsageError(
                f'with --for, each put has to come before the get of "{lacking[0]}" at its time, '
                f"since an input reads ahead to the put at t={end}, and the job ends without that "
                f"get. Or give the input with `between` a lag. {_STAYS}"
            )
