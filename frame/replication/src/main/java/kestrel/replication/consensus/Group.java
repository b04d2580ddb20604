package kestrel.replication.consensus;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import kestrel.log.Folder;
import kestrel.log.RecordFile;
import kestrel.pipeline.Host;
import kestrel.pipeline.Store;
import kestrel.pipeline.mesh.Link;
import kestrel.pipeline.mesh.MemberAddresses;
import kestrel.pipeline.spec.ClusterSpec;
import kestrel.pipeline.spec.ServiceNames;
import kestrel.pipeline.spec.Setting;
import kestrel.platform.OffloadThread;
import kestrel.platform.RarePath;
import kestrel.platform.SpareThread;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Rulebook;
import kestrel.replication.consensus.VoteSlots.Vote;
import kestrel.state.Invariant;

/** One member's view of its group: the other members, and its term, its vote and their incarnations, which are kept on disk. */
public final class Group {
    static final int NOBODY = -1;
    private static final String TERM_FILE = "term";

    /** In the log's own folder, so that it leaves with the stand-in when a log that was away is put back. */
    private static final String REFILLING_FILE = "refilling";

    public final Host host;
    /** Runs the funds machine. */
    public final OffloadThread offloadThread;

    /** Decodes and encodes for the machine when that has much to do. */
    public final SpareThread spareThread;

    public final int partition;
    public final int self;
    public final List<Peer> peers = new ArrayList<>();
    public final long timeoutNanos;
    public final Incarnations incarnations;
    final LeaderWatch leaderWatch;
    /** For each other member, whether the third one says that it answers. */
    public final boolean[] vouchedFor = new boolean[ClusterSpec.MEMBERS];

    /** For each other member, whether it last said that it is about to be stopped. */
    final boolean[] mayBeStopped = new boolean[ClusterSpec.MEMBERS];

    /** Whether this member is out, and has heard from only one other since its start. */
    boolean restsOnOneWord;

    public LeaderPenalty penalty = LeaderPenalty.NONE;

    /** For each other member, the last that it has told. */
    public final LeaderPenalty[] penalties = new LeaderPenalty[ClusterSpec.MEMBERS];

    /** Whether this member holds a lease to stop, and so asks to be put in maintenance. */
    public boolean mayStop;

    private final List<String> names;
    private final Folder logFolder;
    private final VoteSlots voteSlots;
    private long term;
    private int votedFor = NOBODY;
    private boolean refilling;
    /** For each member, how often it had moved when this one last knew it to have recovered. */
    private final long[] recoveredAs = new long[ClusterSpec.MEMBERS];

    private boolean mayLackMoves;
    private long skewMicros;
    private long lastStamp;
    private long quietSince;
    private MemberAddresses memberAddresses = MemberAddresses.NONE;
    private List<MemberAddresses.Tenure> tenures = List.of();

    public record Peer(int index, Link link) {}

    public Group(Host host, int partition) {
        this.host = host;
        offloadThread = host.platform().newOffloadThread("funds");
        spareThread = host.platform().newSpareThread("funds-codec");
        this.partition = partition;
        names = host.mesh().spec().members(partition);
        self = names.indexOf(host.mesh().self());
        timeoutNanos = host.tuning().nanos(Setting.FAILURE_TIMEOUT_MS);
        Arrays.fill(penalties, LeaderPenalty.NONE);
        quietSince = host.platform().nanos();
        for (int index = 0; index < names.size(); index++) {
            if (index != self) {
                peers.add(new Peer(index, host.mesh().link(names.get(index))));
            }
        }
        leaderWatch = new LeaderWatch(host, peers, timeoutNanos);
        logFolder = host.folder(Store.logPath(ServiceNames.funds(partition)));
        refilling = logFolder.disk().exists(logFolder.file(REFILLING_FILE));

        // A missing or damaged file is a bad disk like any other: recovery takes the term from the other members.
        Decoder saved = RecordFile.read(host.folder(""), TERM_FILE);
        boolean wasRefilling = false;
        if (saved != null) {
            term = saved.varint();
            votedFor = (int) saved.signed();
            // Earlier releases kept it here, and nothing after it.
            wasRefilling = saved.hasRemaining() && saved.flag();
            mayLackMoves = !saved.hasRemaining() || saved.flag();
            Arrays.setAll(recoveredAs, _ -> saved.hasRemaining() ? saved.varint() : 0);
            skewMicros = saved.hasRemaining() ? saved.signed() : 0;
        }
        voteSlots = new VoteSlots(host.folder(""));
        if (voteSlots.latest().isAfter(new Vote(term, votedFor))) {
            term = voteSlots.latest().term();
            votedFor = voteSlots.latest().candidate();
        }
        incarnations = new Incarnations(
                this, saved != null && saved.hasRemaining() ? saved.list(Incarnation::read) : List.of());
        if (wasRefilling) {
            setRefilling(true);
            save();
        }
    }

