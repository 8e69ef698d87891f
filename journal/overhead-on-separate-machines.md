# Overhead on separate machines

## The questions

One host cannot answer these: its ranks share 32 cores, and its network loses nothing.

| Question | Machines |
| --- | --- |
| Does the benchmark run on separate machines at all, with today's code? | 6 |
| What is Halvard's overhead on a 2 s step, by [the new method](measuring-overhead.md), and where does it go? | 60 |
| What are the large demo's exchange and retransmissions there, to compare with? | 60 |
| What is the large demo's overhead? Is the exchange's tail made by TCP's timers? | 500, since 1,000 were not to be had |
| Does a dense schedule start, with every value right? | 500, since 1,000 were not to be had |
