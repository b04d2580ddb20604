# In an outage the console dropped a halt, threw, and at a standby said nothing

**Found by** a model tester, in a browser.

| How it showed | Cause | Fix | Test in `ConsoleTroubleTest` |
|---|---|---|---|
| A halt left the top line when funds lost its leader | Only the verdict of a full state named halts. Those for no leader, no gateway and a cut-off gateway were fixed sentences | All three add any halt of the last state that the page saw | `anOutageHidesNoHaltAndBreaksNoChart` |
| The page threw "Invalid array length" | An outage hides the candles' box, and an answer that came then was drawn at a width of 0. No candle fitted, so the margin for prices was minus infinity, and the count of slots infinite | Nothing is drawn in a hidden box | The same |
| With the live site gone, a standby's console said that all was live, and to see the live site's console | It was told only of its own processes | The gateway already asked each member about the other site. If none hears it, the line is red, and begins "The live site is silent" | `aStandbySaysThatTheLiveSiteIsSilent` |

**Left out.** A page that is first loaded during an outage has seen no halt. The gateway could tell it, but without a lease it cannot know that the key is still good, so it tells only what answers.
