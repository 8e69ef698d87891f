"""A stopped run whose archiver or viewer is given its grid by its command."""

import numpy as np

from tests.support.stories import model


def text_of(command, keys=""):
    return model("ocean", puts=True) + model("air", reads={"ocean": {}}, command=command) + keys


def stopped(story, text, grid):
    (run := story(text)).link("air", grid=grid, cells=np.arange(grid.size)).close()
    run.link("ocean").close()
    run.down()
    return run
