"""Models that are slow to leave, also under `mpirun`."""

from tests.support.stories import model

SLOW_TO_LEAVE = """
    trap 'sleep 4; touch $OMPI_COMM_WORLD_RANK.handled; exit' TERM
    touch $OMPI_COMM_WORLD_RANK.ready
    while :; do sleep 0.1; done
"""
UNDER_MPIRUN = model("a", 2, command="mpirun --allow-run-as-root --oversubscribe -n 2 sh rank")
