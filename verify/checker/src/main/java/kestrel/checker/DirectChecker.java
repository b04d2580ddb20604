package kestrel.checker;

import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import kestrel.checker.accounts.AccountStage;
import kestrel.checker.recording.Header;
import kestrel.checker.recording.Recorder;
import kestrel.checker.recording.Sink;

/** Checks each record on the thread that makes it. All of its histories belong to that one thread. */
public final class DirectChecker implements Checker {
    private final Violations violations = new Violations();
    private final AccountStage accounts;
    private final PairStage pairs;
    private final History history;

    public DirectChecker(List<Pair> pairs) {
        this(pairs, Work.PIECE);
    }

    /** For a venue whose giant requests meet another number of orders in each piece. */
    public DirectChecker(List<Pair> pairs, int piece) {
        this(pairs, AccountStage.Room.share(1), piece);
    }

    DirectChecker(List<Pair> listed, AccountStage.Room room) {
        this(listed, room, Work.PIECE);
    }

    private DirectChecker(List<Pair> listed, AccountStage.Room room, int piece) {
        accounts = new AccountStage(violations, room);
        pairs = new PairStage(listed, violations, new Sink[] {accounts}, piece);
        history = new Recorder(new Sink[] {this::check}, new AtomicLong(), 1);
    }

    @Override
    public History newHistory() {
        return history;
    }

    /** For a venue that starts under the rules of 0.6.0, which left a level out whole if its lock was short. */
    public void allowOldRules() {
        pairs.allowOldRules();
    }

    @Override
    public long violationCount() {
        return violations.count();
    }

    @Override
    public FinalState finish() {
        pairs.finish();
        accounts.finish();
        return new Reconciliation(violations, List.of(pairs), List.of(accounts));
    }

    @Override
    public void close() {}

    private void check(long[] words, int at) {
        pairs.accept(words, at);
        accounts.sweepTo(pairs.cutAt(words[at + Header.TICK] + 1));
    }
}
