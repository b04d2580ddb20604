# A key's share of a cascade

## The problem

Funds paces a key's takers as they come, but cannot know when a stop will enter or what it will meet. A model tester showed two results, each with one key and default limits:

- 80 stops against 8,000 icebergs made 8 million trades in one cascade. Other keys' orders on that shard waited 10 to 33 s, and so would a halt.
- Failing `fok` stops used up the shard's one allowance, and another key's fillable stop-loss ended as `work_limit`.

## Options

| Option | Why not |
|---|---|
| End a key's further stops as `work_limit` | A broker's one key holds many customers' stop-losses, and a crash is when they matter |
| Bound a key's waiting stops by what they could meet | Most quantities have enough lots to meet 100,000 orders, so a key could have two |
| Let the shard's other pairs pass a cascade | Funds counts a shard's answers in order. The pair's own cancels would still wait |
| Pause the pair, as the breaker does | One key could then reject everybody's market orders |
| An allowance for each account | A key may have any number |
| **Let the key's further stops rest** | Chosen. Nothing is ended, and only the key that is over its share waits |

## The design

Funds gives each stop a hash of its key's id. The shard charges that key for its stops' trades and looks, and at 200,000 trades moves its queued stops to a second queue. The cascade then ends.
A stop that has begun finishes, so the others wait for at most 300,000 trades of one key.

The shard logs when the rest should end, and funds sends a prompt then. The shard cannot go on by itself: a read waits only for what funds knows to be unanswered, and would miss those fills.
If partition 0 is away, another prompts a second later, as for a breaker's pause.

A first sketch let a key earn by logged time alone. A host that makes trades no faster than they are earned would then never rest, so time counts only while no cascade is under way.

## Cost

A stop is up to 8 bytes longer. A key that is over its share has its stops enter after later requests, at the prices of that moment, and its cascade takes about twice as long.
Stops that were placed before `upgrade finalize` keep the old rules. The independent checker does not model a rest, and would report one as a stop out of turn. No workload of `bench` or the simulator comes near the share.
