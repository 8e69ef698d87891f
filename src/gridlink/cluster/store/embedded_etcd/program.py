"""Where etcd is installed."""

import os
import shutil
import sys


def which_etcd() -> str | None:
    path = os.pathsep.join([*os.get_exec_path(), os.path.dirname(sys.executable)])
    return shutil.which("etcd", path=path)
