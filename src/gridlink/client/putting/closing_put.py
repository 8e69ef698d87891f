"""The put that a model makes after its loop, for an input that is read between puts.

It stands for good, so it must be the put that a longer job would have made. It may not be if it is
for a time that the model has not come to, or if the model has left out a get that it usually makes
first. Such a put is a *guess*.
"""

from collections.abc import Mapping

from gridlink.client.getting.between import AnyInput
from gridlink.config.coupling import couplings
from gridlink.config.cuts import puts_ahead
from gridlink.config.spec import RunSpec
from gridlink.config.times.periods import longest
from gridlink.errors import UsageError


class ClosingPut:
    def __init__(
        self,
        run: RunSpec,
        component: str,
        name: str,
        inputs: Mapping[str, AnyInput],
        in_a_chain: bool,
    ) -> None:
        spec = run.components[component]
        self._output, self._inputs = spec.outputs[name], inputs
        self._ends_at_checkpoint = (
            bool(spec.checkpoint_every) and not run.end % spec.checkpoint_every
        )
        is_seldom = longest(spec.checkpoint_every) < longest(self._output.every)
        self._is_far_off = is_seldom and (not in_a_chain or bool(run.end % self._output.every))
        """Whether no job follows, or the put may lie whole checkpoints past the end."""
        is_needed = any(
            puts_ahead(each) and (each.producer, each.input.output) == (component, name)
            for each in couplings(run.components, all_versions=False).values()
        )
        self._refuses = in_a_chain and (is_needed or not self._output.ahead)
        """A guess that is due though nobody needs it yet is left for its repeat to judge."""
        self._got_first: set[str] = set()
        """The inputs whose get has come before the put of the same time."""

    def due_before(self, checkpoint: int) -> int:
        """Before its last checkpoint a model is still in its loop, so such a put is a true one.

        Unless a get usually comes first, and does not exist at the job's end.
        """
        output = self._output
        is_in_loop = self._ends_at_checkpoint and checkpoint < output.end and not self._is_far_off
        if is_in_loop:
            first = (self._inputs[name].coupling for name in self._got_first)
            is_in_loop = all(output.end % c.input.every or c.exists(output.end) for c in first)
        return output.end + output.every if output.ahead or is_in_loop else output.end

    def is_guess(self, time: int, checkpoint: int) -> bool:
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
        is_early = time > end and (
            checkpoint >= end or not (self._ends_at_checkpoint or self._refuses)
        )
        is_guess = end <= time < end + self._output.every and (is_early or lacking)
        if not self._refuses:
            return bool(is_guess and (ahead or lacking))
        if is_guess and not ahead:
            raise UsageError(f"the job has ended at t={end}. link.due says which puts to make.")
        if is_early:
            raise UsageError(
                f"the job has ended at t={end}, and an input reads ahead to this put. Make --for a "
                "multiple of the output's period, or give that input a lag. A model that knows "
                f"the values may put them before its checkpoint."
            )
        if ahead and lacking:
            raise UsageError(
                f'with --for, each put has to come before the get of "{lacking[0]}" at its time, '
                f"since an input reads ahead to the put at t={end}, and the job ends without that "
                f"get. Or give the input with `between` a lag."
            )
        return False
