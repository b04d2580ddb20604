#!/usr/bin/python3
"""A pair is relisted while the gateway of a MarketFeed stands still, and the feed then moves to another gateway.

The feed subscribes by name and gets a depth under the pair's new id, with no news. The manual's LocalBook, made for the old id, passes
that over. It says for good that the pair is open and has its old bid, while the feed says that it is connected.
Right: the book is empty or relisted, or the feed fails. With `control` the gateway is not paused.
"""
import os, signal, time
from firm import expect, go_on, processes, start_java
from shop import CONTROL, run


def case(venue):
    venue.start()
    venue.deposit([(1, 'USD', 1000)])
    venue.order(1, 'buy', price='100', quantity='1')
    first = next(p for p in processes(venue) if p['endpoints'].get('http') == venue.urls[0])
    program = start_java(venue, 'BookKeeper.java')
    operator = start_java(venue, 'Relister.java', key='operator')
    try:
        expect(program, 'ready')
        expect(operator, 'ready')
        if not CONTROL:
            os.kill(first['pid'], signal.SIGSTOP)
        go_on(operator)
        expect(operator, 'relisted')
        go_on(program)
        result = expect(program, 'result')
    finally:
        os.kill(first['pid'], signal.SIGCONT)
        program.kill()
        operator.kill()
    bids = venue.api('depth?pair=BTC-USD', gateway=1)['bids']
    assert not bids, bids
    if 'connected=true state=OPEN bids=1' in result:
        return f'the venue has no bid, and the LocalBook has: {result}'


run(case)
