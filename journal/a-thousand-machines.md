# The large demo on 1,000 machines

## The question

Does the large demo run on 1,000 machines, with 10,000 ranks, in blocks and dense, with every value right? Does it go on when one machine is destroyed?
The aims for an exchange are 130 ms in blocks and 385 ms dense, which is half of what an earlier release took on 500.

No smaller cluster answers this. The dense run of 0.4.0 failed only at this size, and [300 machines](three-hundred-machines.md) did not show why.
One host can hold 1,000 brokers, but not their 214,000 pairs of dense partners, and it has no late first packets. Bare sockets run on the same machines, for their roofline.

Five machines come first, to try the steps.

1,000 machines were refused, and 500 were the most on offer. So the question is put to 500: first with their share of the demo, as in the earlier run, and then with all 10,000 ranks.

## The second question

With 10,000 ranks on 500 machines, the dense run failed. One host shows a survey of 14 s as the likely cause, and that is mended. Does the same run now finish, with a machine destroyed?
It failed only at that size, so it takes those 500 again.

It ran, but did not get over the loss. The seeds' profiles showed two more costs, which are mended too. The same run is put to 500 machines once more.

## The question on 16 machines, again

Does Halvard's exchange take at most 0.8 of 0.7.0's time on the finished code? [Outside a job that was not shown](where-the-time-goes.md#the-question-on-16-machines), so there are five pairs of runs now, with 84 exchanges each.
