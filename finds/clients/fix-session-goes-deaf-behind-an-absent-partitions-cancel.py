#!/usr/bin/python3
"""A maker's FIX session has accounts in two partitions. One is away, and the session sends one cancel for it, which waits.

It goes on quoting for the sound account. After 65,535 MassQuotes the gateway stops reading it, for as long as the partition is away,
although only that one request waits. Its QuoteCancel is not served, and its old prices trade. It gets no Reject and no Logout.
Right: the ladder is pulled. With `control` the cancel for the absent partition is left out.
"""
import time
from firm import away
from shop import CONTROL, Fix, run

QUOTES, AT_ONCE = 66_000, 500


def case(venue):
    venue.start(more=['--partitions', 2])
    venue.deposit([(account, asset, 1000) for account in (1, 2, 4) for asset in ('BTC', 'USD')])
    sessions = [Fix(venue, f'MAKER{n}') for n in range(6)]
    with away(venue, 1):
        time.sleep(3)
        # Those that the absent partition stores send nothing.
        for each in sessions:
            each.send('1', (112, 'there'))
        time.sleep(1)
        maker = next(each for each in sessions if any(m.get(112) == 'there' for m in each.messages))
        if not CONTROL:
            maker.request('F', (11, 'cancel-1'), (41, 'order-1'), (1, 1), (55, 'BTC-USD'))
        last, acknowledged = 0, True
        while last < QUOTES and acknowledged:
            seen = len(maker.messages)
            for last in range(last + 1, last + AT_ONCE + 1):
                maker.send('i', (117, last), (1, 2), (296, 1), (302, 1), (304, 1), (295, 1), (299, 1), (55, 'BTC-USD'), (132, 100), (134, 1))
            acknowledged = answers(maker, last, seen, 3)
        seen = len(maker.messages)
        maker.send('Z', (117, last + 1), (1, 2), (298, 4))
        pulled = answers(maker, last + 1, seen, 12)
        sale = venue.status(4, venue.order(4, 'sell', price='100', quantity='1', tif='ioc'))
        count = sum(m[35] == 'b' for m in maker.messages)
        print(f'{count} of {last + 1} were acknowledged; closed: {maker.closed}; a sale at the old bid was {sale["reason"]}')
    if not pulled:
        return 'the QuoteCancel for an account of the sound partition got no answer in 12 s'


def answers(session, quote, seen, seconds):
    try:
        return session.wait(lambda m: m[35] == 'b' and m[117] == str(quote), seen, seconds)
    except AssertionError:
        return None


run(case)
