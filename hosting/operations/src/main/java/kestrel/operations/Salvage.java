package kestrel.operations;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import kestrel.audit.Overtaken;
import kestrel.audit.Survey;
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
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Wiring;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.LaneRecord;
import kestrel.protocol.SliceReader;
import kestrel.protocol.Split;
import kestrel.protocol.Stamp;
import kestrel.replication.BatchReader;
import kestrel.replication.OfflineLog;

/**
 * Works out the longest history that survives when a funds partition has lost two of its three logs, and what falls
 * outside it. It changes nothing in the cluster: what survives is written as a backup.
 */
public final class Salvage {
    private static final int CONSENT_DIGITS = 12;

    /** A partition with one log left, which is known to be committed up to {@code commitStamp}, and ends at {@code lastStamp}. */
    public record Damaged(int partition, String survivor, long commitStamp, long lastStamp) {
        public Instant end() {
            return Manifest.timeOf(lastStamp);
        }
    }

    private final Site site;
    private final Survey survey;
    private final Wiring wiring;
    private final List<Damaged> damaged = new ArrayList<>();
    private final List<Prefix> prefixes = new ArrayList<>();
    private final Losses losses;
    /** For each funds partition, where the part that is kept ends. */
    private final List<Long> keptEnds = new ArrayList<>();
    /** For each lane, the batches whose loss its own log has shown. */
    private final Map<Integer, Set<Long>> listed = new HashMap<>();
    /** Everything later than this is dropped. */
    private long cut = Long.MAX_VALUE;

