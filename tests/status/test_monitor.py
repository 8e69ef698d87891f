"""The status screen, the report and the metrics, from statuses that are made up here."""

import shutil
import subprocess
from types import SimpleNamespace
from xml.etree import ElementTree

import msgspec
import pytest
from prometheus_client import CollectorRegistry, generate_latest
from prometheus_client.parser import text_string_to_metric_families

from gridlink import RunHandle
from gridlink.apps.monitor import history, metrics, report, timeline
from gridlink.apps.monitor.balance import balance
from gridlink.apps.monitor.overview import overview
from gridlink.apps.monitor.screen import screen, watch
from gridlink.apps.monitor.text import console
from gridlink.config.runfile import parse
from gridlink.wire.status import (
    BrokerStatus,
    Cause,
    ComponentStatus,
    InputStatus,
    RankStatus,
    Status,
    Timing,
)

DAY = 86400
RUN = parse("""
[run]
start = "2030-01-01"
calendar = "noleap"
[components.ocean]
ranks = 480
outputs.surface = { every = "1h", fields = ["sst"] }
[components.air]
ranks = 480
outputs.fluxes = { every = "1h", fields = ["rain"] }
[components.viewer]
ranks = 1
inputs.sea = "ocean.surface"
""")
HOSTILE = '[red]<b>"x\\"\n\x1b[2J'


def status(elapsed=10.0, **computing):
    """After one simulated day, in which each rank computed so long and otherwise waited."""
    made = Status(run="run", inputs=[])
    for name, seconds in ({"ocean": 9.0, "air": 9.0, "viewer": 1.0} | computing).items():
        count = RUN.components[name].ranks
        made.components.append(ComponentStatus(name=name, ranks=count, joined=count, time=DAY))
        made.ranks += [
            RankStatus(
                component=name,
                rank=rank,
                state="running",
                holders=["b0", "b1"],
                timing=Timing(seconds, elapsed - seconds, 0.0, DAY),
            )
            for rank in range(count)
        ]
    made.brokers = [BrokerStatus(name=f"b{n}", pid=1, data_dir="", state="up") for n in range(60)]
    made.inputs = [
        InputStatus(
            consumer="viewer",
            input="sea",
            producer="ocean",
            output="surface",
            behind=3,
            max_behind=4,
        )
    ]
    return made


def lines(page):
    out = console()
    with out.capture() as captured:
        out.print(page)
    return [line.rstrip() for line in captured.get().splitlines()]


def test_a_large_healthy_run_fits_one_screen():
    shown = lines(screen(overview(RUN, status())))
    assert shown[0] == "Nobody is held up."
    assert len(shown) <= 24
    assert max(map(len, shown)) <= 80
    ocean = next(line for line in shown if line.startswith("ocean")).split()
    assert ocean == [
        "ocean",
        "480",
        "running",
        "2030-01-02",
        "00:00",
        "23.7",
        "90.0%",
        "10.0%",
        "0.0%",
    ]


def test_the_cause_comes_first_and_stays_text():
    held = status()
    held.brokers[41].state = "down"
    held.causes = [Cause(kind="behind", component="viewer", rank=0, time=0, text=HOSTILE)]
    shown = lines(screen(overview(RUN, held)))
    assert shown[:2] == ['[red]<b>"x\\"\\n\\x1b[2J', "Broker b41 is down."]
    assert any(line.split()[:2] == ["b41", "down"] for line in shown)


@pytest.mark.parametrize(
    ("waiter", "idle", "first"),
    [
        ("viewer", 1.1, "Nobody is held up."),
        ("viewer", 1.4, "slow"),
        ("air", 1.1, "Nobody is held up."),
        ("air", 1.4, "slow"),
    ],
)
def test_a_wait_is_news_only_when_the_model_is_three_steps_late(waiter, idle, first):
    held = status()
    where = {"component": "ocean", "rank": 0, "time": 0}
    held.causes = [Cause(kind="computing", **where, text="slow", idle=idle, waiters={waiter: 1})]
    assert overview(RUN, held).findings[0].text == first


def test_a_rank_that_has_slowed_comes_before_those_that_it_makes_late():
    held = status()
    held.ranks[7].slowdown, held.ranks[7].host = 20.0, "n3"
    held.causes = [Cause(kind="behind", component="viewer", rank=0, time=0, text="late")]
    assert [each.text for each in overview(RUN, held).findings] == [
        "ocean rank 7, on host n3, computes so slowly that its steps take 20.0 times as long as "
        "before.",
        "late",
    ]


def test_a_fault_that_holds_nobody_yet_is_not_called_well():
    hurt = status()
    hurt.ranks[7].state, hurt.ranks[7].host, hurt.ranks[9].holders = "lost", "n3", ["b0"]
    assert lines(screen(overview(RUN, hurt)))[:2] == [
        "ocean rank 7 has no process (last on host n3).",
        "The data of 1 rank lacks a copy.",
    ]


def test_the_report_names_the_straggler():
    uneven = status(ocean=4.0)
    uneven.ranks[17].timing = Timing(8.0, 2.0, 0.0, DAY)
    ocean = report.report(RUN, uneven).components[0]
    assert (ocean.slowest[0].rank, ocean.slowest[0].over_median) == (17, 2.0)
    assert ocean.computing + ocean.waiting == pytest.approx(10)


