"""A pipe, a script or a launcher keeps a rank's own status from its supervisor."""

import pytest

from gridlink.client.calls.exit_note import DETACHING, RAISED, UNWINDING, Ending
from gridlink.config.command_status import forgives, has_pipe
from gridlink.launch.supervision.hidden_exits import meant_closes
from tests.launch.test_closes_and_crashes import CLOSING_IN_FINALLY, reading
from tests.launch.test_what_counts_as_finished import EVERY_READ, job, notes, with_reader, write
from tests.runs.stories import model

PIPED, SCRIPT = "python air.py | cat", "sh air.sh"
KILL = "os.kill(os.getpid(), signal.SIGKILL)"
READER = """
link = join()
for t in range(link.next_time("ocean"), 200, 10):
    if t == 180 and once("failed"):
        {}
    note(link.get("ocean", t).time)
link.close()
"""


def output_of(start_run, air, command, settings="run.end = 200", script=PIPED, **keys):
    run = with_reader(start_run, air, settings, command=command, **keys)
    (run.path / "air.sh").write_text(script)
    return job(run).result(), sorted(set(notes(run, "air")))


@pytest.mark.parametrize("command", [PIPED, SCRIPT, "python air.py; echo done"])
@pytest.mark.parametrize("failure", [KILL, "sys.exit(3)", "link.close(), sys.exit(3)"])
def test_a_hidden_crash_is_restarted_in_a_run_without_an_end(start_run, command, failure):
    output, reads = output_of(start_run, READER.format(failure), command, "")
    assert "air rank 0 gave the status 0, but had" in output and reads == EVERY_READ


@pytest.mark.parametrize("command", [PIPED, SCRIPT, "python air.py || true"])
@pytest.mark.parametrize("handler", ["sys.exit(1)", "os._exit(1)"])
def test_a_caught_error_and_a_hidden_failure_detach_nothing(start_run, command, handler):
    air = CLOSING_IN_FINALLY.format(50, "1 / 0") + f"try: main()\nexcept Exception: {handler}"
    assert output_of(start_run, air, command, detach_on_close=True)[1] == EVERY_READ


@pytest.mark.parametrize("failure", [KILL, "link.close(), sys.exit(1)"])
def test_a_producers_hidden_crash_fails_a_run_without_an_end(start_run, failure):
    run = start_run(model("ocean", puts=True, command="python ocean.py | cat"), up=False)
    write(run, ocean=f'link = join()\nlink.put("out", 0, {{"x": [0.0]}})\n{failure}')
    assert (command := job(run)).wait() == 1 and "gave the status 0, but" in command.output


@pytest.mark.parametrize(
    ("air", "command", "script"),
    [
        (READER.format("sys.exit()"), PIPED, ""),
        (READER.format("link.close(), os._exit(0)"), PIPED, ""),
        (READER.format("os._exit(0)"), "python air.py 2>&1", ""),
        (READER.format("link.close(), sys.exit(3)"), "python air.py || true", ""),
        (READER.format("pass") + "sys.exit(99)", SCRIPT, "python air.py; test $? = 99"),
        (READER.format("1 / 0"), SCRIPT, "python air.py || python air.py"),
        (READER.format("os.wait() if os.fork() else sys.exit(1)"), PIPED, ""),
        (READER.format("pass").replace("link.close()", "link.get('ocean', 200)"), PIPED, ""),
    ],
    ids=["unclosed", "_exit", "plain", "forgiven", "known status", "retry", "child", "EndOfStream"],
)
def test_a_rank_that_chose_to_stop_is_not_restarted(start_run, air, command, script):
    output, reads = output_of(start_run, air, command, "", script)
    assert "Restarting" not in output and reads[:18] == EVERY_READ[:18]


