"""A get that is interrupted again and again still gets on."""

import signal
from contextlib import suppress

import gridlink
from tests.support.stories import GRID, check, exchange, pair, put


def reads_from_a_new_life():
    def interrupt(_, frame):
        while frame and frame.f_code is not gridlink.Link.get.__code__:
            frame = frame.f_back
        if frame:
            raise KeyboardInterrupt

    with gridlink.join("air", rank=0, grid=GRID) as air:
        with gridlink.join("ocean", rank=0, grid=GRID) as ocean:
            exchange(ocean, air, 0, 10, 20)
            put(gridlink.join("ocean", rank=0, grid=GRID), 30)  # It sends air no packet.
            with ocean._turns.lock:  # The old life is as if frozen, with its connections open.
                signal.signal(signal.SIGALRM, interrupt)
                signal.setitimer(signal.ITIMER_REAL, 0.3, 0.3)
                frame = None
                while frame is None:
                    with suppress(KeyboardInterrupt):
                        frame = air.get("ocean", 30)
                signal.setitimer(signal.ITIMER_REAL, 0)
            ocean.abort()
        check(frame, 30)


def test_interrupts_do_not_renew_the_wait_for_packets(start_run):
    start_run(pair(delivery="direct")).spawn(reads_from_a_new_life).result()
