"""A pipe or a launcher keeps a rank's own status from its supervisor."""

from tests.known_issues.verdict import open_bug, promised
from tests.launch.test_closes_and_crashes import CLOSING_IN_FINALLY
from tests.launch.test_what_counts_as_finished import EVERY_READ, job, notes, with_reader

PIPED = "python air.py | cat"


def require_no_false_finish(run):
    status = job(run).wait()
    reads = sorted(set(notes(run, "air")))
    assert reads[:18] == EVERY_READ[:18]
    promised(status or reads == EVERY_READ, reads)


@open_bug("jobs21/03")
def test_a_caught_error_and_an_exit_with_1_behind_a_pipe_is_no_finish(start_run):
    air = CLOSING_IN_FINALLY.format(180, "1 / 0") + "try: main()\nexcept Exception: sys.exit(1)"
    require_no_false_finish(with_reader(start_run, air, command=PIPED))


@open_bug("calls/02")
def test_a_close_during_a_harmless_error_detaches_behind_a_pipe_too(start_run):
    air = "link = join()\ntry: 1 / 0\nexcept ZeroDivisionError: link.close()"
    run = with_reader(start_run, air, 'timeouts.lost = "6s"', command=PIPED, detach_on_close=True)
    status = (command := job(run)).wait()
    assert not status or "PeerLost" in command.output, command.output
    promised(not status, command.output)


@open_bug("jobs21/06")
def test_a_rank_that_has_exited_with_0_under_a_launcher_holds_no_producer(start_run):
    air = """
        with join(2) as link:
            for t in range(0, 200 if rank else 10, 10): link.get("ocean", t)
            if rank: until("all-put")
    """
    command = "GRIDLINK_RANK=1 python air.py & GRIDLINK_RANK=0 python air.py && touch left && wait"
    keys = {"ranks": 2, "starts_ranks": True, "command": command, "detach_on_close": True}
    run = with_reader(start_run, air, 'timeouts.lost = "30s"', **keys)
    job(run).result()
    left, put = ((run.path / name).stat().st_mtime for name in ("left", "all-put"))
    promised(put - left < 5, put - left)
