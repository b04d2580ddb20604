package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whatever holds up one request, the session can still cancel its orders. */
class FixHindranceTest extends FixScene {
    @ParameterizedTest
    @ValueSource(ints = {512, 5000})
    void aMessageBeyondTheLimitsUsesUpItsNumber(int length) {
        ann.send(buy("a", 1, 1, 10)).expect("150=0");
        loseAnswersTo(() -> ann.send(buy("b", 1, 1, 10)));
        ann.note(buy("wordy", 1, 1, 10) + "|58=" + "x".repeat(length)).note(cancel("c", "a", 1));
        ann.logOn(1, "").expect("35=2");
        ann.resend(3);
        while (!ann.next().isEmpty()) {
            run(1);
        }
        ann.logOn(1, "").sync();
        assertThat(labelsOf(1)).containsExactly("b");
    }

    @Tag("slow")
    @Test
    void aReplaceThatWaitsForADeadShardDoesNotCountTheAnswersBehindIt() {
        ann.send(buy("a", 1, 10, 10)).send(onB(buy("b", 2, 1, 10))).expectOnly("150=0", "150=0");
        cluster.holders("shard-0").forEach(twin -> twin.host.pause(Duration.ofHours(1)));
        ann.send(replace("r", "a", 1, "11"));
        for (int batch = 0; batch < 66; batch++) {
            for (int i = 0; i < 1000; i++) {
                ann.send(buy("bad", 1, 1, 0));
            }
            run(20);
        }
        ann.send(onB(cancel("c", "b", 2)));
        run(1000);
        assertThat(ask(client -> client.openOrders(2, 1)).rows()).isEmpty();
    }

    @Test
    void anOrderThatCanHaveNoTimerIsRefusedAtOnce() {
        ask(client -> CompletableFuture.allOf(LongStream.range(0, 4096)
                        .mapToObj(name -> client.cancelAfter(2, name, Duration.ofHours(1)))
                        .toArray(CompletableFuture<?>[]::new))
                .thenApply(_ -> true));
        firm("GUARDED").logOn(0, "|9001=60000").send(buy("a", 1, 1, 10)).expectOnly("150=8|58=at_capacity retry=Y");
        ann.send(buy("b", 1, 1, 10)).expectOnly("150=0");
        ann.logOn(1, "|9001=60000").expectOnly("148=no_timer|58=account=1 reason=at_capacity");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "|9002=1-5"})
    void aDropCopyStartsBesideADeadShard(String accounts) {
        ann.send(onB(buy("b", 5, 1, 10))).send(buy("a", 1, 1, 10)).sync();
        cluster.holders("shard-1").forEach(twin -> twin.stop(false, Duration.ofSeconds(8)));
        ann.send(onB(cancel("c", "b", 5)));
        run(100);
        ScriptedFirm copy = dropCopy().logOn(0, accounts);
        bob.send(buy("hit", BOB, 1, 10).replace("|54=1", "|54=2"));
        copy.expect(accounts.isEmpty() ? "150=0|11=hit" : "150=F|11=a");
        assertThat(cluster.isLive()).isFalse();
        await(cluster::isLive);
        assertThat(copy.sync().getLast()).containsEntry(150, "4").containsEntry(41, "b");
    }

    @Test
    void aSessionChangesItsManyAccountsBesideADeadShard() {
        LongStream.rangeClosed(10, 30).forEach(account -> ann.send(buy("a", account, 1, account)));
        ann.send(onB(buy("b", 5, 1, 10))).sync();
        cluster.holders("shard-1").forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        ann.send(onB(cancel("c", "b", 5)));
        run(100);
        ann.logOn(1, "|141=Y|9002=5,10-29").expect("35=B|148=cursor_expired");
        ann.send(cancel("d", "a", 29)).expect("150=4|11=d|41=a");
    }

    @Test
    void firedTimersThatTheRateHoldsUpKeepNeitherTheSessionNorAnOrderBack() {
        ScriptedFirm firm = limited(firm("GUARDED"), 1).logOn(0, "|9001=1000");
        for (long account = 10; account <= ACCOUNTS; account++) {
            firm.send(buy("a", account, 1, 10)).expect("150=0");
            run(1000);
        }
        firm.hangUp();
        run(3000);

        firm.logOn(1, "|9001=1000");
        run(12_000);
        firm.skipToLast();
        firm.send(buy("b", ACCOUNTS, 1, 10));
        run(3000);
        assertThat(labelsOf(ACCOUNTS)).containsExactly("b");
    }

    @Test
    void readsThatWaitForADeadShardLeaveTheSessionOpen() {
        ann.send(buy("a", 1, 1, 10)).send(onB(buy("b", 1, 1, 10))).expectOnly("150=0", "150=0");
        cluster.holders("shard-0").forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        ann.send(cancel("c", "a", 1)).send("35=1|112=sync").send("35=AF|584=all|585=7|1=1");
        ann.expect("35=j|58=results_pending retry=Y");
        run(1000);
        ann.send(onB(cancel("d", "b", 1))).expect("150=4|11=d");
    }

    @ParameterizedTest
    @ValueSource(strings = {"35=H|11=b|1=1", "35=1|112=sync"})
    void questionsThatWaitForADeadShardDoNotKeepACancelFromBeingRead(String question) {
        ann.send(buy("a", 1, 1, 10)).send(onB(buy("b", 1, 1, 10))).expectOnly("150=0", "150=0");
        cluster.holders("shard-1").forEach(twin -> twin.stop(false, Duration.ofHours(1)));
        ann.send(onB(cancel("c", "b", 1)));
        for (int i = 0; i < 300; i++) {
            ann.send(question);
        }
        ann.send(cancel("d", "a", 1));
        run(1500);
        assertThat(ann.skipToLast()).containsEntry(150, "4").containsEntry(11, "d");
    }
}
