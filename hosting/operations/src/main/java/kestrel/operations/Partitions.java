package kestrel.operations;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.client.BlockingClient;
import kestrel.cluster.CommandException;
import kestrel.cluster.DurableFiles;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.ProcessState;
import kestrel.cluster.Progress;
import kestrel.cluster.ThisMachine;
import kestrel.log.RecordFile;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Listing;
import kestrel.protocol.Split;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.AddPartition;
import kestrel.protocol.operate.CallOffPartition;
import kestrel.protocol.operate.Dismiss;
import kestrel.protocol.operate.Enrol;

/**
 * Adds a funds partition while the venue trades. This only starts the members and begins the {@link Split}, which the cluster
 * then finishes by itself. Members that the cluster file has and the venue lacks are what an interrupted run leaves, and the next
 * run goes on with them.
 */
public final class Partitions {
    /** Names the partition until a run has reported it, so that a repeated command does not add another. */
    private static final String UNFINISHED_FILE = "adding-partition";

    private static final Duration STATUS_PATIENCE = Duration.ofSeconds(1);

    private final Site site;

    public Partitions(Site site) {
        this.site = site;
    }

    /**
     * Returns the new partition's number.
     *
     * @param from the partition to split, or -1 for one that has the largest share of the accounts
     * @param places one for each member
     * @param orderPlaces one for each member of the order log, which comes with the second partition
     */
    public int add(int from, List<Growth.Place> places, List<Growth.Place> orderPlaces) {
        Venue venue = venue();
        Split pending = venue.placement().pendingSplit();
        Decoder unfinished = RecordFile.read(site.notes(), UNFINISHED_FILE);
        int added = Math.min(
                unfinished == null ? Integer.MAX_VALUE : unfinished.count(),
                venue.listing().partitions());
        if (added == venue.listing().partitions()) {
            AddPartition action = pending == null ? prepare(venue, from, places, orderPlaces) : null;
            if (added == 1) {
                enrolOrderMembers(venue);
            }
            startMembers(added);
            awaitEnd(added, action == null ? venue.version() : begin(action));
        }
        site.notes().disk().delete(UNFINISHED_FILE);
        return added;
    }

    /** Undoes a run whose members are still copying, or have not begun to. */
    public void abort() {
        Venue venue = venue();
        int added = venue.listing().partitions();
        if (venue.placement().pendingSplit() != null) {
            site.operate(new CallOffPartition(added));
        } else if (members(added).isEmpty()) {
            throw new CommandException("no funds partition is being added");
        }
        if (added == 1) {
            members(ClusterSpec.ORDER).stream()
                    .filter(member -> venue.placement().names(member.name()))
                    .forEach(member -> site.operate(new Dismiss(member.name())));
        }
        List<ProcessSpec> members = newMembers(added);
        site.cluster.processes().stop(members.stream().map(ProcessSpec::name).toList());
        members.forEach(member -> DurableFiles.empty(site.folder.dataDir(member.name())));
        site.notes().disk().delete(UNFINISHED_FILE);
        FolderEdits.setMembers(
                site.folder,
                site.processes().stream()
                        .filter(member ->
                                members.stream().noneMatch(gone -> gone.name().equals(member.name())))
                        .toList());
    }

    /** Puts the members in the cluster file, unless an earlier run has. */
    private AddPartition prepare(Venue venue, int from, List<Growth.Place> places, List<Growth.Place> orderPlaces) {
        int added = venue.listing().partitions();
        List<ProcessSpec> all = new ArrayList<>(site.processes());
        if (all.stream().noneMatch(process -> process.role() == Role.FUNDS && process.partition() == added - 1)) {
            throw new CommandException("this cluster file lacks a funds partition; copy the current one here");
        }
        List<ProcessSpec> members = new ArrayList<>(members(added));
        for (Growth.Place place : members.isEmpty() ? places : List.<Growth.Place>of()) {
            members.add(FolderEdits.draft(
                    site.folder, all, Role.FUNDS, added, place.host(), place.zone(), place.basePort()));
            all.add(members.getLast());
        }
        for (Growth.Place place :
                all.stream().noneMatch(ProcessSpec::keepsOrderLog) ? orderPlaces : List.<Growth.Place>of()) {
            all.add(FolderEdits.draft(
                    site.folder, all, Role.FUNDS, ClusterSpec.ORDER, place.host(), place.zone(), place.basePort()));
        }
        AddPartition action = new AddPartition(
                from == -1 ? largest(venue.listing()) : from,
                added,
                members.stream().map(ProcessSpec::enrolment).toList());
        if (action.from() < 0 || action.from() >= added) {
            throw new CommandException("there is no funds partition " + action.from());
        }
        Site.requireFit(action, reenrol(action, venue));
        List<ProcessSpec> checked = FolderEdits.with(site.folder, all);
        RecordFile.replace(site.notes(), UNFINISHED_FILE, new Encoder().varint(added));
        FolderEdits.setMembers(site.folder, checked);
        return action;
    }

