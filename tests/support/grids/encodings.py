"""Less usual ways to store a grid file's contents."""

import numpy as np


def streamed(path, form):
    """The file's bytes as a writer leaves them that cannot go back to count the records."""
    whole, width = path.read_bytes(), 8 if form.endswith("DATA") else 4
    return whole[:4] + b"\xff" * width + whole[4 + width :]


def characters(*lines):
    return np.array(lines, "S32").view("S1").reshape(len(lines), 32)
