"""The processor time and memory that a machine's broker and its helpers use."""

import time
from contextlib import suppress
from pathlib import Path

import numpy as np
import psutil

from gridlink.apps.demo.synthetic import Floats
from gridlink.apps.demo.usage import cpu_seconds

TCP_COUNTS = "RetransSegs", "TCPTimeouts", "TCPLossProbes"
"""The machine's segments that were sent again, and the two timers that can prompt that."""
COLUMNS = "time", "broker", "children", "launcher", "machine", *TCP_COUNTS, "mib", "files"
"""After the time, four of processor seconds. A voter's children include its etcd."""
FILE = "usage.txt"
_SAMPLE_SECONDS = 1.0


class Usage:
    def __init__(self, broker: int, launcher: int, results: Path) -> None:
        self._broker, self._launcher, self._file = psutil.Process(broker), launcher, results / FILE
        self._children = self._broker.children(recursive=True)
        self._next_sample = 0.0

    def sample(self) -> None:
        """Add a line to the file, if one is due."""
        if time.monotonic() > self._next_sample:
            self._next_sample = time.monotonic() + _SAMPLE_SECONDS
            with suppress(psutil.NoSuchProcess), open(self._file, "a") as file:
                sizes = self._broker.memory_info().rss >> 20, self._broker.num_fds()
                print(*self._seconds(), *_tcp_counts(), *sizes, file=file)

    def percent_over(self, seconds: float) -> list[float]:
        """The share of a core that the broker, its children, its launcher and the machine use."""
        self._children = self._broker.children(recursive=True)  # The voters may have moved.
        before = self._seconds()
        time.sleep(seconds)
        elapsed, *used = self._seconds() - before
        return [float(100 * each / elapsed) for each in used]

    def runs_etcd(self) -> bool:
        for child in self._children:
            with suppress(psutil.NoSuchProcess):
                if child.name() == "etcd":
                    return True
        return False

    def _seconds(self) -> Floats:
        whole = psutil.cpu_times()
        busy = whole.user + whole.nice + whole.system + whole.irq + whole.softirq
        children = np.nansum([cpu_seconds(child.pid) for child in self._children])
        broker, launcher = cpu_seconds(self._broker.pid), cpu_seconds(self._launcher)
        return np.array([time.time(), broker, children, launcher, busy])


def _tcp_counts() -> list[str]:
    """In these files a line of names comes before each line of numbers."""
    text = Path("/proc/net/snmp").read_text() + Path("/proc/net/netstat").read_text()
    rows = [line for line in text.splitlines() if line.startswith("Tcp")]
    counts = dict(zip(" ".join(rows[::2]).split(), " ".join(rows[1::2]).split(), strict=True))
    return [counts[name] for name in TCP_COUNTS]
