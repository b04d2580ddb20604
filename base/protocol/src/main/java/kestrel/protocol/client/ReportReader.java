package kestrel.protocol.client;

import java.util.Objects;
import kestrel.protocol.CascadeMark;
import kestrel.protocol.Decoder;
import kestrel.protocol.Detail;
import kestrel.protocol.LadderChange;
import kestrel.protocol.MalformedException;
import kestrel.protocol.OrderStates;
import kestrel.protocol.Outcome;
import kestrel.protocol.PhaseChange;
import kestrel.protocol.PublicIds;
import kestrel.protocol.Request;
import kestrel.protocol.RequestCodec;
import kestrel.protocol.Side;
import kestrel.protocol.Subject;
import org.jspecify.annotations.Nullable;

/** Reads what a {@link ReportWriter} wrote. Each field keeps its value until a record sets it again. */
public final class ReportReader {
    private static final Subject[] SUBJECTS = Subject.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    public int shard;
    public long positionAfter;
    public int chainAfter;

    public long stamp;

    public final Request request = new Request();
    public final OrderStates states = new OrderStates();
    public int pair;
    public long pairSeq;
    public Side side = Side.BUY;
    public long price;
    public long quantity;
    public long publicId;
    public long tradeSeq;
    public long fee;
    public long rebate;
    public long makerAccount;
    public long makerOrder;
    public long makerTotal;
    public Subject subject = Subject.REQUEST;
    public Outcome outcome = Outcome.FILLED;

    /** Of the last maker's fill, which in an uncross may be the taker's. The time holds only there. */
    public boolean inUncross;

    public boolean madeTrade;
    public long uncrossMicros;
    public boolean makerIsLevel;

    /** Only for a level. See {@link kestrel.protocol.LastQuotes}. */
    public long lastQuote;

    public final LadderChange ladder = new LadderChange();

    private boolean levelIsNext;
    private long nextRebate;
    private long keptId;
    private long continuedLock;

    private @Nullable Detail detail;
    private @Nullable CascadeMark cascade;
    private Notice.@Nullable PhaseChanged phase;

    private final RequestCodec codec = RequestCodec.forAccepted();

    /** Reads on from just after the frame's type. */
    public void readHeader(Decoder in) {
        shard = in.count();
        positionAfter = in.varint();
        chainAfter = in.i32();
        if (in.u8() != ReportRecord.STAMP) {
            throw new MalformedException("a frame of reports has no stamp");
        }
        stamp = in.i64();
        codec.reset();
    }

    public ReportRecord next(Decoder in) {
        int firstByte = states.readUpToRecord(in, request);
        ReportRecord kind = ReportRecord.of(firstByte);
        side = (firstByte & ReportRecord.SELL) != 0 ? Side.SELL : Side.BUY;
        switch (kind) {
            case ACCEPTED, CONTINUED -> {
                codec.read(firstByte, in, request);
                side = request.side;
                pair = request.pair;
                if (request.number < 0) {
                    kind = ReportRecord.CONTINUED;
                    request.locked = continuedLock;
                    continuedLock = 0;
                }
                pairSeq = in.varint();
            }
            case CAUSE -> {
                pair = in.count();
                pairSeq = in.varint();
            }
            case TAKER_FILL -> readFill(in);
            case MAKER_FILL -> {
                readFill(in);
                makerAccount = in.varint();
                makerOrder = in.varint();
                makerTotal = in.varint();
                publicId = keptId;
                keptId = 0;
                makerIsLevel = levelIsNext;
                levelIsNext = false;
                inUncross = (firstByte & ReportRecord.IN_UNCROSS) != 0;
                madeTrade = !inUncross || in.flag();
                uncrossMicros = inUncross ? in.varint() : 0;
            }
            case LATER, PHASE, LADDER, CASCADE -> kind = readLater(in.blob(Decoder.lenient()));
            case RESTING -> {
                quantity = in.varint();
                publicId = keptId != 0 ? keptId : PublicIds.ofOrder(pairSeq);
                keptId = 0;
            }
            case DONE -> {
                subject = SUBJECTS[firstByte >> ReportRecord.SUBJECT_SHIFT];
                outcome = in.openCode(OUTCOMES);
                if (subject == Subject.OWN_MAKER) {
                    makerAccount = request.account;
                    makerOrder = in.varint();
                }
            }
        }
        return kind;
    }

    public CascadeMark cascade() {
        return Objects.requireNonNull(cascade);
    }

    public Notice.PhaseChanged phase() {
        return Objects.requireNonNull(phase);
    }

    /** The one that came before the {@code done} just read, if any. */
    public @Nullable Detail takeDetail() {
        Detail taken = detail;
        if (taken != null) {
            detail = null;
        }
        return taken;
    }

    private ReportRecord readLater(Decoder blob) {
        int kind = blob.hasRemaining() ? blob.u8() : -1;
        if (kind == Notice.PhaseChanged.TYPE || kind == Notice.PhaseChanged.LISTING_TYPE) {
            phase = new Notice.PhaseChanged(blob.varint(), PhaseChange.read(blob));
            return ReportRecord.PHASE;
        }
        switch (kind) {
            case ReportRecord.LADDER_KIND, ReportRecord.FIRM_LADDER_KIND -> {
                ladder.read(blob);
                return ReportRecord.LADDER;
            }
            case ReportRecord.CASCADE_KIND -> {
                cascade = CascadeMark.read(blob);
                return ReportRecord.CASCADE;
            }
            case ReportRecord.LEVEL_KIND -> {
                levelIsNext = true;
                lastQuote = blob.hasRemaining() ? blob.varint() : 0;
            }
            case ReportRecord.DETAIL_KIND -> {
                int code = blob.u8();
                detail = code < Detail.values().length ? Detail.values()[code] : null;
            }
            case ReportRecord.REBATE_KIND -> nextRebate = blob.varint();
            case ReportRecord.CONDITIONS_KIND -> states.readConditionsOfNext(blob);
            case ReportRecord.KEPT_PLACE_KIND -> keptId = blob.signed();
            case ReportRecord.CONTINUED_LOCK_KIND -> continuedLock = blob.varint();
            case ReportRecord.FIRM_DONE_KIND -> {
                makerAccount = blob.varint();
                makerOrder = blob.varint();
                side = blob.code(Side.values());
                subject = Subject.MAKER;
                outcome = Outcome.SELF_TRADE;
                makerIsLevel = false;
                inUncross = false;
                return ReportRecord.DONE;
            }
            default -> {}
        }
        return ReportRecord.LATER;
    }

    private void readFill(Decoder in) {
        tradeSeq = in.varint();
        price = in.varint();
        quantity = in.varint();
        fee = in.varint();
        rebate = nextRebate;
        nextRebate = 0;
    }
}
