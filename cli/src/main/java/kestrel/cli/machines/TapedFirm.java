package kestrel.cli.machines;

import static java.util.Objects.requireNonNull;

import com.paritytrading.philadelphia.fix44.FIX44MsgTypes;
import com.paritytrading.philadelphia.fix44.FIX44Tags;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.UUID;
import kestrel.bench.api.FixTerms;
import kestrel.bench.workload.AccountRange;
import kestrel.bench.workload.Message;
import kestrel.bench.workload.Traffic;
import kestrel.client.Markets;
import kestrel.fix.wire.Fields;
import kestrel.fix.wire.Framer;
import kestrel.fix.wire.Kestrel;
import kestrel.fix.wire.Wire;
import kestrel.platform.Connection;
import kestrel.platform.Platform;
import kestrel.protocol.Action;
import kestrel.protocol.Request;
import kestrel.simulator.FixRecording;
import org.jspecify.annotations.Nullable;

/** Sends {@code bench}'s traffic through one FIX session of a {@link FixRecording}. It confirms its reports, and does not read them. */
final class TapedFirm implements Connection.Listener {
    private static final int BYTES_PER_WRITE = 8 << 10;

    /** The kinds of ClOrdID. */
    enum Names {
        /** Of 20 characters, which start alike, as {@code bench}'s do. */
        TEXT,
        NUMBERS,
        /** Of 44 characters, which share no start. */
        LONG
    }

    long sent;
    boolean isLoggedOn;

    private final Platform platform;
    private final Traffic traffic;
    private final AccountRange accounts;
    private final Markets markets;
    private final Names names;
    private final String firm;
    private final Wire wire = new Wire();
    private final Framer framer = new Framer();
    private final ByteBuf batch = Unpooled.buffer();
    private final Message next = new Message();
    private @Nullable Connection link;
    private long seq = 1;

    TapedFirm(Platform platform, Traffic traffic, AccountRange accounts, Markets markets, Names names) {
        this.platform = platform;
        this.traffic = traffic;
        this.accounts = accounts;
        this.markets = markets;
        this.names = names;
        firm = "firm-" + accounts.first();
    }

    /** Sends what is due so long after the traffic's start. */
    void sendUpTo(long nanos) {
        while (traffic.dueNanos() <= nanos) {
            traffic.next(next);
            if (next.kind != Message.Kind.READ) {
                write(next.request);
            }
            if (batch.readableBytes() > BYTES_PER_WRITE) {
                flush();
            }
        }
        flush();
    }

    @Override
    public void onOpen(Connection connection) {
        link = connection;
        connection.limitFrames(Integer.MAX_VALUE);
        begin("A").put(FIX44Tags.EncryptMethod, 0L).put(FIX44Tags.HeartBtInt, 30L);
        wire.put(FIX44Tags.Username, FixRecording.KEY).put(FIX44Tags.Password, FixRecording.SECRET);
        wire.put(Kestrel.ACCOUNTS, accounts.first() + "-" + accounts.last()).end(batch);
        flush();
    }

    @Override
    public void onFrame(byte[] bytes, int offset, int length) {
        framer.add(Unpooled.wrappedBuffer(bytes, offset, length));
        for (ByteBuffer frame; (frame = framer.next()) != null; ) {
            Fields message = requireNonNull(wire.parse(frame));
            switch (message.type()) {
                case FIX44MsgTypes.Logon -> isLoggedOn = true;
                case FIX44MsgTypes.TestRequest ->
                    begin("0")
                            .put(FIX44Tags.TestReqID, message.text(FIX44Tags.TestReqID))
                            .end(batch);
                case FIX44MsgTypes.Logout, FIX44MsgTypes.Reject -> onClose(message.text(FIX44Tags.Text, ""));
                default -> {}
            }
        }
    }

    @Override
    public void onClose(String cause) {
        throw new IllegalStateException(firm + " cannot go on: " + cause);
    }

    private void write(Request request) {
        sent++;
        begin(FixTerms.typeOf(request)).put(FIX44Tags.Account, request.account);
        wire.put(FIX44Tags.ClOrdID, nameOf(request.clientOrderId));
        wire.put(FIX44Tags.Symbol, markets.pair(request.pair).name()).putTime(FIX44Tags.TransactTime, nowMillis());
        if (request.action != Action.NEW) {
            wire.put(FIX44Tags.OrigClOrdID, nameOf(request.target));
        }
        FixTerms.put(request, markets, wire).end(batch);
    }

    private String nameOf(long id) {
        return switch (names) {
            case TEXT -> "%020x".formatted(id);
            case NUMBERS -> Long.toString(id);
            case LONG -> new UUID(id * 0x9E37_79B9_7F4A_7C15L, id * 0xD6E8_FEB8_6659_FD93L) + "/desk-01";
        };
    }

    private Wire begin(String type) {
        return wire.begin(firm, Kestrel.TRADING_COMP_ID, type, seq++, nowMillis());
    }

    private long nowMillis() {
        return platform.wallMicros() / 1000;
    }

    private void flush() {
        if (batch.isReadable()) {
            requireNonNull(link).send(batch.array(), 0, batch.readableBytes());
            batch.clear();
        }
    }
}
