package kestrel.protocol;

import java.util.Objects;
import kestrel.protocol.operate.Operated;
import org.jspecify.annotations.Nullable;

/** Reads one lane's slice of a funds batch, or an entry of the transfer lane's log, which is a copy of one. */
public final class SliceReader {
    public static final int NO_FORK = -1;

    public final Request request = new Request();
    public final Transfer transfer = new Transfer();

    private final RequestCodec codec = RequestCodec.forAccepted();
    private final TransferCodec transfers = new TransferCodec();
    private Decoder in = new Decoder();
    private @Nullable Pair pair;
    private @Nullable Operated operated;
    private @Nullable Prompt prompt;
    private long salt;
    private Rulebook rules = Rulebook.V0_2;

    public SliceReader wrap(Decoder slice) {
        in = slice;
        codec.reset();
        transfers.reset();
        rules = Rulebook.V0_2;
        if (in.hasRemaining() && (in.array()[in.offset()] & 0xFF) == SliceWriter.RULES_BYTE) {
            in.skip(1);
            rules = Rulebook.named(in.varint());
        } else if (forkedPartition(in) != NO_FORK) {
            in.skip(1);
            in.varint();
        }
        return this;
    }

    /** The partition whose log starts after this slice's entry, or {@link #NO_FORK}. It reads nothing. */
    public static int forkedPartition(Decoder slice) {
        return slice.hasRemaining() && (slice.array()[slice.offset()] & 0xFF) == SliceWriter.FORK_BYTE
                ? new Decoder()
                        .wrap(slice.array(), slice.offset() + 1, slice.remaining() - 1)
                        .count()
                : NO_FORK;
    }

    /** The rules that hold at least from the start of this slice, which may hold nothing else. Most name none: the first. */
    public Rulebook rules() {
        return rules;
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
            case RESUME -> {}
            case PROMPT -> prompt = Prompt.read(in);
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

    public Prompt prompt() {
        return Objects.requireNonNull(prompt);
    }

    public Operated operated() {
        return Objects.requireNonNull(operated);
    }
}
