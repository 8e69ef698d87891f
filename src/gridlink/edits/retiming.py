"""Gives the saved steps of an input to the reads that it has under other periods or lags.

A lagged step goes to each read whose own put would have overlapped its period. A mean keeps its
beginning, and ends with the first new window that reaches its last put. So every put counts once.
"""

from collections.abc import Iterator
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from gridlink.config.coupling import Coupling, inputs_of
from gridlink.config.edits.effects import has_same_sources, has_same_times, with_inputs
from gridlink.config.spec import InputSpec, RunSpec
from gridlink.config.times.periods import due_times, round_up
from gridlink.edits.level import Level, uneven
from gridlink.edits.progress import next_put
from gridlink.errors import ConfigError
from gridlink.folder.made_reads import Had


class _Saved(NamedTuple):
    """What a new read is made of."""

    origin: int | None
    """The old read, unless all its puts are still to come."""
    puts: tuple[int, int]


class Doubt(NamedTuple):
    first: int
    offered: int
    """The read after the last that may have been got."""


class Retiming:
    """Raises `ConfigError` if a saved step would be lost."""

    def __init__(self, level: Level, run: RunSpec) -> None:
        self._level, self._marked = level, dict[str, InputSpec]()
        self.origins: dict[str, dict[int, int]] = {}
        """For each coupling with other times or sources: by new read, the old one that it takes."""
        self.resumes: dict[str, int] = {}
        """For the same: the time from which the consumer reads it."""
        self.doubts: dict[str, Doubt] = {}
        """For those of them whose consumer died, and may have got the first reads."""
        self.gaps: list[str] = []
        """In words, the reads for which no step was kept."""
        for consumer in level.known:
            olds = inputs_of(level.stored_run.view.spec.components, consumer)
            for name, new in inputs_of(run.components, consumer).items():
                if not (old := olds.get(name)):
                    continue
                is_same = has_same_sources(old, new) and has_same_times(old, new)
                if not is_same or any(self._had(part) != "no" for part in old.each_part()):
                    self._retime(old, new)
        self.run = with_inputs(run, lambda c, name, read: self._marked.get(f"{c}.{name}", read))

    def _retime(self, old: Coupling, new: Coupling) -> None:
        level, parts, olds = self._level, new.each_part(), {p.key: p for p in old.each_part()}
        if not olds.keys() <= level.inputs.keys():  # Its consumer is detached.
            return
        if any(level.inputs[key].has_ended for key in olds):
            raise uneven(f'{old.consumer} has detached, and may yet repeat reads of "{old.name}"')
        if olds.keys() & level.ahead.keys():
            raise uneven(f'only some ranks of {old.consumer} have made a read of "{old.name}"')
        is_kin, resume = has_same_sources(old, new), self._resume(old, new)
        if new.consumer in level.archivers and not (is_kin and old.input.every == new.input.every):
            raise ConfigError(
                f"the archive of {new.key} has one `from`, `every` and `reduce`. Add the edited "
                "input under a new name."
            )
        found = {p.key: dict(self._saved(olds[p.key], p, resume)) for p in parts if is_kin}
        first = max(resume, *(p.first_from(self._unput(p)) for p in parts))
        while is_kin and (read := first - new.input.every) >= resume:
            if not all(read in found[p.key] or p.window(read)[0] >= self._unput(p) for p in parts):
                break
            first = read
        for part in parts:
            saved = {t: each for t, each in found.get(part.key, {}).items() if t >= first}
            windows = [(t, *each.puts) for t, each in saved.items() if each.puts != part.window(t)]
            marked = replace(
                part.input,
                first_read=first,
                windows=tuple(windows) if saved else UNSET,
                resumes_at=self._first_unmade(old, resume),
                unhad=self._unhad(olds[part.key]) if is_kin else UNSET,
            )
            if is_kin and part.reduced:
                self._refuse_skip(olds[part.key], part, replace(part, input=marked).puts_in(first))
            self._marked[part.key], self.resumes[part.key] = marked, resume
            self.origins[part.key] = {t: s.origin for t, s in saved.items() if s.origin is not None}
        for part in olds.values():
            self._refuse_loss(part, is_kin)
        if got := [t for part in parts if is_kin for t in self._perhaps_got(olds[part.key], part)]:
            self.doubts |= dict.fromkeys(olds, Doubt(first, max(got) + new.input.every))
        if resume < first:
            self._note_gap(old, new, resume, first)

    def _resume(self, old: Coupling, new: Coupling) -> int:
        """A model goes on at its time. Any other consumer goes on after the puts it has had."""
        level, consumer = self._level, new.consumer
        unread = min(level.reads[part.key].unfinished for part in old.each_part())
        last = unread - old.input.every
        if old.checkpoint_every or new.checkpoint_every:
            time = level.goes_on[consumer]
        elif level.puts[consumer]:
            time = max(min(level.goes_on[consumer], unread), (last + 1) * (unread > old.first))
        else:
            totals = (self._last_put(p) for p in old.each_part() if self._had(p) == "yes")
            had = max([old.puts_in(last)[1], *totals])
            unhad = max(had + part.output.every for part in old.each_part())
            reaching = max(max(unhad, 0) + part.input.lag for part in new.each_part())
            time = min(new.soonest_read(max(had + 1, 0)), reaching)
        return new.round_up(max(time, new.soonest_read(new.output.begin)))

    def _had(self, old: Coupling) -> Had:
        return self._level.stored_run.had_totals.get(old.key, "no")

    def _last_put(self, old: Coupling) -> int:
        return self._level.puts[old.producer][old.input.output] - old.output.every

    def _first_unmade(self, old: Coupling, resume: int) -> int:
        """It is 0 until a put has been read, since reads of the `initial` file may be to come."""
        has_begun = any(self._level.reads[p.key].next > old.first for p in old.each_part())
        return resume if has_begun else old.input.resumes_at or 0

    def _unhad(self, old: Coupling) -> int:
        if self._had(old) == "yes":
            return self._last_put(old) + 1
        if (owed := self._level.reads[old.key].unfinished) <= old.first:
            return old.input.unhad or 0
        return min(old.puts_in(owed - old.input.every)[1] + 1, old.puts_in(owed)[0])

    def _was_offered(self, old: Coupling, read: int) -> bool:
        """Whether some rank without checkpoints may have got it."""
        ranks = () if old.checkpoint_every else self._level.stored_run.ranks(old.consumer).values()
        cursors = (each.cursors[old.name] for each in ranks)
        if old.window(read)[1] > self._last_put(old):
            return self._had(old) == "perhaps"
        return any(each.kept <= read < max(each.offered, each.unread) for each in cursors)

    def _perhaps_got(self, old: Coupling, new: Coupling) -> Iterator[int]:
        """Such a read comes again, marked `repeated`. So it must hold nothing new."""
        for read, origin in self.origins[new.key].items():
            if not self._was_offered(old, origin):
                continue
            if new.reduced and new.window(read)[1] >= self._unput(new):
                raise ConfigError(
                    f"{old.consumer} may not be done with {old.key} at t={origin}, to which the "
                    "edit would add later puts. First let a job end with that read."
                )
            yield read

    def _unput(self, new: Coupling) -> int:
        return next_put(self._level, new.producer, new.input.output)

    def _unread(self, old: Coupling) -> dict[int, tuple[int, int]]:
        """The reads that hold saved puts, with the first and last of those."""
        unput = self._level.puts[old.producer][old.input.output]
        owed = self._level.reads[old.key].unfinished
        reads = due_times(old.input.every, owed, old.first_from(unput))
        puts = {read: old.puts_in(read) for read in reads}
        last, is_had = self._last_put(old), self._had(old) == "yes"
        return {t: (a, min(b, last)) for t, (a, b) in puts.items() if (b if is_had else a) <= last}

    def _saved(self, old: Coupling, new: Coupling, resume: int) -> Iterator[tuple[int, _Saved]]:
        unread, unput, period = self._unread(old), self._unput(new), new.output.every
        is_archived = new.consumer in self._level.archivers  # Its files are named by their windows.
        for read in due_times(new.input.every, resume, new.round_up(new.soonest_read(unput))):
            first, last = window = new.window(read)
            if new.reduced:
                origin = next((t for t, puts in unread.items() if puts[1] < last + period), None)
                begin, end = (unput, last) if origin is None else unread.pop(origin)
                if last < unput:  # The window's later puts may be in the next saved total.
                    last = min(last, round_up(period, end + old.output.every) - period)
                if origin is None or not _begin_alike(old, begin, new, first):
                    first = min(round_up(period, begin), unput if origin is None else last)
                saved = _Saved(origin, (first, last))
                is_sound = first <= last and (origin is None or first < unput)
                is_open, counted = last >= unput, (first, min(last, unput - period))
                must_fit = new.input.reduce == "mean" if is_open else counted != (begin, end)
                if is_sound and origin is not None and must_fit:
                    _refuse_other_weight(old, (begin, end), new, counted)
            else:
                near = (
                    t for t, (s, _) in unread.items() if s - period < last < s + old.output.every
                )
                is_sound = (origin := next(near, None)) is not None
                saved = _Saved(origin, window if origin is None else unread[origin])
            if is_sound and not (is_archived and saved.puts != window):
                yield read, saved

    def _refuse_loss(self, old: Coupling, is_kin: bool) -> None:
        """A shorter lag, or another producer, may pass over a step that could not yet be read."""
        level, view = self._level, self._level.stored_run.view
        unput = level.puts[old.producer][old.input.output]
        if is_kin and view.cuts() and unput - old.output.every >= level.time:
            raise uneven(f'{old.producer} has steps of "{old.input.output}" past t={level.time}')
        for read in self._unread(old).keys() - self.origins.get(old.key, {}).values():
            is_due = read < level.time or self._was_offered(old, read)
            if old.reduced or old.consumer in level.archivers or is_due:
                raise ConfigError(
                    f"{old.consumer} has yet to get {old.key} at t={read}, and no read of the "
                    "edited input could take its saved steps. First let a job end with that read, "
                    "or drop them by giving the edited input a new name."
                )

    def _refuse_skip(self, old: Coupling, new: Coupling, first_puts: tuple[int, int]) -> None:
        """Puts that are still to come must count too, if the old input would have had them."""
        owed = max(self._unput(new), old.puts_in(self._level.reads[old.key].unfinished)[0])
        if old.reduced and (skipped := round_up(new.output.every, owed)) < first_puts[0]:
            raise ConfigError(
                f"no read of the edited {new.key} would hold the puts from t={skipped}, before "
                f"t={first_puts[0]}. Make the edit after a later job, or pass over them by giving "
                "the edited input a new name."
            )

    def _note_gap(self, old: Coupling, new: Coupling, resume: int, first: int) -> None:
        gap = f"no steps were kept for the reads of {new.key} from t={resume}, before t={first}"
        if new.input.initial and new.input.initial == old.input.initial and resume >= old.first:
            raise ConfigError(
                f"{gap}, and its `initial` file is of the run's beginning. Name another, or none."
            )
        answer = "Its `initial` file answers them" if new.input.initial else "They are not due"
        self.gaps.append(f"N{gap[1:]}. {answer}.")


def _begin_alike(old: Coupling, put: int, new: Coupling, other: int) -> bool:
    """Whether each put ends its period, and those begin together. Any other begins at its time."""
    begins = old.stands_for(put, put)[0], new.stands_for(other, other)[0]
    return begins[0] == begins[1] < min(put, other)


def _refuse_other_weight(
    old: Coupling, had: tuple[int, int], new: Coupling, puts: tuple[int, int]
) -> None:
    """A saved total counts as these new puts. So they must begin when it does, or last as long."""
    (a, b), (c, d) = old.stands_for(*had), new.stands_for(*puts)
    is_exact = a == c or b - a == d - c or old.output.every == new.output.every
    if not is_exact:
        raise ConfigError(
            f"the open {new.input.reduce} of {new.key} holds {b - a} s, which would count as "
            f"{d - c} s under the new period. Make the edit after a later job, or give the edited "
            "input a new name."
        )
