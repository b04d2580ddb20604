package kestrel.operations;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.audit.ClusterSurvey;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.cluster.CommandException;
import kestrel.cluster.FolderEdits;
import kestrel.cluster.ProcessState;
import kestrel.cluster.Progress;
import kestrel.cluster.ThisMachine;
import kestrel.log.RecordFile;
import kestrel.pipeline.health.ProcessStatus;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;
import kestrel.pipeline.spec.Wiring;
import kestrel.platform.Address;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Placement;
import kestrel.protocol.operate.Dismiss;
import kestrel.protocol.operate.Enrol;
import kestrel.protocol.operate.MoveTwin;
import kestrel.replication.consensus.PairLease;

/** Adds, replaces and removes the processes of a running cluster, and moves twins between them. */
public final class Growth {

    /** Where a process is to run. With a base port of zero, one is chosen. */
    public record Place(String host, String zone, int basePort) {}

    /** Describes a process until a run has reported it, so that a repeated command does not add another. */
    private static final String UNFINISHED_FILE = "adding-process";

    private final Site site;

    public Growth(Site site) {
        this.site = site;
    }

    /** Tells the cluster and the cluster file of a new process, and starts it if it belongs on this machine. */
    public ProcessSpec add(Role role, Place place) {
        if (role == Role.FUNDS) {
            throw new CommandException("funds processes come in threes; see kestrel partition add");
        }
        List<ProcessSpec> known = site.processes();
        ProcessSpec process = unfinished(known)
                .filter(begun -> begun.role() == role
                        && begun.address().host().equals(place.host())
                        && begun.zone().equals(place.zone())
                        && (place.basePort() == 0 || begun.address().port() == place.basePort()))
                .orElseGet(() ->
                        FolderEdits.draft(site.folder, known, role, 0, place.host(), place.zone(), place.basePort()));
        RecordFile.replace(site.notes(), UNFINISHED_FILE, new Encoder().text(process.name()));
        enrol(process);
        site.notes().disk().delete(UNFINISHED_FILE);
        return process;
    }

    /** The process that an interrupted run has told the cluster of. */
    private Optional<ProcessSpec> unfinished(List<ProcessSpec> known) {
        return Optional.ofNullable(RecordFile.read(site.notes(), UNFINISHED_FILE))
                .map(Decoder::text)
                .flatMap(name -> known.stream()
                        .filter(process -> process.name().equals(name))
                        .findFirst());
    }

    private void log(ProcessSpec process) {
        try {
            if (!site.withClient(BlockingClient::venue).placement().enrolled().contains(process.enrolment())) {
                site.operateInTime(new Enrol(process.enrolment()));
            }
        } catch (ClientException e) {
            if (!e.timedOut() || Site.leader(site.survey(), 0).isEmpty()) {
                throw e;
            }
            // The last gateway may be what is lost, or another partition may be cut off from the first.
            LostMember.tellLeader(site, process);
        }
    }

    /** Gives a process that has stopped another address. It then copies its data from its peers. */
    public ProcessSpec replace(String name, Place place) {
        ProcessSpec old = site.process(name);
        if (site.cluster.status(old).health() != ProcessState.Health.DOWN) {
            throw new CommandException(name + " still runs; stop it first, after kestrel ready-to-stop " + name);
        }
        return enrol(old.movedTo(
                new Address(place.host(), place.basePort() == 0 ? old.address().port() : place.basePort()),
                place.zone()));
    }

    /** Moves a process's twins away, stops it if it runs here, and takes it out of the cluster file. */
    public ProcessSpec remove(String name) {
        List<ProcessSpec> known = site.processes();
        ProcessSpec process = site.process(name);
        List<ProcessSpec> rest =
                known.stream().filter(member -> !member.name().equals(name)).toList();
        long peers =
                rest.stream().filter(member -> member.role() == process.role()).count();
        if (process.role() == Role.FUNDS) {
            throw new CommandException("a funds member can be replaced, but not removed");
        }
        if (process.role() == Role.GATEWAY && peers == 0) {
            throw new CommandException(name + " is the only gateway");
        }
        if (process.role() == Role.MATCHING && peers < Placement.TWINS) {
            throw new CommandException("a cluster keeps two matching processes; add one first");
        }
        List<MoveTwin> moves = movesFrom(name, awaitMoves());
        if (known.contains(process)) {
            // The steps below look for it in the file, which may be older than it is.
            FolderEdits.setMembers(site.folder, known);
        }
        IsolationPause.during(site, () -> {
            carryOut(moves);
            Readiness.awaitRemoval(site, name);
            site.operate(new Dismiss(name));
            site.cluster.processes().stop(List.of(name));
        });
        FolderEdits.setMembers(site.folder, rest);
        return process;
    }

