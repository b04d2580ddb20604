package kestrel.node;

import java.util.ArrayList;
import java.util.List;
import kestrel.pipeline.DerivedService;
import kestrel.pipeline.Host;
import kestrel.pipeline.Piece;
import kestrel.platform.Agent;
import kestrel.platform.Partner;
import kestrel.platform.RarePath;
import org.jspecify.annotations.Nullable;

/**
 * Shares a process's threads among its twins. Gateways follow one twin of each shard, so those go first, on the process's
 * own thread, and a helper takes some of them under a high, lasting load. A partner applies the standbys in large pieces. Without
 * one they get small pieces of time afterwards, which a burst can overtake, and larger ones the longer they stay behind.
 */
final class Shifts {
    private static final long SMALL_BYTES = 1024;
    private static final long LARGE_BYTES = 32 * 1024;
    private static final long PARTNER_BYTES = 128 * 1024;
    /** Half a million requests a second. A burst alone is over before a helper has woken and warmed its cache. */
    private static final long BUSY_BYTES_PER_MILLI = 6000;

    private static final long PERIOD_NANOS = 50_000_000;
    /** Some 250 requests, which take several times as long as waking the helper. */
    private static final long SHARED_FROM_BYTES = 3 * 1024;
    /** Some 700 requests. */
    private static final long LENT_ALONE_FROM_BYTES = 8 * 1024;
    /** The process's own thread also has the sockets and logs to serve. */
    private static final int HELPER_PERCENT = 60;
    /** A process with fewer shards shares its host with many others, or has little to do. */
    private static final int LEAST_TWINS_FOR_PARTNER = 4;

    private static final long PATIENCE_NANOS = 8_000_000;

    private final Host host;
    private final boolean hasty;
    private final List<DerivedService> awaited = new ArrayList<>();
    private final List<DerivedService> standbys = new ArrayList<>();
    private final List<DerivedService> helped = new ArrayList<>();
    private @Nullable Loan ofStandbys;
    private @Nullable Loan ofAwaited;
    private DerivedService[] services = {};
    private boolean busy;
    private long reviewedNanos;
    private long appliedAtReview;
    private int nextStandby;
    private long behindSinceNanos = Long.MAX_VALUE;

    Shifts(Host host, boolean hasty) {
        this.host = host;
        this.hasty = hasty;
    }

    /** Settlement alone is as much work as many shards. */
    void use(DerivedService[] all, boolean hasSettlement) {
        if (ofStandbys == null && (hasSettlement || all.length >= LEAST_TWINS_FOR_PARTNER)) {
            ofStandbys = newLoan("standbys");
        }
        if (ofAwaited == null
                && (all.length >= LEAST_TWINS_FOR_PARTNER
                        || (all.length > 0 && host.mesh().spec().isSpread()))) {
            ofAwaited = newLoan("helper");
        }
        services = all;
        helped.clear();
    }

    /** Begins a turn. */
    long stepAwaited(long nowNanos) {
        awaited.clear();
        standbys.clear();
        for (DerivedService service : services) {
            (host.isAwaited(service) ? awaited : standbys).add(service);
        }
        if (nowNanos - reviewedNanos >= PERIOD_NANOS) {
            reviewLoad(nowNanos);
        }
        long deadline =
                busy && ofAwaited != null && ofAwaited.isBack() ? shareAwaited(ofAwaited, nowNanos) : Agent.IDLE;
        for (int i = 0; i < awaited.size(); i++) {
            deadline = Math.min(deadline, awaited.get(i).step(nowNanos));
        }
        return deadline;
    }

    /** Asks for another turn at once if it applied anything, since the output has yet to be served. */
    long stepStandbys(long nowNanos) {
        return ofStandbys != null ? lendStandbys(ofStandbys, nowNanos) : applyStandbys(nowNanos);
    }

    /** A change in which twins are awaited misleads it for one period, which costs only speed. */
    private void reviewLoad(long nowNanos) {
        long applied = 0;
        for (int i = 0; i < awaited.size(); i++) {
            applied += awaited.get(i).appliedBytes();
        }
        busy = hasty || (applied - appliedAtReview) / ((nowNanos - reviewedNanos) / 1_000_000) >= BUSY_BYTES_PER_MILLI;
        appliedAtReview = applied;
        reviewedNanos = nowNanos;
    }

