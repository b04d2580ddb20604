package kestrel.operations;

import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.audit.ClusterSurvey;
import kestrel.audit.Overtaken;
import kestrel.audit.Violation;
import kestrel.cluster.ArchivePlace;
import kestrel.cluster.CommandException;
import kestrel.cluster.ProcessState;
import kestrel.log.Block;
import kestrel.log.Cursor;
import kestrel.log.Entry;
import kestrel.log.SnapshotHeader;
import kestrel.log.Snapshots;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.mesh.MessageType;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.pipeline.stream.LaneCursors;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Listing;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.protocol.ledger.LedgerReader;
import kestrel.replication.BatchCopies;
import kestrel.replication.BatchReader;
import kestrel.replication.FeedbackCursors;
import kestrel.replication.OfflineLog;
import kestrel.replication.OrderMachine;

/**
 * Works out the longest history that survives when a funds partition has lost two of its three logs, and what falls
 * outside it. It changes nothing in the cluster: what survives is written as a backup.
 */
public final class Salvage {
    private static final int CONSENT_DIGITS = 12;

    /** A partition with one log left, which is known to be committed up to {@code commitStamp}, and ends at {@code lastStamp}. */
    public record Damaged(int partition, String survivor, long commitStamp, long lastStamp) {
        public String group() {
            return partition == ClusterSpec.ORDER ? "the order log" : "funds partition " + partition;
        }

        public Instant end() {
            return Manifest.timeOf(lastStamp);
        }
    }

    private final Site site;
    private final ClusterSurvey survey;
    private final Wiring wiring;
    private final DerivedLogs derived;
    private final List<Damaged> damaged = new ArrayList<>();
    private final List<Prefix> prefixes = new ArrayList<>();
    private final Losses losses;
    /** For each funds partition, where the part that is kept ends. */
    private final List<Long> keptEnds = new ArrayList<>();
    /** For each lane, where the part of its log that is kept ends. */
    private final Map<Integer, Long> keptLaneEnds = new HashMap<>();

    /** For each lane, the batches whose loss its own log has shown. */
    private final Map<Integer, Set<Long>> listed = new HashMap<>();
    /** For the batches from about the cut on, by their own stamps, those that the order log gave them. */
    private final Map<Long, Long> orderedAt = new HashMap<>();

    /** The order log's stamps for the batches with transfers that a damaged partition still has. */
    private final Set<Long> survivingTransfers = new HashSet<>();

    /** The latest in any funds log when the command began. The sound logs go on past it, but with no client's request. */
    private final long lastStamp;

    /** Whether the lanes have had their latest input from the order log. */
    private boolean isOrdered;

    /** Everything later than this is dropped. */
    private long cut = Long.MAX_VALUE;

    public Salvage(Site site) {
        this(site, site::survey);
    }

