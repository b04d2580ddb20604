package kestrel.bench.chaos;

import java.nio.file.Path;
import java.util.List;
import java.util.function.Predicate;
import kestrel.bench.chaos.Fault.Episode;
import kestrel.bench.chaos.Victim.Choice;
import kestrel.cluster.ClusterFolder;
import kestrel.log.Segments;
import kestrel.pipeline.Store;
import kestrel.pipeline.health.ServiceStatus;
import kestrel.pipeline.spec.Role;
import kestrel.protocol.Words;

/**
 * The implementations of the chaos {@link Fault}s. Each injects its fault into a running cluster, checks that it really
 * took effect, and waits for the recovery.
 */
final class Episodes {
    private Episodes() {}

    static class Kill implements Episode {
        final Stage stage;
        final Choice victim;

        Kill(Stage stage, Choice victim) {
            this.stage = stage;
            this.victim = victim;
        }

        @Override
        public void strike() {
            stage.kill(victim.processes());
        }

        @Override
        public void relent() {
            stage.start(victim.processes());
        }

        final void awaitService(String what, Predicate<ServiceStatus> test) {
            stage.expect(
                    what + " of " + victim.service() + " on " + victim.first(),
                    () -> stage.status(victim.first(), victim.service())
                            .filter(test)
                            .isPresent());
        }
    }

    record Pause(Stage stage, Choice victim) implements Episode {
        @Override
        public void strike() {
            List<String> names = victim.processes();
            stage.requireRunning(names);
            stage.target.processes().pause(names);
            stage.injected("paused " + String.join(", ", names));
            stage.expect(
                    names + " to stop answering",
                    () -> stage.target.statuses(names).isEmpty());
        }

        @Override
        public void relent() {
            stage.requireRunning(victim.processes());
            stage.target.processes().resume(victim.processes());
        }
    }

    static final class BadLog extends Kill {
        private final LogDamage damage;

        BadLog(Stage stage, Choice victim, LogDamage damage) {
            super(stage, victim);
            this.damage = damage;
        }

        @Override
        public void prepare() {
            awaitService("durable entries", status -> status.settled() > status.start());
        }

        @Override
        public void strike() {
            super.strike();
            Segments segments = new Segments(stage.folder(victim.first(), Store.logPath(victim.service())));
            String done = damage.inflict(stage.dataDir(victim.first()), segments, stage.random);
            stage.injected(
                    "%s log of %s on %s: %s".formatted(Words.of(damage), victim.service(), victim.first(), done));
        }
    }

    static final class BadSnapshot extends Kill {
        private final SnapshotDamage damage;
        private String path = "";

        BadSnapshot(Stage stage, Choice victim, SnapshotDamage damage) {
            super(stage, victim);
            this.damage = damage;
        }

        @Override
        public void prepare() {
            awaitService("two snapshots", status -> status.snapshots().size() >= 2);
        }

        @Override
        public void strike() {
            super.strike();
            path = damage.inflict(stage, victim.first(), victim.service());
            stage.injected("%s %s on %s".formatted(Words.of(damage), path, victim.first()));
        }

        @Override
        public void confirm() {
            SnapshotDamage.confirmNoticed(stage, victim.first(), path);
        }
    }

    static final class EmptyDisk extends Kill {
        EmptyDisk(Stage stage, Choice victim) {
            super(stage, victim);
        }

        @Override
        public void prepare() {
            awaitService("a snapshot", status -> !status.snapshots().isEmpty());
        }

        @Override
        public void strike() {
            super.strike();
            ClusterFolder.deleteTree(stage.dataDir(victim.first()));
            stage.injected("emptied the disk of " + victim.first());
        }
    }

    static final class OldDisk extends Kill {
        private final Path data;
        private final Path backup;

        OldDisk(Stage stage, Choice victim) {
            super(stage, victim);
            data = stage.dataDir(victim.first());
            backup = stage.target.folder().path().resolve("old-" + victim.first());
        }

        @Override
        public void prepare() {
            awaitService("a snapshot", status -> !status.snapshots().isEmpty());
            FileEdits.backUp(data, backup);
            long[] copiedEnd = {0};
            awaitService("the end", status -> (copiedEnd[0] = status.end()) > 0);
            awaitService(
                    "a snapshot newer than the copy",
                    status -> status.snapshots().stream()
                            .anyMatch(kept -> kept.header().output().position() > copiedEnd[0]));
        }

        @Override
        public void strike() {
            super.strike();
            ClusterFolder.deleteTree(data);
            FileEdits.move(backup, data);
            stage.injected("gave " + victim.first() + " its disk from before its last snapshot");
        }
    }

    record Loss(Stage stage, Choice victim) implements Episode {
        @Override
        public void strike() {
            stage.lose(victim.processes());
        }

        @Override
        public void relent() {}

        /** A twin is replaced. A funds member is marked out, after which the other two can restart without it. */
        @Override
        public void confirm() {
            Role role = stage.target.folder().member(victim.first()).role();
            if (role == Role.FUNDS) {
                List<String> others = stage.holders(victim.service());
                stage.expect(
                        victim.first() + " marked out",
                        () -> others.stream()
                                .anyMatch(other ->
                                        stage.target.output(other).contains(victim.first() + " is marked out")));
                stage.awaitResults();
                stage.kill(others);
                stage.start(others);
            } else if (role != Role.GATEWAY) {
                stage.expect(
                        "a new twin of " + victim.service(),
                        () -> stage.holders(victim.service()).size() == 2);
            }
            stage.awaitHealthy();
        }
    }
}
