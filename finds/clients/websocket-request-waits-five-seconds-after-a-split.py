#!/usr/bin/python3
"""WebSockets each send one cancel at a time, and wait for its answer, while a funds partition is added.

A request that arrives while the socket's session attaches to the new partition is put off, and nothing takes it up again. It waits
for the stream's next message, on a quiet one the cursor after 5 s, although the partition has long been serving HTTP.
Right: each is refused or answered within the split's pause. With `control` each socket also sends a read every 0.1 s.
"""
import os, threading, time
from shop import CONTROL, run


def case(venue):
    venue.start()
    venue.deposit([(account, 'USD', 1000) for account in range(1, 10)])
    longest, over = {}, threading.Event()

    def cancel(account):
        return dict(account=account, client_order_id=time.time_ns() // 1000, pair='BTC-USD', target_client_order_id=1)

    def by_socket(account):
        stream = venue.socket(f'stream?accounts={account}', account // 2 % 2)
        stream.call('sync')
        while not over.wait(0.01):
            request, seen, start = cancel(account), len(stream.reports), time.time()
            stream.send({'op': 'cancel', **request})
            nudged = start
            while not any(r['event'] != 'accepted' for r in stream.reports[seen:]) and time.time() < start + 20:
                time.sleep(0.003)
                if CONTROL and time.time() > nudged + 0.1:
                    nudged = time.time()
                    stream.send({'op': 'key'})
            longest[account] = max(longest.get(account, 0), round(time.time() - start, 2))

    def by_http():
        served = time.time()
        while not over.wait(0.02):
            if venue.api('cancels', cancel(9)).get('event') == 'accepted':
                longest['http'], served = max(longest.get('http', 0), round(time.time() - served, 2)), time.time()

    threads = [threading.Thread(target=by_socket, args=(a,)) for a in (1, 3, 5, 7)] + [threading.Thread(target=by_http)]
    for thread in threads:
        thread.start()
    try:
        venue.k('partition', 'add', '--base-port', int(os.environ.get('BASE_PORT', 6000)) + 200)
        time.sleep(1)
    finally:
        over.set()
        for thread in threads:
            thread.join()
    print('the longest waits, in seconds:', longest)
    pause = longest.pop('http')
    if max(longest.values()) > pause + 2:
        return f'a cancel waited {max(longest.values())} s on a WebSocket, and HTTP was without service for {pause} s'


run(case)
