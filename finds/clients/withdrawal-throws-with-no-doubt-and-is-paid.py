#!/usr/bin/python3
"""A Java program withdraws while it holds a lock that its listener takes, and reports of another account come meanwhile.

BlockingClient throws IllegalStateException, which says to call again without the lock, and not that the call has left. The money moves.
Right: a call that may have acted fails as a ClientException that is inDoubt(). With `control` the listener takes no lock.
"""
import threading
from firm import expect, go_on, start_java
from shop import CONTROL, run


def case(venue):
    venue.start()
    venue.deposit([(1, 'USD', 1000), (2, 'USD', 1000)])
    over = threading.Event()

    def trade():
        while not over.is_set():
            venue.api('orders', venue.request(2, side='buy', price='1', quantity='1', tif='ioc'))

    trader = threading.Thread(target=trade)
    program = start_java(venue, 'Custodian.java', 'control' if CONTROL else 'lock', key='operator')
    try:
        expect(program, 'ready')
        trader.start()
        go_on(program)
        told, paid = map(int, expect(program, 'result').split())
    finally:
        over.set()
        program.kill()
    trader.join()
    if paid > told:
        return f'{paid} withdrawals were paid, and only {told} had succeeded or were in doubt'


run(case)