    private static List<MoveTwin> movesFrom(String name, ClusterSurvey survey) {
        List<List<String>> twins =
                new ArrayList<>(survey.wiring().venue().placement().twins());
        List<MoveTwin> moves = new ArrayList<>();
        for (int service = 0; service < twins.size(); service++) {
            if (twins.get(service).contains(name)) {
                String stranded = survey.wiring().service(service);
                MoveTwin move = best(survey, twins, service, name, candidates(survey, _ -> true))
                        .orElseThrow(() ->
                                new CommandException("no other live process can take " + stranded + "; add one first"));
                moves.add(plan(twins, move));
            }
        }
        return moves;
    }

    /** Returns once the new twin is whole and the old one has been dropped. */
    public void move(String service, String from, String to) {
        ClusterSurvey survey = site.survey();
        MoveTwin move = new MoveTwin(indexOf(survey.wiring(), service), from, to);
        List<String> holders = survey.wiring().twins(move.service());
        if (holders.size() > Placement.TWINS
                && holders.getFirst().equals(from)
                && holders.getLast().equals(to)) {
            requireDone(move, awaitMoves());
        } else if (holders.size() > Placement.TWINS) {
            site.operate(move);
        } else if (candidates(survey, _ -> true).stream()
                .noneMatch(process -> process.name().equals(to))) {
            throw new CommandException(
                    to + " is not a live matching, settlement or spare process, or is kept for an isolated shard");
        } else {
            carryOut(List.of(move));
        }
    }

    /** Evens out the twins over the live matching processes, never bringing two closer. Returns how many it moved. */
    public int balance() {
        int moved = 0;
        for (List<MoveTwin> moves = evenOut(awaitMoves()); !moves.isEmpty(); moves = evenOut(awaitMoves())) {
            carryOut(moves);
            moved += moves.size();
        }
        return moved;
    }

    static int indexOf(Wiring wiring, String service) {
        return IntStream.rangeClosed(0, wiring.venue().placement().settlementIndex())
                .filter(index -> wiring.service(index).equals(service)
                        || wiring.service(index).equals("shard-" + service))
                .findFirst()
                .orElseThrow(() -> new CommandException("there is no " + service + "; name a shard from 0 to "
                        + (wiring.shards() - 1) + ", transfers or settlement"));
    }

    private ProcessSpec enrol(ProcessSpec process) {
        boolean awaited = LostMember.isAwaited(site, process);
        // This folder may lack processes that were added on another host, which only a live member can tell.
        List<ProcessSpec> known = awaited ? missingWith(process) : site.processes();
        List<ProcessSpec> members = FolderEdits.with(
                site.folder, Stream.concat(known.stream(), Stream.of(process)).toList());
        if (awaited) {
            LostMember.relocate(site, process);
        } else if (process.role() == Role.FUNDS) {
            LostMember.relocateByLog(site, process, () -> log(process));
        } else {
            log(process);
        }
        FolderEdits.setMembers(site.folder, members);
        if (ThisMachine.hosts(process)) {
            site.cluster.start(List.of(process.name()), awaited ? site.timeout().plus(PairLease.WAIT) : site.timeout());
        } else if (awaited) {
            // Funds can announce nothing until the operator has started it there.
            return process;
        }
        site.await(
                "this tool to hear of it",
                () -> Site.unless(
                        site.survey()
                                .wiring()
                                .spec()
                                .find(process.name())
                                .map(ProcessSpec::address)
                                .equals(Optional.of(process.address())),
                        "funds has not announced it"));
        if (ThisMachine.hosts(process) && process.role() != Role.GATEWAY) {
            site.await(
                    "its answer",
                    () -> Site.unless(
                            site.survey().processes().containsKey(process.name()),
                            process.name() + " does not answer"));
        }
        return process;
    }

