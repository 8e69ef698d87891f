"""*Bearings* are angles round the compass, of which a plain mean makes 180 from 350 and 10."""

from gridlink.config.coupling import Coupling
from gridlink.config.turns import turns_of


def bearings(coupling: Coupling) -> dict[str, float]:
    """The fields that an input blends as directions, each with a full turn in the units sent."""
    return turns_of(coupling.input, coupling.output, coupling.merged_bearings or ())


def bearings_as_got(coupling: Coupling) -> dict[str, float]:
    """The same in the consumer's units. A merged field is one if it is in any part."""
    return {
        name: turn * getattr(part.input.fields[name].conversion, "factor", 1)
        for part in coupling.each_part()
        for name, turn in bearings(part).items()
    }