    private @Nullable Loan newLoan(String threadName) {
        Partner partner = host.platform().newPartner(threadName);
        return partner.hasThread() ? new Loan(partner) : null;
    }

    /** The first shards go to the helper, so that each tends to stay in one core's cache. */
    private long shareAwaited(Loan loan, long nowNanos) {
        long deadline = Agent.IDLE;
        // One that is lent again and again has no other chance to write its log or to start a snapshot.
        for (int i = 0; i < helped.size(); i++) {
            deadline = Math.min(deadline, helped.get(i).tend(nowNanos));
        }
        helped.clear();
        loan.clear();
        long total = 0;
        for (int i = 0; i < awaited.size(); i++) {
            Piece piece = awaited.get(i).nextPiece(LARGE_BYTES);
            int bytes = piece == null ? 0 : piece.inputBytes();
            total += bytes;
            deadline = bytes >= LARGE_BYTES ? nowNanos : deadline;
        }
        if (total < SHARED_FROM_BYTES && !hasty) {
            return deadline;
        }
        for (int i = 0; i < awaited.size(); i++) {
            DerivedService service = awaited.get(i);
            Piece piece = service.nextPiece(0);
            if (piece != null && suitsHelper(piece.inputBytes(), loan.bytes(), total)) {
                loan.add(piece);
                helped.add(service);
            }
        }
        if (loan.bytes() > 0) {
            host.platform().reached(RarePath.SHARD_HELPED);
            loan.handOver(loan.bytes() < SMALL_BYTES ? Partner.Task.TRIVIAL : Partner.Task.LARGE);
        }
        return deadline;
    }

    /** The helper takes all of a shard that is far behind, so that the last output is served while it makes the next. */
    private boolean suitsHelper(long pieceBytes, long lentBytes, long totalBytes) {
        return (lentBytes + pieceBytes) * 100 <= totalBytes * HELPER_PERCENT
                || (lentBytes == 0 && (hasty || pieceBytes >= LENT_ALONE_FROM_BYTES));
    }

    private long lendStandbys(Loan loan, long nowNanos) {
        if (!loan.isBack()) {
            return Agent.IDLE;
        }
        loan.clear();
        long deadline = Agent.IDLE;
        for (int left = standbys.size(); left > 0 && loan.bytes() < PARTNER_BYTES; left--) {
            DerivedService service = nextInTurn();
            long watermark = service.watermark();
            long visible = service.visible();
            deadline = Math.min(deadline, service.tend(nowNanos));
            Piece piece = service.nextPiece(PARTNER_BYTES - loan.bytes());
            if (piece != null) {
                loan.add(piece);
            }
            deadline = service.visible() != visible || service.watermark() != watermark ? nowNanos : deadline;
        }
        if (loan.bytes() == 0) {
            return deadline;
        }
        loan.handOver(loan.bytes() < SMALL_BYTES ? Partner.Task.TRIVIAL : Partner.Task.BACKGROUND);
        return loan.isBack() ? nowNanos : deadline;
    }

    private DerivedService nextInTurn() {
        nextStandby = nextStandby + 1 < standbys.size() ? nextStandby + 1 : 0;
        return standbys.get(nextStandby);
    }

    private long applyStandbys(long nowNanos) {
        long behindNanos = nowNanos - Math.min(nowNanos, behindSinceNanos);
        long allowance = awaited.isEmpty()
                ? LARGE_BYTES
                : Math.min(LARGE_BYTES, SMALL_BYTES * (1 + behindNanos / PATIENCE_NANOS));
        long deadline = Agent.IDLE;
        for (int left = standbys.size(); left > 0 && allowance > 0; left--) {
            DerivedService service = nextInTurn();
            long before = service.appliedBytes();
            long watermark = service.watermark();
            deadline = Math.min(deadline, service.step(nowNanos, allowance));
            allowance -= Math.max(0, service.appliedBytes() - before);
            deadline = service.appliedBytes() != before || service.watermark() != watermark ? nowNanos : deadline;
        }
        behindSinceNanos = allowance > 0 ? Long.MAX_VALUE : Math.min(behindSinceNanos, nowNanos);
        return deadline;
    }
}
