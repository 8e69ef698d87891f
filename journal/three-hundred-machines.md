# Dense and `bilinear` runs on 300 machines

## The question

On 1,000 machines, a dense schedule of 0.4.0 gave no first frames, and its logs were lost. Past 256 of those machines, the first packet to a peer can take
seconds, which one host cannot show. So 300 is the smallest cluster that answers these:

1. Do dense and `bilinear` runs of this release give first frames there, with every value right?
2. Does the run go on when a machine is destroyed?
3. What does each phase cost? A run on 1,000 can be afforded once.

Four machines come first, to try the steps.
