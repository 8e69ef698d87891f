"""Gets a tail its intake for one coupling: from the ledger, once a planning has put it there."""

from collections.abc import Callable

from gridlink.broker.holding import Holding
from gridlink.broker.planning import Loaded, Planning, load
from gridlink.broker.registry import Registry, as_failure
from gridlink.config.coupling import Coupling
from gridlink.wire.report import Failure


class Procurement:
    def __init__(
        self,
        holding: Holding,
        registry: Registry,
        coupling: Coupling,
        done: Callable[[Loaded], None],
        failed: Callable[[Failure], None],
    ) -> None:
        self._holding, self._registry, self._coupling = holding, registry, coupling
        self._done, self._failed = done, failed
        self._planning: Planning | None = None
        self._loading = False
        self.given_up: Failure | None = None
        """The cause may pass, as an unreadable map file can, so the next get clears it."""

    @property
    def unanswered(self) -> list[str]:
        return self._planning.unanswered if self._planning else []

    def review(self) -> None:
        holding, coupling = self._holding, self._coupling
        if self._loading or self.given_up or not holding.view.sealed(coupling):
            return
        if blob := holding.ledger.intakes.get(coupling.key):
            self._loading = True
            holding.compute(
                "plan",
                [blob],
                lambda buffers: load(coupling, buffers[0]),
                self._loaded,
                lambda error: self._give_up(as_failure(error, coupling.consumer)),
            )
        elif self._planning:
            self._planning.review()
        elif self._registry.whole(coupling.consumer):
            self._planning = Planning(holding, self._registry, coupling, self._give_up)

    def _loaded(self, loaded: Loaded) -> None:
        if self._coupling.key in self._holding.ledger.couplings:
            self._stop_planning()
            self._done(loaded)

    def _give_up(self, failure: Failure) -> None:
        self._loading, self.given_up = False, failure
        self._stop_planning()
        self._failed(failure)

    def _stop_planning(self) -> None:
        self._planning = None
        self._registry.canvasses.pop(self._coupling.key, None)
