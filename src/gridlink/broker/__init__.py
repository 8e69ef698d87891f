"""The server on each machine: it holds pieces, replicates them and serves reads."""
