package kestrel.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.platform.Agent;
import kestrel.platform.Platform;

/** Drives many clients on one thread. A turn steps only those with something to do, so idle ones cost little. */
public final class ClientGroup implements Agent {
    private static final long MIN_SWEEP_NANOS = 5_000_000;

    private final class Member {
        final Client client;
        boolean awake;
        long dueNanos = IDLE;

        Member(ClientOptions options, ReportListener listener) {
            client = new Client(platform, options, listener, this::wake);
        }

        long step(long nowNanos) {
            try {
                return client.step(nowNanos);
            } catch (RuntimeException bug) {
                client.onBug(bug);
                return IDLE;
            }
        }

        void wake() {
            if (!awake) {
                awake = true;
                woken.add(this);
            }
        }
    }

    private final Platform platform;
    private final List<Member> members = new ArrayList<>();
    private final ArrayDeque<Member> woken = new ArrayDeque<>();
    private final ArrayDeque<Member> gathering = new ArrayDeque<>();
    private long earliestNanos = IDLE;
    private long nextSweepNanos;

    public ClientGroup(Platform platform) {
        this.platform = platform;
    }

    /** A new client, which the group steps until it stops. */
    public Client add(ClientOptions options, ReportListener listener) {
        Member member = new Member(options, listener);
        members.add(member);
        member.wake();
        return member.client;
    }

    /** The same, but what the client or its listener throws goes to {@code onBug}, and stops that client alone. */
    public Client add(ClientOptions options, ReportListener listener, Consumer<RuntimeException> onBug) {
        Client client = add(options, listener);
        client.contain(onBug);
        return client;
    }

    @Override
    public long step(long nowNanos) {
        if (nowNanos >= Math.max(earliestNanos, nextSweepNanos)) {
            sweep(nowNanos);
        }
        while (!gathering.isEmpty()) {
            gathering.removeFirst().wake();
        }
        long gatheredNanos = IDLE;
        for (int left = woken.size(); left > 0; left--) {
            Member member = woken.removeFirst();
            member.dueNanos = member.step(nowNanos);
            member.awake = false;
            if (member.dueNanos <= nowNanos) {
                member.wake();
            } else if (member.client.isGathering()) {
                gathering.add(member);
                gatheredNanos = Math.min(gatheredNanos, member.dueNanos);
            } else {
                earliestNanos = Math.min(earliestNanos, member.dueNanos);
            }
        }
        return woken.isEmpty() ? Math.min(gatheredNanos, Math.max(earliestNanos, nextSweepNanos)) : nowNanos;
    }

    private void sweep(long nowNanos) {
        nextSweepNanos = nowNanos + MIN_SWEEP_NANOS;
        earliestNanos = IDLE;
        members.removeIf(member -> member.client.failure() != null);
        for (int i = 0; i < members.size(); i++) {
            Member member = members.get(i);
            if (member.dueNanos <= nowNanos) {
                member.wake();
            } else {
                earliestNanos = Math.min(earliestNanos, member.dueNanos);
            }
        }
    }
}
