package kestrel.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import kestrel.cli.Invocation;
import kestrel.cluster.ClusterFolder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The manual's runbooks, scaled down, on real processes. */
@Timeout(900)
public abstract class RunbookFixture {
    static final String SHAPE = " --shards 2 --matching 2";

    static final String TRAFFIC = " --accounts 1000 --rate 1000 --warmup 0.5";

    private static final String ORDERS =
            "time_us,account,action,client_order_id,pair,side,type,tif,price,quantity,target_client_order_id\n";

    @TempDir
    protected Path files = Path.of("");

    private final List<Path> clusters = new ArrayList<>();

    @AfterEach
    void stopClusters() {
        clusters.stream().filter(ClusterFolder::exists).forEach(dir -> Invocation.ofLine("down --dir " + dir));
    }

    protected Path folder(String name) {
        clusters.add(files.resolve(name));
        return clusters.getLast();
    }

    Path restore(String backup, String name, String options) {
        Path restored = folder(name);
        succeed("restore --from " + files.resolve(backup) + " --dir " + restored + options);
        succeed("up --dir " + restored);
        succeed("venue open --dir " + restored);
        return restored;
    }

    void deposit(Path dir, String batch, String rows) throws IOException {
        succeed("deposit --dir " + dir + " --batch " + batch + " --file "
                + Files.writeString(files.resolve("deposit.csv"), "account,asset,amount\n" + rows + "\n"));
    }

    protected void send(Path dir, String rows) throws IOException {
        succeed("send --dir " + dir + " --file " + Files.writeString(files.resolve("orders.csv"), ORDERS + rows));
    }

    static String succeed(String line) {
        return Invocation.ofLine(line).output();
    }
}
