import itertools
import os
from contextlib import suppress
from threading import current_thread, main_thread

import pytest

from gridlink.apps.archive.drafts import Drafts
from gridlink.apps.archive.series import Series

WHOLE = b"aaabbbccc"
CALLS = "open", "fsync", "link", "rename", "utime", "mkdir", "stat"


def ranks(folder, key="run"):
    return [Drafts(folder, key, number) for number in range(3)]


def write(drafts, number, content=WHOLE):
    drafts[number].write(0, "step", [(3 * number, content[3 * number : 3 * number + 3])])


def whole(drafts):
    """What the first rank would publish."""
    return drafts[0].file("step").read_bytes() if len(drafts[0].notes(0, "step")) == 3 else None


@pytest.mark.parametrize("order", list(itertools.permutations(range(3))))
def test_a_draft_is_whole_when_its_last_rank_has_written(tmp_path, order):
    drafts = ranks(tmp_path)
    for number in order:
        assert whole(drafts) is None
        write(drafts, number)
    assert whole(drafts) == WHOLE


def test_ranks_of_two_histories_never_fill_one_draft(tmp_path):
    old, new = ranks(tmp_path, "old"), ranks(tmp_path, "new")
    write(new, 0), write(new, 1), write(old, 2, WHOLE.upper())
    assert whole(new) is None
    write(new, 2), write(old, 1, WHOLE.upper())
    assert whole(new) == WHOLE


class Killed(BaseException):
    pass


@pytest.mark.parametrize("mishap", ["killed", "cleared", "moved"])
def test_a_mishap_before_any_system_call_of_a_write_leaves_no_hole(tmp_path, mishap):
    for moment in itertools.count():
        drafts, calls = ranks(folder := tmp_path / str(moment)), itertools.count()
        write(drafts, 0), write(drafts, 2)

        def struck(call, calls=calls, moment=moment, folder=folder, drafts=drafts):
            def wrapped(*arguments, **options):
                if current_thread() is main_thread() and next(calls) == moment:
                    if mishap == "killed":
                        raise Killed
                    drafts[2].clear() if mishap == "cleared" else folder.rename(f"{folder}.away")
                return call(*arguments, **options)

            return wrapped

        with pytest.MonkeyPatch.context() as patch, suppress(Killed, FileNotFoundError):
            for name in CALLS:
                patch.setattr(os, name, struck(getattr(os, name)))
            write(drafts, 1)
        if next(calls) <= moment:
            break
        for number in (0, 2, 1):
            assert whole(drafts) in (None, WHOLE)
            if not drafts[number].is_written(0, "step"):
                write(drafts, number)
        assert whole(drafts) == WHOLE
    assert moment > 3


@pytest.mark.parametrize(("content", "rewound"), [(WHOLE, []), (b"other", [WHOLE])])
def test_a_file_is_never_overwritten_with_other_bytes(tmp_path, content, rewound):
    series = Series("sea", tmp_path, tmp_path / "rewound")
    for each in (WHOLE, content):
        (draft := tmp_path / "draft").write_bytes(each)
        series.publish(draft, "sea_2030-01-01.nc")
    assert (tmp_path / "sea_2030-01-01.nc").read_bytes() == content
    assert [file.read_bytes() for file in tmp_path.glob("rewound/*")] == rewound
