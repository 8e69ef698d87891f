"""Tells a rank's holders which of its earlier lives' puts this life stands by.

Until it has, the other ranks' new puts of those steps are withheld: see `cluster.edges`. A life
vouches for a put by repeating it, or by a call which shows that it is not going to. It vouches as
that call begins, since the call may have to wait for a reader of the withheld puts. But it
says nothing while a replay that did not wait may still raise.
"""

from collections.abc import Callable

from gridlink.config.spec import ComponentSpec
from gridlink.config.times.periods import Period, next_due, round_up
from gridlink.wire import messages as m


class Vouching:
    def __init__(self, tell: Callable[[m.Vouch], object]) -> None:
        self._tell = tell
        self.launch = 0
        self.owed: m.Ranges = {}
        """The saved puts that this life has yet to vouch for. It is empty in a usual step."""
        self.may_raise: list[Callable[[], bool]] = []
        """For each output, whether it has a replay in flight that may yet raise."""
        self._periods: dict[str, Period] = {}
        self._has_checkpoints = False
        self._has_called = False
        self._passed: dict[str, int] = {}
        """By output, the time before which this life repeats no more puts."""
        self._replaying: set[str] = set()
        """The outputs that it has put, and whose `next_time` it has not asked since."""
        self._skipping: set[str] = set()
        """The outputs whose `next_time` it has asked, and that it has not put since."""
        self._differed: dict[str, int] = {}
        """By output, the time after a replay that has raised, until the model goes on."""

    def begin(self, joined: m.Joined, spec: ComponentSpec) -> None:
        self.owed, self._has_checkpoints = dict(joined.unvouched), bool(spec.checkpoint_every)
        self._periods = {name: output.every for name, output in spec.outputs.items()}

    def answer(self, relaunched: m.Relaunched) -> None:
        """Say that this life goes on, while another rank has restarted."""
        self.launch = max(self.launch, relaunched.launch)
        self._tell(m.Vouch({}, self.launch))

    def asked_next_time(self, output: str) -> None:
        self._replaying.discard(output)
        self._skipping.add(output)

    def putting(self, output: str, time: int, is_new: bool, model_time: int) -> None:
        """A put begins. One that no life has saved comes after all the saved puts of any output."""
        self._skipping.discard(output)
        self._replaying.add(output)
        if is_new:
            self._vouch(self._left_behind(model_time) | dict.fromkeys(self.owed, m.ANY))
        else:
            self._vouch(self._left_behind(model_time) | {output: time})

    def replayed(self, output: str, before: int) -> None:
        """A replay has been accepted."""
        self._vouch({output: before})

    def differed(self, output: str, before: int) -> None:
        """A replay raises. The saved put counts as this life's only if the model goes on."""
        self._differed[output] = before

    def getting(self, time: int, is_repeat: bool) -> None:
        """A get begins. It vouches for the outputs whose puts the model is not going to replay.

        A model may replay if it has checkpoints, or repeats a read that an earlier life has made.
        It then shows otherwise by asking `next_time(output)`. Even so, a repeated get vouches only
        for the puts that may have come before it: up to the first after its time.
        """
        before = self._left_behind(time)
        for name in self._skipping if self._has_checkpoints or is_repeat else self.owed:
            reached = next_due(self._periods[name], time) + 1 if is_repeat else m.ANY
            before[name] = max(reached, before.get(name, 0))
        self._vouch(before)

    def closing(self) -> None:
        """A close in good order begins. One that breaks off a replay vouches for no output."""
        if not self._differed and self._replaying.isdisjoint(self.owed):
            self.accept_all()

    def accept_all(self) -> None:
        """The model stands by all its saved puts, even one whose replay has raised."""
        self._differed.clear()
        self._vouch(dict.fromkeys(self.owed, m.ANY))

    def _left_behind(self, time: int) -> dict[str, int]:
        """What any put or get vouches for: the puts before a life's first call, or a mismatch."""
        found = {} if self._has_called else dict.fromkeys(self.owed, time)
        found, self._differed, self._has_called = found | self._differed, {}, True
        return found

    def _vouch(self, before: dict[str, int]) -> None:
        owed, passed = self.owed, self._passed
        for name in before.keys() & owed.keys():
            time = round_up(self._periods[name], min(before[name], owed[name][1]))
            passed[name] = max(time, passed.get(name, time))
        if self._differed or any(may_raise() for may_raise in self.may_raise):
            return
        news = {name: t for name, t in sorted(passed.items()) if name in owed and t > owed[name][0]}
        for name, time in news.items():
            stop = owed.pop(name)[1]
            if time < stop:
                owed[name] = time, stop
        if news:
            self._tell(m.Vouch(news, self.launch))
