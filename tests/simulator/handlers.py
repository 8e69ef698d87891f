"""Signals for simulated ranks, by the rule of `gridlink.util.signals`."""

from greenlet import GreenletExit, getcurrent

from gridlink.util.signals import Interrupted


def strike(error):
    """A signal comes, whose handler raises this."""
    if not getattr(thread := getcurrent(), "holds", 0):
        raise error
    thread.recorded = error


def run():
    if error := vars(getcurrent()).pop("recorded", None):
        raise Interrupted(error)


class Held:
    def __enter__(self):
        getcurrent().holds = getattr(getcurrent(), "holds", 0) + 1

    def __exit__(self, kind, own, _):
        thread = getcurrent()
        thread.holds -= 1
        if thread.holds or kind is GreenletExit:
            return
        if error := vars(thread).pop("recorded", own.args[0] if kind is Interrupted else None):
            if own is not None:
                own._superseded = True
            raise error
