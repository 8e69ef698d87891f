"""Under TLS, a call for a dead broker begins with random bytes, which an `mpirun` may believe."""

import socket

from gridlink.wire.certificate import derive
from gridlink.wire.tls import Tls
from tests.harness import wait_until
from tests.support.compiling import need
from tests.support.stories import pair
from tests.support.strangers import listeners
from tests.support.verdict import open_bug, promised

CALLS = 10_000
"""One in 256 is believed, so that none of these is has a chance of 1e-17."""


def hangs_up(port, tls):
    with socket.create_connection(("127.0.0.1", port)) as sock:
        assert tls.channel(sock).flush()
        sock.settimeout(5)
        try:
            sock.makefile("rb").read()
        except TimeoutError:
            return False
        except ConnectionResetError:
            pass
        return True


@open_bug("values51/02")
def test_a_call_under_tls_does_not_hold_up_an_mpirun(start_run):
    need("mpirun")
    run, rank = start_run(pair(), up=False), "touch up; until [ -e done ]; do sleep 0.1; done"
    (key := run.path / "tls.pem").write_bytes(derive("token", "wire", "run.gridlink.invalid"))
    command = ["mpirun", "--allow-run-as-root", "-n", "1", "sh", "-c", rank]
    mpirun = run.start(command, env={"TMPDIR": str(run.path), "OMPI_MCA_oob_tcp_if_include": "lo"})
    wait_until((run.path / "up").exists)
    ports, tls = [port for host, port in listeners(mpirun.pid) if ":" not in host], Tls(key)
    assert ports
    is_free = all(hangs_up(port, tls) for _ in range(CALLS) for port in ports)
    (run.path / "done").touch()
    promised(is_free, "mpirun waits for the rest of a message")
