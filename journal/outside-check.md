# Checking from outside

`chaos` sends only orders, cancels, replaces and reads, so market data, drop copies, timers, keys and operators' actions had
no check on real processes under faults. `checker/outside` was written from the manual alone to cover them. To see that it can
fail, a record was doctored in seven places, such as a dropped update and a doubled fill, and each was found.

**A new key was called bad.** With seed 1141949470, a key was issued while a gateway was paused. A request waited in that gateway's
socket, and on waking its door answered `bad_key`, which is final, before its loop had heard of the key. Pausing a gateway on
purpose gave that in 3 of 16 requests. A gateway that is cut off from funds would have done so for as long as the cut lasted.

Making `key issue` wait for the gateways cannot cover one that does not answer. So the refusal waits instead, for one echo from
the funds leader, and turns into `not_ready` if the key has arrived meanwhile or no echo comes. A good key costs nothing more.
A wrong secret waits too, so that the answer does not show which ids exist.

**A revoked key traded.** The repeat of that run showed the reverse: an order that was sent after `key revoke` had returned
was accepted. Funds checked revocation only for operators' actions, and otherwise trusted the rights that the gateway
wrote on each message, so a gateway that had been paused let an open session trade or withdraw. Funds now takes those rights away itself.

**A timer fired 9 ms early.** Its time ran from the leader's last turn, which on a quiet venue can be well before the call. It now
runs from the turn after.