    /** A member that was replaced during an earlier try is still enrolled, perhaps elsewhere. */
    private Venue reenrol(AddPartition action, Venue venue) {
        Venue latest = venue;
        for (Enrolment member : action.members()) {
            if (venue.placement().names(member.name())
                    && !venue.placement().enrolled().contains(member)) {
                latest = site.operate(new Enrol(member));
            }
        }
        return latest;
    }

    private void enrolOrderMembers(Venue venue) {
        members(ClusterSpec.ORDER).stream()
                .filter(member -> !venue.placement().names(member.name()))
                .forEach(member -> site.operate(new Enrol(member.enrolment())));
    }

    private List<ProcessSpec> newMembers(int added) {
        return Stream.concat(members(added).stream(), added == 1 ? members(ClusterSpec.ORDER).stream() : Stream.empty())
                .toList();
    }

    private void startMembers(int added) {
        List<ProcessSpec> members = newMembers(added);
        List<String> remote = new ArrayList<>();
        List<String> local = new ArrayList<>();
        members.forEach(member -> (ThisMachine.hosts(member) ? local : remote).add(member.name()));
        if (!remote.isEmpty()) {
            Progress.say("now copy what kestrel pack writes to each host of " + String.join(", ", remote)
                    + ", and start them. Trading goes on");
        }
        site.cluster.start(local, site.timeout());
    }

    /** Returns the venue version that it made. */
    private long begin(AddPartition action) {
        List<String> names =
                newMembers(action.added()).stream().map(ProcessSpec::name).toList();
        site.await(
                "the new members",
                () -> site.cluster.status(names, STATUS_PATIENCE).stream()
                        // The accounts that move would wait for a leader whose code is not compiled yet.
                        .filter(state -> state.status() == null || state.isWarming())
                        .findFirst()
                        .map(state -> state.name() + (state.status() == null ? " does not answer" : " is warming up")));
        // A partition is not split again until what was in flight at its last split has been settled.
        site.await(
                "settlement",
                () -> Site.unless(site.withClient(BlockingClient::progress).settled(), "it is behind"));
        return site.operate(action).version();
    }

    private void awaitEnd(int added, long version) {
        site.await("the new partition", () -> {
            Venue announced = site.survey().wiring().venue();
            if (announced.version() < version) {
                return Optional.of("funds has not announced it");
            }
            Split split = announced.placement().split(added);
            if (split == null) {
                throw new CommandException("the cluster has called the new partition off, since a member stayed away"
                        + " or a disk ran short; see the notes of partition 0's leader, and run this again");
            }
            return switch (split.stage()) {
                case COPYING -> Optional.of(behind(split) + " catching up with partition " + split.from());
                case FORKING -> Optional.of("it is taking over its accounts");
                case DONE ->
                    Site.unless(
                            site.withClient(client -> client.markets().listing().partitions() > added),
                            "clients have not heard of it");
            };
        });
    }

    private String behind(Split split) {
        return site.cluster.status(split.members(), STATUS_PATIENCE).stream()
                .filter(state -> state.health() != ProcessState.Health.LIVE)
                .findFirst()
                .map(state -> state.name() + " is")
                .orElse("its members are");
    }

    private static int largest(Listing listing) {
        return IntStream.range(0, listing.partitions())
                .boxed()
                .min(Comparator.comparingLong(listing::dilution))
                .orElseThrow();
    }

    private List<ProcessSpec> members(int partition) {
        return site.folder.members(Role.FUNDS).stream()
                .filter(member -> member.partition() == partition)
                .toList();
    }

    private Venue venue() {
        return site.withClient(BlockingClient::venue);
    }
}
