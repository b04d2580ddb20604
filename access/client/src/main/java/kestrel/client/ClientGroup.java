package kestrel.client;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import kestrel.platform.Agent;
import kestrel.platform.Platform;

/** Drives many clients on one thread. A turn steps only those with something to do, so idle ones cost little. */
public final class ClientGroup implements Agent {
    /** Clients' timers fire up to this late, so that those of a crowd share their turns. */
    private static final long TIMER_SLACK_NANOS = 1_000_000;

    private static final int UNTIMED = -1;

    private final class Member {
        final Client client;
        boolean awake;
        long dueNanos = IDLE;
        /** Its key in {@link #timed}, which is never after {@link #dueNanos}. */
        long timedNanos;

        int place = UNTIMED;

        Member(ClientOptions options, ReportListener listener) {
            client = new Client(platform, options, listener, listings, gateways, this::wake);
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
    private final Listings listings = new Listings();
    private final SharedGateways gateways = new SharedGateways();
    /** A binary heap. A deadline that moves later, as most do, is left where it is until it comes up. */
    private final List<Member> timed = new ArrayList<>();

    private final ArrayDeque<Member> woken = new ArrayDeque<>();
    private final ArrayDeque<Member> gathering = new ArrayDeque<>();
    private long nextTimersNanos;

    public ClientGroup(Platform platform) {
        this.platform = platform;
    }

    /** A new client, which the group steps until it stops. */
    public Client add(ClientOptions options, ReportListener listener) {
        Member member = new Member(options, listener);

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
        if (nowNanos >= timersDueNanos()) {
            fireTimers(nowNanos);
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
                time(member);
            }
        }
        return woken.isEmpty() ? Math.min(gatheredNanos, timersDueNanos()) : nowNanos;
    }

    private long timersDueNanos() {
        return timed.isEmpty() ? IDLE : Math.max(timed.getFirst().timedNanos, nextTimersNanos);
    }

    private void fireTimers(long nowNanos) {
        nextTimersNanos = nowNanos + TIMER_SLACK_NANOS;
        while (!timed.isEmpty() && timed.getFirst().timedNanos <= nowNanos) {
            Member member = timed.getFirst();
            untime(member);
            if (member.dueNanos <= nowNanos) {
                member.wake();
            } else {
                time(member);
            }
        }
    }

    private void time(Member member) {
        if (member.dueNanos == IDLE) {
            untime(member);
        } else if (member.place == UNTIMED) {
            member.timedNanos = member.dueNanos;
            timed.add(member);
            settle(member, timed.size() - 1);
        } else if (member.dueNanos < member.timedNanos) {
            member.timedNanos = member.dueNanos;
            settle(member, member.place);
        }
    }

    private void untime(Member member) {
        if (member.place != UNTIMED) {
            Member last = timed.removeLast();
            if (last != member) {
                settle(last, member.place);
            }
            member.place = UNTIMED;
        }
    }

    /** Puts the member where it belongs in the heap, starting from a place that is free. */
    private void settle(Member member, int free) {
        int place = free;
        while (place > 0 && timed.get((place - 1) / 2).timedNanos > member.timedNanos) {
            put(timed.get((place - 1) / 2), place);
            place = (place - 1) / 2;
        }
        for (int child; (child = 2 * place + 1) < timed.size(); place = child) {
            child += child + 1 < timed.size() && timed.get(child + 1).timedNanos < timed.get(child).timedNanos ? 1 : 0;
            if (timed.get(child).timedNanos >= member.timedNanos) {
                break;
            }
            put(timed.get(child), place);
        }
        put(member, place);
    }

    private void put(Member member, int place) {
        timed.set(place, member);
        member.place = place;
    }
}
