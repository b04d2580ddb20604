package kestrel.cli.warm;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import kestrel.cli.warm.Compilers.Activity;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpRulesTest {
    private static final long MILLI = 1_000_000;
    private static final long SECOND = 1000 * MILLI;

    @ParameterizedTest(name = "{0}")
    @CsvSource({
        "a small cluster on a large host, 3, 11, 32, true, true",
        "forty matching processes on a large host, 3, 48, 32, false, true",
        "a small cluster on a laptop, 3, 11, 4, false, false",
        "a member alone on two cores, 1, 1, 2, false, true",
        "a member alone on four cores, 1, 1, 4, true, true",
        "a member alone on one core, 1, 1, 1, false, false"
    })
    void aHostWarmsUpOnlyWhatItHasCoresFor(
            String host, int members, int processes, int cores, boolean together, boolean followers) {
        assertThat(WarmUp.fitTogether(processes, cores)).as(host).isEqualTo(together);
        assertThat(WarmUp.fitsFollowers(members, processes, cores)).as(host).isEqualTo(followers);
    }

    @Test
    void aMemberThatWarmsUpAloneLeadsMostTermsAndThreeShareThem() {
        List<String> members = List.of("order-0", "order-1", "order-2");

        assertThat(leadersOf(List.of("order-1", "funds-0"), members))
                .containsAll(members)
                .filteredOn("order-1"::equals)
                .hasSize(10);
        assertThat(leadersOf(members, members)).filteredOn("order-1"::equals).hasSize(4);
    }

    @Test
    void onlyWhatAMemberLogsAsTheLeaderIsPractice() {
        LeadingPractice practice = new LeadingPractice();
        long enough = LeadingPractice.ENOUGH_BYTES;
        practice.sample(false, 0);
        practice.sample(false, 5 * enough);
        practice.sample(true, 6 * enough);
        practice.sample(true, 6 * enough + enough / 2);
        practice.changeMember();
        practice.sample(true, 100 * enough);
        assertThat(practice.isEnough()).isFalse();

        practice.sample(true, 100 * enough + enough / 2);
        assertThat(practice.isEnough()).isTrue();
    }

    private static List<String> leadersOf(List<String> hosted, List<String> members) {
        WarmUpPlan plan = new WarmUpPlan(false, 2, 1, Duration.ZERO, hosted);
        return IntStream.range(0, 12)
                .mapToObj(term -> plan.leaderIn(term, members))
                .toList();
    }

    @Test
    void compilersAreJudgedByTheirOwnThreadsSinceTheLastLook(@TempDir Path threads) throws IOException {
        Compilers compilers = new Compilers(threads, 0);
        write(threads.resolve("1"), "C2 CompilerThre", 900, 10);
        assertThat(compilers.activity(SECOND)).isEqualTo(Activity.BUSY);

        write(threads.resolve("1"), "C2 CompilerThre", 1000, 800);
        assertThat(compilers.activity(2 * SECOND)).isEqualTo(Activity.STARVED);

        write(threads.resolve("2"), "stand-in", 1000, 0);
        assertThat(compilers.activity(3 * SECOND)).isEqualTo(Activity.QUIET);

        ClusterFolder.deleteTree(threads.resolve("1"));
        write(threads.resolve("3"), "C2 CompilerThre", 600, 0);
        assertThat(compilers.activity(4 * SECOND)).isEqualTo(Activity.BUSY);
    }

    @Test
    void onlyOldThrowawayFoldersAreSweptAway(@TempDir Path temporary) throws IOException {
        Path fresh = Files.createDirectory(temporary.resolve("kestrel-warm-up-1"));
        Path inUse = Files.createDirectory(temporary.resolve("kestrel-warm-up-2"));
        Path abandoned = Files.createDirectories(temporary.resolve("kestrel-warm-up-3/data"))
                .getParent();
        Path cluster = Files.createDirectory(temporary.resolve("kestrel-4"));
        Files.setLastModifiedTime(abandoned, FileTime.fromMillis(0));
        Files.setLastModifiedTime(cluster, FileTime.fromMillis(0));

        WarmUpCluster.discardAbandoned(fresh);

        try (Stream<Path> left = Files.list(temporary)) {
            assertThat(left).containsExactlyInAnyOrder(fresh, inUse, cluster);
        }
    }

    private static void write(Path thread, String name, long ranMillis, long waitedMillis) throws IOException {
        Files.createDirectories(thread);
        Files.writeString(thread.resolve("comm"), name + "\n");
        Files.writeString(thread.resolve("schedstat"), ranMillis * MILLI + " " + waitedMillis * MILLI + " 7\n");
    }
}