def test_a_close_during_a_harmless_error_detaches_behind_a_pipe_too(start_run):
    air = "link = join()\ntry: 1 / 0\nexcept ZeroDivisionError: link.close()"
    run = with_reader(start_run, air, command=PIPED, detach_on_close=True)
    assert "Restarting" not in job(run).result()


def test_a_rank_that_has_exited_with_0_under_a_launcher_holds_no_producer(start_run):
    """Half of `lost` is longer than the test may take."""
    air = """
        with join(2) as link:
            for t in range(0, 200 if rank else 10, 10): link.get("ocean", t)
            if rank: until("all-put")
    """
    command = "GRIDLINK_RANK=1 python air.py & GRIDLINK_RANK=0 python air.py && wait"
    keys = {"ranks": 2, "starts_ranks": True, "command": command, "detach_on_close": True}
    settings = 'timeouts = { lost = "1h", stalled = "2h" }'
    assert "Restarting" not in job(with_reader(start_run, air, settings, **keys)).result()


@pytest.mark.parametrize(
    "sibling", [Ending("", 1), Ending(UNWINDING, None), Ending(f"{RAISED}OSError", None)]
)
def test_no_exit_hastens_a_detach_while_a_sibling_is_failing(sibling):
    endings = {0: Ending(f"{DETACHING}4", 0), 1: Ending(f"{DETACHING}4", None)}
    assert meant_closes(endings) == {0: 4}
    assert not meant_closes(endings | {1: sibling})


CHECKPOINTING = """
{before}
with join() as link:
    for t in link.times(10):
        link.put("out", t, {{"x": [0.0]}})
        {after}
        link.checkpoint(t + 10), note(t + 10)
"""


SHORT_OCEAN = 'with join() as link:\n    for t in link.times(10): link.put("out", t, {"x": [0.0]})'


def lone_model(start_run, command, before="", after=""):
    text = model("ocean", puts=True, command=command, checkpoint_every=10)
    run = start_run(f"run.end = 40\n{text}", up=False)
    write(run, ocean=CHECKPOINTING.format(before=before, after=after))
    (run.path / "ocean.sh").write_text("python ocean.py | cat")
    return run


@pytest.mark.parametrize("command", ["python ocean.py | cat", "sh ocean.sh"])
def test_a_kill_before_the_last_checkpoint_is_restarted(start_run, command):
    run = lone_model(start_run, command, after=f"t == 30 and once('failed') and {KILL}")
    job(run).result()
    assert notes(run, "ocean") == [10, 20, 30, 40]


@pytest.mark.parametrize("command", ["python ocean.py | cat", "sh ocean.sh"])
def test_a_hidden_crash_before_a_later_join_is_restarted(start_run, command):
    run = lone_model(start_run, command, before="assert once('first') or not once('second')")
    assert job(run, "--for", "20").wait() == 75
    assert "had not joined" in job(run).result()
    assert notes(run, "ocean") == [10, 20, 30, 40]


def test_a_program_that_cannot_start_behind_a_pipe_fails_its_job(start_run):
    command = job(lone_model(start_run, "./missing | cat"))
    assert command.wait() == 1 and "had not joined" in command.output


@pytest.mark.parametrize("command", ["sh ocean.sh", "python ocean.py; echo done"])
def test_a_hidden_crash_before_a_first_join_fails_the_job(start_run, command):
    command = job(lone_model(start_run, command, before="1 / 0"))
    assert command.wait() == 1 and "had not joined" in command.output
    assert "ZeroDivisionError" in command.output


def test_so_does_that_of_a_reader_whose_producer_has_room_to_finish(start_run):
    run = with_reader(start_run, "1 / 0", "run.end = 20", command=SCRIPT)
    write(run, ocean=SHORT_OCEAN)
    (run.path / "air.sh").write_text(PIPED)
    assert (command := job(run)).wait() == 1 and "air rank 0 gave the status 0" in command.output