    /**
     * What a cluster file that lacks this member, and so its whole group, must take from the funds log. The addresses that it has
     * stay, since with no leader they may be moves that are not logged yet.
     */
    private List<ProcessSpec> missingWith(ProcessSpec member) {
        List<String> filed = site.folder.names();
        return filed.contains(member.name())
                ? List.of()
                : site.processes().stream()
                        .filter(process -> !filed.contains(process.name()))
                        .toList();
    }

    /** One round, in which no lane moves twice. */
    private static List<MoveTwin> evenOut(ClusterSurvey survey) {
        List<List<String>> twins =
                new ArrayList<>(survey.wiring().venue().placement().twins());
        List<ProcessSpec> matching = candidates(survey, process -> process.role() == Role.MATCHING);
        ClusterSpec spec = survey.wiring().spec();
        List<MoveTwin> moves = new ArrayList<>();
        for (int lane = 0; lane < twins.size() - 1; lane++) {
            List<String> holders = twins.get(lane);
            String from = Collections.max(holders, Comparator.comparingInt(holder -> load(twins, holder)));
            ProcessSpec stayer = spec.process(holders.get(1 - holders.indexOf(from)));
            if (survey.wiring().venue().placement().isolated().contains(lane)) {
                continue;
            }
            best(survey, twins, lane, from, matching)
                    .filter(move -> load(twins, move.to()) + 1 < load(twins, from)
                            && stayer.closeness(spec.process(move.to())) <= stayer.closeness(spec.process(from)))
                    .ifPresent(move -> moves.add(plan(twins, move)));
        }
        return moves;
    }

    /** To the process that is furthest from the twin that stays, and then least loaded. */
    private static Optional<MoveTwin> best(
            ClusterSurvey survey, List<List<String>> twins, int service, String from, List<ProcessSpec> candidates) {
        List<String> holders = twins.get(service);
        ProcessSpec stayer = survey.wiring().spec().process(holders.get(1 - holders.indexOf(from)));
        return candidates.stream()
                .filter(process -> !holders.contains(process.name()))
                .min(Comparator.comparingInt(stayer::closeness)
                        .thenComparingInt(process -> load(twins, process.name())))
                .map(to -> new MoveTwin(service, from, to.name()));
    }

    private static MoveTwin plan(List<List<String>> twins, MoveTwin move) {
        twins.set(
                move.service(),
                twins.get(move.service()).stream()
                        .map(holder -> holder.equals(move.from()) ? move.to() : holder)
                        .toList());
        return move;
    }

    private static int load(List<List<String>> twins, String process) {
        return new Placement(twins).load(process);
    }

    private static List<ProcessSpec> candidates(ClusterSurvey survey, Predicate<ProcessSpec> wanted) {
        return survey.wiring().spec().processes().stream()
                .filter(process -> process.enrolment().runsTwins()
                        && wanted.test(process)
                        && !survey.wiring().venue().placement().isReserved(process.name())
                        && Site.status(survey, process.name())
                                .filter(ProcessStatus::live)
                                .isPresent())
                .toList();
    }

    /** One at a time, so that copying costs the venue little. */
    private void carryOut(List<MoveTwin> moves) {
        for (MoveTwin move : moves) {
            Wiring wiring = site.survey().wiring();
            if (!wiring.venue().placement().names(move.to())) {
                site.operate(
                        new Enrol(wiring.spec().process(move.to()).enrolment().ifMissing()));
            }
            long version = site.operate(move).version();
            site.await(
                    "the move to begin",
                    () -> Site.unless(
                            site.survey().wiring().venue().version() >= version, "funds has not announced it"));
            requireDone(move, awaitMoves());
            Progress.say("moved " + wiring.service(move.service()) + " from " + move.from() + " to " + move.to());
        }
    }

    private static void requireDone(MoveTwin move, ClusterSurvey survey) {
        List<String> holders = survey.wiring().twins(move.service());
        if (!holders.contains(move.to()) || holders.contains(move.from())) {
            throw new CommandException("a process stayed away during the move, so "
                    + survey.wiring().service(move.service()) + " is now on " + String.join(" and ", holders));
        }
    }

    private ClusterSurvey awaitMoves() {
        site.await(
                "new twins to be whole",
                () -> site.survey().wiring().venue().placement().twins().stream()
                        .filter(holders -> holders.size() > Placement.TWINS)
                        .findFirst()
                        .map(holders -> "one is still moving to " + holders.getLast()));
        return site.survey();
    }
}
