package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import kestrel.pipeline.spec.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy is told from another message with the same ClOrdID and terms, whatever the session's store has missed. */
class FixOriginsTest extends FixScene {
    private static final String KILL = massCancel("KILL") + "|1=1";

    FixOriginsTest() {
        super(TUNING, Long.MAX_VALUE, 2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatReusesAClOrdIdAndFirstArrivesAsACopyIsADuplicate(boolean gatewayDies) {
        List<String> requests = List.of(buy("a", 1, 10, 10), replace("b", "a", 1, "11"), cancel("c", "a", 1), KILL);
        requests.forEach(request -> ann.send(request).sync());
        ann.send(buy("rests", 1, 1, 10)).sync();
        run(3000);
        if (gatewayDies) {
            gateway(0).stop(false, Duration.ZERO);
        } else {
            ann.logOut();
        }
        requests.forEach(ann::note);
        List<Map<Integer, String>> told = new ArrayList<>(ann.logOn(1, "").sync());
        run(100);
        told.addAll(ann.sync());

        assertThat(told)
                .allMatch(each -> ScriptedFirm.has(each, "58=duplicate_id*"))
                .extracting(each -> each.get(11))
                .containsExactlyInAnyOrder("a", "b", "c", "KILL");
        assertThat(labelsOf(1)).containsExactly("rests");
    }

    @Test
    void soIsOneWhoseFirstCopyWasADuplicateUnheard() {
        ann.send(buy("a", 1, 1, 10)).send(KILL).sync();
        loseAnswersTo(() -> ann.send(buy("a", 1, 1, 10)).send(KILL));

        ann.logOn(1, "").expectOnly("35=r|531=0|58=duplicate_id", "150=8|11=a|39=4|58=duplicate_id");
    }

    @Test
    void soIsOneWithTheSameNumberAfterAReset() {
        ann.logOn(0, "|141=Y").send(KILL).expectOnly("35=r|531=7");
        ann.logOn(0, "|141=Y").hangUp();
        ann.note(KILL);

        ann.logOn(1, "").expectOnly("35=r|531=0|58=duplicate_id");
    }

    @Test
    void aMassCancelFromBeforeASessionsFirstLogonIsNeitherCalledDoneNorRejected() {
        ann.send(KILL).expectOnly("35=r|531=7");

        firm("LATE").note(KILL).logOn(1, "").expectOnly("35=j|379=KILL|58=stale*");
    }

    /** Nothing tells it from a copy that another session has sent. */
    @Test
    void anyOtherRequestFromBeforeThenBringsItsOrdersStatus() {
        List<String> requests =
                List.of(buy("a", 1, 10, 10), replace("b", "a", 1, "11"), buy("z", 1, 1, 10), cancel("c", "z", 1));
        requests.forEach(request -> ann.send(request).sync());
        ScriptedFirm late = firm("LATE");
        requests.forEach(late::note);
        List<Map<Integer, String>> told = new ArrayList<>(late.logOn(1, "").sync());
        run(100);
        told.addAll(late.sync());

        assertThat(told)
                .extracting(each -> each.get(150) + " " + each.get(11) + " " + each.get(39) + " " + each.get(44))
                .containsExactlyInAnyOrder("I a 0 11", "I b 0 11", "I z 4 10", "I c 4 10");
        assertThat(labelsOf(1)).containsExactly("b");
    }

    @Test
    void aTrueCopyGetsItsFirstAnswerAndNoOtherFromANewLeader() {
        ann.send(buy("a", 1, 10, 10)).send(buy("z", 1, 1, 10)).sync();
        loseAnswersTo(() ->
                ann.send(replace("b", "a", 1, "11")).send(cancel("c", "b", 1)).send(KILL));
        machines(Role.FUNDS).forEach(member -> member.stop(false, Duration.ofMillis(100)));
        run(2000);
        await(cluster::isLive);

        ann.logOn(1, "").expectOnly("150=5|11=b", "150=4|11=c", "150=4|11=z", "35=r|531=7");
    }

    @Test
    void aMassCancelWithPossResendAndAUsedClOrdIdIsNotCalledAccepted() {
        ann.send(KILL).send(buy("later", 1, 1, 10)).sync();
        ann.send(possResend(KILL)).expectOnly("35=r|531=0|58=duplicate_id");

        ann.send(buy("other", 2, 1, 10)).sync();
        ann.send(possResend(massCancel("KILL")));
        run(1000);
        assertThat(ann.sync()).anyMatch(each -> ScriptedFirm.has(each, "35=r|531=7|58=not_cancelled accounts=[1]"));
        assertThat(labelsOf(1)).containsExactly("later");
        assertThat(labelsOf(2)).isEmpty();
    }

    @Test
    void aCancelWithPossResendThatFirstArrivesAsACopyBringsItsOrdersStatus() {
        ann.send(buy("a", 1, 1, 10)).send(cancel("c", "a", 1)).sync();
        ann.hangUp();
        ann.note(possResend(cancel("c", "a", 1)));

        ann.logOn(1, "").expectOnly("150=I|11=c|39=4");
    }

    private static String possResend(String request) {
        return request.replaceFirst("\\|", "|97=Y|");
    }
}
