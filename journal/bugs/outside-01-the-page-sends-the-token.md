# outside/01: the viewer's page sent the token to whoever took its port

**Found by** an independent tester (a model) of the guards, in 0.6.0.

**How it showed.** The form invited the run's token. After the viewer had exited, the tab went on polling with it, and
another user's listener got it 27 times in 6 s.

**Cause.** The token was a bearer secret of the page. The key was no better: it was derived from the token, so it opened
every later viewer of the run.

**Fix.** Each viewer has a random key, and takes nothing else. The page sends only the key of an address, never other
pasted text. Each answer carries a second random word, which the tab remembers, so that a listener can neither show
values nor have the tab load a page of its own by a 409.

**What failed.** Keeping one key for the run, and sending only a proof for each viewer's life, was thought through and
dropped. A listener can keep the tab's connection open until the next viewer is up, and relay the challenge, as in
outside/13.

**Cost.** A tab no longer follows a viewer that was started anew: open the new address. `--stay` still follows every
job. Three older tests of the page now paste the address.

**Test.** `tests/apps/test_viewer_s_port_is_taken.py`, in Chromium.
