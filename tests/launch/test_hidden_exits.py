"""A pipe, a script or a launcher keeps a rank's own status from its supervisor."""

import pytest

from gridlink.client.calls.exit_note import DETACHING, RAISED, UNWINDING, Ending
from gridlink.config.spec import ComponentSpec
from gridlink.launch.supervision.hidden_exits import meant_closes
from tests.harness import cli
from tests.support.launch.closing import CLOSING_IN_FINALLY, reading
from tests.support.launch.hidden_exits import CHECKPOINTING, KILL, PIPED, READER, SCRIPT, lone_model
from tests.support.launch.scripts import EVERY_READ, job, notes, with_reader, write
from tests.support.stories import model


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


EXITS_WITH_99 = READER.format("pass") + "sys.exit(99)"


@pytest.mark.parametrize(
    ("air", "command", "script", "ok"),
    [
        (READER.format("sys.exit()"), PIPED, "", []),
        (READER.format("link.close(), os._exit(0)"), PIPED, "", []),
        (READER.format("os._exit(0)"), "python air.py 2>&1", "", []),
        (READER.format("link.close(), sys.exit(3)"), "python air.py", "", [3]),
        (EXITS_WITH_99, SCRIPT, "python air.py; test $? = 99", [99]),
        (READER.format("1 / 0"), SCRIPT, "python air.py || python air.py", []),
        (READER.format("os.wait() if os.fork() else sys.exit(1)"), PIPED, "", []),
        (READER.format("pass").replace("link.close()", "link.get('ocean', 200)"), PIPED, "", [1]),
        (READER.format("pass") + KILL, PIPED, "", [137]),
    ],
    ids=["unclosed", "_exit", "plain", "listed", "script", "retry", "child", "EndOfStream", "kill"],
)
def test_a_rank_that_chose_to_stop_is_not_restarted(start_run, air, command, script, ok):
    output, reads = output_of(start_run, air, command, "", script, ok_statuses=ok)
    assert "Restarting" not in output and reads[:18] == EVERY_READ[:18]


@pytest.mark.parametrize("command", [PIPED, "python air.py || true"])
@pytest.mark.parametrize("failure", [KILL, "sys.exit(3)", "os._exit(3)"])
def test_a_hidden_crash_in_the_work_after_the_last_step_is_restarted(start_run, command, failure):
    air = READER.format("pass") + f"once('crashed') and {failure}\nonce('summary')"
    run = with_reader(start_run, air, command=command, ok_statuses=[99])
    assert "air rank 0 gave the status 0, but had" in job(run).result()
    assert (run.path / "summary").exists()


def test_the_next_job_takes_a_status_that_has_been_listed_meanwhile(start_run):
    run = lone_model(start_run, "python ocean.py || test $? = 99", after="pass")
    write(run, ocean=CHECKPOINTING.format(before="", after="") + "sys.exit(99)")
    command = job(run)
    assert command.wait() == 1 and "If 99 means success, add it to `ok_statuses`" in command.output
    run.file.write_text(run.file.read_text().replace("ranks = 1", "ranks = 1\nok_statuses = [99]"))
    assert "edit" not in job(run).result()
    assert notes(run, "ocean") == [10, 20, 30, 40]


def test_the_ranks_of_a_pool_may_be_killed_once_they_have_returned(start_run):
    air = """
        import multiprocessing
        def work():
            with join() as link:
                for t in link.times(10): note(link.get("ocean", t).time)
        with multiprocessing.get_context("fork").Pool(1) as pool:
            pool.apply(work)
    """
    assert "Restarting" not in job(with_reader(start_run, air)).result()


@pytest.mark.parametrize("method", ["fork", "forkserver", "spawn"])
def test_any_other_worker_that_is_killed_after_its_close_has_crashed(start_run, method):
    air = f"""
        import multiprocessing
        def work():
            with join() as link:
                for t in range(link.next_time("ocean"), 200, 10): link.get("ocean", t)
            once("crashed") and {KILL}
            once("summary")
        if __name__ == "__main__":
            (worker := multiprocessing.get_context("{method}").Process(target=work)).start()
            worker.join()
    """
    assert job(run := with_reader(start_run, air)).result().count("Restarting") == 1
    assert (run.path / "summary").exists()


