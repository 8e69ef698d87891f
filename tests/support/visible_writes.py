"""For a `sitecustomize` that replaces `os.pwritev`, of which a native thread would know nothing."""

VISIBLE_WRITES = """
def _write_digests_from_python(writer):
    import os

    from gridlink.broker import disk

    while writer.wait():
        if write := writer.begin(disk.time.monotonic()):
            (file, path, offset, record), error = write, 0
            memory = disk.aligned_memory(len(record))
            memory[:] = record
            try:
                disk._write_all(file, memoryview(memory), offset)
                error = 0 if os.path.samestat(os.fstat(file), os.stat(os.fsdecode(path))) else 2
            except OSError as failure:
                error = failure.errno
            writer.end(len(record), error)

def _thread(self, *more, real=__import__("threading").Thread.__init__, **named):
    if named.get("name") == "digests":
        named["args"] = _write_digests_from_python, *named["args"][1:]
    real(self, *more, **named)

__import__("threading").Thread.__init__ = _thread
"""
