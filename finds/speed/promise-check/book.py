"""One pair's book, by docs/trading.md, stops.md, fees.md, quotes.md and auctions.md. It never restarts, and takes requests in pair_seq order."""
from dataclasses import dataclass

from common import BREAKERS, CONDITIONS, FAILURES, PAIRS, UNIT, units


@dataclass(eq=False)
class Order:
    id: int
    account: int
    side: str
    price: int
    total: int
    lock: int
    tif: str
    self_trade: str
    expires: int
    filled: int = 0
    value: int = 0
    end: tuple = None
    level: tuple = None  # The side and price of a quote's level, whose id is its quote's.
    arrival: int = 0
    kind: str = None  # `stop_limit`, `stop_market` or `oco`, until it is triggered.
    stop_price: int = 0
    stop_limit_price: int = 0
    trail: int = 0
    trail_bps: int = 0
    display_quantity: int = 0
    extreme: int = 0  # The price that a trailing stop follows.
    part: int = 0  # What an iceberg shows.
    spend: int = 0  # The most that it may pay as a market buy, earlier fills included.
    by_amount: bool = False
    rates: set = None  # Those with which it can have been accepted. See Judge.fee.
    rules: str = ""  # The promises that its type adds.

    @property
    def waits(self):
        return self.kind in ("stop_limit", "stop_market")

    @property
    def shown(self):
        return self.part if self.display_quantity else self.left

    @property
    def terms(self):
        return {name: value for name in CONDITIONS if (value := getattr(self, name))}

    @property
    def trigger(self):
        sign = 1 if self.side == "buy" else -1
        return self.stop_price or self.extreme + sign * (self.trail or -(-self.extreme * self.trail_bps // 10_000))

    def need(self, price, left, stop_limit_price):
        """What must be locked for so many open lots at these prices."""
        if self.side == "sell":
            return left * UNIT
        return max(left * max(price, stop_limit_price) * UNIT, self.spend - self.value * UNIT if self.kind else 0)

    @property
    def key(self):
        return (self.id, *self.level) if self.level else self.id

    @property
    def left(self):
        return 1 << 40 if self.by_amount else self.total - self.filled


@dataclass(eq=False)
class Happening:
    """`what` is the part that every API reports: (event, order, pair_seq, ...)."""
    account: int
    pair: str
    what: tuple
    time: int
    total: int = None
    filled: int = None
    value: int = 0
    cause: int = None
    level: tuple = None
    detail: str = None
    uncross: bool = False
    terms: dict = None  # The order's stop prices, trail and display quantity.
    at_once: bool = False  # A fill of a `fok` or an uncross, which no protection cuts short.
    by_amount: bool = False
    kind: str = None
    price: int = None

    @property
    def key(self):
        return (self.what[1], *self.level) if self.level else self.what[1]


def cost(side, price, quantity):
    return quantity * UNIT * (price if side == "buy" else 1)


def lock_of(q):
    """What a new order must lock, or None if that is all that is available."""
    if q["side"] == "buy" and q.get("type") == "oco":
        return max(cost("buy", max(int(q["price"]), int(q.get("stop_limit_price", 0))), int(q["quantity"])), units(str(q.get("max_spend", 0))))
    if q["side"] == "buy" and "price" not in q:
        return units(str(q["max_spend"])) if "max_spend" in q else None
    return cost(q["side"], int(q.get("price", 0)), int(q["quantity"]))


class Book:
    def __init__(self, pair, fee, value_trips, firm):
        self.firm, self.stops, self.queue, self.last, self.cuts_levels = firm, {}, [], 0, True
        self.pair, self.fee, self.levels, self.open, self.orders, self.trades = pair, fee, dict(buy={}, sell={}), {}, {}, []
        self.late, self.closed, self.arrivals, self.value_trips = [], [], 0, value_trips
        self.phase, self.pause_end, self.reference, self.window, self.tripped_breaker = None, 0, 0, [], False
        self.last_quote, self.protection, self.tripped, self.pulls = {}, {}, set(), []

    def begin(self, seq, time, cause):
        self.seq, self.time, self.cause, self.out, self.crossing = seq, time, cause, [], False
        self.at_once, self.could_be_stale, self.rules = False, False, set()

    def related(self, one, other):
        if one != other and {one, other} <= self.firm:
            self.rules.add("D326")
        return one == other or {one, other} <= self.firm

    def tell(self, account, *what, order=None, detail=None):
        state = (order.total, order.filled, order.value) if order else ()
        self.out.append(Happening(account, self.pair, (what[0], what[1], self.seq, *what[2:]), self.time, *state, cause=self.cause, level=order and order.level, detail=detail, uncross=self.crossing,
                                  terms=order and order.terms, at_once=self.at_once or self.crossing, by_amount=bool(order and order.by_amount), kind=order and order.kind, price=order and order.price))
        self.rules.update(order.rules.split() if order else ())

    def depth(self, hidden=False):
        return tuple(tuple(sorted((price, sum(o.left if hidden else o.shown for o in queue), len(queue)) for price, queue in self.levels[side].items())) for side in ("buy", "sell"))

    def queues(self):
        return {(side, price): [o.shown for o in queue] for side, levels in self.levels.items() for price, queue in levels.items()}

    def forget(self, order):
        """Takes it from among the stops that wait or are queued."""
        self.stops.pop(order.key, None)
        if order in self.queue:
            self.queue.remove(order)

    def lift(self, order):
        self.forget(order)
        if self.open.pop(order.key, None) and not order.waits:
            queue = self.levels[order.side][order.price]
            queue.remove(order)
            if not queue:
                del self.levels[order.side][order.price]

    def finish(self, order, reason, removal=None, detail=None):
        self.lift(order)
        order.end, order.lock = (self.seq, reason, self.time), 0
        self.tell(order.account, "done", order.id, reason, removal, order=order, detail=detail)
        self.closed.append(order)

    def rest(self, order, detail=None):
        if order.key not in self.open:
            self.arrivals += 1
            self.open[order.key], order.arrival = order, self.arrivals
            self.levels[order.side].setdefault(order.price, []).append(order)
            order.part = order.display_quantity
            if order.kind:
                self.stops[order.id] = order
        order.lock, order.part = order.need(order.price, order.left, order.stop_limit_price), min(order.part, order.left)
        self.tell(order.account, "resting", order.id, order.side, order.price, order.left, order=order, detail=detail)

    def next_part(self, order):
        self.arrivals += 1
        order.part, order.arrival = min(order.display_quantity, order.left), self.arrivals
        self.levels[order.side][order.price].remove(order)
        self.levels[order.side][order.price].append(order)

    # Stops

    def reached(self, side, stop_price):
        return bool(self.last and stop_price) and (self.last >= stop_price if side == "buy" else self.last <= stop_price)

    def wait(self, order):
        if order.id not in self.open:
            self.open[order.id] = self.stops[order.id] = order
            order.extreme = self.last
        order.lock = order.need(order.price, order.left, 0)
        self.tell(order.account, "waiting", order.id, order.side, order.price, order.left, order=order)

    def follow(self, price):
        """After each trade. `stops` is in the order of their age."""
        self.last = price
        for o in self.stops.values():
            o.extreme = (min if o.side == "buy" else max)(o.extreme or price, price)
        due = [o for o in self.stops.values() if (price >= o.trigger if o.side == "buy" else price <= o.trigger)]
        for order in sorted(due, key=lambda o: (0, o.trigger) if o.side == "buy" else (1, -o.trigger)):
            self.queue.append(self.stops.pop(order.id))

    def enter(self, stale):
        """The first stop of the queue has its turn."""
        self.lift(order := self.queue[0])
        if order.kind == "oco":
            order.old_stop = order.stop_price
            order.price, order.tif = order.stop_limit_price, "gtc" if order.stop_limit_price else "ioc"
        order.kind, order.stop_price, order.stop_limit_price, order.trail, order.trail_bps = None, 0, 0, 0, 0
        self.tell(order.account, "triggered", order.id, order.side, order.price, order.left, order=order)
        if stale:
            return self.finish(order, "stale")
        return self.finish(order, "expired", detail="deadline") if order.expires and order.expires <= self.time else self.match(order)

    def against(self, side, limit):
        other = self.levels["sell" if side == "buy" else "buy"]
        return [o for price in sorted(other, reverse=side == "sell") if limit is None or (price <= limit if side == "buy" else price >= limit) for o in other[price]]

    def inside(self, price, earlier=()):
        """Whether the breaker lets the pair trade at this price."""
        if self.pair not in BREAKERS:
            return True
        bps, window, _ = BREAKERS[self.pair]
        self.window = [x for x in self.window if x[0] > self.time - window * 1000]
        return all(not p or abs(price - p) <= p * bps // 10_000 for p in [x[1] for x in self.window] + list(earlier) or [self.reference])

    def meet_own(self, order, maker):
        """Returns whether the arriving order has ended."""
        if order.self_trade != "cancel_taker":
            self.finish(maker, "self_trade")
        if order.self_trade != "cancel_maker":
            self.finish(order, "self_trade")
        return order.self_trade != "cancel_maker"

    def join(self, order):
        if not any(self.meet_own(order, maker) for maker in self.against(order.side, order.price) if self.related(maker.account, order.account)):
            self.rest(order)

    def match(self, order):
        limit, market, rests = order.price, not order.price, order.tif in ("gtc", "post_only")
        if self.phase:
            return self.join(order) if rests else self.finish(order, "auction")
        if market and (best := self.against(order.side, None)):
            band = best[0].price * PAIRS[self.pair][4] // 10_000
            limit = best[0].price + (band if order.side == "buy" else -band)
        makers = self.against(order.side, limit)
        if order.tif == "post_only" and makers:
            return self.finish(order, "would_cross")
        if order.tif == "fok":
            within, prices, self.at_once = 0, [], True
            blocked = {m.price for m in makers if self.related(m.account, order.account) and order.self_trade != "cancel_maker"}
            for maker in makers:
                own = self.related(maker.account, order.account)
                if own and order.self_trade != "cancel_maker" or not own and not self.inside(maker.price, prices):
                    break
                if not own:
                    within += maker.shown if maker.price in blocked else maker.left
                    prices.append(maker.price)
            if within < order.left:
                return self.finish(order, "not_fillable")
        affords = lambda price: (order.spend - order.value * UNIT) // (price * UNIT)
        while order.left and (makers := self.against(order.side, limit)):
            maker = makers[0]
            most = min(order.left, affords(maker.price)) if market and order.side == "buy" else order.left
            if most <= 0:
                break
            if self.related(maker.account, order.account):
                if self.meet_own(order, maker):
                    return
            elif self.inside(maker.price):
                self.trade(order, maker, min(most, maker.shown), maker.price)
            else:
                self.phase, self.pause_end, self.tripped_breaker = "breaker", self.time + BREAKERS[self.pair][2] * 1000, True
                return self.join(order) if rests else self.finish(order, "breaker")
        if not order.left or order.by_amount and order.filled and not affords(next((o.price for o in self.against("buy", None)), self.last)):
            self.finish(order, "filled")
        elif rests:
            self.rest(order)
        else:
            self.finish(order, "expired", detail=None if not market else "empty_book" if not self.against(order.side, None) else "budget" if self.against(order.side, limit) else "band")

    def trade(self, taker, maker, quantity, price):
        number, fees = len(self.trades) + 1, []
        for order in taker, maker:
            if order.expires and order.expires <= self.time:
                self.late.append((order.id, self.time, order.expires))
            order.filled += quantity
            order.value += quantity * price
            order.lock = order.need(order.price, order.left, order.stop_limit_price) if order.kind else order.lock - cost(order.side, order.price or price, quantity)
            fees.append(self.fee(self, number, order, order is maker, quantity, price, fees))
            self.tell(order.account, "fill", order.id, order.side, price, quantity, number, order is maker, fees[-1], order=order)
            if not order.left and (self.crossing or order is maker):
                self.finish(order, "filled")
            elif order.display_quantity and (self.crossing or order is maker):
                order.part -= quantity
                if not order.part and not self.crossing:
                    self.next_part(order)
        self.follow(price)
        self.trades.append(dict(seq=number, pair_seq=self.seq, time=self.time, price=price, quantity=quantity, side=taker.side, cause=self.cause,
                                taker=(taker.account, taker.id, fees[0]), maker=(maker.account, maker.id, fees[1])))
        self.reference = price
        self.window += [(self.time, price)] * (self.pair in BREAKERS)
        for order in taker, maker:
            if order.level:
                self.count(order.account, quantity, number, at_once=not self.crossing and taker.tif != "fok")

    # Auctions

    def indication(self):
        """The price, volume and imbalance of an uncross, by trying every tick."""
        bids, asks = self.depth(hidden=True)
        ticks = []
        for tick in range(asks[0][0], bids[-1][0] + 1) if bids and asks else ():
            bid, offered = sum(x[1] for x in bids if x[0] >= tick), sum(x[1] for x in asks if x[0] <= tick)
            ticks.append((tick, min(bid, offered), bid - offered))
        if not ticks:
            return 0, 0, 0
        best = max((t[1], -abs(t[2])) for t in ticks)
        tied = [t for t in ticks if (t[1], -abs(t[2])) == best]
        return min(tied, key=lambda t: abs(t[0] - (self.reference or (tied[0][0] + tied[-1][0]) // 2)))

    def uncross(self):
        price, volume, _ = self.indication()
        self.phase, self.pause_end, self.window, self.crossing = None, 0, [], True
        while volume and (bids := self.against("sell", price)) and (asks := self.against("buy", price)):
            maker, taker = sorted((bids[0], asks[0]), key=lambda o: o.arrival)
            self.trade(taker, maker, min(maker.left, taker.left), price)
        for order in [o for o in self.open.values() if o.display_quantity and o.part <= 0]:
            self.next_part(order)
        return price, volume

    # Quotes

    def ladder(self, account):
        return sorted((o for o in self.open.values() if o.level and o.account == account), key=lambda o: (o.side, -o.price if o.side == "buy" else o.price))

    def count(self, account, quantity, trade, at_once):
        causes = []
        if account in self.protection and account not in self.tripped:
            most, window, fills = self.protection[account]
            fills.append((self.time, quantity))
            if sum(lots for time, lots in fills if time > self.time - window) >= most:
                self.tripped.add(account)
                causes.append("protection")
        for cause in causes + ["value_limit"] * self.value_trips(self, account, trade):
            self.pulls.append((account, cause, levels := self.ladder(account) if at_once else []))
            for level in levels:
                self.lift(level)

    def pull(self, account, removal, levels=()):
        for level in levels or self.ladder(account):
            self.finish(level, "cancelled", removal)

    def quote(self, q, locks, told):
        """`told` is the outcome that the venue gave. It is believed only where this book cannot know."""
        number, account = q["client_order_id"], q["account"]
        asked = {side: sorted(((int(p), int(n)) for p, n in q.get(name, ())), reverse=side == "buy") for side, name in (("buy", "bids"), ("sell", "asks"))}
        if number <= self.last_quote.get(account, 0):
            return self.tell(account, "done", number, "too_late", None)
        self.last_quote[account] = number
        crossed = asked["buy"] and asked["sell"] and asked["buy"][0][0] >= asked["sell"][0][0]
        outcome = "applied" if not any(asked.values()) else told if told in FAILURES else "bad_price" if crossed else \
            "protection_tripped" if account in self.tripped or told == "protection_tripped" else "applied"
        asked = asked if outcome == "applied" else dict(buy=[], sell=[])
        money, kept, standing, self.could_be_stale = dict(zip(asked, locks)), {}, [], any(asked.values())
        for level in self.ladder(account):
            money[level.side] += level.lock
            if dict(asked[level.side]).get(level.price, 1 << 62) <= level.left:
                kept[level.level] = level
            else:
                self.finish(level, "cancelled")
        for side, levels in asked.items():
            short = False
            for price, lots in levels:
                level = kept.get((side, price)) or Order(number, account, side, price, lots, 0, "post_only", "cancel_taker", 0, level=(side, price))
                if level.level not in kept and any(not self.phase or self.related(o.account, account) for o in self.against(side, price)):
                    self.finish(level, "self_trade" if self.phase else "would_cross")
                    continue
                fit = min(lots, money[side] // cost(side, price, 1))
                short = short or fit < lots
                if not fit or short and not self.cuts_levels:  # As 0.6.0 did, until the upgrade is finalized.
                    self.finish(level, "short_lock")
                else:
                    money[side] -= cost(side, price, fit)
                    level.total = level.filled + fit
                    standing.append((level, "short_lock" if fit < lots else None))
        for level, detail in standing:
            self.rest(level, detail)
        self.tell(account, "done", number, outcome, None)

    def request(self, q, locked, stale):
        """`stale` is whether the venue gave that outcome. The judge says whether it was due."""
        number, account = q["client_order_id"], q["account"]
        if q["op"] == "protect":
            if "quantity" in q:
                self.tripped.discard(account)
                self.protection[account] = int(q["quantity"]) or 1 << 62, q["window_ms"] * 1000, []
            return self.tell(account, "done", number, "applied", None)
        if q["op"] == "new":
            order = self.orders[number] = Order(number, account, q["side"], int(q.get("price", 0)), int(q.get("quantity", 0)), lock_of(q) or locked or 0,
                                                q.get("tif", "ioc"), q.get("self_trade", "cancel_taker"), q.get("expires_at", 0), by_amount="quantity" not in q,
                                                kind=q["type"] if q.get("type") in ("stop_limit", "stop_market", "oco") else None, **{name: int(q.get(name, 0)) for name in CONDITIONS})
            order.spend = units(str(q["max_spend"])) if "max_spend" in q else 0 if order.price else order.lock
            order.rules = "D319 D320" if order.kind == "oco" else "D312 D317" if order.trail or order.trail_bps else "D309 D311 D312" if order.kind else "D305 D307" * bool(order.display_quantity) + "D302 D303" * order.by_amount
            self.tell(account, "new", number, order=order)
            if stale:
                return self.finish(order, "stale")
            if order.expires and order.expires <= self.time:
                return self.finish(order, "expired", detail="deadline")
            self.could_be_stale = True
            return self.finish(order, "would_trigger") if self.reached(order.side, order.stop_price) else self.wait(order) if order.waits else self.match(order)
        order, outcome = self.open.get(q["target_client_order_id"]), "applied"
        if not order or order.account != account:
            outcome = "too_late"
        elif q["op"] == "cancel":
            self.finish(order, "cancelled")
        else:
            self.rules.update(order.rules.split() + ["D316"] * bool(order.kind) + ["D318"] * bool(order.trail or order.trail_bps) + ["D308"] * bool(order.display_quantity))
            outcome = self.replace(order, q, locked, stale) or "applied"
        self.tell(account, "done", number, outcome, None)

    def replace(self, order, q, locked, stale):
        """Returns the outcome, unless that is `applied`."""
        price, total, asked = int(q.get("price", 0)), int(q["quantity"]), {name: int(q[name]) for name in CONDITIONS if name in q}
        trails = bool(order.trail or order.trail_bps)
        allowed = {"trail", "trail_bps"} if trails else order.terms.keys()
        if bool(price) != bool(order.price) or asked.keys() - allowed or trails and not asked or asked.get("display_quantity", order.display_quantity) != order.display_quantity:
            return "wrong_type"
        # 0.8.0, stops.md: a triggered oco cannot be moved to the take-profit's side of its old stop price.
        old = getattr(order, "old_stop", 0)
        if old and price != order.price and (price < old if order.side == "buy" else price > old):
            return "wrong_type"
        terms = asked if trails else order.terms | asked
        stop_price, keeps = terms.get("stop_price", 0), price == order.price and total <= order.total
        if total <= order.filled:
            return self.finish(order, "cancelled")
        if not keeps or terms != order.terms:
            if order.kind == "oco" and (stop_price <= price if order.side == "buy" else stop_price >= price):
                return "bad_price"
            if order.lock + locked < order.need(price, total - order.filled, terms.get("stop_limit_price", 0)):
                return "short_lock"
            if stale:
                return "stale"
            self.could_be_stale = True
            if self.reached(order.side, stop_price):
                return "would_trigger"
            if order.tif == "post_only" and not order.waits and not self.phase and self.against(order.side, price):
                return "would_cross"
            if keeps and order.kind == "oco":
                self.forget(order)
                self.stops[order.id] = order
            else:
                self.lift(order)
        order.price, order.total, order.lock = price, total, order.lock + locked
        for name in CONDITIONS:
            setattr(order, name, terms.get(name, 0))
        self.tell(order.account, "replaced", order.id, order=order)
        self.wait(order) if order.waits else self.rest(order) if order.id in self.open else self.match(order)
