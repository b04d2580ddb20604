#!/usr/bin/python3
"""A drop copy is logged out while an old partial fill of account 1 is reversed. It comes back while that account's partition is away.

The gateway asks the absent partition about the order, and writes nothing of the session until it knows: no Logon's reply, and no fill
of account 2, whose partition is sound and stores the session.
Right: the session logs on, and gets account 2's fill. With `control` no trade is reversed.
"""
import time
from firm import away
from shop import CONTROL, Fix, run


def case(venue):
    venue.start(more=['--partitions', 2])
    venue.deposit([(account, asset, 1000) for account in (1, 2, 4) for asset in ('BTC', 'USD')])
    bid = venue.order(1, 'buy', price='100', quantity='2')
    venue.order(4, 'sell', price='100', quantity='1')
    venue.post('cancels', 1, target_client_order_id=bid)
    copies = [Fix(venue, f'COPY{n}', 'KESTREL-COPY') for n in range(6)]
    for copy in copies:
        copy.sync()
        copy.send('5')
        copy.wait(lambda m: m[35] == '5')
        copy.close()
    if not CONTROL:
        venue.k('reverse', '--pair', 'BTC-USD', '--trade', 1)
    with away(venue, 1):
        time.sleep(3)
        venue.order(2, 'buy', price='100', quantity='1')
        venue.order(4, 'sell', price='100', quantity='1')
        for copy in copies:
            seen = len(copy.messages)
            try:
                copy.connect()
                copy.wait(lambda m: m.get(150) == 'F' and m[1] == '2', seen, 10)
                return None
            except AssertionError:
                got = [(m[35], m.get(58)) for m in copy.messages[seen:]]
            # The absent partition stores those that are refused.
            if not any('shard_recovering' in (text or '') for _, text in got):
                return f'the sound partition stores {copy.name}, which got only {got}; closed: {copy.closed}'
    raise RuntimeError('the absent partition stores every session')


run(case)
