#!/usr/bin/python3
"""While partition 1 is away, a WebSocket asks for `cancel_on_disconnect` on account 1 and sends it an order. It then cancels account 2's bid.

The order is neither refused nor sent until the timer's call times out, after a minute, and all that follows on the socket waits behind it.
Account 2's partition is sound, but its cancel is not served, and its bid trades.
Right: the cancel is served, whatever becomes of the order. With `control` the socket asks for no timer.
"""
import time
from firm import away
from shop import CONTROL, run


def case(venue):
    venue.start(more=['--partitions', 2])
    venue.deposit([(account, asset, 1000) for account in (1, 2, 4) for asset in ('BTC', 'USD')])
    bid = venue.order(2, 'buy', price='100', quantity='1')
    stream = venue.socket()
    stream.call('sync')
    with away(venue, 1):
        time.sleep(3)
        if not CONTROL:
            stream.send(dict(op='cancel_on_disconnect', account=1, timeout_ms=5000))
        stream.send(venue.request(1, op='new', side='buy', price='90', quantity='1'))
        stream.send(venue.request(2, op='cancel', target_client_order_id=bid))
        time.sleep(12)
        venue.order(4, 'sell', price='100', quantity='1', tif='ioc')
        fate = venue.status(2, bid)
        print('the socket got', [(r['account'], r['event'], r.get('reason')) for r in stream.reports], 'closed:', stream.closed)
    if fate['reason'] != 'cancelled':
        return f'12 s after its cancel was sent, the bid of a sound partition was {fate["reason"]}'


run(case)
