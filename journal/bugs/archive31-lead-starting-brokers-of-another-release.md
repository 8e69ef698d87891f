# Commands waited for brokers of another release that were still starting

**Found by** an independent tester (a model) of the archive, once, in a random story.

**How it showed.** SIGTERM as a job of 0.6.0 began left its brokers running. This release's `rewind` then waited for 70 s. With brokers that had
finished starting it was refused at once.

**Cause.** Another release was known by the protocol on a broker's card, and only on this host. A broker has its lock before it has a card.
By reading, `up` would have raised the folder's format under such brokers, and `down` would have ended them unasked.

**Fix.** This release raises the format before it starts a broker. So a lock that is held in a folder of an earlier format is another
release's, on whatever host. One in format 3, which a machine's folder may have to keep, is still judged by its cards.

**Cost.** One more read of the manifest for each start and stop.

**Test.** `test_so_are_those_that_are_still_starting_or_run_on_another_host`, in tests/runs/test_stored_run.py. Without the fix it was seen to
fail, when `rewind` timed out.
