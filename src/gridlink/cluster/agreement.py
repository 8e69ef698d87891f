"""Whether machines that each read their own files have the same run.

The coordinator refuses a broker that differs from it. But the odd machine may be the very seed that
was elected. So a new coordinator waits for a second seed to agree, and leaves if both differ.
"""

from collections.abc import Mapping

from gridlink.wire import messages as m
from gridlink.wire.folder import BrokerInfo
from gridlink.wire.status import SEEDS


class Agreement:
    def __init__(self, card: BrokerInfo, run: str, terms: Mapping[str, str], sure: bool) -> None:
        """`run` is the fingerprint. It is `sure` if no other seed need confirm it."""
        self._card, self._run, self._terms = card, run, terms
        self.confirmed = sure
        self._dissent: dict[str, m.RegisterBroker] = {}

    def hear(self, enlist: m.RegisterBroker) -> None:
        if enlist.card.seed and enlist.card.name != self._card.name:
            if self._difference(enlist):
                self._dissent[enlist.card.name] = enlist
            else:
                self.confirmed = True

    def why_refused(self, enlist: m.RegisterBroker) -> str:
        what = self._difference(enlist)
        return what and differs(what, f"the coordinator, {self._card.name}")

    def why_outvoted(self) -> str:
        """Why this seed is the one to be refused, if it is."""
        if self.confirmed or len(self._dissent) < SEEDS - 1:
            return ""
        one, other, *_ = self._dissent.values()
        if (one.run, one.terms) != (other.run, other.terms):
            return ""
        return differs(self._difference(one), f"the seeds {one.card.name} and {other.card.name}")

    def _difference(self, enlist: m.RegisterBroker) -> str:
        if enlist.run != self._run:
            return "run file"
        return next((key for key, own in self._terms.items() if enlist.terms.get(key) != own), "")


def differs(what: str, other: str) -> str:
    return (
        f"this machine's {what} differs from that of {other}. "
        "Compare them with `gridlink check`, and start the wrong one in a new folder."
    )