    public Salvage(Site site) {
        this.site = site;
        List<String> gateways = site.folder.members(Role.GATEWAY).stream()
                .map(ProcessSpec::name)
                .toList();
        site.await(
                "a funds member with a log to answer",
                () -> Site.unless(
                        site.remote.inspect(inspector -> inspector.venue() != null),
                        "none has; start the one that survives"));
        survey = site.survey();
        wiring = survey.wiring();
        losses = new Losses(survey.listing());
        try {
            for (int partition = 0; partition < survey.listing().partitions(); partition++) {
                prefixes.add(examine(partition));
            }
            if (damaged.isEmpty()) {
                throw new CommandException("every funds partition has a leader, so there is nothing to force");
            }
            if (damaged.size() < prefixes.size()
                    && site.cluster.status(gateways, Duration.ofSeconds(1)).stream()
                            .anyMatch(state -> state.health() != ProcessState.Health.DOWN)) {
                throw new CommandException(
                        "stop the gateways first, or the other partitions go on acknowledging what would be lost");
            }
            IntStream.rangeClosed(0, wiring.shards()).forEach(this::compare);
            IntStream.rangeClosed(0, wiring.shards()).forEach(this::listLane);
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
            long last = IntStream.range(0, prefixes.size())
                    .mapToLong(partition -> Backup.furthest(survey, ServiceNames.funds(partition))
                            .status()
                            .watermark())
                    .max()
                    .orElseThrow();
            long latest = Math.max(
                    last, damaged.stream().mapToLong(Damaged::lastStamp).max().orElseThrow());
            return backup.finish(prefixes, Math.min(cut, latest));
        });
    }

    private Prefix examine(int partition) {
        String service = ServiceNames.funds(partition);
        Survey.Copy best = Backup.furthest(survey, service);
        if (Site.leader(survey, partition).isPresent()) {
            return new Prefix(best.status().end(), List.of());
        }
        List<String> holders = survey.copies(service).stream()
                .filter(copy -> copy.status().end() > 0)
                .map(Survey.Copy::process)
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
                        List.of(new ArchivePlace(site.folder).open()),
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

    /** Moves the cut before the first batch on which a lane and a survivor disagree. */
    private void compare(int lane) {
        ServiceStatus status = Backup.furthest(survey, wiring.service(lane)).status();
        long commonStamp =
                damaged.stream().mapToLong(Damaged::commitStamp).min().orElseThrow();
        TreeSet<Long> seen = new TreeSet<>();
        long[] first = {status.start() == 0 ? 0 : Long.MAX_VALUE};
        readLane(lane, (stamp, _, _) -> {
            first[0] = Math.min(first[0], stamp);
            if (stamp > commonStamp) {
                seen.add(stamp);
            }
        });
        long passed = Math.max(status.watermark(), seen.isEmpty() ? 0 : seen.last());
        for (Damaged one : damaged) {
            List<Prefix.Held> tail = prefixes.get(one.partition()).tail();
            Set<Long> held = tail.stream().map(Prefix.Held::stamp).collect(Collectors.toSet());
            LongStream missing = seen.tailSet(one.commitStamp(), false).stream()
                    .filter(stamp -> Stamp.partition(stamp) == one.partition() && !held.contains(stamp))
                    .mapToLong(Long::longValue);
            // A leader that had been replaced may hold batches that never committed.
            LongStream overruled = tail.stream()
                    .filter(entry -> entry.stamp() > first[0]
                            && entry.stamp() <= passed
                            && !seen.contains(entry.stamp())
                            && hasWork(entry, lane))
                    .mapToLong(Prefix.Held::stamp);
            LongStream.concat(missing, overruled).min().ifPresent(stamp -> cut = Math.min(cut, stamp - 1));
        }
    }

    private static boolean hasWork(Prefix.Held entry, int lane) {
        Decoder slice = new Decoder().wrap(entry.payload());
        SliceReader reader = new SliceReader();
        if (!BatchReader.narrow(slice, lane) || reader.wrap(slice).isAtPair()) {
            return false;
        }
        while (reader.hasNext()) {
            if (reader.next() != LaneRecord.RESUME) {
                return true;
            }
        }
        return false;
    }

    private void listLane(int lane) {
        if (cut == Long.MAX_VALUE) {
            return;
        }
        readLane(lane, (stamp, entry, _) -> {
            if (stamp > cut) {
                listed.computeIfAbsent(lane, _ -> new HashSet<>()).add(stamp);
                if (lane < wiring.shards()) {
                    losses.addResults(stamp, entry);
                } else {
                    losses.addSlice(stamp, entry);
                }
            }
        });
    }

    /** Finds where the cut falls in a funds log, and lists what follows it and has reached no lane. */
    private void listFunds(int partition) {
        String service = ServiceNames.funds(partition);
        Cursor start = survey.copies(service).stream()
                .flatMap(copy -> copy.status().snapshots().stream())
                .map(Snapshots.Kept::header)
                .filter(header -> header.stamp() <= cut)
                .map(SnapshotHeader::output)
                .max(Comparator.comparingLong(Cursor::position))
                .orElse(Cursor.START);
        keptEnds.add(start.position());
        Backup.Sink sink = (stamp, payload, after) -> {
            if (stamp <= cut) {
                keptEnds.set(partition, after.position());
                return;
            }
            for (int lane = 0; lane <= wiring.shards(); lane++) {
                Decoder slice = new Decoder().wrap(payload.array(), payload.offset(), payload.remaining());
                if (!listed.getOrDefault(lane, Set.of()).contains(stamp) && BatchReader.narrow(slice, lane)) {
                    losses.addSlice(stamp, slice);
                }
            }
        };
        Backup.read(site, service, start, prefixes.get(partition).end(), Long.MAX_VALUE, sink);
        prefixes.get(partition)
                .tail()
                .forEach(held -> sink.take(held.stamp(), new Decoder().wrap(held.payload()), held.after()));
    }

    /** Whether a snapshot reflects nothing but the history that is kept. */
    private boolean isKept(String service, SnapshotHeader header) {
        boolean readsFunds = !service.equals(ServiceNames.SETTLEMENT) && !service.startsWith("funds-");
        return header.stamp() <= cut
                && (!readsFunds
                        || IntStream.range(0, prefixes.size())
                                .allMatch(partition -> isKept(partition, wiring.inputCursor(0, header, partition))));
    }

    private boolean isKept(int partition, Cursor cursor) {
        Prefix prefix = prefixes.get(partition);
        return cursor.position() <= keptEnds.get(partition)
                && (cursor.position() <= prefix.end()
                        || prefix.tail().stream().anyMatch(held -> held.after().equals(cursor)));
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
        List<Survey.Copy> copies = survey.copies(service);
        boolean hasSnapshot = copies.stream()
                .flatMap(copy -> copy.status().snapshots().stream())
                .anyMatch(kept -> isKept(service, kept.header()));
        if (!hasSnapshot && Backup.furthest(survey, service).status().start() > 0) {
            throw new CommandException("the surviving funds log is older than every snapshot of " + service
                    + "; restore a backup instead");
        }
    }

    /** All that the furthest copy still holds. */
    private void readLane(int lane, Backup.Sink sink) {
        Survey.Copy copy = Backup.furthest(survey, wiring.service(lane));
        Backup.read(site, wiring.service(lane), logStart(copy), copy.status().end(), Long.MAX_VALUE, sink);
    }

    private Cursor logStart(Survey.Copy copy) {
        if (copy.status().start() == 0) {
            return Cursor.START;
        }
        // A read before the start is answered with a code, and then the start.
        return site.remote
                .call(
                        copy.process(),
                        MessageType.READ_BLOCK,
                        new Encoder().text(copy.status().service()).varint(0),
                        answer -> answer.hasRemaining() && answer.u8() > 0 ? Cursor.read(answer) : null)
                .orElseThrow(() -> new CommandException(
                        "the start of the " + copy.status().service() + " log cannot be read on " + copy.process()));
    }

    private static Cursor ownStart(Survey.Copy copy) {
        List<Snapshots.Kept> snapshots = copy.status().snapshots();
        return snapshots.isEmpty() ? Cursor.START : snapshots.getLast().header().output();
    }
}