def test_so_does_that_of_a_restarted_reader_without_checkpoints(start_run):
    air = "assert once('first')\n" + READER.format(KILL)
    run = with_reader(start_run, air, command=SCRIPT)
    (run.path / "air.sh").write_text(PIPED)
    assert (command := job(run)).wait() == 1 and "had not joined" in command.output


def test_so_does_that_of_a_restarted_producer_in_a_run_without_an_end(start_run):
    text = model("ocean", puts=True, command="python ocean.py | cat", checkpoint_every=10)
    run = start_run(text, up=False)
    write(run, ocean=CHECKPOINTING.format(before="assert once('first')", after=KILL))
    assert (command := job(run)).wait() == 1 and "had not joined" in command.output


BESIDE_A_SIBLING = """
if rank and {}:
    until("joined"), 1 / 0
with join(2) as link:
    once("joined")
    for t in link.times(10):
        {}
        link.checkpoint(t + 10)
"""


def test_a_hidden_crash_before_a_first_join_is_restarted_though_a_sibling_has_joined(start_run):
    ocean = model("ocean", 2, puts=True, command="python ocean.py | cat", checkpoint_every=10)
    air = model("air", 2, reads={"ocean": {}}, command="python air.py", checkpoint_every=10)
    run = start_run(f"run.end = 40\n{ocean}{air}", up=False)
    write(
        run,
        ocean=BESIDE_A_SIBLING.format("once('failed')", 'link.put("out", t, {"x": [0.0]})'),
        air=BESIDE_A_SIBLING.replace("joined", "reads").format(
            False, 'note(link.get("ocean", t).time)'
        ),
    )
    assert "ocean rank 1 gave the status 0, but had not joined" in job(run).result()
    assert notes(run, "air", 1) == [0, 10, 20, 30]


@pytest.mark.parametrize(
    ("command", "status"),
    [("python ocean.py | cat", 1), ("python ocean.py; echo", 1), ("python ocean.py || true", 0)],
)
def test_it_fails_the_job_though_nobody_waits_for_the_rank(start_run, command, status):
    run = start_run(f"run.end = 40\n{model('ocean', 2, puts=True, command=command)}", up=False)
    write(run, ocean=f'if rank: until("joined"), 1 / 0\n{SHORT_OCEAN}\nonce("joined")')
    ended = job(run)
    assert ended.wait() == status
    assert ("ocean rank 1 gave the status 0, but had not joined" in ended.output) == status


def test_a_script_may_leave_its_rank_to_join_from_the_background(start_run):
    air = """
script = os.getppid()
once("started")
while os.getppid() == script: time.sleep(0.05)
""" + READER.format("pass")
    script = "setsid python air.py >/dev/null 2>&1 &\nuntil [ -e started ]; do sleep 0.1; done"
    run = with_reader(start_run, air, command=SCRIPT)
    (run.path / "air.sh").write_text(script)
    assert "Restarting" not in job(run).result()
    assert notes(run, "air")[:10] == EVERY_READ[:10]


def test_a_status_stays_forgiven_if_another_program_follows(start_run):
    text = model("ocean", puts=True, command="python ocean.py || test $? = 99 && echo done")
    run = start_run(text, up=False)
    write(run, ocean='with join() as link: link.put("out", 0, {"x": [0.0]})\nsys.exit(99)')
    job(run).result()


