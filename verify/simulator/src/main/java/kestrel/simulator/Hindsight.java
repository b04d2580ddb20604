package kestrel.simulator;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import kestrel.client.Event;
import kestrel.client.Report;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Action;
import kestrel.protocol.Decoder;
import kestrel.protocol.LadderChange;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.LevelList;
import kestrel.protocol.OrderState;
import kestrel.protocol.Outcome;
import kestrel.protocol.Removal;
import kestrel.protocol.Request;
import kestrel.protocol.ResultReader;
import kestrel.protocol.Side;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.Notice;
import org.jspecify.annotations.Nullable;

/**
 * Passes one simulated trader's requests and reports to the checker, and fills in the reports that the trader missed in
 * a gap. The checker needs every event, so those are taken from the shards' logs as the simulator saw them, and all
 * that the trader hears afterwards is still judged.
 */
final class Hindsight {
    private record Name(long account, long clientOrderId) {
        static Name of(Request request) {
            return new Name(request.account, request.clientOrderId);
        }
    }

    /** A name may be used again, but not with the same number in its session. */
    private record Id(long account, long clientOrderId, long number) {
        static Id of(Request request) {
            return new Id(request.account, request.clientOrderId, request.number);
        }
    }

    private final Evidence evidence;
    private final LogAgreement logs;
    private final Accounts accounts;
    private final ResultReader result = new ResultReader();
    private final List<Request> unanswered = new ArrayList<>();
    private final Set<Id> accepted = new HashSet<>();

    /** Requests whose acceptance the trader may yet hear of, although the checker has. */
    private final Set<Id> acceptedEarly = new HashSet<>();

    /** The same from lost sessions. A later session counts afresh, so one of its own requests may look just like these. */
    private final Set<Id> acceptedInLostSessions = new HashSet<>();

    private final List<Request> openMassCancels = new ArrayList<>();

    /** Requests whose answer or end the trader may never hear. */
    private final Set<Name> orphans = new HashSet<>();

    /** For each shard, how far its log has stood in for reports. */
    private final Map<Integer, Long> filledTo = new HashMap<>();

    /** Of the two orders in the last trade. The record of a level that has filled lacks its price. */
    private final Map<Side, Long> lastLimits = new EnumMap<>(Side.class);

    /** Of the entry that is being replayed. */
    private long entryMicros;

    Hindsight(Evidence evidence, LogAgreement logs, Accounts accounts) {
        this.evidence = evidence;
        this.logs = logs;
        this.accounts = accounts;
    }

    void sent(Request request) {
        unanswered.add(new Request().copyFrom(request));
    }

    void heard(Report report) {
        boolean filledIn = report.missed != null
                || (report.position > 0 && report.position <= filledTo.getOrDefault(report.shard, 0L));
        boolean repeats = report.event == Event.ACCEPTED
                && report.request != null
                && (acceptedEarly.contains(Id.of(report.request))
                        || (!report.own && acceptedInLostSessions.contains(Id.of(report.request))));
        if (!filledIn && !repeats) {
            tell(report);
        }
    }

    /** Stands in for a shard's reports after a position, up to a time or a position, whichever comes first. */
    void fillIn(int shard, long from, long toMicros, long toPosition) {
        List<Program.Seen> entries =
                logs.entriesFrom(ServiceNames.shard(shard), Math.max(from, filledTo.getOrDefault(shard, 0L)));
        if (entries == null) {
            evidence.missedReports();
            return;
        }
        for (Program.Seen entry : entries) {
            if (entry.micros() <= toMicros && entry.start() < toPosition) {
                entryMicros = entry.micros();
                replay(Decoder.of(entry.payload()));
                filledTo.put(shard, entry.end());
            }
        }
    }

    /** An auction may have begun before any trader was there to hear of it. */
    void recallPhases(int shard, long toPosition) {
        for (Program.Seen entry :
                Objects.requireNonNullElse(logs.entriesFrom(ServiceNames.shard(shard), 0), List.<Program.Seen>of())) {
            result.wrap(Decoder.of(entry.payload()));
            while (entry.start() < toPosition && result.hasNext()) {
                if (result.next() == LaneRecord.PHASE) {
                    evidence.judge(new Notice.PhaseChanged(entry.micros(), result.phase()));
                }
            }
        }
    }

    /** The session is gone, and with it every answer that had yet to come. */
    void sessionLost() {
        acceptedInLostSessions.addAll(accepted);
        acceptedEarly.clear();
        unanswered.forEach(request -> orphans.add(Name.of(request)));
        openMassCancels.forEach(request -> orphans.add(Name.of(request)));
    }

    /** Once the trader has had every report. An orphan that no shard has seen must have had no effect. */
    void finish() {
        for (Request request : List.copyOf(unanswered)) {
            if (orphans.contains(Name.of(request))) {
                tell(answer(Event.REFUSED, request));
            }
        }
        for (Request massCancel : List.copyOf(openMassCancels)) {
            if (orphans.contains(Name.of(massCancel))) {
                Report done = answer(Event.DONE, massCancel);
                done.outcome = Outcome.APPLIED;
                tell(done);
            }
        }
    }

    private void tell(Report report) {
        Request request = report.request;
        if (report.removal == Removal.MASS_CANCEL && !report.own) {
            acceptOrphanedMassCancels(report.account);
        } else if (request != null && report.event == Event.UNKNOWN) {
            orphans.add(Name.of(request));
        } else if (request != null && report.pairSeq == 0) {
            onAnswer(report.event, request);
        }
        evidence.judge(report);
    }

    private void onAnswer(Event event, Request request) {
        List<Request> open = event == Event.DONE ? openMassCancels : unanswered;
        oldest(open, request).ifPresent(open::remove);
        if (event == Event.ACCEPTED) {
            accepted.add(Id.of(request));
            if (request.action == Action.MASS_CANCEL) {
                openMassCancels.add(new Request().copyFrom(request));
            }
        }
    }

