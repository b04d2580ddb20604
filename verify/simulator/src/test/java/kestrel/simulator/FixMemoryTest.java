package kestrel.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import kestrel.fix.Connection;
import kestrel.state.RecordTable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ModifierSupport;
import org.junit.platform.commons.support.ReflectionSupport;

/** A session's memory is bounded, and counts towards its gateway's budget. */
class FixMemoryTest extends FixScene {
    private static final String TARGET = "x".repeat(48);
    private static final int CANCELS = 8000;
    private static final int COPIES = 25_000;
    private static final int BATCH = 500;

    FixMemoryTest() {
        super(TUNING, 4 << 20);
    }

    /** What is numbered before a first Logon is a copy if another session sent the same. */
    @Tag("slow")
    @Test
    void copiesOfCancelsLeaveNothingBehind() {
        ScriptedFirm copier = firm("COPIER");
        for (int from = 0; from < COPIES; from += BATCH) {
            ScriptedFirm first = firm("FIRST" + from).logOn(1, "");
            for (int id = from + 1; id <= from + BATCH; id++) {
                String cancel = cancel(Integer.toString(id), TARGET, 1);
                first.send(cancel);
                copier.note(cancel);
            }
            run(20);
            assertThat(first.sync()).hasSize(BATCH);
            first.hangUp();
        }

        copier.logOn(0, "").expect("35=2|7=1");
        copier.resend(1);
        copier.expectOnly(Collections.nCopies(COPIES, "150=I|39=8").toArray(String[]::new));
        copier.send(buy("a", 1, 1, 10)).expectOnly("150=0");
        Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
        assertThat(entriesUnder(apis.get("gateway-0"), seen))
                .as("the entries in all tables of the gateway's sessions, counted against the budget or not")
                .isLessThan(2L * BATCH);
        assertThat(seen.stream().filter(Connection.class::isInstance))
                .as("the sessions that were reached")
                .hasSizeGreaterThan(1);
    }

    @Test
    void theNamesCountTowardsTheGatewaysBudget() {
        List<ScriptedFirm> firms = List.of(firm("ONE").logOn(0, ""), firm("TWO").logOn(0, ""));
        for (int id = 0; id < 2 * CANCELS; id++) {
            firms.get(id % 2).send(cancel(Integer.toString(id + 1), "x".repeat(500), 1));
        }
        run(1000);

        assertThat(firms.stream().map(firm -> firm.skipToLast().get(58)))
                .anyMatch(text -> text != null && text.startsWith("overloaded: the gateway is short of memory"));
    }

    /** Follows a gateway's timers into its sessions. */
    private static long entriesUnder(@Nullable Object object, Set<Object> seen) {
        if (object == null || !seen.add(object)) {
            return 0;
        }
        return switch (object) {
            case RecordTable table -> table.size();
            case Map<?, ?> map -> entriesUnder(map.values(), seen);
            case Collection<?> items ->
                items.stream().mapToLong(item -> 1 + entriesUnder(item, seen)).sum();
            default ->
                !object.getClass().getName().matches("kestrel\\.(fix\\.|simulator\\.FixGateway).*")
                        ? 0
                        : Stream.of(object.getClass().getDeclaredFields())
                                .filter(ModifierSupport::isNotStatic)
                                .flatMap(field ->
                                        ReflectionSupport.tryToReadFieldValue(field, object).toOptional().stream())
                                .mapToLong(value -> entriesUnder(value, seen))
                                .sum();
        };
    }
}
