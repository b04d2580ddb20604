# The checker rejected the wrong listing's copy

One of 40 `sim --everything` runs failed: a quote "was made for one listing, and read by another".

A quote was on its way when its pair was ended and listed anew. The client sent it again under the new listing, and that copy was rejected as `duplicate_id`. The first then ran in the old listing, as it should.
The checker gave the rejection to the oldest copy, and so the acceptance to the copy for the new listing.

A rejection names its listing, and now goes to a copy that was sent for it. A copy that another listing reads is still a violation. `RelistedCopyTest` has both cases.
