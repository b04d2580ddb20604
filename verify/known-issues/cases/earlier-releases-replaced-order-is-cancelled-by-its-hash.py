#!/usr/bin/env python3
"""A FIX cancel ends an order that only shares the hash of its OrigClOrdID, if 0.4.0 placed that order and it has been replaced.

The cancel comes from another session, after the upgrade. With `control` the order is not replaced.
"""
import tomllib
from types import SimpleNamespace

from earlier import earlier_venue, upgrade
from fixlab import NotStaged, Session, now, order, replace, show
from venue import CONTROL, scratch, verdict

ONE, OTHER = "ORD-9024f72a73d94", "ORD-e426138201430"


def log_on(venue, firm):
    secret = tomllib.loads((venue.dir / "credentials/trader.toml").read_text())["secret"]
    gateways = [process for process in venue.processes().values() if process["role"] == "gateway"]
    session = Session(SimpleNamespace(gateways=gateways, key=("trader", secret)), firm)
    try:
        session.log_on(0, "9002=1")
    except NotStaged as problem:
        verdict(2, f"could not stage the case: {problem}")
    return session


def ask(session, kind, fields):
    session.send(kind, fields)
    while (answer := session.take(15)) and answer[35] in "01":
        session.serve(answer)
    return answer or verdict(2, "could not stage the case: no answer came")


with scratch(340) as folder:
    venue = earlier_venue(folder).fund(1)
    first = log_on(venue, "FIRST")
    answers = [ask(first, "D", order(ONE, 1, "buy", 1, 10, "BTC-USD"))]
    if not CONTROL:
        answers.append(ask(first, "G", replace("renamed", ONE, 1, 1, 11, "BTC-USD")))
    if any(answer.get(150) not in ("0", "5") for answer in answers):
        verdict(2, f"could not stage the case: {show(answers[-1])}")
    upgrade(venue)

    answer = ask(log_on(venue, "SECOND"), "F", f"11=c|41={OTHER}|1=1|55=BTC-USD|60={now()}")
    verdict(int(answer.get(150) == "4"), f"expected an OrderCancelReject; got {show(answer)}")
