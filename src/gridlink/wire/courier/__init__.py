"""The courier: a broker's native thread, which carries the usual bundle without Python.

Python decides ahead. At the producer it gives an *order* for the reads that are pulled, and the
courier packs and sends each bundle when the last rank commits. At the consumer it gives a *landing*
for each read, and the courier lands the bundles there and tags the board. Both use ordinary
connections and frames, so either end may be Python's, and whatever the courier cannot do is left to
Python. A *watch* wakes Python when the consumer's ranks have read so far that the window must move.
"""
