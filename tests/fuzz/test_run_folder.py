"""A stopped run with one file damaged resumes with the right answers, or says what is wrong.

FUZZ_SEEDS=N tries more seeds than the first. Brokers' cards are left alone, since a damaged address
would be dialled.
"""

import os
import random

import pytest

import gridlink
from tests.fuzz.mutations import spoil_bytes
from tests.support.stories import exchange, pair, put, read

SEEDS = range(int(os.environ.get("FUZZ_SEEDS", "1")))


@pytest.fixture
def stopped(story):
    run = story(pair())
    ocean = run.link("ocean")
    exchange(ocean, run.link("air"), 0)
    put(ocean, 10, 20)
    run.down()
    return run


def spoil(dice, file):
    file.write_bytes(spoil_bytes(dice, file.read_bytes()))


@pytest.mark.parametrize("seed", SEEDS)
def test_any_damage_to_one_brokers_files_loses_nothing(stopped, seed):
    dice = random.Random(seed)
    files = sorted(stopped.dir.glob(f"data/b{dice.randrange(3)}/*.shard"))
    if len(files) > 1 and dice.random() < 0.3:
        first, last = files[0].read_bytes(), files[-1].read_bytes()
        files[0].write_bytes(last)
        files[-1].write_bytes(first)
    else:
        for file in files:
            spoil(dice, file)
    read(stopped.up().link("air"), 10, 20)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("name", ["run.json", "token", "cluster.sqlite"])
def test_a_damaged_file_of_the_run_is_named_unless_it_does_no_harm(stopped, name, seed):
    assert not any(log.stat().st_size for log in stopped.dir.glob("cluster.sqlite-wal"))
    spoil(random.Random(seed), stopped.dir / name)
    try:
        stopped.up()
    except gridlink.GridlinkError as error:
        assert not isinstance(error, gridlink.Timeout) and str(stopped.dir) in str(error)
    else:
        read(stopped.link("air"), 10, 20)


@pytest.mark.parametrize("size", [None, 0], ids=["gone", "empty"])
def test_stored_steps_are_not_overwritten_for_want_of_the_store(stopped, size):
    store = stopped.folder.store_file
    content = store.read_bytes()
    store.unlink() if size is None else os.truncate(store, size)
    with pytest.raises(gridlink.ConfigError, match=r"cluster\.sqlite"):
        stopped.up()
    store.write_bytes(content)
    read(stopped.up().link("air"), 10, 20)


def test_a_changed_digit_of_the_stored_run_does_not_pass_for_an_edit(stopped):
    file = stopped.folder.manifest_file
    sound = file.read_text()
    file.write_text(sound.replace('"checkpoint_every":0', '"checkpoint_every":80'))
    with pytest.raises(gridlink.ConfigError, match=r"run\.json is damaged"):
        stopped.up()
    file.write_text(sound)
    read(stopped.up().link("air"), 10, 20)