@pytest.mark.parametrize(
    ("command", "forgiven"),
    [
        ("./m || test $? = 99 && echo done", {99}),
        ('./m || [ "$?" -eq 99 ]; echo done', {99}),
        ("(./m || [ $? = 99 ]) | tee log", {99}),
        ("./m || [ $? = 99 -o $? = 3 ] && ./tidy", {3, 99}),
        ("(./fetch || [ $? = 3 ]) && ./m || true", {1, 3, 99}),
        ("grep x y || [ $? -eq 1 ]; ./m | tee log", set()),
        ("./m || [ $? -eq 1 ]", {1}),
        ("./m; s=$?; [ $s -eq 0 ] || [ $s -eq 99 ]", {99}),
        ("./m || [ $? -eq 99 -o $? -lt 4 ]", {1, 3, 99}),
        ("if [ -e go ]; then ./m; fi || true", {1, 3, 99}),
        ("./m | cat; if [ -e core ]; then rm core; fi || true", set()),
        ("cd sea; ./m || [ $? -ge 3 ]", {3, 99}),
        ("(./m || [ $? -lt 2 ]) | tee log", {1}),
        ("(./m || [ $? -gt 1 -a $? != 99 ]) | tee log", {3}),
        ("./m || test -e done", {1, 3, 99}),
        ("./m; [ $? = 1 ] && echo crashed; echo done", set()),
    ],
)
def test_a_clause_forgives_the_statuses_that_it_names(command, forgiven):
    assert {status for status in (1, 3, 99) if forgives(command, status)} == forgiven


def test_a_model_that_finds_its_work_done_need_not_join(start_run):
    run = lone_model(start_run, "python ocean.py | cat", before="once('first') or sys.exit()")
    assert "Restarting" not in job(run).result() + job(run).result()


def test_a_lagged_reader_that_is_killed_before_its_read_at_the_end_is_restarted(start_run):
    air = f"""
        with join() as link:
            for t in range(max(10, link.next_time("sea")), 210, 10):
                t == 200 and once("failed") and {KILL}
                note(link.get("sea", t).time)
    """
    run = reading(start_run, air, 'inputs.sea = { from = "ocean.out", lag = 10 }', SCRIPT)
    (run.path / "air.sh").write_text(PIPED)
    job(run).result()
    assert notes(run, "air")[-1] == 200


@pytest.mark.parametrize(
    "command", ["sh air.sh | cat", "(python air.py || true) | cat", "sh air.sh 'a|b'"]
)
def test_no_bar_fails_a_rank_that_has_made_every_step_and_closed(start_run, command):
    air, script = READER.format("pass") + "sys.exit(99)", "python air.py; test $? = 99"
    assert "Restarting" not in output_of(start_run, air, command, script=script)[0]


def test_a_model_that_lacks_only_its_last_checkpoint_must_join_again(start_run):
    before, after = "assert not os.path.exists('torn')", f"t == 30 and once('torn') and {KILL}"
    command = job(lone_model(start_run, "python ocean.py | cat", before, after))
    assert command.wait() == 1 and "had not joined" in command.output


def test_a_model_need_take_no_checkpoint_at_the_runs_end(start_run):
    run = lone_model(start_run, "sh ocean.sh", after="if t == 30: link.close(), sys.exit(99)")
    (run.path / "ocean.sh").write_text("[ -e done ] && exit 0; python ocean.py; touch done")
    for _ in range(2):
        assert "Restarting" not in job(run).result()
    assert notes(run, "ocean") == [10, 20, 30]


@pytest.mark.parametrize(
    ("command", "is_forgiven", "is_piped"),
    [
        ("./m || true", True, False),
        ("(./m || [ $? = 99 ]) 2>&1 | tee log", True, True),
        ("{ ./m || :; } >log", True, False),
        ("(mkdir out || true) && ./m | tee log", False, True),
        ("LAST=$(cat last || true) ./m | tee log", False, True),
        ("bash -lc './m | tee log'", False, True),
        ("./m | tee log; rm -f core || true", False, True),
        ("./m | tee log\nrm -f core || true", False, True),
        ("(./m; rm -f core || true) | tee log", False, True),
        ("(ulimit -c 0; ./m) || true", True, False),
        ("\ncd sea &&\n./m \\\n  --fast || true\n", True, False),
        ("true", True, False),
        ("./m 'a|b' \"|| true\"", False, False),
    ],
)
def test_only_the_shells_own_words_count(command, is_forgiven, is_piped):
    assert (forgives(command), has_pipe(command)) == (is_forgiven, is_piped)
