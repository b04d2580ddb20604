package kestrel.checker.spread;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import kestrel.checker.FinalState;
import kestrel.checker.Level;
import kestrel.checker.Side;
import kestrel.checker.Tally;
import kestrel.checker.Verdict;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Packer;
import kestrel.checker.recording.Unpacker;

/**
 * The end of a check that is spread over machines: sends each row of the venue's final balances, orders and trades to
 * the share that checks its account or pair, and joins the shares' tallies into one verdict.
 */
public final class SpreadListings implements FinalState {
    private static final int BALANCE = 0;
    private static final int ORDER = 1;
    private static final int LEVEL = 2;
    private static final int STOP = 3;
    private static final int TRADE = 4;

    // The ticks of chunks: more rows follow; the listings are whole; they could not be read.
    private static final long MORE = 0;
    private static final long WHOLE = 1;
    private static final long UNREAD = 2;

    private static final Side[] SIDES = Side.values();

    private final Division division;
    private final List<? extends Share> shares;
    private final Packer[] packers;
    private final OutputStream[] streams;
    private final long[] words = new long[16];

    SpreadListings(Division division, List<? extends Share> shares, Outlets outlets) throws IOException {
        this.division = division;
        this.shares = shares;
        packers = new Packer[shares.size()];
        Arrays.setAll(packers, _ -> new Packer(new byte[2 * ChunkQueue.CHUNK_BYTES]));
        streams = new OutputStream[shares.size()];
        for (int share = 0; share < streams.length; share++) {
            streams[share] = outlets.open(Route.listings(share));
        }
    }

    /** Gives a share's rows to its own state, and returns whether the listings were whole. */
    public static boolean play(InputStream in, FinalState state) throws IOException {
        Unpacker rows = new Unpacker(in);
        long ending = MORE;
        while (ending == MORE) {
            ending = rows.playChunk((row, _) -> play(row, state));
        }
        return ending == WHOLE;
    }

    private static void play(long[] row, FinalState state) {
        int pair = Header.pair(row[0]);
        Side side = SIDES[Header.firstCode(row[0])];
        switch (Header.kind(row[0])) {
            case BALANCE -> state.balance(row[2], (int) row[3], row[4], row[5], row[6]);
            case ORDER -> state.openOrder(row[2], row[3], pair, side, row[4], row[5]);
            case LEVEL -> state.openLevel(row[2], row[3], pair, new Level(side, row[4], row[5]));
            case STOP -> state.openStop(row[2], row[3], pair, new Level(side, row[4], row[5]), row[6]);
            default -> state.ledgerTrade(pair, row[2], row[3], row[4], row[5], row[6], row[7], row[8], row[9], row[10]);
        }
    }

    @Override
    public void balance(long account, int asset, long total, long available, long locked) {
        send(division.shareOfAccount(account), BALANCE, 0, Side.BUY, account, asset, total, available, locked);
    }

    @Override
    public void openOrder(long account, long id, int pair, Side side, long price, long quantity) {
        sendOfPair(ORDER, pair, side, account, id, price, quantity);
    }

    @Override
    public void openLevel(long account, long id, int pair, Level level) {
        sendOfPair(LEVEL, pair, level.side(), account, id, level.price(), level.quantity());
    }

    @Override
    public void openStop(long account, long id, int pair, Level terms, long stopPrice) {
        sendOfPair(STOP, pair, terms.side(), account, id, terms.price(), terms.quantity(), stopPrice);
    }

    @Override
    public void ledgerTrade(
            int pair,
            long tradeSeq,
            long makerAccount,
            long makerOrder,
            long takerAccount,
            long takerOrder,
            long price,
            long quantity,
            long makerFee,
            long takerFee) {
        sendOfPair(
                TRADE,
                pair,
                Side.BUY,
                tradeSeq,
                makerAccount,
                makerOrder,
                takerAccount,
                takerOrder,
                price,
                quantity,
                makerFee,
                takerFee);
    }

    @Override
    public Verdict verdict() {
        return end(WHOLE);
    }

    @Override
    public Verdict historyVerdict() {
        return end(UNREAD);
    }

    private Verdict end(long ending) {
        for (int share = 0; share < streams.length; share++) {
            flush(share, ending);
        }
        return Tally.judge(shares.stream().map(Share::tally).toList());
    }

    private void sendOfPair(int kind, int pair, Side side, long... numbers) {
        send(division.shareOfPair(pair), kind, pair, side, numbers);
    }

    private void send(int share, int kind, int pair, Side side, long... numbers) {
        words[0] = Header.of(kind, Header.ACCOUNT + numbers.length, pair, side.ordinal(), 0);
        System.arraycopy(numbers, 0, words, Header.ACCOUNT, numbers.length);
        packers[share].accept(words, 0);
        if (packers[share].size() > ChunkQueue.CHUNK_BYTES) {
            flush(share, MORE);
        }
    }

    private void flush(int share, long ending) {
        try {
            packers[share].send(ending, streams[share]);
        } catch (IOException e) {
            // The share knows why, if it is still there.
            var _ = shares.get(share).status();
            throw new UncheckedIOException("cannot send the listings to the checker: " + e, e);
        }
    }
}
