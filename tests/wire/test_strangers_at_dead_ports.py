"""Brokers go on calling a dead one's port, which the kernel may have given to another program."""

import socket
from contextlib import suppress

from gridlink.wire.knock import CallerChannel
from tests.harness import PATIENCE, wait_until
from tests.support.compiling import need
from tests.support.stories import pair
from tests.support.strangers import listeners


def test_a_knock_does_not_hold_up_an_mpirun(start_run):
    need("mpirun")
    run, rank = start_run(pair(), up=False), "touch up; until [ -e done ]; do sleep 0.1; done"
    command = ["mpirun", "--allow-run-as-root", "-n", "1", "sh", "-c", rank]
    mpirun = run.start(command, env={"TMPDIR": str(run.path), "OMPI_MCA_oob_tcp_if_include": "lo"})
    wait_until((run.path / "up").exists)
    ports = [port for host, port in listeners(mpirun.pid) if ":" not in host]
    assert ports
    for port in ports:
        with socket.create_connection(("127.0.0.1", port), PATIENCE) as sock:
            assert CallerChannel(sock, "token").flush()
            with suppress(ConnectionResetError):
                sock.makefile("rb").read()  # Until it hangs up.
    (run.path / "done").touch()
    mpirun.result()
