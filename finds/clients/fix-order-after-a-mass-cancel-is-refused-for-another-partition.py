#!/usr/bin/python3
"""While partition 1 is away, a FIX session sends a mass cancel and an order for account 1. That order is rightly refused after 2 s.

From then on each order of the sound account 2 that follows a mass cancel of its own is refused at once as `overloaded`, although that
mass cancel is answered within milliseconds.
Right: the order waits for that answer, and rests. With `control` nothing is sent for account 1.
"""
import time
from firm import away
from shop import CONTROL, Fix, run


def case(venue):
    venue.start(more=['--partitions', 2])
    venue.deposit([(account, 'USD', 1000) for account in (1, 2)])
    sessions = [Fix(venue, f'FIRM{n}') for n in range(6)]
    with away(venue, 1):
        time.sleep(3)
        # Those that the absent partition stores send nothing.
        for each in sessions:
            each.send('1', (112, 'there'))
        time.sleep(1)
        firm = next(each for each in sessions if any(m.get(112) == 'there' for m in each.messages))

        def cancel_and_bid(account, name):
            firm.request('q', (11, f'all-{name}'), (1, account), (530, 7))
            firm.request('D', (11, name), (1, account), (55, 'BTC-USD'), (54, 1), (38, 1), (40, 2), (44, 10))
            return firm.wait(lambda m: m[35] == '8' and m[11] == name)[58]

        if not CONTROL:
            print('account 1:', cancel_and_bid(1, 'away'))
        answers = [cancel_and_bid(2, f'bid-{n}') for n in range(10)]
    refused = sum(answer.startswith('overloaded') for answer in answers)
    if refused:
        return f'{refused} of 10 orders of the sound partition were refused as overloaded'


run(case)
