package kestrel.checker.accounts;

import java.util.Comparator;
import java.util.Objects;
import java.util.PriorityQueue;
import kestrel.checker.Pool;
import kestrel.checker.Promise;
import kestrel.checker.Table;
import kestrel.checker.Violations;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Sink;
import org.agrona.collections.Long2LongCounterMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The second of the checker's two stages, for some of the accounts: it checks balances, locks and rejections for lack
 * of funds. It sweeps through time (in ticks) behind the pair stages, where all that could have happened is known, and
 * moves each {@link Effect} from possible to certain. An answer is right if some order of the effects then in flight
 * explains it.
 */
public final class AccountStage implements Sink {
    /**
     * How much can wait for the sweep.
     *
     * @param effects how many wait as objects, before further ones are packed
     * @param packedBytes past this the sweep goes on without waiting, and judges nothing that it has to guess about
     * @param spanTicks a power of two: effects that are far off are kept together for so many ticks
     */
    public record Room(int effects, long packedBytes, int spanTicks) {
        public Room(int effects, long packedBytes) {
            this(effects, packedBytes, 64);
        }

        /** The same for ticks that are microseconds, of which each has few effects or none. */
        public Room forMicroseconds() {
            return new Room(effects, packedBytes, 1 << 14);
        }

        /** For one of this many stages, which share a third of the heap. */
        public static Room share(int stages) {
            return new Room(1 << 19, Runtime.getRuntime().maxMemory() / 3 / stages);
        }
    }

    public static final long FEE_ACCOUNT = 0;

    public final Balances balances = new Balances();
    public long reads;
    public long inconclusive;

    private final Violations violations;
    private final Room room;
    private final Backlog backlog;
    /** By asset. They are credited at the end, since nobody is told when they were earned. */
    private final Long2LongCounterMap fees = new Long2LongCounterMap(0);

    private final Sink unpacked = this::add;
    private final OrderIds ids = new OrderIds();
    private final Pool<Effect> pool = new Pool<>(Effect::new);
    private final Schedule schedule;
    /** A member of the ring of each account's effects that are possible but not certain. */
    private final Long2ObjectHashMap<Effect> uncertain = new Long2ObjectHashMap<>(1024, 0.4f);

    private final PriorityQueue<Question> toStart = new PriorityQueue<>(Comparator.comparingLong(q -> q.startTick));
    private final PriorityQueue<Question> toJudge = new PriorityQueue<>(Comparator.comparingLong(q -> q.endTick));
    /** Kept from an account's first question until it has neither an open one nor an uncertain effect. */
    private final Long2ObjectHashMap<InFlightEffects> asked = new Long2ObjectHashMap<>();

    private int effects;
    private long now;
    private long blindThrough = -1;

    public AccountStage(Violations violations, Room room) {
        this.violations = violations;
        this.room = room;
        backlog = new Backlog(room.spanTicks);
        schedule = new Schedule(room.spanTicks);
    }

    public static int indexOf(long account, int stages) {
        return (int) (((Table.mix(account, 0) >>> Integer.SIZE) * stages) >>> Integer.SIZE);
    }

    @Override
    public void accept(long[] words, int at) {
        switch (Header.kind(words[at])) {
            case Header.EFFECT -> {
                if (effects >= room.effects && backlog.isAhead(words[at + Header.TICK], now)) {
                    backlog.add(words, at);
                } else {
                    add(words, at);
                }
            }
            case Header.FUNDED -> {
                if (Header.firstCode(words[at]) == Header.FEES) {
                    fees.addAndGet(words[at + 3], words[at + 4]);
                } else {
                    balances.credit(words[at + Header.ACCOUNT], (int) words[at + 3], words[at + 4]);
                    balances.transferred.addAndGet(words[at + 3], words[at + 4]);
                }
            }
            case Header.SHORT_OF_FUNDS -> toStart.add(new FundsRejection(words, at));
            case Header.ID_IN_USE -> toStart.add(new IdRejection(words, at));
            default -> {
                BalanceRead read = new BalanceRead(words, at);
                read.checkSums(violations);
                // Nobody is told of the fees that account 0 collects, so no read of it can be stale.
                if (read.account != FEE_ACCOUNT) {
                    toStart.add(read);
                }
            }
        }
    }