    public long term() {
        return term;
    }

    int votedFor() {
        return votedFor;
    }

    /** Whether this member lost its log and has not recovered since. What it has fetched so far vouches for nothing. */
    public boolean isRefilling() {
        return refilling;
    }

    /** Blocks until it is durable. */
    public void setRefilling(boolean value) {
        if (refilling != value) {
            refilling = value;
            if (value) {
                logFolder.disk().create(logFolder.file(REFILLING_FILE)).close();
            } else {
                logFolder.disk().delete(logFolder.file(REFILLING_FILE));
            }
            logFolder.sync();
        }
    }

    /** Whether that member's machine has taken another's place, and is not known to have recovered in it. */
    boolean isSuccessor(int member) {
        return tenures().get(member).number() != recoveredAs[member];
    }

    /** Blocks until it is durable. */
    void onRecovered() {
        setRefilling(false);
        voteSlots.prepare();
        onRecovered(self);
    }

    /** Blocks until it is durable, if it is news. */
    void onRecovered(int member) {
        if (isSuccessor(member)) {
            recoveredAs[member] = tenures().get(member).number();
            save();
        }
    }

    /** Earlier releases kept logged moves only in the state, which loads later than a member recovers. */
    boolean mayLackMoves() {
        return mayLackMoves;
    }

    /** A leader has loaded its state, and tells the moves in it before any entry of its own. Blocks until it is durable. */
    void onToldOfAllMoves() {
        mayLackMoves = false;
        save();
    }

    /** About how far this wall clock was ahead of the log's stamps, when a member was last out. */
    public long skewMicros() {
        return skewMicros;
    }

    /** Blocks until it is durable. */
    void keepSkew(long micros) {
        skewMicros = micros;
        save();
    }

    /** For how long this process has run since its log last changed. The last commit is at least as old, whatever the wall clocks say. */
    long quietMicros() {
        return (host.platform().nanos() - quietSince) / 1000;
    }

    void onLastEntry(long stamp) {
        if (stamp != lastStamp) {
            lastStamp = stamp;
            quietSince = host.platform().nanos();
        }
    }

    /** Which machine this member takes each of the three to be. */
    List<MemberAddresses.Tenure> tenures() {
        MemberAddresses now = host.mesh().memberAddresses();
        if (tenures.isEmpty() || !now.equals(memberAddresses)) {
            tenures = names.stream().map(now::tenure).toList();
        }
        memberAddresses = now;
        return tenures;
    }

    /** Rises when this member's name moves, or a later incarnation has it. Another machine may have voted under it since this was lower. */
    public long ownMoves() {
        return tenures().get(self).number() + incarnations.ownChanges();
    }

    public int indexOf(Link link) {
        return names.indexOf(link.peer());
    }

    /** Whether this is a link that this member dialled to another. */
    boolean isPeer(Link link) {
        return peers.stream().anyMatch(peer -> peer.link().equals(link));
    }

    public String name(int index) {
        return names.get(index);
    }

    /** How soon a question to another member is asked again. */
    long retryNanos() {
        return timeoutNanos / 6;
    }

    /** Blocks until it is durable. */
    void record(long newTerm, int vote) {
        Invariant.check(newTerm >= term, "terms rise");
        term = newTerm;
        votedFor = vote;
        if (host.mesh().isActive(Rulebook.V0_7)) {
            voteSlots.write(new Vote(term, vote));
        } else {
            // The member may yet go back to 0.6.0, which reads only this file.
            save();
        }
    }

    /** Blocks until it is durable. Release 0.6.0 reads no further than the skew. */
    void save() {
        Encoder out = new Encoder().varint(term).signed(votedFor).flag(false).flag(mayLackMoves);
        Arrays.stream(recoveredAs).forEach(out::varint);
        RecordFile.replace(host.folder(""), TERM_FILE, incarnations.write(out.signed(skewMicros)));
    }

    public void note(String message) {
        host.platform().note(message);
    }

    public void reached(RarePath path) {
        host.platform().reached(path);
    }
}
