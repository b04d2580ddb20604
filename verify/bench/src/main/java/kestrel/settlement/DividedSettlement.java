package kestrel.settlement;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.ResultReader;
import kestrel.protocol.SliceReader;
import kestrel.protocol.ledger.LedgerTrade;
import kestrel.protocol.ledger.LedgerWriter;
import kestrel.protocol.ledger.PostingSink;
import kestrel.state.DerivedMachine;
import kestrel.state.Invariant;
import kestrel.state.Memory;
import kestrel.state.PairRegistry;

/**
 * A trial of settlement with its balances divided by account, among threads or among processes. One thread orders the
 * trades, writes the one ledger and sends each share its postings. A run's ledger could be published once every share has
 * applied it, which overlaps with the next run. It takes no snapshots.
 */
public final class DividedSettlement implements DerivedMachine, AutoCloseable {
    private static final int POSTING_BYTES = 20;
    private static final int RUN_BYTES = 32 << 20;

    private interface Share extends AutoCloseable {
        /** Waits for the run before, and starts this one. Returns the sum that the run before left. */
        long exchange(Encoder postings);

        @Override
        void close();
    }

    private final int transferLane;
    private final PairRegistry pairs = new PairRegistry(new Memory());
    private final SliceReader slice = new SliceReader();
    private final ResultReader results = new ResultReader();
    private final LedgerWriter ledger = new LedgerWriter();
    private final LedgerTrade settled = new LedgerTrade();
    private final List<Share> shares = new ArrayList<>();
    private Encoder[] filling;
    private Encoder[] sent;
    private final PostingSink route;
    private long sentBytes;

    public DividedSettlement(int shards, int count, boolean processes) throws IOException {
        transferLane = shards;
        filling = new Encoder[count];
        sent = new Encoder[count];
        for (int share = 0; share < count; share++) {
            filling[share] = new Encoder();
            sent[share] = new Encoder();
            shares.add(processes ? new OtherProcess() : new OtherThread());
        }
        route = (account, asset, units) ->
                filling[(int) account & (count - 1)].i64(account).i32(asset).i64(units);
    }

    /** One share, as a process. It takes the port to call. */
    public static void main(String[] args) throws IOException {
        Holder holder = new Holder();
        ByteBuffer run = ByteBuffer.allocate(RUN_BYTES);
        try (SocketChannel link = SocketChannel.open(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(args[0])))) {
            link.setOption(StandardSocketOptions.TCP_NODELAY, true);
            while (read(link, run, Integer.BYTES) && read(link, run, run.getInt(0))) {
                long sum = holder.apply(run.array(), run.position());
                link.write(ByteBuffer.allocate(Long.BYTES).putLong(0, sum));
            }
        }
    }

    @Override
    public void apply(int source, long stamp, Decoder in, Encoder out) {
        ledger.wrap(out, source);
        if (source == transferLane) {
            applyTransfers(in);
            return;
        }
        for (results.wrap(in); results.hasNext(); ) {
            if (results.next() == LaneRecord.TRADE) {
                int pair = results.request.pair;
                Invariant.check(results.trade.tradeSeq == pairs.nextTradeSeq(pair), "trades have no gap");
                settled.set(pairs.get(pair), results.request, results.pairSeq, results.trade);
                settled.postings(route);
                ledger.trade(settled);
            }
        }
    }

    @Override
    public void finishRun() {
        exchange();
    }

    /** Waits for every share, and returns a weighted sum of all postings applied. */
    public long drain() {
        return exchange();
    }

    public long sentBytes() {
        return sentBytes;
    }

    @Override
    public void save(Encoder out) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void load(Decoder in) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void close() {
        shares.forEach(Share::close);
    }

    private long exchange() {
        long sum = 0;
        for (int share = 0; share < filling.length; share++) {
            sentBytes += filling[share].size();
            sum += shares.get(share).exchange(filling[share]);
            sent[share].clear();
        }
        Encoder[] free = sent;
        sent = filling;
        filling = free;
        return sum;
    }

    private void applyTransfers(Decoder in) {
        for (slice.wrap(in); slice.hasNext(); ) {
            switch (slice.next()) {
                case TRANSFER -> {
                    route.post(slice.transfer.account, slice.transfer.asset, slice.transfer.units);
                    ledger.transfer(slice.transfer);
                }
                case PAIR -> {
                    pairs.list(slice.pair());
                    ledger.pair(slice.pair());
                }
                default -> {
                    slice.operated().operation().postings(route);
                    ledger.operation(slice.operated());
                }
            }
        }
    }

    private static boolean read(SocketChannel link, ByteBuffer into, int bytes) throws IOException {
        into.clear().limit(bytes);
        while (into.hasRemaining()) {
            if (link.read(into) < 0) {
                return false;
            }
        }
        return true;
    }

    private static final class Holder {
        private final Balances balances = new Balances(new Memory());
        private long sum;

        long apply(byte[] postings, int size) {
            for (int at = 0; at < size; at += POSTING_BYTES) {
                long account = Bytes.getLong(postings, at);
                long units = Bytes.getLong(postings, at + 12);
                balances.post(account, Bytes.getInt(postings, at + 8), units);
                sum += account * units;
            }
            balances.flush();
            return sum;
        }
    }

    private static final class OtherThread implements Share {
        private final Holder holder = new Holder();
        private final ExecutorService thread = Executors.newSingleThreadExecutor();
        private Future<Long> last = thread.submit(() -> 0L);

        @Override
        public long exchange(Encoder postings) {
            while (!last.isDone()) {
                Thread.onSpinWait();
            }
            long sum = last.resultNow();
            last = thread.submit(() -> holder.apply(postings.array(), postings.size()));
            return sum;
        }

        @Override
        public void close() {
            thread.close();
        }
    }

    private static final class OtherProcess implements Share {
        private final ByteBuffer answer = ByteBuffer.allocate(Long.BYTES);
        private final SocketChannel link;
        private boolean started;

        OtherProcess() throws IOException {
            try (ServerSocketChannel server = ServerSocketChannel.open()) {
                server.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
                new ProcessBuilder(
                                ProcessHandle.current().info().command().orElseThrow(),
                                "-Xms2g",
                                "-XX:+UseSerialGC",
                                "-XX:+UseTransparentHugePages",
                                "-cp",
                                System.getProperty("java.class.path"),
                                DividedSettlement.class.getName(),
                                Integer.toString(server.socket().getLocalPort()))
                        .inheritIO()
                        .start();
                link = server.accept();
                link.setOption(StandardSocketOptions.TCP_NODELAY, true);
            }
        }

        @Override
        public long exchange(Encoder postings) {
            try {
                Invariant.check(!started || read(link, answer, Long.BYTES), "a share answers");
                started = true;
                ByteBuffer[] run = {
                    ByteBuffer.allocate(Integer.BYTES).putInt(0, postings.size()),
                    ByteBuffer.wrap(postings.array(), 0, postings.size())
                };
                while (run[0].hasRemaining() || run[1].hasRemaining()) {
                    link.write(run);
                }
                return answer.getLong(0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }

        @Override
        public void close() {
            try (link) {
                read(link, answer, Long.BYTES);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }
}
