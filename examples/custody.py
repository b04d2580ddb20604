#!/usr/bin/python3
"""Pays each withdrawal in a venue's post-trade feed exactly once, through restores, drills and promotions.

It reads the feed to its end, prints a line for each withdrawal that it pays, and exits. Run it again for more.
docs/payouts.md has the rules.
"""

import argparse
import json
import sqlite3
import ssl
import sys
import tomllib
from urllib.error import HTTPError
from urllib.parse import urlencode
from urllib.request import Request, urlopen

HISTORY_ENDED = 410


class Custody:
    def __init__(self, args):
        self.url = args.url
        self.key = tomllib.load(args.key)
        self.tls = ssl.create_default_context(cafile=args.authority) if args.authority else None
        self.books = sqlite3.connect(args.books)
        self.books.executescript("""
            create table if not exists paid (id text primary key, account integer, asset text, amount text);
            create table if not exists place (one integer primary key, epoch integer, cursor text);
            insert or ignore into place values (1, 0, '');
        """)

    def page(self, epoch, cursor):
        # A venue with a lower epoch than the one named refuses the request as superseded.
        query = urlencode({"epoch": epoch} | ({"cursor": cursor} if cursor else {}))
        headers = {"Authorization": f"Bearer {self.key['id']}:{self.key['secret']}"}
        try:
            with urlopen(Request(f"{self.url}/v1/ledger?{query}", headers=headers), timeout=30, context=self.tls) as answer:
                return json.load(answer)
        except HTTPError as error:
            refusal = error.read().decode()
            # A cursor is superseded if it is from a restore that was given up. The epoch still keeps an old venue out.
            if cursor and (error.code == HISTORY_ENDED or '"superseded"' in refusal):
                # This history's feed repeats what was kept or rebooked, under the same ids.
                return self.page(epoch, "")
            sys.exit(refusal)

    def pay(self, record):
        """Real custody would queue its wire in this transaction, and give the bank the id as the wire's own."""
        row = record["id"], record["account"], record["asset"], record["amount"]
        if self.books.execute("insert or ignore into paid values (?, ?, ?, ?)", row).rowcount:
            print("pay", record["amount"], record["asset"], "to account", record["account"], "for", record["reference"])

    def run(self):
        more = True
        while more:
            epoch, cursor = self.books.execute("select epoch, cursor from place").fetchone()
            page = self.page(epoch, cursor)
            if page.get("drill") or page.get("epoch", -1) < epoch:
                sys.exit("this venue is a drill, or has no witness, or has been superseded; nothing was paid")
            with self.books:
                for record in page["records"]:
                    # A withdrawal from before release 0.7.0 has no id, and nor has one that is only booked. Both were paid.
                    if record["type"] == "withdrawal" and "id" in record:
                        self.pay(record)
                self.books.execute("update place set epoch = ?, cursor = ?", (page["epoch"], page["cursor"]))
            more = page["more"]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("url", help="a gateway's http endpoint")
    parser.add_argument("--key", required=True, type=argparse.FileType("rb"), help="the file of a key that reads all accounts")
    parser.add_argument("--books", required=True, help="custody's own record, an SQLite file")
    parser.add_argument("--authority", help="authority.pem, for a cluster with TLS")
    Custody(parser.parse_args()).run()


if __name__ == "__main__":
    main()
