package kestrel.state;

import kestrel.protocol.Rulebook;

/**
 * Which release's rules a machine has reached in the funds log. Each entry must replay as it did in the release that wrote
 * it: to the same output, and the same state. So every change in how entries apply has a predicate here.
 *
 * <p>Each partition logs the venue's active rules once, before anything else that it decides by them. Shards and settlement
 * change over at the first such entry that they meet. An earlier release can have derived nothing beyond it, since a lane
 * passes a stamp only after every partition has.
 */
public final class Rules {
    private static final Rulebook[] RULEBOOKS = Rulebook.values();

    /** The rulebook's ordinal. */
    private final LongArray begun;

    public Rules(Memory memory) {
        begun = memory.addedIn(Rulebook.V0_3).newArray();
        memory.follow(this);
    }

    /** Rules never go back, though a partition that was upgraded later may name earlier ones. */
    public void begin(Rulebook rulebook) {
        if (!reach(rulebook)) {
            begun.set(0, rulebook.ordinal());
        }
    }

    /** The latest that have begun. */
    public Rulebook active() {
        return RULEBOOKS[(int) begun.get(0)];
    }

    /** A shard's entry has a budget, and what does not fit is put off. */
    public boolean boundWork() {
        return reach(Rulebook.V0_3);
    }

    /** A shard keeps each pair's last price, for its collar. */
    public boolean keepLastPrices() {
        return reach(Rulebook.V0_3);
    }

    /** Funds no longer keeps recent fills. */
    public boolean leaveFillsToTheLedger() {
        return reach(Rulebook.V0_3);
    }

    /** A funds balance counts its first stakes itself. */
    public boolean countStakesInBalances() {
        return reach(Rulebook.V0_4);
    }

    /** A shard marks an entry that goes on with earlier input, and settlement marks the trades of any other. */
    public boolean markLateResults() {
        return reach(Rulebook.V0_5);
    }

    /** A request that was cut short ends where it would trade at or after an expiry time. */
    public boolean expireBetweenPieces() {
        return reach(Rulebook.V0_5);
    }

    /** A row of transfers for another partition's account is no failure, so funds counts failures afresh. */
    public boolean passOthersRows() {
        return reach(Rulebook.V0_5);
    }

    /** Every receipt that funds drops leaves a trace, also that of a cancel's missing target, or of an unknown account. */
    public boolean traceEveryReceipt() {
        return reach(Rulebook.V0_5);
    }

    /** Funds notes that the venue is still in the halt with which a restore began. */
    public boolean noteRestores() {
        return reach(Rulebook.V0_5);
    }

    /** Funds notes that a freeze has orders to cancel, until they have been. */
    public boolean oweClearings() {
        return reach(Rulebook.V0_5);
    }

    /** Funds counts transfers and reversals as unsettled too, and what a balance has received apart from what it has paid. */
    public boolean countAllUnsettled() {
        return reach(Rulebook.V0_5);
    }

    /** Funds notes which key has set each freeze, and keeps firms' decisions apart from the venue's. */
    public boolean setFirmsApart() {
        return reach(Rulebook.V0_6);
    }

    /** Every order's filled value is kept. A trade has both orders' totals, and an order that has traded is described in its events. */
    public boolean keepTotals() {
        return reach(Rulebook.V0_6);
    }

    /** A shard keeps the price levels near the best in pages. Its output is the same, but not its state. */
    public boolean keepLevelsInPages() {
        return reach(Rulebook.V0_6);
    }

    /** An order that ends as expired is told why. */
    public boolean giveDetails() {
        return reach(Rulebook.V0_6);
    }

    /** Accounts may quote, and a shard's snapshot has the pulls that it has yet to log. */
    public boolean takeQuotes() {
        return reach(Rulebook.V0_6);
    }

    /** What ends a breaker's pause does so during a halt too. */
    public boolean endPausesInHalts() {
        return reach(Rulebook.V0_6_0);
    }

    /** Funds notes each ladder that has had a protect since its last quote. */
    public boolean noteProtectedLadders() {
        return reach(Rulebook.V0_6_0);
    }

    /** A shard whose breakers hold very many prices merges trades that are close in time. */
    public boolean boundBreakers() {
        return reach(Rulebook.V0_6_0);
    }

    /** Accounts may place stops, and a shard's snapshot says how far a cascade has come. */
    public boolean takeStops() {
        return reach(Rulebook.V0_7);
    }