    /** @param surveys each asks all processes afresh, and they may answer in any order */
    public Salvage(Site site, Supplier<ClusterSurvey> surveys) {
        this.site = site;
        List<String> gateways = site.folder.members(Role.GATEWAY).stream()
                .map(ProcessSpec::name)
                .toList();
        site.await(
                "a funds member with a log to answer",
                () -> Site.unless(
                        site.remote.inspect(inspector -> inspector.venue() != null),
                        "none has; start the one that survives"));
        site.await("a copy of every service", () -> {
            ClusterSurvey now = site.survey();
            return now.holders().keySet().stream()
                    .filter(service -> now.copies(service).isEmpty())
                    .findFirst()
                    .map(service -> "no process that runs " + service + " answers");
        });
        SoundLogs sound = new SoundLogs(site, surveys);
        ClusterSurvey first = sound.latest();
        wiring = first.wiring();
        try {
            for (int partition : wiring.groups()) {
                prefixes.add(examine(first, partition));
            }
            if (damaged.isEmpty()) {
                throw new CommandException("every funds partition has a leader, so there is nothing to force");
            }
            if (damaged.size() < prefixes.size()
                    && site.cluster.status(gateways).stream()
                            .anyMatch(state -> state.health() != ProcessState.Health.DOWN)) {
                throw new CommandException(
                        "stop the gateways first, or the other partitions go on acknowledging what would be lost");
            }
            lastStamp = lastStampIn(first);
            List<Integer> soundGroups = sound.groups();
            sound.closeAt(lastStamp);
            soundGroups.forEach(
                    group -> prefixes.set(wiring.groups().indexOf(group), new Prefix(sound.end(group), List.of())));
            survey = sound.latest();
            derived = new DerivedLogs(site, survey);
            if (wiring.hasOrderLog()) {
                damaged.replaceAll(one -> one.partition() == ClusterSpec.ORDER ? one : withOrdered(one));
                compareOrderLog();
            }
            IntStream.rangeClosed(0, wiring.shards()).forEach(this::compare);
            compareLedger();
            IntStream.range(0, survey.listing().partitions()).forEach(this::compareFeedback);
            losses = new Losses(fullListing());
            IntStream.rangeClosed(0, wiring.shards()).forEach(this::listLane);
            listLedger();
            IntStream.range(0, prefixes.size()).forEach(this::listFunds);
            survey.holders().keySet().forEach(this::requireStart);
            wiring.venue().placement().splits().forEach(this::requireFork);
        } catch (Overtaken | Violation e) {
            throw new CommandException(
                    "what survives cannot be read: " + e.getMessage() + "; restore a backup instead", e);
        }
    }

    public List<Damaged> damaged() {
        return List.copyOf(damaged);
    }

    /** What other processes saw, and the surviving history lacks. */
    public Losses losses() {
        return losses;
    }

    /** Names exactly this loss, so that consent to it cannot be taken for consent to another. */
    public String consent() {
        return Key.hash(site.folder.file().id() + " "
                        + damaged.stream()
                                .map(one -> one.survivor() + one.lastStamp())
                                .toList() + cut + losses.rows())
                .substring(0, CONSENT_DIGITS);
    }

    public Manifest write(Path path) {
        Backup backup = new Backup(site, path);
        return backup.orDelete(() -> {
            backup.fetchSnapshots(this::isKept);
            long firstEnd = damaged.stream().mapToLong(Damaged::lastStamp).min().orElseThrow();
            return backup.finish(prefixes, keptStamp(), Math.min(cut, firstEnd));
        });
    }

    /** Nothing that is kept is later. */
    private long keptStamp() {
        return Math.min(cut, lastStamp);
    }

    private long lastStampIn(ClusterSurvey first) {
        LongStream committed = wiring.groups().stream()
                .mapToLong(partition -> Backup.furthest(first, ServiceNames.funds(partition))
                        .status()
                        .watermark());
        return LongStream.concat(committed, damaged.stream().mapToLong(Damaged::lastStamp))
                .max()
                .orElseThrow();
    }

    /** Up to this, every partition's log is known to have committed. */
    private long commonStamp() {
        return damaged.stream().mapToLong(Damaged::commitStamp).min().orElseThrow();
    }

    private Prefix examine(ClusterSurvey first, int partition) {
        String service = ServiceNames.funds(partition);
        ClusterSurvey.Copy best = Backup.furthest(first, service);
        if (Site.leader(first, partition).isPresent()) {
            return new Prefix(best.status().end(), List.of());
        }
        List<String> holders = first.copies(service).stream()
                .filter(copy -> copy.status().end() > 0)
                .map(ClusterSurvey.Copy::process)
                .toList();
        if (holders.isEmpty()) {
            throw new CommandException("no log of " + service + " survives; restore a backup instead");
        }
        if (holders.size() > 1) {
            throw new CommandException(
                    String.join(" and ", holders)
                            + " still have their logs, so nothing is lost; start the third member, with an empty data folder if need be");
        }
        Cursor[] commit = {ownStart(best)};
        Backup.read(site, service, commit[0], best.status().end(), Long.MAX_VALUE, (_, _, after) -> commit[0] = after);
        List<Prefix.Held> tail = withArchived(partition, commit[0], pull(best.process(), commit[0]));
        damaged.add(new Damaged(
                partition,
                best.process(),
                best.status().watermark(),
                tail.isEmpty() ? best.status().watermark() : tail.getLast().stamp()));
        return new Prefix(best.status().end(), tail);
    }

