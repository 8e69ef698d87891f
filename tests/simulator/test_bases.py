"""In a job, old files of puts are written over with no sync, and a crash still takes nothing."""

from functools import partial
from itertools import count, product
from unittest.mock import Mock

import numpy as np
import pytest

from gridlink.broker.replication import put_writes
from gridlink.broker.replication.bases import Bases, newest_whole
from gridlink.broker.replication.state_transfer import Donor
from gridlink.broker.state.blob import Blob, MemoryBudget
from gridlink.broker.state.shard_state import ShardState, freeze
from gridlink.broker.storage import file_ring, put_log, put_writers, shard_store
from gridlink.broker.storage.file_ring import FileRing
from gridlink.config.spec import RunSpec
from gridlink.plan.disk_use import LARGE_STEP, LOGGED_FILES, LOGGED_STEPS, STEPS_A_FILE
from tests.simulator import faults, media
from tests.simulator.clock import Breach, sleep
from tests.simulator.puppet import Puppet, joined, result
from tests.simulator.scenario import FIELD, INPUT, OUTPUT, Scenario, component
from tests.simulator.scripting import AIR, HOME, OCEAN, expect, far_holder
from tests.simulator.world import World

HOLDERS = {"near": lambda _: HOME, "far": far_holder}
WINDOW = 40


@pytest.fixture(autouse=True)
def bases_between_folds(monkeypatch):
    """Otherwise each base would come just after a fold, and name no piece."""
    monkeypatch.setattr(put_writes, "STEPS_A_BASE", 13)


def play(story, checkpoint_every=0):
    """The air reads means. With checkpoints it reads each step, and they are kept for it."""
    kind = {} if checkpoint_every else {"every": WINDOW, "reduce": "mean"}
    air = component(1, "ocean", False, checkpoint_every, **kind)
    run = RunSpec(components={"ocean": component(1), "air": air})
    scenario = Scenario(run, {OCEAN: HOME, AIR: "b1"}, brokers=5, traces=True, in_job=True)

    def script(world):
        joined(world, OCEAN), joined(world, AIR)
        story(world)

    World(scenario, 0, model=Puppet).play(script)


def put_steps(world, stop, first=0, varying=True):
    for time in range(first, stop):
        result(world.ranks[OCEAN].put(time, varying=varying))
        sleep(0.1)


def read(world, time):
    return result(world.ranks[AIR].begin(lambda link: link.get(INPUT, time)[FIELD]))


def first_unsaved_after_a_crash(world, name, kept=lambda numbers: ()):
    """That machine's kernel had written back only the `kept` files of puts."""
    files = world.disks[name].puts
    numbers = kept(sorted(files.files()[HOME]))
    files.content = {(HOME, number): files.content[HOME, number] for number in numbers}
    files._synced |= files.content
    faults.end_uncleanly(world, [name], 0)
    expect(lambda: world.ranks[OCEAN].link and world.ranks[AIR].link, 60)
    return result(world.ranks[OCEAN].begin(lambda link: link.next_time(OUTPUT)))


def synced_steps(world):
    states = (
        world.brokers[name(world)].node.replicas[HOME].store.load() for name in HOLDERS.values()
    )
    return [state.members["ocean"][0].streams[OUTPUT].next for state in states]


def crash_and_read_means(crashed, steps, varying=True, **more):
    def story(world):
        put_steps(world, steps, varying=varying)
        assert max(synced_steps(world)) <= 1
        assert first_unsaved_after_a_crash(world, HOLDERS[crashed](world), **more) == steps
        put_steps(world, 2 * WINDOW + 1, steps, varying)
        for time in WINDOW, 2 * WINDOW:
            np.testing.assert_allclose(read(world, time), 1 + varying * (time - (WINDOW - 1) / 2))

    play(story)


@pytest.mark.parametrize("steps", [WINDOW - 3, 2 * WINDOW - 5], ids=["begun", "one is unread"])
@pytest.mark.parametrize("varying", [True, False], ids=["varying", "constant"])
@pytest.mark.parametrize("crashed", HOLDERS)
def test_a_mean_outlives_a_crash_though_nothing_was_synced(crashed, varying, steps):
    crash_and_read_means(crashed, steps, varying)


@pytest.mark.parametrize("latest", [1, 2, 3])
@pytest.mark.parametrize("crashed", HOLDERS)
def test_a_crashed_machine_may_have_only_its_latest_files(crashed, latest):
    crash_and_read_means(crashed, 2 * WINDOW - 5, kept=lambda numbers: numbers[-latest:])


