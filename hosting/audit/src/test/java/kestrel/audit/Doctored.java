package kestrel.audit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import kestrel.log.Cursor;
import kestrel.log.Restored;
import kestrel.pipeline.health.Damage;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/** A sound cluster, seen through a fault that its checksums would not catch. */
final class Doctored implements Evidence {
    record Entry(long stamp, Encoder payload, Cursor cursor) {}

    private final Evidence real;
    private Predicate<List<ClusterSurvey.Copy>> doctoredReads = _ -> false;
    private Consumer<List<Entry>> logFault = _ -> {};
    private BiConsumer<ClusterSurvey.Copy, StateMachine> snapshotFault = (_, _) -> {};

    /** Where a doctored log ends, and where the real one does. */
    private final Map<Cursor, Cursor> realEnds = new ConcurrentHashMap<>();

    private Runnable whileVerifying = () -> {};
    private final Map<String, Function<Supplier<Damage>, Damage>> firstChecks = new ConcurrentHashMap<>();
    private String unreached = "";
    private int unreachedSurveys;

    Doctored(Evidence real) {
        this.real = real;
    }

    /** Leaves a process out of so many current surveys. */
    Doctored unreached(String process, int surveys) {
        unreached = process;
        unreachedSurveys = surveys;
        return this;
    }

    /** Edits what is read from the start of a log, when it is asked of copies that {@code reads} accepts. */
    Doctored log(String service, Predicate<List<ClusterSurvey.Copy>> reads, Consumer<List<Entry>> fault) {
        doctoredReads = copies -> copies.getFirst().status().service().equals(service) && reads.test(copies);
        logFault = fault;
        return this;
    }

    /** Has a settlement twin's check of its archive, and each read of the ledger's start, last until something has run. */
    Doctored slowHistory(Runnable meanwhile) {
        whileVerifying = meanwhile;
        return log(ServiceNames.SETTLEMENT, copies -> copies.size() > 1, _ -> meanwhile.run());
    }

    /** Leaves it to {@code around} to make a process's first check of its files. */
    Doctored firstCheck(String process, Function<Supplier<Damage>, Damage> around) {
        firstChecks.put(process, around);
        return this;
    }

    Doctored snapshots(BiConsumer<ClusterSurvey.Copy, StateMachine> fault) {
        snapshotFault = fault;
        return this;
    }

    @Override
    public ClusterSurvey survey() {
        return real.survey();
    }

    @Override
    public ClusterSurvey currentSurvey() {
        ClusterSurvey survey = real.currentSurvey();
        Map<String, ProcessStatus> answered = new HashMap<>(survey.processes());
        if (unreachedSurveys-- > 0) {
            answered.remove(unreached);
        }
        return new ClusterSurvey(survey.wiring(), answered);
    }

    @Override
    public Damage verify(ClusterSurvey.Copy copy) {
        if (copy.process().equals("settlement-0")) {
            whileVerifying.run();
        }
        var around = firstChecks.remove(copy.process());
        return around == null ? real.verify(copy) : around.apply(() -> real.verify(copy));
    }

    @Override
    public <M extends StateMachine> Supplier<Restored<M>> fetch(
            ClusterSurvey.Copy copy, long snapshot, Function<Memory, M> factory) {
        Supplier<Restored<M>> fetched = real.fetch(copy, snapshot, factory);
        return () -> {
            Restored<M> state = fetched.get();
            snapshotFault.accept(copy, state.machine());
            return state;
        };
    }

    @Override
    public Entries read(List<ClusterSurvey.Copy> copies, int lane, Cursor from, long throughStamp) {
        Entries entries = real.read(
                copies, lane, doctoredReads.test(copies) ? realEnds.getOrDefault(from, from) : from, throughStamp);
        if (!from.equals(Cursor.START) || !doctoredReads.test(copies)) {
            return entries;
        }
        List<Entry> all = new ArrayList<>();
        try (entries) {
            while (entries.next()) {
                all.add(new Entry(entries.stamp(), new Encoder().raw(entries.payload()), entries.cursor()));
            }
        }
        Cursor realEnd = all.getLast().cursor;
        logFault.accept(all);
        realEnds.put(all.getLast().cursor, realEnd);
        return new Listed(all.iterator());
    }

    private static final class Listed implements Entries {
        private final Iterator<Entry> rest;
        private @Nullable Entry current;

        Listed(Iterator<Entry> rest) {
            this.rest = rest;
        }

        @Override
        public boolean next() {
            current = rest.hasNext() ? rest.next() : null;
            return current != null;
        }

        @Override
        public long stamp() {
            return Objects.requireNonNull(current).stamp;
        }

        @Override
        public Decoder payload() {
            return new Decoder().wrap(Objects.requireNonNull(current).payload);
        }

        @Override
        public Cursor cursor() {
            return Objects.requireNonNull(current).cursor;
        }

        @Override
        public void close() {}
    }
}
