package kestrel.fix;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import kestrel.apis.ApiLoop;
import kestrel.apis.Directory;
import kestrel.apis.FairTurns;
import kestrel.apis.Login;
import kestrel.client.Client;
import kestrel.client.ClientOptions;
import kestrel.client.ReportListener;
import kestrel.platform.Platform;

/** What a connection needs of its gateway: a {@link ApiLoop} on a real machine, and a stand-in in the simulator. */
public interface ApiThread {
    Platform platform();

    /** The latest keys and listing. */
    Directory directory();

    /** For a key that the directory turned down: whether that is final, or the gateway may only have been behind. */
    CompletableFuture<Boolean> isSurelyBad(String keyId, String secret);

    ClientOptions clientOptions(Login login);

    /** A new client, which this thread steps until it is closed. */
    Client connect(ClientOptions options, ReportListener listener);

    /** Runs the task once, after this turn's reads. */
    void atEndOfTurn(Runnable task);

    /** Runs the work a slice at a time, in turn with other connections', until it returns false. */
    void inTurn(FairTurns.Work work);

    void after(Duration delay, Runnable task);

    /** Tells the operator of what is about to end a connection. */
    void onBug(RuntimeException bug);
}
