# The console broke numbers, and forgot what it knew in an outage

**Found** by a tester, a model, in a real browser.

| What it did | Cause | Fix |
|---|---|---|
| At 1280 px it broke long prices, balances and ids between digits | Cells could wrap anywhere, so that three panels would fit in a row | No number wraps. The four panels have half a row each, and a book's trades go beneath it if they must |
| It called a stopped standby "not ready", with no reason or lag | The figures of a process have no text | It also asks funds members what `standby status` asks them |
| Signing out left the other gateway signed in | Each gateway is an origin with a store of its own, which no other page can clear | A key outlasts only a reload. Going through every gateway to clear its store would stop at the first that is down |
| A standby's page, or one loaded in an outage, had no link to another gateway | Links came with the state, which needs a key that funds can vouch for | `/console/gateways` lists them from the cluster file, with no key |
| An outage of funds wiped the charts and Changes | They were hidden with all that could no longer be known | They stay, with a gap and a mark |

**Tests.** `ConsoleTroubleTest`, in Chromium, and `StandbyConsoleTest` for the reason.
