# Where the time goes

## The question

Written before any machine was borrowed. One host cannot answer it: its packets are nearly free, its links are not paced, and 32 cores do not hold the cluster and its generators.

**At 2 million requests a second on 120 cores in three zones, with TLS: where does a request's time go, what are the machines doing meanwhile, and what do a zone's loss and a partition's cost?**
The smallest cluster that answers it is the one that `init --rate 2000000` lays out, 30 machines, with 8 generators and a checker.
