"""Jobs with checkpoints, and rewinds between them."""

from tests.harness import cli
from tests.support.stories import put


def job(run, *options, folder=None, status=0):
    done = cli("run", run.file, "--dir", folder or run.dir, *options)
    assert done.returncode == status, done.stdout + done.stderr
    return done


def rewind(run, *options, status=0):
    done = cli("rewind", "--dir", run.dir, *options)
    assert done.returncode == status, done.stdout + done.stderr
    return done.stdout + done.stderr


CHECKPOINTS = {"checkpoint_every": 40}


def advance(ocean, air, times, input="ocean"):
    for t in times:
        if t and t % 40 == 0:
            for link in (ocean, air):
                if link.spec.checkpoint_every:
                    link.checkpoint(t)
        put(ocean, t)
        if air.due(input, t):
            air.get(input, t)
