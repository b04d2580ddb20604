package kestrel.protocol;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import kestrel.protocol.operate.Operated;
import kestrel.protocol.operate.Stopgap;
import org.jspecify.annotations.Nullable;

/** Reads one lane's slice of a funds batch, or an entry of the transfer lane's log, which is a copy of one. */
public final class SliceReader {
    public static final int NO_FORK = -1;

    /** Its code, and a number of at most 64 partitions. */
    private static final int MARKER_BYTES = 2;

    public final Request request = new Request();
    public final Transfer transfer = new Transfer();

    private final RequestCodec codec = RequestCodec.withShortNames();
    private final TransferCodec transfers = new TransferCodec();
    private Decoder in = new Decoder();
    private @Nullable Pair pair;
    private @Nullable Operated operated;
    private @Nullable Prompt prompt;
    private @Nullable Stopgap stopgap;
    private @Nullable ValueLimit valueLimit;
    private List<Long> stranded = List.of();
    private boolean late;
    private List<Long> lateAccounts = List.of();
    private List<Integer> latePairs = List.of();
    private long salt;
    private long limitNumber;
    private Rulebook rules = Rulebook.V0_2;

    public SliceReader wrap(Decoder slice) {
        in = slice;
        codec.reset();
        transfers.reset();
        int first = peek(in, 0);
        late = first == SliceWriter.LATE_BYTE;
        boolean isLateForSome = first == SliceWriter.LATE_FOR_BYTE;
        in.skip(late || isLateForSome ? 1 : first == SliceWriter.FOR_ORDER_LOG_BYTE ? in.remaining() : 0);
        lateAccounts = isLateForSome ? in.list(Decoder::varint) : List.of();
        latePairs = isLateForSome ? in.list(Decoder::count) : List.of();
        rules = Rulebook.V0_2;
        if (in.hasRemaining() && (in.array()[in.offset()] & 0xFF) == SliceWriter.RULES_BYTE) {
            in.skip(1);
            rules = Rulebook.named(in.varint());
        }
        while (isMarker(in)) {
            in.skip(MARKER_BYTES);
        }
        return this;
    }

    /** The partition whose log starts after this slice's entry, or {@link #NO_FORK}. It reads nothing. */
    public static int forkedPartition(Decoder slice) {
        int at = isHandover(slice) ? MARKER_BYTES : 0;
        return peek(slice, at) == SliceWriter.FORK_BYTE ? peek(slice, at + 1) : NO_FORK;
    }

    /** See {@link SliceWriter#handOver}. It reads nothing. */
    public static boolean isHandover(Decoder slice) {
        return peek(slice, 0) == SliceWriter.HANDOVER_BYTE;
    }

    /** What a handover says. It reads nothing. */
    public static int mergedPartitions(Decoder handover) {
        return peek(handover, 1);
    }

    /** Whether the slice holds only a fork, a handover or both. It reads nothing. */
    public static boolean isMarker(Decoder slice) {
        int first = peek(slice, 0);
        return first == SliceWriter.FORK_BYTE || first == SliceWriter.HANDOVER_BYTE;
    }

    private static int peek(Decoder slice, int ahead) {
        return ahead < slice.remaining() ? slice.array()[slice.offset() + ahead] & 0xFF : -1;
    }

    /** The rules that hold at least from the start of this slice, which may hold nothing else. Most name none: the first. */
    public Rulebook rules() {
        return rules;
    }

    /** See {@link SliceWriter#late} and {@link SliceWriter#lateFor}. */
    public boolean isLateFor(long account, int pair) {
        return late
                || (!lateAccounts.isEmpty() && Collections.binarySearch(lateAccounts, account) >= 0)
                || (!latePairs.isEmpty() && Collections.binarySearch(latePairs, pair) >= 0);
    }

    public boolean hasNext() {
        return in.hasRemaining();
    }

    /** Where in the slice's array the next record starts. */
    public int offset() {
        return in.offset();
    }

    public boolean isAtPair() {
        return in.hasRemaining() && in.array()[in.offset()] == LaneRecord.PAIR.firstByte();
    }

    public boolean isAtRequest() {
        return in.hasRemaining() && RequestCodec.startsRequest(in.array()[in.offset()] & 0xFF);
    }

    /** Fills {@link #request}, {@link #transfer}, {@link #operated}, {@link #prompt} or {@link #pair}, and says which. */
    public LaneRecord next() {
        return next(request);
    }

    /** As {@link #next()}, but a request goes to the caller's object. */
    public LaneRecord next(Request into) {
        int firstByte = in.u8();
        LaneRecord kind = LaneRecord.read(firstByte, in);
        switch (kind) {
            case REQUEST -> codec.read(firstByte, in, into);
            case TRANSFER -> transfers.read(firstByte, in, transfer);
            case OPERATION -> operated = Operated.read(in);
            case RESUME, END_EXPIRED -> {}
            case NUMBERED_LIMIT -> {
                limitNumber = in.varint();
                valueLimit = ValueLimit.read(in);
            }
            case STOPGAP -> stopgap = Stopgap.read(in);
            case STRANDED -> stranded = in.list(Decoder::varint);
            case PROMPT -> prompt = Prompt.read(in);
            case END_PAUSE -> prompt = new Prompt(in.count(), false, 0);
            case VALUE_LIMIT -> {
                salt = in.varint();
                valueLimit = ValueLimit.read(in);
            }
            case PAIR -> {
                salt = in.varint();
                pair = Pair.read(in);
            }
            default -> throw new MalformedException("a slice cannot hold " + kind);
        }
        return kind;
    }

    /** What came with {@link #pair}. */
    public long salt() {
        return salt;
    }

    public Pair pair() {
        return Objects.requireNonNull(pair);
    }

    public ValueLimit valueLimit() {
        return Objects.requireNonNull(valueLimit);
    }

    /** See {@link LaneRecord#NUMBERED_LIMIT}. */
    public long limitNumber() {
        return limitNumber;
    }

    public List<Long> stranded() {
        return stranded;
    }

    public Stopgap stopgap() {
        return Objects.requireNonNull(stopgap);
    }

    public Prompt prompt() {
        return Objects.requireNonNull(prompt);
    }

    public Operated operated() {
        return Objects.requireNonNull(operated);
    }
}
