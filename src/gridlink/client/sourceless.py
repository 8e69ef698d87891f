"""Which ranks of a consumer no producer cell reaches, as the brokers' schedules have it."""

from gridlink.client.admin import _inspect, browse
from gridlink.config.coupling import inputs_of
from gridlink.errors import Timeout
from gridlink.plan import codec
from gridlink.plan.registration import seam_reads, seam_suffix
from gridlink.wire.folder import RunFolder


def sourceless_ranks(
    folder: RunFolder, component: str, input: str, timeout: float, since: int | None = None
) -> set[int]:
    """Empty if the component has been detached. `Timeout` if some schedule is not made yet."""
    view, ranks, reached = browse(folder, timeout), set[int](), set[int]()
    inputs = inputs_of(view.specs, component) if component in view.specs else {}
    for part in inputs[input].each_part() if input in inputs else ():
        if (key := part.key) not in view.couplings or not view.has_member(
            part, since or part.first
        ):
            continue
        seams, bodies = seam_reads(part).items(), []
        for seam in 0, *(seam for seam, reads in seams if since is not None and since < reads.stop):
            name = key + seam_suffix(seam)
            if not (found := _inspect(folder, view, component, "reached", name, timeout)):
                raise Timeout(f"{key} is not planned yet.", component)
            bodies += found
        for body in bodies:
            answer = codec.decode(body.data, dict[int, bool])
            ranks.update(answer)
            reached.update(filter(answer.get, answer))
    return ranks - reached