    /** The archive holds only what has committed, so it overrules the survivor's tail, and may go on past it. */
    private List<Prefix.Held> withArchived(int partition, Cursor commit, List<Prefix.Held> tail) {
        List<Prefix.Held> archived = new ArrayList<>();
        Cursor end = new ArchivedLogs(
                        Map.of("the archive", new ArchivePlace(site.folder).open()),
                        site.folder.file().id())
                .read(
                        partition,
                        commit,
                        Long.MAX_VALUE,
                        (stamp, payload, after) ->
                                archived.add(new Prefix.Held(stamp, new Encoder().raw(payload), after)));
        return archived.isEmpty() || tail.stream().anyMatch(held -> held.after().equals(end)) ? tail : archived;
    }

    /** The survivor cannot know which of its last entries committed, so they are kept unless a lane shows otherwise. */
    private List<Prefix.Held> pull(String survivor, Cursor commit) {
        List<Prefix.Held> tail = new ArrayList<>();
        Entry entry = new Entry();
        for (Cursor from = commit; ; from = tail.getLast().after()) {
            Encoder question = new Encoder();
            from.write(question);
            Optional<Block> block = site.remote.call(survivor, MessageType.PULL, question, OfflineLog::pulled);
            if (block.isEmpty() || block.get().isEmpty()) {
                return tail;
            }
            for (long position = from.position(); position < block.get().end(); position = entry.end()) {
                entry.read(block.get(), position);
                tail.add(new Prefix.Held(
                        entry.stamp(), new Encoder().raw(entry.payload()), new Cursor(entry.end(), entry.chain())));
            }
        }
    }

    private Prefix prefix(int group) {
        return prefixes.get(wiring.groups().indexOf(group));
    }

    /** The order log has a copy of each batch that it took. Those had committed, so they overrule the survivor's tail, and may go on past it. */
    private Damaged withOrdered(Damaged one) {
        Prefix own = prefix(one.partition());
        List<Prefix.Held> tail = new ArrayList<>(own.tail());
        read(
                ClusterSpec.ORDER,
                derived.earliest(ServiceNames.ORDER).output(),
                (_, payload, _) -> BatchCopies.in(payload).stream()
                        .filter(copy -> copy.partition() == one.partition() && copy.start() >= own.end())
                        .forEach(copy -> graft(copy, own.end(), tail)));
        prefixes.set(one.partition(), new Prefix(own.end(), tail));
        long endStamp = tail.isEmpty() ? one.lastStamp() : tail.getLast().stamp();
        return new Damaged(one.partition(), one.survivor(), one.commitStamp(), endStamp);
    }

    /** Puts a batch in the place of all that follows its start, unless the tail has it or does not lead to it. */
    private static void graft(BatchCopies.Copy copy, long tailStart, List<Prefix.Held> tail) {
        int before = tail.size();
        while (before > 0 && tail.get(before - 1).after().position() > copy.start()) {
            before--;
        }
        long reached = before == 0 ? tailStart : tail.get(before - 1).after().position();
        if (reached == copy.start()
                && (before == tail.size() || !tail.get(before).after().equals(copy.end()))) {
            tail.subList(before, tail.size()).clear();
            tail.add(new Prefix.Held(copy.stamp(), copy.payload(), copy.end()));
        }
    }

