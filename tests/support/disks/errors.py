"""Makes a broker's calls to the file system fail."""

from tests.support.disks.native_writes import NATIVE_WRITES

_FAILS = (
    NATIVE_WRITES
    + """
import builtins, io, os

here = os.path.dirname(__file__)

def failing(real):
    def call(path, *more, **keywords):
        is_served = real.__name__ == "pwritev" or str(path).startswith(here + "/run0/run/")
        if is_served and os.access(here + "/outage", os.F_OK):
            os.write(failures := os.open(here + "/failures", os.O_WRONLY | os.O_APPEND), b".")
            os.close(failures)
            raise OSError({0}, os.strerror({0}), str(path))
        return real(path, *more, **keywords)

    return call

os.pwritev, os.stat, os.statvfs, os.listdir, os.open, io.open, builtins.open = map(
    failing, (os.pwritev, os.stat, os.statvfs, os.listdir, os.open, io.open, open)
)
"""
)
