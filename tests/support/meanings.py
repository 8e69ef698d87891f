"""A run of one output and several inputs, each on a grid of its own, for tests of values."""

import numpy as np

import gridlink


def band(*edges, mask=None, lat=(0, 1), **extras):
    """One row of cells."""
    mask = None if mask is None else np.array([mask], bool)
    return gridlink.Grid.rectilinear(edges, lat, mask, **extras)


def row(*values):
    """For a band. None is invalid."""
    return np.ma.masked_equal([[-999.0 if value is None else value for value in values]], -999)


def run_file(output, **inputs):
    text = f"[components.a]\nranks = 1\n[components.a.outputs.out]\nevery = 1\n{output}\n"
    text += "[components.b]\nranks = 1\n"
    for name, keys in inputs.items():
        text += f'[components.b.inputs.{name}]\nfrom = "a.out"\ngrid = "{name}"\n'
        text += f"max_behind = 99\n{keys}\n"
    return text


def reduced(how, puts):
    """The keys of an input whose read at `puts` holds the first so many puts."""
    return f'reduce = "{how}"\nevery = {puts}\nlag = 1\n'


def first_frames(story, output, source, puts, **inputs):
    """Each input is given as its target grid and its keys. Returns the first frame of each."""
    run = story(run_file(output, **{name: keys for name, (_, keys) in inputs.items()}))
    a = run.link("a", grid=source)
    b = run.link("b", grid={name: grid for name, (grid, _) in inputs.items()})
    for t, fields in enumerate(puts):
        a.put("out", t, fields)
    return {name: b.get(name, b.next_time(name)) for name in inputs}


def holds(frame, name, values, fractions=None):
    np.testing.assert_allclose(frame[name].filled(np.nan).ravel(), values, 1e-12, 1e-12)
    if fractions is not None:
        np.testing.assert_allclose(frame.fraction(name).ravel(), fractions, 1e-12)
