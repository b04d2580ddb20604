package kestrel.cli.input;

import java.nio.file.Path;
import java.util.AbstractList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import kestrel.client.Amount;
import kestrel.client.Step;
import kestrel.protocol.Asset;
import kestrel.protocol.Listing;
import kestrel.protocol.funds.Call;
import kestrel.state.LongArray;
import kestrel.state.Memory;

/** A checked file of deposits or of withdrawals, held in columns of 32 bytes a row. */
public final class TransferFile extends AbstractList<Call.Transfers.Row> implements RandomAccess {
    private static final Header HEADER = Header.of("account,asset,amount");
    private static final int ACCOUNT = HEADER.column("account");
    private static final int ASSET = HEADER.column("asset");
    private static final int AMOUNT = HEADER.column("amount");

    private final boolean withdrawing;
    private final Listing listing;
    private final Names assetIds;
    private final List<Step> steps;
    private final long[] totals;
    private final Memory memory = new Memory();
    private final LongArray accounts = memory.newArray();
    private final LongArray assets = memory.newArray();
    private final LongArray units = memory.newArray();
    private final LongArray lines = memory.newArray();
    private int size;

    private TransferFile(Listing listing, boolean withdrawing) {
        this.listing = listing;
        this.withdrawing = withdrawing;
        assetIds = new Names(listing.assets().stream().map(Asset::name).toList());
        steps = Step.units(listing);
        totals = new long[steps.size()];
    }

    public static TransferFile read(Path file, Listing listing, boolean withdrawing) {
        TransferFile transfers = new TransferFile(listing, withdrawing);
        CsvInput.read(file, HEADER, transfers::readRow);
        return transfers;
    }

    @Override
    public Call.Transfers.Row get(int index) {
        Objects.checkIndex(index, size);
        return new Call.Transfers.Row(accounts.get(index), (int) assets.get(index), units.get(index));
    }

    @Override
    public int size() {
        return size;
    }

    public long line(int index) {
        return lines.get(index);
    }

    private void readRow(CsvInput row) {
        // The venue may take out the fees that it has earned.
        long account = row.integer(ACCOUNT, withdrawing ? Listing.FEE_ACCOUNT : 1, Long.MAX_VALUE);
        int asset = assetIds.find(row, ASSET);
        if (asset == Names.UNKNOWN) {
            throw row.badValue(ASSET, "is not an asset of this cluster");
        }
        long count = row.amount(AMOUNT).count(steps.get(asset));
        if (count == Amount.NOT_POSITIVE) {
            throw row.badValue(AMOUNT, "is not positive");
        }
        if (count == Amount.OFF_GRID) {
            throw row.badValue(
                    AMOUNT,
                    "has more than the asset's " + listing.assets().get(asset).decimals() + " decimals");
        }
        if (count == Amount.TOO_LARGE || count > Long.MAX_VALUE - totals[asset]) {
            throw row.badValue(AMOUNT, "would overflow the asset's total, which must fit in 64 bits");
        }
        totals[asset] += count;
        accounts.set(size, account);
        assets.set(size, asset);
        units.set(size, withdrawing ? -count : count);
        lines.set(size, row.line());
        size = Math.incrementExact(size);
    }
}
