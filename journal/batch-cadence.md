# One cadence for batches, and no waits after it

## The problem

At 2 million a second on small machines a result took 3.5 times the floor's median. Every one of its eight hops waited for the pace of its link.