NOTELESS_EXITS = ['os.execvp("true", ["true"])', "import ctypes; ctypes.CDLL(None)._exit(0)"]


@pytest.mark.parametrize("command", ["python air.py", "N=1 exec python air.py >air.log 2>&1"])
@pytest.mark.parametrize("leaving", NOTELESS_EXITS)
def test_a_rank_that_is_the_whole_command_needs_no_note_of_its_status(start_run, command, leaving):
    output, reads = output_of(start_run, READER.format("pass") + leaving, command)
    assert "Restarting" not in output and reads == EVERY_READ


@pytest.mark.parametrize(
    ("command", "script"),
    [
        *((each, "python air.py; true") for each in ("exec sh air.sh", ". ./air.sh")),
        ("exec sh air.sh", "/bin/sh -c 'python air.py'; true"),
        ("exec /bin/sh -c '. ./air.sh'", "python air.py; true"),
        ("! python air.py && exit; exit 0", ""),
        ("python air.py\ntrue", ""),
        ("env -u GRIDLINK_START python air.py | cat", ""),
    ],
)
def test_no_other_commands_0_speaks_for_a_killed_rank(start_run, command, script):
    air = READER.format("pass") + f"once('crashed') and {KILL}"
    assert "had been killed" in output_of(start_run, air, command, script=script)[0]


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
    assert meant_closes(endings, spec := ComponentSpec(ranks=2)) == {0: 4}
    assert not meant_closes(endings | {1: sibling}, spec)


SHORT_OCEAN = 'with join() as link:\n    for t in link.times(10): link.put("out", t, {"x": [0.0]})'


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
    ("command", "optional"),
    [
        *((f"python ocean.py {rest}", False) for rest in ("| cat", "; echo", "|| true")),
        ("python ocean.py || true", True),
    ],
)
def test_it_fails_the_job_though_nobody_waits_for_the_rank(start_run, command, optional):
    ocean = model("ocean", 2, puts=True, command=command, optional=optional)
    run = start_run(f"run.end = 40\n{ocean}", up=False)
    write(run, ocean=f'if rank: until("joined"), 1 / 0\n{SHORT_OCEAN}\nonce("joined")')
    ended = job(run)
    assert ended.wait() == (0 if optional else 1)
    assert "ocean rank 1 gave the status 0, but had not joined" in ended.output


def test_so_does_a_python_program_that_gives_0_and_has_not_joined(start_run):
    command = job(lone_model(start_run, "python ocean.py", before="sys.exit()"))
    assert command.wait() == 1 and "set `optional = true`" in command.output


def test_a_reader_must_join_again_though_it_had_made_every_read(start_run):
    air = "once('first') or sys.exit()\n" + READER.format("pass") + KILL
    command = job(with_reader(start_run, air))
    assert command.wait() == 1 and "had not joined" in command.output


@pytest.mark.parametrize(
    "air", ["sys.exit(3)", READER.replace('180 and once("failed")', "20").format("1 / 0")]
)
def test_a_job_goes_on_without_an_optional_reader_that_fails(start_run, air):
    output = job(run := with_reader(start_run, air, optional=True)).result()
    assert "It is optional" in output and "air is detached" in output
    assert (run.path / "all-put").exists()


def test_one_that_fails_after_its_last_read_is_kept_for_the_next_job(start_run):
    air = """
        with join() as link:
            for t in link.times(10):
                note(link.get("ocean", t).time), link.checkpoint(t + 10)
        sys.exit(3)
    """
    keys = {"command": "python air.py", "checkpoint_every": 10, "optional": True}
    run = lone_model(start_run, "python ocean.py")
    run.file.write_text(run.file.read_text() + model("air", reads={"ocean": {}}, **keys))
    write(run, air=air)
    assert [job(run, "--for", "20", "--restarts", "0").wait() for _ in range(2)] == [75, 0]
    assert notes(run, "air") == [0, 10, 20, 30]


