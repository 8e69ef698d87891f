"""Models and machines whose settings differ from a workstation's."""

import errno
import fcntl
import os
import subprocess
import sysconfig

import numpy as np

from gridlink.broker.disk import FolderDisk
from tests.support.compiling import PROGRAMS, build
from tests.support.stories import GRID, globe, pair


def test_a_models_thread_local_data_leaves_gridlinks_threads_their_stacks(tmp_path):
    include, lib, version = sysconfig.get_config_vars("INCLUDEPY", "LIBDIR", "LDVERSION")
    program = build("thread_locals.c", tmp_path, f"-I{include}", f"-L{lib}", f"-lpython{version}")
    assert int(subprocess.check_output(program)) > 1 << 20


def test_strict_numpy_takes_a_trace_that_underflows(start_run):
    text = pair(budget=True, normalize="cell").replace('units = "1"', 'dtype = "float32"')
    run = start_run(text)
    with (
        np.errstate(all="raise"),
        run.join("ocean", grid=GRID) as ocean,
        run.join("air", grid=globe(5, 3)) as air,
    ):
        ocean.put("out", 0, {"x": np.full(GRID.shape, 1e-60)})
        frame = air.get("ocean", 0)
        assert frame["x"].tolist() == [[0] * 5] * 3 and tuple(frame.budget("x")) == (0, 0)


def test_a_file_system_may_want_larger_direct_writes(tmp_path, monkeypatch):
    def strict(descriptor, buffers, offset, write=os.pwritev):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_DIRECT and len(buffers[0]) % 65536:
            raise OSError(errno.EINVAL, "Invalid argument")
        return write(descriptor, buffers, offset)

    monkeypatch.setattr(os, "pwritev", strict)
    disk, data = FolderDisk(tmp_path), os.urandom(8192)
    disk.write("b0", 1, 0, [data[:4096]])
    disk.write("b0", 1, 4096, [data[4096:]])
    assert disk.read("b0", 1, 0, 8192).tobytes() == data


def test_a_model_may_be_a_plug_in_whose_symbols_are_local(tmp_path):
    model, driver = build("plugin.c", tmp_path, "-shared", "-fPIC"), tmp_path / "driver"
    subprocess.check_call(["cc", "-DDRIVER", "-o", driver, PROGRAMS / "plugin.c", "-ldl"])
    assert subprocess.call([driver, model]) == 0