    private static Optional<Request> oldest(List<Request> requests, Request named) {
        return requests.stream()
                .filter(request -> Name.of(request).equals(Name.of(named)))
                .findFirst();
    }

    /** A removal's report does not name its mass cancel. */
    private void acceptOrphanedMassCancels(long account) {
        for (Request request : List.copyOf(unanswered)) {
            if (request.action == Action.MASS_CANCEL
                    && request.account == account
                    && orphans.contains(Name.of(request))) {
                accept(request);
            }
        }
    }

    private void replay(Decoder entry) {
        result.wrap(entry);
        Request request = result.request;
        while (result.hasNext()) {
            LaneRecord kind = result.next();
            if (kind == LaneRecord.TRADE) {
                fill(request.account, request.order(), false);
                fill(result.trade.makerAccount, result.trade.makerOrder, true);
            } else if (kind == LaneRecord.PHASE) {
                evidence.judge(new Notice.PhaseChanged(entryMicros, result.phase()));
            } else if (kind == LaneRecord.LADDER) {
                replay(result.ladder);
            } else if (kind != LaneRecord.REQUEST) {
                if (kind != LaneRecord.PROMPT) {
                    restOrEnd(kind);
                }
            } else if (request.isTriggered()) {
                Report entering = event(Event.TRIGGERED, request.account, request.clientOrderId, request.side);
                entering.request = request;
                entering.price = request.price;
                entering.quantity = OrderState.ofNew(request).open();
                judgeIfOwn(entering);
            } else if (accounts.contains(request.account) && request.action != Action.REMOVE) {
                accept(request);
            } else if (accounts.contains(request.account) && request.removal == Removal.MASS_CANCEL) {
                orphans.add(Name.of(request));
                oldest(unanswered, request).ifPresent(massCancel -> {
                    massCancel.number = request.number;
                    accept(massCancel);
                });
            }
        }
    }

    private void replay(LadderChange change) {
        Removal removal = result.request.action == Action.REMOVE ? result.request.removal : null;
        if (change.trip() != null) {
            removal = change.trip();
            Report pulled = event(Event.PULLED, change, 0);
            pulled.removal = removal;
            judgeIfOwn(pulled);
        }
        for (LevelList level = change.ended.rewind(); level.next(); ) {
            Report done = event(Event.DONE, change, level);
            done.removal = removal;
            judgeIfOwn(done);
        }
        for (LevelList level = change.standing.rewind(); change.cause == LadderChange.Cause.QUOTE && level.next(); ) {
            judgeIfOwn(event(Event.RESTING, change, level));
        }
    }

    private Report event(Event event, LadderChange change, LevelList level) {
        Report report = event(event, change, level.quoteId);
        report.level = true;
        report.side = level.side;
        report.levelPrice = level.price;
        report.price = level.price;
        report.quantity = level.open();
        report.outcome = level.outcome;
        return report;
    }

    private Report event(Event event, LadderChange change, long id) {
        Report report = new Report().start(event, change.account, id, change.pair);
        report.pairSeq = change.pairSeq;
        report.timeMicros = entryMicros;
        return report;
    }

    private void accept(Request request) {
        if (!accepted.contains(Id.of(request))) {
            acceptedEarly.add(Id.of(request));
            Report report = answer(Event.ACCEPTED, request);
            report.locked = request.locked;
            tell(report);
        }
    }

    private void fill(long account, long order, boolean maker) {
        Side side = result.request.side;
        Report fill = event(Event.FILL, account, order, maker ? side.opposite() : side);
        fill.price = result.trade.price;
        fill.quantity = result.trade.quantity;
        fill.tradeSeq = result.trade.tradeSeq;
        fill.maker = maker;
        fill.rebate = maker ? result.trade.rebate : 0;
        fill.request = maker ? null : result.request;
        fill.inUncross = result.trade.inUncross;
        fill.timeMicros = fill.inUncross ? result.trade.uncrossMicros : entryMicros;
        fill.fee = maker ? result.trade.makerFee : result.trade.takerFee;
        fill.level = maker ? result.trade.makerIsLevel : result.trade.takerIsLevel;
        fill.levelPrice = !fill.inUncross ? fill.price : maker ? result.trade.makerLimit : result.request.price;
        lastLimits.put(maker ? side.opposite() : side, fill.levelPrice);
        judgeIfOwn(fill);
    }

    private void restOrEnd(LaneRecord kind) {
        Event event = kind != LaneRecord.RESTING ? Event.DONE : result.waits() ? Event.WAITING : Event.RESTING;
        Report report = event(event, result.account, result.clientOrderId, result.side);
        report.price = result.request.price;
        report.quantity = result.quantity;
        report.outcome = result.outcome;
        report.request = result.request;
        report.order = result.states.requester;
        report.level = event == Event.DONE && result.endsLevel();
        report.levelPrice = lastLimits.getOrDefault(result.side, 0L);
        if (result.request.action == Action.REMOVE) {
            report.removal = result.request.removal;
        }
        judgeIfOwn(report);
    }

    private void judgeIfOwn(Report report) {
        if (accounts.contains(report.account)) {
            evidence.judge(report);
        }
    }

    private Report event(Event event, long account, long order, @Nullable Side side) {
        Report report = new Report().start(event, account, order, result.request.pair);
        report.pairSeq = result.pairSeq;
        report.side = side;
        report.timeMicros = entryMicros;
        return report;
    }

    private static Report answer(Event event, Request request) {
        Report report = new Report().start(event, request.account, request.clientOrderId, request.pair);
        report.request = request;
        return report;
    }
}
