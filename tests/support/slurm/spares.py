"""Jobs with spare nodes, of which some are lost."""

AT_STEP_6 = """
    until [ "$(grep -sx 5 ocean.*.reads atmosphere.*.reads | wc -l)" = 8 ]; do sleep 0.1; done
"""


def lose(node, noticed):
    return f"""
        ip -n {node} link set eth0 down
        ip -n {node} link set ib0 down
        kill -KILL $(ip netns pids {node})
        {f"scontrol update nodename={node} state=down reason=test" if noticed else ""}
    """


def restarted(count):
    return f"""
        until [ "$(grep -c "begins at 4" slurm-1.out)" = {count} ]; do sleep 0.1; done
    """