    /** The damaged logs that the lanes read themselves, and so bear witness to. */
    private List<Damaged> feeders() {
        return damaged.stream()
                .filter(one -> isOrdered == (one.partition() == ClusterSpec.ORDER))
                .toList();
    }

    /** Moves the cut before the first entry of the order log whose batch a partition's survivor lacks. */
    private void compareOrderLog() {
        SnapshotHeader start = derived.earliest(ServiceNames.ORDER);
        FeedbackCursors cursors = new FeedbackCursors(start.inputs());
        LongConsumer judge = stamp -> damaged.stream()
                .filter(one -> one.partition() != ClusterSpec.ORDER
                        && !prefix(one.partition()).holds(cursors.cursor(one.partition())))
                .forEach(_ -> cutBefore(stamp));
        judge.accept(start.stamp());
        BatchReader entry = new BatchReader();
        long commonStamp = commonStamp();
        read(ClusterSpec.ORDER, start.output(), (stamp, payload, _) -> {
            for (long batchStamp :
                    OrderMachine.batchStamps(entry.read(payload, cursors).body())) {
                if (stamp > commonStamp && stamp != batchStamp) {
                    orderedAt.put(batchStamp, stamp);
                }
            }
            int source = Stamp.partition(stamp);
            if (entry.slice(wiring.shards()).hasRemaining() && prefix(source).holds(cursors.cursor(source))) {
                survivingTransfers.add(stamp);
            }
            judge.accept(stamp);
        });
        // A survivor may be from before the first batch.
        isOrdered = cursors.position(0) > 0 || damaged.stream().allMatch(one -> one.partition() == ClusterSpec.ORDER);
    }

    /** All that survives of a group's log from a cursor on. */
    private void read(int group, Cursor from, Backup.Sink sink) {
        Backup.read(site, ServiceNames.funds(group), from, prefix(group).end(), Long.MAX_VALUE, sink);
        prefix(group).tail().forEach(held -> sink.take(held.stamp(), new Decoder().wrap(held.payload()), held.after()));
    }

    /**
     * Whether the transfer lane's entry after the cut is listed from that lane. One whose batch survives is judged by that batch's own
     * stamp instead, since a batch from before the cut is kept, and ordered afresh.
     */
    private boolean isKnownOnlyFromLane(long stamp) {
        return !isOrdered
                || (damaged.stream().anyMatch(one -> one.partition() == Stamp.partition(stamp))
                        && !survivingTransfers.contains(stamp));
    }

    /** Moves the cut before the first batch on which a lane and a survivor disagree. */
    private void compare(int lane) {
        ServiceStatus status = Backup.furthest(survey, wiring.service(lane)).status();
        long commonStamp = commonStamp();
        TreeSet<Long> seen = new TreeSet<>();
        long[] first = {status.start() == 0 ? 0 : Long.MAX_VALUE};
        derived.readLane(lane, (stamp, _, _) -> {
            first[0] = Math.min(first[0], stamp);
            if (stamp > commonStamp) {
                seen.add(stamp);
            }
        });
        long passed = Math.max(status.watermark(), seen.isEmpty() ? 0 : seen.last());
        cutBeforeMissing(seen);
        // A leader that had been replaced may hold batches that never committed.
        feeders().stream()
                .flatMap(one -> prefix(one.partition()).tail().stream())
                .filter(entry -> entry.stamp() > first[0]
                        && entry.stamp() <= passed
                        && !seen.contains(entry.stamp())
                        && hasWork(entry, lane))
                .forEach(entry -> cutBefore(entry.stamp()));
    }

    /** Settlement writes its log by itself, so after a crash it may hold what the lanes' logs have lost. */
    private void compareLedger() {
        TreeSet<Long> seen = new TreeSet<>();
        long commonStamp = commonStamp();
        derived.readLedger(commonStamp, (stamp, _, _) -> {
            if (stamp > commonStamp) {
                seen.add(stamp);
            }
        });
        cutBeforeMissing(seen);
    }

