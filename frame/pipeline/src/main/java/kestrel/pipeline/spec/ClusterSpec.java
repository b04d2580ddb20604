package kestrel.pipeline.spec;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import kestrel.platform.Tls;
import kestrel.protocol.Enrolment;
import kestrel.protocol.Placement;
import kestrel.protocol.Rulebook;
import kestrel.protocol.Split;
import org.jspecify.annotations.Nullable;

/**
 * What a process must know before it can reach the funds log: who the others are, and the secret that they share.
 *
 * @param id stamped on every file, so that another cluster's folder is noticed
 * @param secret it may change while a process runs
 * @param tls null if connections are not encrypted
 */
public record ClusterSpec(
        long id,
        Supplier<Secrets> secret,
        List<ProcessSpec> processes,
        Tuning tuning,
        @Nullable Tls tls) {
    public static final int MEMBERS = 3;

    /** In place of a partition's number, for the <em>group</em> of three that keeps the order log. */
    public static final int ORDER = 255;

    public ClusterSpec {
        processes = List.copyOf(processes);
        if (processes.stream().map(ProcessSpec::name).distinct().count() != processes.size()) {
            throw new IllegalArgumentException("two processes have the same name");
        }
        for (int partition = 0; partition < Math.max(1, partitions(processes)); partition++) {
            if (members(processes, partition).size() != MEMBERS) {
                throw new IllegalArgumentException("funds partition " + partition + " needs exactly three processes");
            }
        }
    }

    /** A cluster whose connections are not encrypted. */
    public ClusterSpec(long id, String secret, List<ProcessSpec> processes, Tuning tuning) {
        this(id, Secrets.first(secret), processes, tuning);
    }

    public ClusterSpec(long id, Supplier<Secrets> secret, List<ProcessSpec> processes, Tuning tuning) {
        this(id, secret, processes, tuning, null);
    }

    public ProcessSpec process(String name) {
        return find(name).orElseThrow(() -> new IllegalArgumentException("the cluster has no process named " + name));
    }

    public Optional<ProcessSpec> find(String name) {
        return processes.stream().filter(process -> process.name().equals(name)).findFirst();
    }

    /** With the processes that the funds log adds or moves. No process changes its role or its partition. */
    public ClusterSpec with(Placement placement) {
        Map<String, ProcessSpec> byName = new LinkedHashMap<>();
        processes.forEach(process -> byName.put(process.name(), process));
        for (Split split : placement.splits()) {
            for (String member : split.members()) {
                placement.enrolled().stream()
                        .filter(enrolment -> enrolment.name().equals(member))
                        .forEach(enrolment -> byName.putIfAbsent(
                                member, ProcessSpec.of(enrolment).in(split.partition())));
            }
        }
        for (Enrolment enrolment : placement.enrolled()) {
            ProcessSpec known = byName.get(enrolment.name());
            ProcessSpec process = ProcessSpec.of(enrolment);
            if (known == null && (process.role() != Role.FUNDS || process.keepsOrderLog())) {
                byName.put(process.name(), process);
            } else if (known != null && known.role() == process.role() && !enrolment.onlyIfMissing()) {
                byName.put(process.name(), known.movedTo(process.address(), process.zone()));
            }
        }
        return new ClusterSpec(id, secret, List.copyOf(byName.values()), tuning, tls);
    }

    public ClusterSpec with(Secrets others) {
        return new ClusterSpec(id, others, processes, tuning, tls);
    }

    public boolean hasAll(List<String> names) {
        return names.stream().allMatch(name -> find(name).isPresent());
    }

    /** Whether the processes are on several hosts, so that packets are dear. */
    public boolean isSpread() {
        return processes.stream()
                        .map(process -> process.address().host())
                        .distinct()
                        .count()
                > 1;
    }

    /** Whether another process that has work to do runs on the same host. */
    public boolean sharesHost(ProcessSpec process, Placement placement) {
        return processes.stream()
                .anyMatch(other -> !other.equals(process)
                        && other.address().host().equals(process.address().host())
                        && (!other.enrolment().runsTwins() || placement.holdsTwin(other.name())));
    }

    public int partitions() {
        return partitions(processes);
    }

    /** The earliest rules under which this release can run it. Several partitions need the order log. */
    public Rulebook leastRulebook() {
        return partitions() > 1 && !Rulebook.BASE.includes(Rulebook.V0_7) ? Rulebook.V0_7 : Rulebook.BASE;
    }

    /** Whether it has the members of an order log. */
    public boolean hasOrderLog() {
        return members(ORDER).size() == MEMBERS;
    }

    /** The partitions, and then the order log if it has members. */
    public List<Integer> groups() {
        return groups(partitions(), hasOrderLog());
    }

    static List<Integer> groups(int partitions, boolean withOrderLog) {
        return IntStream.concat(IntStream.range(0, partitions), withOrderLog ? IntStream.of(ORDER) : IntStream.empty())
                .boxed()
                .toList();
    }

    /** The names of the members of a funds partition, or of {@link #ORDER}. */
    public List<String> members(int partition) {
        return members(processes, partition);
    }

    @Override
    public String toString() {
        return "cluster " + Long.toHexString(id);
    }

    private static int partitions(List<ProcessSpec> processes) {
        return processes.stream()
                .filter(process -> process.role() == Role.FUNDS && !process.keepsOrderLog())
                .mapToInt(process -> process.partition() + 1)
                .max()
                .orElse(0);
    }

    private static List<String> members(List<ProcessSpec> processes, int partition) {
        return processes.stream()
                .filter(process -> process.role() == Role.FUNDS && process.partition() == partition)
                .map(ProcessSpec::name)
                .toList();
    }
}
