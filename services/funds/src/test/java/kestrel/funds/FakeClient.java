package kestrel.funds;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;
import kestrel.protocol.Key;
import kestrel.protocol.Request;
import kestrel.protocol.Words;
import kestrel.protocol.funds.AnswerRun;
import kestrel.protocol.funds.Call;
import kestrel.protocol.funds.Envelope;
import kestrel.protocol.funds.Reply;
import kestrel.protocol.funds.RequestRun;
import org.jspecify.annotations.Nullable;

/** One session's connection to one partition. It fails the test if a number ever gets two different answers. */
final class FakeClient {
    static final String TOO_OLD = "too old";
    static final String WAITING = "waiting";

    final int partition;
    final int origin;
    final long session;
    final List<Reply> replies = new ArrayList<>();
    final TreeMap<Long, Request> sent = new TreeMap<>();
    final TreeMap<Long, Request> unanswered = new TreeMap<>();
    long epoch;
    long nextNumber = 1;
    long answeredUpTo;
    int shortSession;
    /** As its gateway has it. */
    long venueVersion;
    /** Replies are lost while this is set. */
    boolean deaf;

    /** If set, messages queue here, as they do ahead of a busy leader. */
    @Nullable
    List<Runnable> backlog;

    /** Whether what it queues there is also shown early. */
    boolean goesAhead;

    Consumer<Reply> onReply = _ -> {};

    private final FakeVenue venue;
    private final Key key;
    private final Map<Long, String> answers = new HashMap<>();

    FakeClient(FakeVenue venue, int partition, Key key, long session) {
        this.venue = venue;
        this.partition = partition;
        this.key = key;
        this.session = session;
        origin = venue.clients.size();
        venue.clients.add(this);
    }

    static FakeClient attached(FakeVenue venue, int partition, Key key, long session) {
        FakeClient client = new FakeClient(venue, partition, key, session);
        client.call(new Call.Attach(session, ++client.epoch, false));
        venue.turn(partition);
        return client;
    }

    long send(Request request) {
        request.number = nextNumber++;
        sent.put(request.number, request);
        unanswered.put(request.number, request);
        sendRun(List.of(request));
        return request.number;
    }

    void sendRun(Collection<Request> requests) {
        deliver(out -> {
            RequestRun run = new RequestRun();
            run.start(session, epoch, answeredUpTo, out);
            requests.forEach(request -> run.write(request, out));
        });
    }

    void reattach() {
        call(new Call.Attach(session, ++epoch, true));
        sendRun(unanswered.values());
    }

    void call(Call call) {
        deliver(call::write);
    }

    /** Calls, runs the venue, and returns the reply. */
    Reply ask(Call call) {
        replies.clear();
        call(call);
        venue.run();
        assertThat(replies).hasSize(1);
        return replies.removeFirst();
    }

    /** For example "locked 100" or "insufficient_funds". */
    String answer(long number) {
        return answers.getOrDefault(number, WAITING);
    }

    void forgetAnswer(long number) {
        answers.remove(number);
    }

    void receive(Decoder in) {
        if (deaf) {
            return;
        }
        if (!AnswerRun.isNext(in)) {
            Reply reply = Reply.read(in);
            if (reply instanceof Reply.Attached attached) {
                shortSession = attached.shortSession();
            }
            replies.add(reply);
            onReply.accept(reply);
            return;
        }
        AnswerRun run = new AnswerRun();
        run.readHeader(in);
        assertThat(run.session).isEqualTo(session);
        while (run.next(in)) {
            String denial = run.reason == null ? TOO_OLD : Words.of(run.reason);
            String answer = run.accepted ? "locked " + run.locked : denial;
            String earlier = answers.putIfAbsent(run.number, answer);
            assertThat(earlier == null || earlier.equals(answer) || answer.equals(TOO_OLD))
                    .as("number %d got %s and then %s", run.number, earlier, answer)
                    .isTrue();
            unanswered.remove(run.number);
        }
    }

    private void deliver(Consumer<Encoder> writer) {
        Encoder message = Envelope.write(origin, key, venueVersion, new Encoder());
        writer.accept(message);
        if (backlog != null) {
            backlog.add(() -> take(message));
            if (goesAhead) {
                venue.groups.get(partition).leadership.onEarly(origin, new Decoder().wrap(message));
            }
        } else {
            take(message);
        }
    }

    private void take(Encoder message) {
        venue.groups.get(partition).leadership.onMessage(origin, new Decoder().wrap(message));
    }
}
