# Signal handlers run only where a call waits

## The problem

In 0.5.0 a handler could raise, close the link or make another call at any line. So the link searched the stack for function names, each
`except OSError` asked whose error it had by its traceback, and a get copied its `out` arrays to be able to undo. Bugs kept coming (`core14/08`).

## The rule

A call swaps Python's handlers for a recorder. It runs them where it sleeps, before a get commits, and as it ends. A handler's error travels inside
an `Interrupted`, which is no `Exception`, so nothing mistakes it for its own. At a wait it is cleaned up as a timeout is.

## Options for holding handlers back

Only the last was built.

| | Why not |
| --- | --- |
| `pthread_sigmask` | With a second thread, the handler still runs |
| Wrap each handler once, for good | `signal.getsignal` would show the wrapper, and `asyncio.run` looks there |
| `signal.signal`, from Python | It resets `SA_RESTART`, and overwrites a compiled model's handler that Python does not know of. The swap can itself be broken off |
| **The same from C, around `sigaction`** | Chosen: about 240 lines |

To know Python's own C handler, the first swap of a process has to install it, and puts the old one back a microsecond later.

We first left a signal alone once compiled code had taken it over. That was wrong where the code passes it on to Python, as
`faulthandler.register(chain=True)` does. The handler then struck at any line, and nothing undid that any more: in three trials of three, within
205 interrupted steps, the link refused the next call as nested. 0.5.0 ran all 2,000. Swapping such a signal in each call would displace the
compiled handler twice a call. So its Python handler is wrapped once, for good, and `signal.getsignal` shows the wrapper for that signal alone.

Handlers are called directly. Sending the signal again would write twice to the wake-up descriptor, and asyncio would see two.

## What could not go

We hoped to drop the taking back of a read. But a signal may come between the commit and the return. Left for the caller's next line, its exception
would seem to come from the get, and "call again" would be refused. So it is raised in the get, and `calls/handover.py` takes the read back.
Likewise a handler's error may replace that of an earlier put, which the next call then raises.

## `out=`

It is checked once, before the wait, and filled after the commit. We first wrote `array[...] = field`. An existing test showed that a hard mask then keeps
every cell masked, with its old values, so values and mask are assigned apart, as before.

The guard against `mask=land` stays, and examines an array only until its mask is found to be its own. Without the search of all objects, it cannot tell
`land` from a view that was taken before the first get. That get is now refused, with `sst[...]` as the remedy. The alternative was to change `land` in silence.

A PyTorch tensor has its version raised, as by `copy_`, so `backward` refuses a gradient that needs the old values (`production/04`).

## Cost

Holding and releasing takes 2.4 µs in a hot loop with Python's one default handler, and 7.0 µs with four handlers. That is 64 looks at Python's table,
and three system calls for each handler. In real calls, with cold caches, turning it off at every other step saved 20 µs of a put and 8 of a get.

These are µs of the calling thread, for 20 fields of 45 × 60. Each is the range of three runs' medians, with both versions running side by side on a
host with a load of 40. So they are rough.

| | 0.5.0 | Now |
| --- | --- | --- |
| put | 804–830 | 873–874 |
| get | 519–542 | 564–595 |
| get into plain arrays | 1,094–1,159 | 954–974 |
| get into masked arrays | 1,775–1,886 | 1,211–1,229 |

So `out=` adds 390 to a get where it added 600, and with masks 640 for 1,310. The plain put and get are 8% dearer. The signals explain a quarter of
that. The rest was not timed apart: it includes the `Turn` and `Handover` objects, and all other changes since 0.5.0.
What `out=` still adds is probably the check for shared memory, and a masked view for each field. A plan that is kept for a model's arrays would need each only once.

## A get that is interrupted again and again

A check of clients' records under faults found a rank that stayed in one get for 75 s, with 12 interrupts a second. Its producer had
been replaced, so no packet came. A get turns to the holders after 0.5 s, but each new call began that wait anew. It now counts from
the first get of that read.