    /** So may a sound partition have taken results that no shard holds any more, and that nothing could make again. */
    private void compareFeedback(int partition) {
        if (damaged.stream().anyMatch(one -> one.partition() == partition)) {
            return;
        }
        String service = ServiceNames.funds(partition);
        long commonStamp = commonStamp();
        long[] laneEnds =
                IntStream.range(0, wiring.shards()).mapToLong(derived::laneEnd).toArray();
        // The partition has run on, so all its snapshots may be later. Each says how far it had taken the results.
        SnapshotHeader start = derived.earliest(service);
        FeedbackCursors taken = new FeedbackCursors(start.inputs());
        LongConsumer judge = stamp -> {
            if (stamp > commonStamp
                    && IntStream.range(0, laneEnds.length).anyMatch(shard -> taken.position(shard) > laneEnds[shard])) {
                cutBefore(stamp);
            }
        };
        judge.accept(start.stamp());
        BatchReader batch = new BatchReader();
        Backup.read(site, service, start.output(), prefixes.get(partition).end(), cut, (stamp, payload, _) -> {
            batch.read(payload, taken);
            judge.accept(stamp);
        });
    }

    /** Moves the cut before the first of these batches that its survivor lacks. */
    private void cutBeforeMissing(NavigableSet<Long> seen) {
        for (Damaged one : feeders()) {
            Set<Long> held = prefix(one.partition()).tail().stream()
                    .map(Prefix.Held::stamp)
                    .collect(Collectors.toSet());
            seen.tailSet(one.commitStamp(), false).stream()
                    .filter(stamp -> (isOrdered || Stamp.partition(stamp) == one.partition()) && !held.contains(stamp))
                    .findFirst()
                    .ifPresent(this::cutBefore);
        }
    }

    private void cutBefore(long stamp) {
        cut = Math.min(cut, stamp - 1);
    }

    private static boolean hasWork(Prefix.Held entry, int lane) {
        Decoder slice = new Decoder().wrap(entry.payload());
        SliceReader reader = new SliceReader();
        if (!BatchReader.narrow(slice, lane) || reader.wrap(slice).isAtPair()) {
            return false;
        }
        while (reader.hasNext()) {
            if (reader.next().isAwaited()) {
                return true;
            }
        }
        return false;
    }

    /**
     * The survivor's listing may lack assets and pairs that the lost rows name. Their ids follow from their order, and each of
     * these sources goes on without a gap from what is known before it. A tail past the cut may never have committed.
     */
    private Listing fullListing() {
        LaterListings later = new LaterListings(survey.listing());
        if (cut != Long.MAX_VALUE) {
            for (Prefix.Held held : prefixes.getFirst().tail()) {
                Decoder slice = new Decoder().wrap(held.payload());
                if (held.stamp() <= cut && BatchReader.narrow(slice, wiring.shards())) {
                    later.addSlice(slice);
                }
            }
            derived.readLedger(cut, (stamp, entry, _) -> later.addSettled(stamp, entry));
            derived.readLane(wiring.shards(), (_, entry, _) -> later.addSlice(entry));
        }
        return later.listing();
    }

    private void listLane(int lane) {
        keptLaneEnds.put(lane, derived.laneStart(lane));
        BegunWork kept = cut != Long.MAX_VALUE && lane < wiring.shards()
                ? new ShardAtCut(site, survey, prefixes, cut).begunWork(lane, keptStamp())
                : new BegunWork();
        derived.readLane(lane, (stamp, entry, after) -> {
            if (stamp <= keptStamp()) {
                keptLaneEnds.put(lane, after.position());
            } else if (stamp > cut && (lane < wiring.shards() || isKnownOnlyFromLane(stamp))) {
                listed.computeIfAbsent(lane, _ -> new HashSet<>()).add(stamp);
                if (lane < wiring.shards()) {
                    losses.addResults(stamp, entry, kept);
                } else {
                    losses.addSlice(stamp, entry);
                }
            }
        });
    }

