# Polls can miss their error while surveys are long (open)

`surveys/01`. The rule is the same in 0.7.0.

A broker clears a polled read's failure when it reports to a survey, and sets it again when that survey's diagnosis comes.
A poll raises if the diagnosis finds its very get still waiting, or if two gets in a row find the failure set.
So if the time from one get to the next is longer than the rest between surveys, and shorter than a survey, neither happens.

In the simulator, with a rest of 0.25 s, `lost` at 6 s, and each survey lengthened by hand, `PeerLost` came so many seconds after the producer's death:

| The reader's polls | 0 s more | 0.2 s | 1 s | 3 s |
| --- | --- | --- | --- | --- |
| One input, timeout 0 | 6.3 | 6.6 | 7.6 | 10.8 |
| One input, timeout 0.5 s | 6.3 | Not in 60 | Not in 60 | Not in 60 |
| Two inputs, timeout 0, pauses of 2 s | 11.8 | 24.4 | Not in 60 | Not in 60 |
| Twelve inputs, timeout 0 | 7.1 | 13.0 | 15.4 | Not in 60 |

The simulator's steady clock makes it worse than jitter would, and a run of hundreds of machines rests for longer. It was not tried with processes.

Keeping the failure until the next diagnosis would end it. But a wait that has been resolved gets no diagnosis, so a poll could then raise for a producer that is back.
A fix needs the coordinator to say that a survey has ended.