    /** A resting order has a public id, which the log states when a replace keeps the order's place. */
    public boolean givePublicIds() {
        return reach(Rulebook.V0_7);
    }

    /** A shard ends an order that its pair's state does not take, which a partition had accepted before it heard. */
    public boolean holdToPairState() {
        return reach(Rulebook.V0_7);
    }

    /** An order that ends at a limit on its work is told which. */
    public boolean explainWorkLimits() {
        return reach(Rulebook.V0_7);
    }

    /** A maker's protection counts base units, and so outlasts a change of its pair's lot. */
    public boolean protectInUnits() {
        return reach(Rulebook.V0_7);
    }

    /** A transfer's record names the key that sent it. */
    public boolean recordKeyOfTransfers() {
        return reach(Rulebook.V0_7);
    }

    /** Funds frees the start of a long FIX session store a little at a time. */
    public boolean trimSessionStoresGradually() {
        return reach(Rulebook.V0_7);
    }

    /** Funds counts what each call has done, over all its copies. */
    public boolean countForCalls() {
        return reach(Rulebook.V0_7);
    }

    /** Funds writes each receipt once, in a ring, with an order's label. It finds what a tracked order has by the order's slot. */
    public boolean keepReceiptsInRing() {
        return reach(Rulebook.V0_7);
    }

    /** A shard's log does not repeat, in an order's state, a label that the request has. */
    public boolean referToNames() {
        return reach(Rulebook.V0_7);
    }

    /** An order trades no lot that would take the value of its fills past 63 bits, and ends instead. */
    public boolean endAtOverflow() {
        return reach(Rulebook.V0_7);
    }

    /** An uncross has larger pieces, and drops the index of its orders by account instead of taking each out. */
    public boolean uncrossQuickly() {
        return reach(Rulebook.V0_7);
    }

    /** A market buy may have only an amount to spend. */
    public boolean buyByAmount() {
        return reach(Rulebook.V0_7);
    }

    /** A level that its quote's lock does not pay for keeps the lots that it does. Before, it was left out, with all further out. */
    public boolean cutShortLevels() {
        return reach(Rulebook.V0_7);
    }

    /** A level's fill names the last quote that asked for the level. */
    public boolean nameLastQuotes() {
        return reach(Rulebook.V0_7);
    }

    /** A shard clears expired orders out of every kind of taker's way, and no fill of any kind passes an expiry time. */
    public boolean checkExpiryAtEveryFill() {
        return reach(Rulebook.V0_8);
    }

    /** A replace may repeat its order's time in force, self-trade choice and {@code max_spend}, and its shard compares them. */
    public boolean compareRepeatedTerms() {
        return reach(Rulebook.V0_8);
    }

    /** While a partition is away, the others have the shards end its expired orders, and trip its makers' limits by value. */
    public boolean standInForAbsentPartitions() {
        return reach(Rulebook.V0_8);
    }

    /** A stop names its key, and one whose key has used its share of the shard's time enters after a rest. */
    public boolean shareCascades() {
        return reach(Rulebook.V0_8);
    }

    /** A breaker's window goes on through a relisting. */
    public boolean handOverBreakers() {
        return reach(Rulebook.V0_8);
    }

    /** A replace that may have been meant for an {@code oco} before its trigger does not move it afterwards. */
    public boolean keepTriggeredOcosInPlace() {
        return reach(Rulebook.V0_8);
    }

    /** Each transfer has an id, and a venue that is no test confirms only the withdrawals that its witness has. */
    public boolean recordPayouts() {
        return reach(Rulebook.V0_7);
    }

    /** The payout log has the transfers that failed too, and a restored venue fails them again. */
    public boolean recordFailedRows() {
        return reach(Rulebook.V0_8);
    }

    /** A withdrawal that an operator books by hand after a restore is marked, and has no id that custody would pay. */
    public boolean markBookings() {
        return reach(Rulebook.V0_8);
    }

    /** Funds keeps copies of the payout log's latest records, to mend its witness from. */
    public boolean copyPayoutRecords() {
        return reach(Rulebook.V0_8);
    }

    /** A partition takes a halt, a freeze or a revocation while partition 0 is away. */
    public boolean takeStopgaps() {
        return reach(Rulebook.V0_8);
    }

    private boolean reach(Rulebook rulebook) {
        return begun.get(0) >= rulebook.ordinal();
    }
}
