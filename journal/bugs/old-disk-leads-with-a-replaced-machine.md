# An old disk and a replaced machine made a second venue

Found by a model tester that had not written the code.

**How it showed.** A member was replaced while another was out. The third was later put back to an image from that outage or an earlier one, and reached only the old machine. Those two confirmed deposits beside the real venue, and one balance was paid out twice.

**Cause.** Two members may restart without one that is out, and these had just the files of such a pair.

**Fix.** That is allowed only within 30 s of the pair's last commit, and a successor of either waits 33 s (`PairLease`). The commit's stamp is the lease, so nothing more is synced, and both members' clocks must agree.
A first version compared the clocks with the stamp alone, and five of the simulator's seeds stayed down under wrong clocks. Each member now keeps its own clock's skew, when that changes.
It also took any member that had ever moved, or was added, for a successor once it lost its disk, as seed 1000136 and a model tester showed. Its partner now remembers that it has counted.
The checks of the member's own log, which caught only older images, are gone. So a member with an empty disk can again rejoin while another is out.

**Tests.** In `ReplacedMachineTest`, `itMakesNoSecondVenueWithAnImageFromItsLastMoment` and `norIfOneClockIsWrong`. The simulator's drill now takes such images, and the model no longer leaves them out.

| Dropped on paper | Why |
|---|---|
| Keep on disk where all three last counted, or require the partner's commit in one's own log | An image from after the cut passes both |
| Never restart without the third | With one machine lost, the death of any other member's process would stop trading until an operator came |
| Refuse a replacement while another member is out | A machine that is lost for good would then take a forced recovery |
| Ask the other processes for the moves | On three machines they go back with the image |

**Cost.** While a member is out, another that stays away for about 30 s, or whose clock jumps meanwhile, waits until the first is started or replaced. A replacement in that state takes at least 33 s from the last commit.
An idle log grows by one entry every 2 s meanwhile. It takes two wrong wall clocks to defeat the lease.