def test_ranks_move_to_the_model_that_the_other_waits_for():
    told = balance(RUN, status(9.0, ocean=9.0, air=3.0))
    assert told.ranks == {"ocean": 720, "air": 240}
    assert "6 s instead of 9 s" in told.advice


def test_ranks_that_wait_in_their_models_own_sum_hide_no_gain():
    seen = status(9.0, ocean=9.0, air=3.0)
    for rank in seen.ranks:
        if rank.component == "air" and rank.rank:  # They have no sources.
            rank.timing = msgspec.structs.replace(seen.ranks[0].timing)
    told = balance(RUN, seen)
    assert told.ranks == {"ocean": 720, "air": 240}
    assert "truly have more work: No move" in told.advice


def test_models_that_take_turns_get_ranks_by_the_root_of_their_work():
    told = balance(RUN, status(10.0, ocean=9.0, air=1.0, viewer=0.1))
    assert told.ranks == {"ocean": 720, "air": 240}
    assert "take turns" in told.advice


def test_a_balanced_run_is_left_alone_and_a_slow_reader_is_blamed():
    assert balance(RUN, status()).ranks == {}
    told = balance(RUN, status(ocean=2.0, air=1.0, viewer=9.9))
    assert told.ranks == {}
    assert "pace of viewer" in told.advice


def test_the_timeline_shows_a_wait_and_survives_a_restart_and_a_torn_line(tmp_path):
    timings = [Timing(*pair) for pair in [(1, 0), (2, 0), (2, 0), (2, 2), (1, 0), (2, 0)]]
    samples = [
        history.Sample(100.0 + n, {"ocean": history.Reading(0, timing)}, HOSTILE)
        for n, timing in enumerate(timings)
    ]
    (tmp_path / history.FILE).write_bytes(msgspec.json.Encoder().encode_lines(samples) + b'{"at')
    line = timeline.timeline(history.samples(RunHandle(tmp_path)))
    assert lines(timeline.strips(line, columns=10))[-1].endswith("██▁▁▁▁  ██")
    titles = ElementTree.fromstring(timeline.svg(RUN, line)).findall(".//{*}title")
    assert "100% waiting. [red]<b>" in titles[1].text


def test_metrics_are_well_formed_whatever_a_broker_is_called():
    held = status()
    held.brokers[0].name = HOSTILE
    held.causes = [
        Cause(kind="behind", component="viewer", rank=0, time=0, text="", waiters={"ocean": 480})
    ]

    class Fixed:
        def collect(self):
            return metrics.families(RUN, held)

    registry = CollectorRegistry()
    registry.register(Fixed())
    text = generate_latest(registry).decode()
    found = {
        (sample.name, *(value for key, value in sorted(sample.labels.items()) if key != "run")): (
            sample.value
        )
        for family in text_string_to_metric_families(text)
        for sample in family.samples
    }
    assert found["gridlink_broker_up", HOSTILE] == 1
    assert found["gridlink_reads_behind", "viewer", "sea"] == 3
    assert found["gridlink_held_ranks", "viewer", "behind"] == 480
    assert found["gridlink_rank_seconds_total", "waiting", "ocean"] == 480
    if shutil.which("promtool"):
        subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)


def test_watchers_ask_a_run_of_ten_thousand_ranks_for_a_status_every_ten_seconds(
    tmp_path, monkeypatch
):
    run = parse('components.a = { ranks = 10_000, outputs.out = { every = 1, fields = ["x"] } }')
    handle = RunHandle(tmp_path)
    monkeypatch.setattr(handle, "spec", lambda: run)
    clock, asked = SimpleNamespace(now=0), []

    def sleep(seconds):
        clock.now += seconds
        if clock.now >= 30:
            (tmp_path / "stopped").touch()

    def answer(_, timeout):
        asked.append(clock.now)
        return Status(run="run")

    time = SimpleNamespace(sleep=sleep, monotonic=lambda: clock.now)
    monkeypatch.setattr("gridlink.client.admin.status", answer)
    monkeypatch.setattr("gridlink.apps.monitor.screen.time", time)
    watch(handle, as_json=True)
    assert asked == [0, 10, 20]


@pytest.mark.parametrize("is_waited_for", [False, True])
@pytest.mark.parametrize(
    ("halt", "words"),
    [
        ({"state": "running", "suspended": True}, "ocean rank 7 is stopped by a signal"),
        ({"state": "lost"}, "ocean rank 7 has no process"),
    ],
)
def test_a_halted_rank_is_named_before_a_peer_that_waits_for_it_in_mpi(halt, words, is_waited_for):
    ranks = [
        RankStatus(component="ocean", rank=3, state="running", holders=["b0", "b1"]),
        RankStatus(component="ocean", rank=7, holders=["b0", "b1"], **halt),
    ]
    late = Cause(kind="computing", component="ocean", rank=3, time=0, text="Late.", idle=30.0)
    status = Status(run="bay", ranks=ranks, causes=[late] * is_waited_for)
    first, *others = overview(RUN, status).findings
    assert first.text.startswith(words)
    assert [each.text for each in others] == ["Late."] * is_waited_for