@pytest.mark.parametrize("files", ["small", "large", "large, with no links"])
@pytest.mark.parametrize("crashed", HOLDERS)
def test_steps_that_are_kept_for_a_checkpoint_reach_the_disks(monkeypatch, crashed, files):
    """A large file of puts becomes the kept copy, so its pieces are not written again."""
    if files != "small":
        monkeypatch.setattr(file_ring, "_LEAST_KEPT_FILE", 1)
        monkeypatch.setattr(file_ring, "_LEAST_KEPT_PIECE", 0)
        monkeypatch.setattr(shard_store, "files_to_empty", lambda *_: set())  # It is all padding.
    if files.endswith("no links"):
        monkeypatch.setattr(media._PutFiles, "link", Mock(side_effect=PermissionError))

    def story(world):
        for time in range(steps := 70):
            put_steps(world, time + 1, time)
            read(world, time)
        assert min(synced_steps(world)) > steps / 2
        for name in (holder(world) for holder in HOLDERS.values()):
            store, linked = (
                world.brokers[name].node.replicas[HOME].store,
                world.disks[name].puts.linked,
            )
            pieces = store.load().members["ocean"][0].streams[OUTPUT].feeds[f"air.{INPUT}"].reads
            adopted = [each for each in pieces.values() if each.place.file in linked.values()]
            assert len(adopted) > 0.7 * len(pieces) if files == "large" else not adopted
        assert first_unsaved_after_a_crash(world, HOLDERS[crashed](world)) == steps
        for time in range(steps):
            np.testing.assert_allclose(read(world, time), 1 + time)

    play(story, checkpoint_every=1000)


@pytest.mark.parametrize(
    "mutation",
    [
        (Donor, "_take_in_base", lambda *_: None),
        (Bases, "_add", lambda *_: None),
        (FileRing, "oldest_with", lambda ring, _: ring.turn),
    ],
    ids=["bases are ignored", "none is written", "their pieces are written over"],
)
def test_each_rule_is_needed(monkeypatch, mutation):
    monkeypatch.setattr(*mutation)
    monkeypatch.setattr(file_ring, "_SPARE_FILES", 0)  # So a spent file is gone at once.
    with pytest.raises(Breach):
        for steps in range(20, 2 * WINDOW, 6):
            crash_and_read_means("near", steps)


def test_a_base_that_lacks_a_piece_is_passed_over():
    def base(entry, *digests):
        blobs = {each.hex(): Blob(MemoryBudget(0), each, 1) for each in digests}
        return put_log.Base(entry, freeze(ShardState(1, schedules=blobs))[0])

    found = [base(1), whole := base(2, b"a"), base(3, b"a", b"b")]
    assert newest_whole(found, {b"a"}) == whole
    assert newest_whole(found[1:], {b"b"}) is None


@pytest.mark.parametrize("crashed", HOLDERS)
def test_a_base_names_the_pieces_of_all_a_shards_writers(monkeypatch, crashed):
    monkeypatch.setattr(put_writers, "RANKS_A_WRITER", 1)
    ocean, steps = [("ocean", rank) for rank in range(3)], WINDOW - 3
    air = component(1, "ocean", False, every=WINDOW, reduce="mean")
    run = RunSpec(components={"ocean": component(3), "air": air})
    homes = dict.fromkeys(ocean, HOME) | {AIR: "b1"}

    def put(world, times):
        for time, key in product(times, ocean):
            result(world.ranks[key].put(time, varying=True))
            sleep(0.03)

    def script(world):
        for key in homes:
            joined(world, key)
        put(world, range(steps))
        holder = HOLDERS[crashed](world)
        assert len(world.brokers[holder].node.replicas[HOME].writes.writers.rings) == 3
        assert world.disks[holder].puts.reused and max(synced_steps(world)) <= 1
        assert first_unsaved_after_a_crash(world, holder) == steps
        expect(lambda: all(world.ranks[key].link for key in ocean))
        put(world, range(steps, WINDOW + 1))
        np.testing.assert_allclose(read(world, WINDOW), 1 + (WINDOW + 1) / 2)

    World(Scenario(run, homes, brokers=5, traces=True, in_job=True), 0, model=Puppet).play(script)


@pytest.mark.parametrize("slow", HOLDERS)
def test_either_holders_files_are_bounded_while_its_syncs_lag(monkeypatch, slow):
    """Its writes go on, since they need only its kernel."""

    def story(world):
        name, held = HOLDERS[slow](world), []
        store, ocean = world.brokers[name].node.replicas[HOME].store, world.ranks[OCEAN]
        with monkeypatch.context() as patch:
            patch.setattr(store, "append", lambda *call: held.append(call))
            for time in range(2 * LOGGED_STEPS):
                put = ocean.put(time, varying=True)
                sleep(0.1)
                if not put.done():
                    break
                read(world, time)
        assert not put.done() and len(world.disks[name].puts.files()[HOME]) <= LOGGED_FILES + 2
        for call in held:
            world.brokers[name].turn(partial(store.append, *call))
        result(put)
        for later in range(time, time + LOGGED_STEPS):
            put_steps(world, later + 2, later + 1)
            read(world, later)
        assert max(synced_steps(world)) <= later

    play(story, checkpoint_every=1000)


def test_an_epoch_may_have_millions_of_files(monkeypatch):
    """With checkpoints, each writer begins a new one every two steps."""

    def numbers(puts, epoch, real=put_log.PutLog.numbers):
        return count(next(real(puts, epoch)) + 10**9)

    monkeypatch.setattr(put_log.PutLog, "numbers", numbers)
    crash_and_read_means("near", WINDOW - 3)


def test_a_file_ends_after_four_steps_of_a_large_output_though_small_ones_are_seldom_put():
    tally = file_ring.Tally()
    for name in "abcdefghi":
        tally.add(("ocean", 0, name), 100)
    tally.reset()
    for _ in range(STEPS_A_FILE + 1):
        tally.add(("ocean", 0, OUTPUT), 10 * LARGE_STEP)
    assert tally.is_urgent(STEPS_A_FILE)
