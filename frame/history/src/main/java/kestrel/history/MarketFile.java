package kestrel.history;

import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import kestrel.log.Folder;
import kestrel.platform.DiskFile;
import kestrel.protocol.Bytes;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.ledger.TradeId;
import org.jspecify.annotations.Nullable;

/**
 * One file of the market's index, of which the directory is in memory.
 *
 * <pre>
 * header     format, cluster, start, end with its checksum, the directory's length
 * directory  reversals; then for each listing that traded: its id, its {@link PairSummary}, and each series' offset and length; a checksum
 * series     rows, and a checksum; all listings' of one series lie together, so that a bucket can read them ahead
 * </pre>
 */
final class MarketFile implements MarketPart, AutoCloseable {
    /** The file is missing, damaged or of another history. It can be made again. */
    static final class Damaged extends RuntimeException {
        final transient Span span;

        Damaged(Span span) {
            super("a file of the market's index is being made again", null, false, false);
            this.span = span;
        }
    }

    private static final int FORMAT_VERSION = 1;
    private static final int HEADER_BYTES = 36;

    /** A busy pair's trades take megabytes. */
    private static final ThreadLocal<Encoder> BYTES = ThreadLocal.withInitial(Encoder::new);

    private final Folder folder;
    private final Span span;
    private final byte[] directory;
    private final List<TradeId> reversals;
    private final long seriesStart;

    /** By pair, where its summary starts in the directory, or zero. */
    private int[] summaries = {};

    private @Nullable DiskFile file;

    /** Call {@link #close} after reading any rows. The object can then be used again. */
    MarketFile(Folder folder, Span span) {
        this.folder = folder;
        this.span = span;
        try {
            directory = readDirectory();
        } finally {
            close();
        }
        seriesStart = HEADER_BYTES + (long) directory.length;
        Decoder in = new Decoder().wrap(directory, 0, directory.length - Integer.BYTES);
        reversals = in.list(trade -> new TradeId(trade.count(), trade.varint()));
        summaries = new int[in.count()];
        while (in.hasRemaining()) {
            int pair = in.count();
            int length = in.count();
            summaries[pair] = in.skip(length);
        }
    }

    static Encoder header(Folder folder, Span span, int directoryBytes) {
        Span.Name name = span.name();
        return new Encoder()
                .i32(FORMAT_VERSION)
                .i64(folder.clusterId())
                .i64(name.from())
                .i64(name.to().position())
                .i32(name.to().chain())
                .i32(directoryBytes);
    }

    /** Ends what was written from an offset on. It depends on the span, so that a part of a file that has been replaced fails it. */
    static void addChecksum(Encoder out, int from, Span span) {
        out.i32(checksum(out.array(), from, out.size() - from, span));
    }

    @Override
    public int pairLimit() {
        return summaries.length;
    }

    @Override
    public @Nullable PairSummary summary(int pair) {
        return pair < summaries.length && summaries[pair] != 0 ? PairSummary.read(entryOf(pair)) : null;
    }

    @Override
    public @Nullable Decoder rows(int pair, Series series) {
        Decoder entry = entryOf(pair);
        var _ = PairSummary.read(entry);
        for (int skipped = 0; skipped < 2 * series.ordinal(); skipped++) {
            entry.varint();
        }
        long offset = entry.varint();
        int length = entry.count();
        return length == 0
                ? null
                : new Decoder().wrap(readChecked(seriesStart + offset, length), 0, length - Integer.BYTES);
    }

    @Override
    public List<TradeId> reversals() {
        return reversals;
    }

    @Override
    public List<Span> children() {
        return span.children();
    }

    @Override
    public boolean isLeaf() {
        return span.isLeaf();
    }

    @Override
    public void close() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    private Decoder entryOf(int pair) {
        return new Decoder().wrap(directory, summaries[pair], directory.length - summaries[pair]);
    }

    private byte[] readDirectory() {
        byte[] header = Arrays.copyOf(read(0, HEADER_BYTES), HEADER_BYTES);
        int length = Bytes.getInt(header, HEADER_BYTES - Integer.BYTES);
        if (length < Integer.BYTES
                || length > open().size()
                || !Arrays.equals(header, header(folder, span, length).toArray())) {
            throw new Damaged(span);
        }
        return Arrays.copyOf(readChecked(HEADER_BYTES, length), length);
    }

    private byte[] readChecked(long position, int length) {
        byte[] bytes = read(position, length);
        if (Bytes.getInt(bytes, length - Integer.BYTES) != checksum(bytes, 0, length - Integer.BYTES, span)) {
            throw new Damaged(span);
        }
        return bytes;
    }

    /** Valid until the thread's next read. */
    private byte[] read(long position, int length) {
        BYTES.get().clear().reserve(length);
        byte[] bytes = BYTES.get().array();
        if (open().read(position, bytes, 0, length) != length) {
            throw new Damaged(span);
        }
        return bytes;
    }

    private DiskFile open() {
        try {
            file = file != null ? file : folder.disk().open(span.path(folder));
            return file;
        } catch (UncheckedIOException e) {
            throw folder.disk().exists(span.path(folder)) ? e : new Damaged(span);
        }
    }

    private static int checksum(byte[] bytes, int from, int length, Span span) {
        return Bytes.crc32c(bytes, from, length)
                ^ span.name().to().chain()
                ^ span.name().level();
    }
}
