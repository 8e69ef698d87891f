"""A broker as a child process that is restarted when it crashes."""

import os
import signal
import subprocess
import sys
import time

import msgspec

from gridlink.errors import GridlinkError
from gridlink.launch import local
from gridlink.launch.broker_config import BrokerConfig
from gridlink.launch.crash_report import RunFailed
from gridlink.launch.launcher import RestartLimiter
from gridlink.util.logs import open_log, tail
from gridlink.util.threads import ONE_THREAD
from gridlink.wire.folder import RunFolder


class BrokerProcess:
    def __init__(self, config: BrokerConfig, folder: RunFolder) -> None:
        """Return when the broker listens."""
        self._config, self._folder = config, folder
        folder.hold()
        self._log = folder.log_file(config.name)
        self._deaths = RestartLimiter(folder, config.name)
        self.has_died = False
        before, starts = folder.card(config.name), 1
        self._process = self._start()
        try:
            while (card := folder.card(config.name)) == before:
                if (status := self._process.poll()) is not None:
                    if status == os.EX_CONFIG or starts == local.STARTS:
                        words = tail(self._log) or f"{self._log} is empty. Its disk may be full."
                        raise GridlinkError(f"Broker {config.name} did not start:\n{words}")
                    self._process, starts = self._start(), starts + 1
                time.sleep(0.02)
        except BaseException:
            self.stop()
            raise
        number = card.heir if card else 0
        self._config = msgspec.structs.replace(config, is_heir=False, restarts_in=number)

    def watch(self) -> bool:
        """False once the broker has ended in good order, or after `down`."""
        if self._process.poll() == os.EX_CONFIG:
            raise RunFailed(f"From {self._log}:\n{tail(self._log, lines=1)}")
        wanted = not self._folder.stopped_file.exists() and not self._folder.displacement()
        if self._process.returncode and wanted:
            self.has_died = True
            self._deaths.add()
            self._process = self._start()
        return self._process.returncode is None

    @property
    def running(self) -> bool:
        return self._process.poll() is None

    @property
    def has_left(self) -> bool:
        """Whether it has ended in good order, as after a drain."""
        return self._process.returncode == 0

    def wait(self) -> bool:
        """Give the broker its time to end. False if it has not."""
        return local.await_writers(self._folder, lambda: self.running)

    def warn(self) -> None:
        """Pass SIGTERM on, and let the broker have its `grace`."""
        self._process.terminate()
        self.wait()

    def stop(self) -> bool:
        """False if it had to be killed."""
        self._process.send_signal(signal.SIGINT if self._config.grace else signal.SIGTERM)
        if not (ended := self.wait()):
            self._process.kill()
            self._process.wait()
        return ended

    def _start(self) -> "subprocess.Popen[bytes]":
        orders = msgspec.json.encode(self._config)
        with open(open_log(self._log), "ab") as log:
            return subprocess.Popen(
                [
                    sys.executable,
                    "-P",
                    "-m",
                    "gridlink.launch.broker_config",
                    self._folder.path,
                    orders,
                ],
                stdin=None if self._config.keeper else subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                env=os.environ | ONE_THREAD,
                start_new_session=True,
            )
