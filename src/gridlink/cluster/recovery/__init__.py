"""How the coordinator's records outlast the machines that keep them."""
