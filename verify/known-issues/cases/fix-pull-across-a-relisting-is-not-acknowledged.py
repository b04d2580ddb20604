#!/usr/bin/python3
"""quotes.md: a MassQuote is acknowledged. One that only pulls names a pair's old id, and its shard's result comes ahead of funds' answer."""

from seeds import show

show(385556267812, ["--everything", "--fix"], "has had no answer")
