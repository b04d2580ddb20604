package kestrel.bench.chaos;

import java.util.List;
import java.util.stream.IntStream;
import kestrel.bench.OtherRelease;
import kestrel.bench.chaos.UpgradeSteps.Version;
import kestrel.bench.load.Load;
import kestrel.cluster.Cluster;
import kestrel.cluster.CommandException;
import kestrel.pipeline.spec.ProcessSpec;
import kestrel.pipeline.spec.Role;

/** The standby site's part of a {@link RollingUpgrade}. */
final class StandbyUpgrade {
    private final Stage stage;
    private final OtherRelease next;
    private final boolean withKills;
    private final Cluster standby;
    private final Starts starts;

    StandbyUpgrade(Stage stage, OtherRelease next, boolean withKills) {
        this.stage = stage;
        this.next = next;
        this.withKills = withKills;
        standby = stage.target.standby();
        starts = new Starts(standby.folder());
    }

    void roll(Version to) {
        List<String> all = standby.folder().names();
        for (int half = 0; half < 2; half++) {
            List<String> names = IntStream.iterate(half, i -> i < all.size(), i -> i + 2)
                    .mapToObj(all::get)
                    .toList();
            UpgradeSteps.restart(stage, standby, to == Version.NEW ? next : null, names);
            names.forEach(starts::expect);
            if (withKills) {
                crash(to, names);
            }
        }
        stage.expect(
                "the standby ready",
                () -> standby.sites()
                        .filter(view -> view.whyNotReady().isEmpty())
                        .isPresent());
        stage.injected("the standby went " + (to == Version.NEW ? "forward" : "back"));
    }

    /** For when only the live site runs the next release. */
    void requireNoFinalization() {
        stage.meanwhile(() -> {
            if (next.tryRun(stage.target.folder(), "upgrade", "finalize").isPresent()) {
                throw new CommandException("the upgrade was finalized while the standby ran the old release");
            }
        });
    }

    /** A standby that derives other bytes is not ready. */
    void afterFinalization() {
        if (withKills) {
            crash(Version.NEW, standby.folder().names());
        }
        stage.expect(
                "the standby ready",
                () -> next.tryRun(standby.folder(), "standby", "status", "--json")
                        .filter(status -> status.contains("\"ready\":true"))
                        .isPresent());
        starts.surprises().forEach(surprise -> stage.run.violation("at the standby, " + surprise));
        List<String> all = standby.folder().names();
        if (standby.processes().running(all).size() < all.size()) {
            stage.run.violation("only " + standby.processes().running(all) + " still run at the standby");
        }
    }

    /** One funds member and one matching process among these, which run that version. */
    private void crash(Version version, List<String> among) {
        List<String> victims = List.of(pick(Role.FUNDS, among), pick(Role.MATCHING, among));
        standby.processes().kill(victims);
        stage.injected("killed the standby's " + String.join(", ", victims));
        stage.awaitResults();
        victims.forEach(starts::expect);
        if (version == Version.NEW) {
            standby.processes().disown();
            stage.meanwhile(() -> next.run(standby.folder(), "up"));
        } else {
            stage.meanwhile(() -> standby.start(victims, Load.PATIENCE));
        }
    }

    private String pick(Role role, List<String> among) {
        return stage.pick(standby.folder().members(role).stream()
                .map(ProcessSpec::name)
                .filter(among::contains)
                .toList());
    }
}