    private void listLedger() {
        LedgerReader reader = new LedgerReader();
        derived.readLedger(cut, (stamp, entry, _) -> {
            Set<Long> known = listed.computeIfAbsent(reader.wrap(entry).lane(), _ -> new HashSet<>());
            if (stamp > cut
                    && !known.contains(stamp)
                    && (reader.lane() < wiring.shards() || isKnownOnlyFromLane(stamp))) {
                reader.visit(stamp, losses::addSettled);
                // The ledger has all of a transfer lane's batch, but of a shard's only the trades.
                if (reader.lane() == wiring.shards()) {
                    known.add(stamp);
                }
            }
        });
    }

    /** Finds where the cut falls in a funds log, and lists what follows it and has reached no lane. */
    private void listFunds(int partition) {
        int group = wiring.groups().get(partition);
        Cursor start = derived.snapshot(ServiceNames.funds(group), keptStamp()).output();
        keptEnds.add(start.position());
        Backup.Sink sink = (stamp, payload, after) -> {
            if (stamp <= keptStamp()) {
                keptEnds.set(partition, after.position());
            }
            if (stamp <= cut) {
                return;
            }
            long laneStamp = orderedAt.getOrDefault(stamp, stamp);
            for (int lane = 0; group != ClusterSpec.ORDER && lane <= wiring.shards(); lane++) {
                Decoder slice = new Decoder().wrap(payload.array(), payload.offset(), payload.remaining());
                if (!listed.getOrDefault(lane, Set.of()).contains(laneStamp) && BatchReader.narrow(slice, lane)) {
                    losses.addSlice(stamp, slice);
                }
            }
        };
        read(group, start, sink);
    }

    /** Whether a snapshot reflects nothing but the history that is kept. */
    private boolean isKept(String service, SnapshotHeader header) {
        if (header.stamp() > keptStamp()) {
            return false;
        }
        if (service.equals(ServiceNames.SETTLEMENT)) {
            // Its stamp does not tell, since it has also passed later entries that had no trades.
            return IntStream.rangeClosed(0, wiring.shards())
                    .allMatch(lane -> header.input(lane).position() <= keptLaneEnds.getOrDefault(lane, 0L));
        }
        return IntStream.range(0, prefixes.size())
                .allMatch(input -> ServiceNames.isFunds(service)
                        ? !service.equals(ServiceNames.funds(wiring.groups().get(input)))
                                || header.output().position() <= keptEnds.get(input)
                        : isKept(input, wiring.inputCursor(0, header, input)));
    }

    private boolean isKept(int input, Cursor cursor) {
        return LaneCursors.isHandedOver(cursor)
                || (cursor.position() <= keptEnds.get(input)
                        && prefixes.get(input).holds(cursor));
    }

    /** Otherwise what is kept would be a venue without the partition, beside a log for it. */
    private void requireFork(Split split) {
        if (split.stage() == Split.Stage.DONE
                && keptEnds.get(split.partition()) <= split.start().position()) {
            throw new CommandException("the surviving history ends before funds partition " + split.partition()
                    + " was added; restore a backup instead");
        }
    }

    private void requireStart(String service) {
        List<ClusterSurvey.Copy> copies = survey.copies(service);
        boolean hasSnapshot = copies.stream()
                .flatMap(copy -> copy.status().snapshots().stream())
                .anyMatch(kept -> isKept(service, kept.header()));
        if (!hasSnapshot && Backup.furthest(survey, service).status().start() > 0) {
            throw new CommandException("the surviving funds log is older than every snapshot of " + service
                    + "; restore a backup instead");
        }
    }

    private static Cursor ownStart(ClusterSurvey.Copy copy) {
        List<Snapshots.Kept> snapshots = copy.status().snapshots();
        return snapshots.isEmpty() ? Cursor.START : snapshots.getLast().header().output();
    }
}
