#!/usr/bin/python3
"""A Java client replaces a plain order, and gives the replace a label. The order then fills.

The drop copy's Replaced report says that the order now goes by that label, and its fill comes under the old ClOrdID.
Right: the fill has the ClOrdID of the Replaced report. With `control` the order had a label from the start.
"""
from firm import expect, start_java
from shop import CONTROL, Fix, run


def case(venue):
    venue.start()
    venue.deposit([(1, 'USD', 1000), (2, 'BTC', 10)])
    copy = Fix(venue, 'COPY', 'KESTREL-COPY', more=[(9002, 1)])
    program = start_java(venue, 'Relabel.java', 'control' if CONTROL else 'plain')
    try:
        expect(program, 'replaced')
    finally:
        program.kill()
    venue.order(2, 'sell', price='100', quantity='1')
    copy.sync()
    names = {report[150]: report[11] for report in copy.reports()}
    if names['5'] != names['F']:
        return f'the ClOrdIDs by ExecType are {names}'


run(case)
