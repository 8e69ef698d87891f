"""`python -m tests.support.dying N COMMAND...`: a command that dies at its Nth change of a file."""

import os
import signal
import sys
from itertools import count

_CHANGES = {"os.rename", "os.remove", "os.mkdir", "os.rmdir", "os.link", "subprocess.Popen"}


def die_at(point):
    """Just before it. Starting the store's worker counts, as does each sync of a file or folder."""
    changes, process, sync = count(), os.getpid(), os.fsync

    def change():
        if os.getpid() == process and next(changes) == point:
            os.kill(process, signal.SIGKILL)

    def hook(event, arguments):
        if event in _CHANGES or (event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR)):
            change()

    sys.dont_write_bytecode = True
    os.fsync = lambda file: change() or sync(file)
    sys.addaudithook(hook)


if __name__ == "__main__":
    from gridlink.cli.main import main

    die_at(int(sys.argv.pop(1)))
    main()