    /** Everything that starts below this tick has been accepted. */
    public void sweepTo(long horizon) {
        while (now < horizon) {
            sweepOneTick();
        }
        while (backlog.bytes() > room.packedBytes) {
            blindThrough = now + 1;
            sweepOneTick();
        }
    }

    public void finish() {
        while (effects > 0 || backlog.bytes() > 0 || !toStart.isEmpty() || !toJudge.isEmpty()) {
            sweepOneTick();
        }
        fees.forEach((asset, units) -> balances.credit(FEE_ACCOUNT, (int) asset, units));
    }

    private void add(long[] words, int at) {
        Effect effect = pool.take().read(words, at);
        effect.possibleTick = Math.max(effect.possibleTick, now);
        effect.certainTick = Math.max(effect.certainTick, effect.possibleTick);
        effect.toldTick = Math.max(effect.toldTick, effect.certainTick);
        schedule.add(effect, Schedule.POSSIBLE);
        effects++;
    }

    private void sweepOneTick() {
        schedule.turnTo(now);
        backlog.take(now, unpacked);
        while (!toStart.isEmpty() && toStart.element().startTick <= now) {
            start(toStart.remove());
        }
        for (int phase = 0; phase < Schedule.PHASES; phase++) {
            Effect effect = schedule.take(now, phase);
            while (effect != null) {
                Effect next = effect.nextInTick;
                switch (phase) {
                    case Schedule.POSSIBLE -> becomePossible(effect);
                    case Schedule.CERTAIN -> becomeCertain(effect);
                    case Schedule.TOLD -> {
                        ids.told(effect);
                        forget(effect);
                    }
                    default -> throw new IllegalStateException("phase " + phase);
                }
                effect = next;
            }
        }
        while (!toJudge.isEmpty() && toJudge.element().endTick <= now) {
            judge(toJudge.remove());
        }
        now++;
    }

    private void becomePossible(Effect effect) {
        Table rows = balances.rows;
        effect.payingRow = Table.NONE;
        effect.receivingRow = Table.NONE;
        if ((effect.locked | effect.paid | effect.released) != 0) {
            effect.payingRow = balances.row(effect.account, effect.payingAsset);
            effect.debitsWhenPossible = rows.get(effect.payingRow, Balances.DEBITS);
            rows.add(effect.payingRow, Balances.CREDITS, effect.released);
        }
        if (effect.received != 0) {
            effect.receivingRow = balances.row(effect.account, effect.receivingAsset);
            rows.add(effect.receivingRow, Balances.CREDITS, effect.received);
        }
        ids.possible(effect);
        joinUncertain(effect);
        InFlightEffects doubts = asked.get(effect.account);
        if (doubts != null) {
            doubts.becomePossible(effect);
        }
        schedule.add(effect, Schedule.CERTAIN);
    }

    private void becomeCertain(Effect effect) {
        Table rows = balances.rows;
        boolean blind = effect.possibleTick <= blindThrough;
        if (effect.payingRow != Table.NONE) {
            if (effect.locked != 0 && effect.account != FEE_ACCOUNT) {
                judgeLock(effect, blind);
            }
            rows.add(effect.payingRow, Balances.DEBITS, effect.locked);
            rows.add(effect.payingRow, Balances.TOTAL, -effect.paid);
            rows.add(effect.payingRow, Balances.AVAILABLE, effect.released - effect.locked);
        }
        if (effect.receivingRow != Table.NONE) {
            rows.add(effect.receivingRow, Balances.TOTAL, effect.received);
            rows.add(effect.receivingRow, Balances.AVAILABLE, effect.received);
        }
        if (effect.pair == Effect.NO_PAIR) {
            balances.transferred.addAndGet(effect.payingAsset, effect.received - effect.paid);
        }
        if (ids.certain(effect) && !blind) {
            violations.add(Promise.UNIQUE_IDS, effect + " was accepted while its id named an open order");
        }
        leaveUncertain(effect);
        InFlightEffects doubts = asked.get(effect.account);
        if (doubts != null) {
            doubts.certain.add(effect);
            dropIfIdle(effect.account, doubts);
        }
        if (OrderIds.endsAnOrder(effect)) {
            schedule.add(effect, Schedule.TOLD);
        } else {
            forget(effect);
        }
    }

