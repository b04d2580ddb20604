# Timers with generations

**The problem.** Up to 0.5.0 one call both started and renewed a timer, and answered `was_running`. A copy of it could therefore start a timer, undo a later
call or hide a firing. Three releases each added a defence: tokens and stored answers (`TimerAnswers`), a memory of copies (`TimerCopies`), the age of a call (`TimerOrder`), and a watch for
pauses of the gateway (`Pauses`). Model testers still found five ways through, in both directions: [orders outlived a timer](bugs/order-is-accepted-with-no-timer.md),
[connected clients lost theirs](bugs/timer-fires-for-a-connected-client.md), and [copies hid firings](bugs/copy-of-a-timers-call-acts.md).

**The design.** A timer is a register with compare-and-set. Each start, stop and firing makes the next generation. A call names a generation, acts only if that is the latest,
and is answered with the timer as it then is. A copy of a start finds the generation after the one that it names, with its own timeout, and so is told that it
succeeded. Funds keeps nothing about calls.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Does a firing take a generation? | Yes. A change of timeout that crosses a firing is then told `fired` | A flag in the start's answer: `was_running` again, which must be stored for copies |
| Does a stop of nothing take one? | Yes, for the price of a start | Without it, a start that is still in a paused gateway runs after the stop |
| What of timers that have ended? | The last 65,536 stay. A key's forgotten ones leave their highest generation, from which its new timers count | Keeping all is unbounded. One floor for all keys lets another key move it faster than a round trip |
| May HTTP leave the generation out? | No | Old programs would go on working, but with every fault of 0.5.0 and none of its defences |
| Who does a firing fence? | The last seven sessions that started the timer. One that is dropped is fenced at once | Only the latest: two unnamed WebSockets share a name by default. Taking the timer back from each other: both are refused half of the time |
| What lifts a fence? | The client, once a call made after the fence has found each guarding timer running. Later requests wait for that, unless the start was refused | A mark in funds for each session and account: a lookup for each order, and a WebSocket that comes back without a timer would be refused for good |
| What does a restart cost? | A 64th of a call, refused only in debt | A whole call: 60 accounts at a rate of 10 stop a session for 5 s. Nothing: 4,096 timers could log 40,000 records a second for a key with a rate of 1 |

The Java client keeps its two methods, and keeps the generation for its user. It asks with a free renewal before each start, so a first start takes two round trips.

**What a renewal could wait behind.**

| Behind | Now |
|---|---|
| Its own last answer, which follows the connection's reports | It is sent by the clock, as another copy of the open call |
| A change of the timeout | They go side by side. The start is sent again too, since only it renews the generation that it may have made |
| A backlog in the leader | It counts when it joins the queue |
| A gateway that holds the key back | The gateway says so (`Unread`), which counts as a renewal. It holds such a connection only once that sends again, so a dead one is not covered for ever |
| A WebSocket's earlier operations | `renew_timer` is served as it is read |

A WebSocket whose operations fill the read-ahead is still taken for silent. The gateway cannot see its pongs, and a dead client that had filled it once kept its orders.

**Wrong guesses.** The queued renewal first went through the usual path, which stops the timer until the answer commits. With no answer there was no batch, and the timer never ran again.
Two gaps were found by reading it again: an order could pass a start that followed a stop, and cancels waited behind the fence for a change that the rate had put off.
In the checker, a lapsed timer first replaced the account's last mass cancel, which then went unchecked; an existing test caught that.
