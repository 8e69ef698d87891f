import itertools
import os
from threading import current_thread, main_thread

import pytest

from gridlink.apps.archive.series import Series

WHOLE = b"aaabbbccc"


def rank(tmp_path, number):
    return Series(tmp_path / "out", tmp_path / "drafts", range(3 * number, 3 * number + 3), 9)


def write(tmp_path, number, name):
    rank(tmp_path, number).write(name, [(3 * number, WHOLE[3 * number : 3 * number + 3])])


def in_sight(tmp_path):
    return {file.name: file.read_bytes() for file in (tmp_path / "out").glob("*")}


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_a_file_appears_when_its_last_rank_has_written(tmp_path, order):
    for number in order:
        assert in_sight(tmp_path) == {}
        write(tmp_path, number, "day1")
    assert in_sight(tmp_path) == {"day1": WHOLE}
    assert not any((tmp_path / "drafts").iterdir())


def test_a_repeated_read_leaves_the_finished_file_alone(tmp_path):
    for number in range(3):
        write(tmp_path, number, "day1")
    rank(tmp_path, 1).write("day1", [(3, b"XXX")])
    assert in_sight(tmp_path) == {"day1": WHOLE}
    assert not any((tmp_path / "drafts").iterdir())


def test_a_day_that_a_late_rank_never_read_is_left_out_and_named(tmp_path, caplog):
    write(tmp_path, 0, "day1")
    for number in range(3):
        write(tmp_path, number, "day2")
    assert in_sight(tmp_path) == {"day2": WHOLE}
    assert not any((tmp_path / "drafts").iterdir())
    assert "day1 is left out" in caplog.text


class Killed(BaseException):
    pass


def test_a_rank_that_dies_before_any_system_call_can_write_the_read_again(tmp_path):
    for fatal in itertools.count():
        folder, calls = tmp_path / str(fatal), itertools.count()
        write(folder, 0, "day1")
        write(folder, 2, "day1")

        def mortal(call, calls=calls, fatal=fatal):
            def wrapped(*arguments, **options):
                if current_thread() is main_thread() and next(calls) == fatal:
                    raise Killed
                return call(*arguments, **options)

            return wrapped

        with pytest.MonkeyPatch.context() as patch:
            for name in ("open", "fsync", "link", "unlink", "rmdir", "mkdir", "listdir"):
                patch.setattr(os, name, mortal(getattr(os, name)))
            try:
                write(folder, 1, "day1")
                break
            except Killed:
                pass
        assert in_sight(folder) in ({}, {"day1": WHOLE})
        write(folder, 1, "day1")
        assert in_sight(folder) == {"day1": WHOLE}
        assert not any((folder / "drafts").iterdir())
    assert fatal > 20


def test_the_archive_may_be_moved_before_any_system_call_of_a_write(tmp_path, caplog):
    for moment in itertools.count():
        place, away = tmp_path / str(moment), tmp_path / f"away{moment}"
        ranks, calls = [rank(place, number) for number in range(3)], itertools.count()

        def day(number, name, ranks=ranks):
            ranks[number].write(name, [(3 * number, WHOLE[3 * number : 3 * number + 3])])

        def moving(call, calls=calls, moment=moment, place=place, away=away):
            def wrapped(*arguments, **options):
                if current_thread() is main_thread() and next(calls) == moment:
                    place.rename(away)
                return call(*arguments, **options)

            return wrapped

        day(0, "day1")
        day(2, "day1")
        with pytest.MonkeyPatch.context() as patch:
            for name in ("open", "fsync", "link", "unlink", "rmdir", "mkdir", "listdir", "stat"):
                patch.setattr(os, name, moving(getattr(os, name)))
            day(1, "day1")
        if not away.exists():
            break
        for number in range(3):
            day(number, "day2")
        assert in_sight(away) | in_sight(place) == {"day1": WHOLE, "day2": WHOLE}, moment
        assert "left out" not in caplog.text, moment
    assert moment > 20


def test_a_file_that_was_finished_and_moved_may_be_written_again_in_silence(tmp_path, caplog):
    """As when the move breaks off the read's monthly totals, and the whole read is stored again."""
    place = tmp_path / "archive"
    ranks = [rank(place, number) for number in range(3)]

    def day(name, *numbers):
        for number in numbers:
            ranks[number].write(name, [(3 * number, WHOLE[3 * number : 3 * number + 3])])

    day("day1", 0, 2, 1)
    day("day2", 0, 2)
    place.rename(tmp_path / "away")
    day("day1", 1)
    day("day2", 1)
    day("day3", 0, 1, 2)
    assert in_sight(place) == {"day2": WHOLE, "day3": WHOLE}
    assert "left out" not in caplog.text