def test_no_reader_starts_again_to_wait_for_a_producer_that_was_given_up(start_run):
    keys = {"optional": True}
    text = model("ocean", puts=True, command="python ocean.py", **keys)
    text += model("air", reads={"ocean": {}}, command="python air.py", **keys)
    run = start_run(f"timeouts.lost = 6\n{text}", up=False)
    ocean = 'with join() as link: link.put("out", 0, {"x": [0.0]}), until("read"), 1 / 0'
    write(
        run,
        ocean=ocean,
        air='link = join()\nlink.get("ocean", 0), once("read"), link.get("ocean", 10)',
    )
    output = job(run).result()
    assert "PeerLost" in output and output.count("It is optional") == 2
    assert "Restarting" not in output


def test_a_job_that_ends_at_a_cut_cannot_do_without_an_optional_producers_checkpoint(start_run):
    air = """
        with join() as link:
            for t in link.times(10):
                t == 10 and once("failed") and 1 / 0
                note(link.get("ocean", t).time), link.put("out", t, {"x": [0.0]})
                link.checkpoint(t + 10)
    """
    keys = {"command": "python air.py", "checkpoint_every": 10, "optional": True}
    run = lone_model(start_run, "python ocean.py")
    run.file.write_text(run.file.read_text() + model("air", puts=True, reads={"ocean": {}}, **keys))
    write(run, air=air)
    command = job(run, "--for", "20", "--restarts", "0")
    assert command.wait() == 1 and "needs its checkpoint" in command.output, command.output
    job(run).result()
    assert sorted({*notes(run, "air")}) == [0, 10, 20, 30]


@pytest.mark.parametrize(
    ("key", "words"),
    [
        ("optional = true", "air reads its outputs"),
        ('optional = "yes"', "true or false"),
        *((f"ok_statuses = {bad}", "such as [99]") for bad in ("99", "[256]", '["3"]', "[true]")),
    ],
)
def test_bad_keys_are_refused(start_run, key, words):
    run = with_reader(start_run, "")
    run.file.write_text(run.file.read_text().replace("ranks = 1", f"ranks = 1\n{key}", 1))
    assert (done := cli("check", run.file)).returncode and words in done.stderr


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
    assert notes(run, "air") == EVERY_READ


def test_a_status_stays_forgiven_if_another_program_follows(start_run):
    command = "python ocean.py || test $? = 99 && echo done"
    text = model("ocean", puts=True, command=command, ok_statuses=[99])
    run = start_run(text, up=False)
    write(run, ocean='with join() as link: link.put("out", 0, {"x": [0.0]})\nsys.exit(99)')
    job(run).result()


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
    keys = {"script": "python air.py; test $? = 99", "ok_statuses": [99]}
    assert "Restarting" not in output_of(start_run, EXITS_WITH_99, command, **keys)[0]


def test_a_model_that_lacks_only_its_last_checkpoint_must_join_again(start_run):
    before, after = "assert not os.path.exists('torn')", f"t == 30 and once('torn') and {KILL}"
    command = job(lone_model(start_run, "python ocean.py | cat", before, after))
    assert command.wait() == 1 and "had not joined" in command.output


def test_a_model_need_take_no_checkpoint_at_the_runs_end(start_run):
    after = "if t == 30: link.close(), sys.exit(99)"
    run = lone_model(start_run, "sh ocean.sh", after=after, ok_statuses=[99])
    (run.path / "ocean.sh").write_text("[ -e done ] && exit 0; python ocean.py; touch done")
    for _ in range(2):
        assert "Restarting" not in job(run).result()
    assert notes(run, "ocean") == [10, 20, 30]