    /**
     * Two bounds. When the lock was taken, the request's own refund had not come, and only the locks accepted before it was
     * sent are sure to have come first. By now, the refund may have come, and every accepted lock has.
     */
    private void judgeLock(Effect effect, boolean blind) {
        long credits = balances.rows.get(effect.payingRow, Balances.CREDITS);
        // Compared as differences, since the running sums may wrap.
        long spareThen = credits - effect.released - effect.debitsWhenPossible - effect.locked;
        long spareNow = credits - balances.rows.get(effect.payingRow, Balances.DEBITS) - effect.locked;
        long spare = Math.min(spareThen, spareNow);
        if (blind) {
            inconclusive++;
        } else if (spare < 0) {
            violations.add(
                    Promise.NO_OVERSPEND,
                    effect + " took " + effect.locked + " of asset " + effect.payingAsset + " with at most "
                            + (spare + effect.locked) + " available");
        }
    }

    private void joinUncertain(Effect effect) {
        Effect member = uncertain.putIfAbsent(effect.account, effect);
        effect.nextOfAccount = member == null ? effect : member;
        effect.previousOfAccount = member == null ? effect : member.previousOfAccount;
        effect.nextOfAccount.previousOfAccount = effect;
        effect.previousOfAccount.nextOfAccount = effect;
    }

    private void leaveUncertain(Effect effect) {
        Effect next = effect.nextOfAccount;
        if (next.equals(effect)) {
            uncertain.remove(effect.account);
        } else {
            next.previousOfAccount = effect.previousOfAccount;
            effect.previousOfAccount.nextOfAccount = next;
            uncertain.put(effect.account, next);
        }
    }

    private void forget(Effect effect) {
        effects--;
        pool.giveBack(effect);
    }

    private void start(Question question) {
        Effect member = uncertain.get(question.account);
        InFlightEffects doubts = asked.get(question.account);
        if (doubts == null) {
            doubts = new InFlightEffects();
            asked.put(question.account, doubts);
            for (Effect effect = member; effect != null; effect = nextInRing(effect, member)) {
                doubts.becomePossible(effect);
            }
        }
        question.start(balances, ids, doubts);
        for (Effect effect = member; effect != null && question.isCurious(); effect = nextInRing(effect, member)) {
            question.uncertain(effect);
        }
        if (question.isCurious()) {
            doubts.curious.add(question);
        }
        doubts.openQuestions++;
        toJudge.add(question);
    }

    private static @Nullable Effect nextInRing(Effect effect, @Nullable Effect first) {
        return effect.nextOfAccount.equals(first) ? null : effect.nextOfAccount;
    }

    private void dropIfIdle(long account, InFlightEffects doubts) {
        if (doubts.openQuestions == 0 && !uncertain.containsKey(account)) {
            asked.remove(account);
        }
    }

    private void judge(Question question) {
        InFlightEffects doubts = Objects.requireNonNull(asked.get(question.account));
        doubts.curious.remove(question);
        doubts.openQuestions--;
        dropIfIdle(question.account, doubts);
        if (question.startTick <= blindThrough) {
            inconclusive++;
            return;
        }
        question.judge(violations, doubts);
        if (question instanceof BalanceRead) {
            reads++;
        }
    }
}
