# What a close means under a supervisor

A close was final. Readers got `EndOfStream`, and the rank's own subscriptions ended at the next put that they would have
held. But models close in `finally`, or on the SIGTERM by which `gridlink run` restarts them.

| Option | Verdict |
| --- | --- |
| A close counts only once the process has exited with 0 | No. A producer may close and then wait for its reader, so a real end must be told at once |
| Each close asks the coordinator whether its life is replaced | No. It misses a close that comes before the crash, and makes every close need a quorum |
| Clear `closed` at every cold start | Only [with no supervisor](bugs/tools13-11-a-close-outlived-a-power-cut-under-up.md). A finished producer is waited for |
| A close with an exception in flight is an abort | No. `except KeyboardInterrupt: link.close()` is a real end |
| Restart every reader whenever a producer restarts | No. A reader that chose to stop early would run again |
| **The supervisor says which lives it replaces, and which have exited well** | Built |

`broker/exchange/closes.py` is the one place that decides.

| The close | Readers get `EndOfStream` |
| --- | --- |
| Has no supervisor, or is plain | At once |
| Is of a replaced life, or of an earlier job | Never |
| Was made with an exception in flight, or in an earlier generation | After a clean exit, or `lost` |

Up to 0.5.0 the same cases decided when a put might end a consumer's subscription. [None does now](only-a-detach-ends-a-subscription.md).

A producer that closes plainly and then crashes has already told its readers. The supervisor restarts those, or fails the run.

A supervisor's requests are numbered, since a late copy would void the close of the next life. What it has said of exits
holds only within a generation: after a cold start, the next job's supervisor on that machine may not have spoken yet.

## Restarts that went round

Under `--share`, each machine looked for the readers that its own ranks had misled. When the ocean crashed after its close,
the atmosphere's machine heard last. By then the ocean's next life had caught up, and was restarted for having perhaps seen
the atmosphere's close. No answer was wrong, but nothing bounded the rounds. A paused supervisor shows it every time.

| Option | Verdict |
| --- | --- |
| Announce the readers first | No. Their next lives could then see the producer's close |
| Note who was really told `EndOfStream` | No. It would have to survive a failover, on the get's path |
| **One announcement restarts the crashed component and all that it entails** | Built. No life of that group can have seen a close of another's |
