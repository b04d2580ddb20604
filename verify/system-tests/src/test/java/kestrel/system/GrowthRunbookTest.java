package kestrel.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kestrel.cli.Invocation;
import org.junit.jupiter.api.Test;

/** The runbooks for a venue that needs more room. */
class GrowthRunbookTest extends RunbookFixture {
    /** It takes two processes for the busy shard, and two for the rest. */
    @Test
    void tradingKeepsItsPromisesWhileAPairGetsRoom() {
        assertThat(succeed(
                        "chaos hot-pair --shards 2 --matching 3" + TRAFFIC + " --pairs 6 --outage 0.5 --seed 1 --json"))
                .contains("\"violations\":0", "\"refused\":0");
    }

    @Test
    void aMemberWithASmallerHeapLowersTheLimitsInPlaceOfRunningOutOfMemory() throws IOException {
        Path dir = folder("uneven");
        succeed("init --set funds_cache_bytes=4194304 --dir " + dir + SHAPE);
        Files.writeString(dir.resolve("jvm/funds-2.options"), "-Xmx128m\n-Xms128m\n", StandardOpenOption.APPEND);
        succeed("up --dir " + dir);
        succeed("hand-over --to funds-0 --dir " + dir);
        Path deposits = Files.writeString(
                files.resolve("many.csv"),
                IntStream.rangeClosed(1, 200_000)
                        .mapToObj(account -> account + ",USD,1\n")
                        .collect(Collectors.joining("", "account,asset,amount\n", "")));

        assertThat(Invocation.ofLine("deposit --batch many --dir " + dir + " --file " + deposits)
                        .err())
                .contains("at_capacity", "no room for another account")
                .doesNotContain("timed_out");
        assertThat(succeed("audit --dir " + dir)).contains("audit passed").doesNotContain("funds-2");
    }

    @Test
    void aNewPartitionKeepsOrdersAndBatchesFromBeforeIt() throws IOException {
        Path dir = folder("grown");
        succeed("up --dir " + dir + SHAPE);
        String rows = "1,BTC,100\n2,USD,1000000\n3,USD,5";
        deposit(dir, "first", rows);
        send(dir, "0,1,new,1,BTC-USD,sell,limit,gtc,100,2,\n");
        List<String> before = succeed("balances --dir " + dir).lines().sorted().toList();

        succeed("backup --dir " + dir + " --to " + files.resolve("whole"));
        assertThat(Invocation.ofLine("partition add --split 1 --dir " + dir).err())
                .contains("no funds partition 1");
        assertThat(Invocation.ofLine("partition add --abort --dir " + dir).err())
                .contains("no funds partition is being");
        succeed("partition add --dir " + dir);
        succeed("backup --dir " + dir + " --to " + files.resolve("halved"));
        deposit(dir, "first", rows);
        assertThat(succeed("balances --dir " + dir).lines().sorted()).isEqualTo(before);

        deposit(dir, "second", "3,USD,1\n4,USD,2");
        send(dir, "0,2,new,1,BTC-USD,buy,limit,ioc,100,1,\n");
        assertThat(succeed("orders --dir " + dir).lines().skip(1)).containsExactly("1,1,BTC-USD,sell,100,1");
        assertThat(succeed("balances --dir " + dir)).contains("\n1,BTC,99,98,1,", "\n3,USD,6,", "\n4,USD,2,");
        assertThat(succeed("audit --dir " + dir)).contains("1 trades and 5 transfers", "audit passed");

        // The archive carries a backup from after the split on, and one from before it through the fork.
        succeed("down --dir " + dir);
        Path halved = restore("halved", "from-halved", " --archive " + dir.resolve("archive"));
        assertThat(succeed("audit --dir " + halved)).contains("1 trades and 5 transfers", "audit passed");
        succeed("down --dir " + halved);
        Path whole = restore("whole", "from-whole", " --archive " + dir.resolve("archive"));
        assertThat(succeed("partition add --dir " + whole)).contains("partition 2");
        assertThat(succeed("audit --dir " + whole)).contains("1 trades and 5 transfers", "audit passed");
    }
}
