"""Lets faults that are put into `os.pwritev` reach the native writes of horizons too."""

NATIVE_WRITES = """
import os, threading
from gridlink.wire.lines import Writer

def place(writer, descriptor, path, offset, record, real=Writer.place):
    def meet_the_fault():
        try:
            os.pwritev(descriptor, [b""], offset)
        except OSError as error:
            writer.fail(error.errno)
        real(writer, descriptor, path, offset, record)

    threading.Thread(target=meet_the_fault, daemon=True).start()

Writer.place = place
"""
"""For the start of a `sitecustomize.py`."""
