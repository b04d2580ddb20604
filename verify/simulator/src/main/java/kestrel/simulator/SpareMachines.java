package kestrel.simulator;

import java.util.function.Consumer;
import kestrel.protocol.Enrolment;
import kestrel.replication.watch.MemberReplacement;
import org.jspecify.annotations.Nullable;

/** What the spares' machines do when they are asked to run a funds member. They decline until a drill offers them. */
final class SpareMachines implements MemberReplacement.Starter {
    private @Nullable Consumer<Enrolment> launcher;

    void offer(Consumer<Enrolment> onStart) {
        launcher = onStart;
    }

    void withdraw() {
        launcher = null;
    }

    @Override
    public String obstacle(Enrolment member) {
        return launcher == null ? "its machine is not on offer" : "";
    }

    @Override
    public String start(Enrolment member) {
        if (launcher != null) {
            launcher.accept(member);
        }
        return obstacle(member);
    }
}
