package kestrel.fix;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import kestrel.apis.Directory;
import kestrel.apis.FairTurns;
import kestrel.apis.Login;
import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.ClientOptions;
import kestrel.client.Gap;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.platform.Platform;
import kestrel.protocol.client.Notice;
import kestrel.protocol.client.ReportCursor;

/**
 * Wraps the shared FIX thread for one connection, so that an exception in any of its tasks or listeners closes only
 * that connection, and not the gateway.
 */
final class GuardedThread implements ApiThread {
    private final ApiThread thread;
    private final Runnable end;
    private boolean broken;

    GuardedThread(ApiThread thread, Runnable end) {
        this.thread = thread;
        this.end = end;
    }

    /** Does nothing once a task has thrown, since the connection's state can no longer be trusted. */
    void run(Runnable task) {
        try {
            if (!broken) {
                task.run();
            }
        } catch (RuntimeException e) {
            onBug(e);
        }
    }

    @Override
    public void onBug(RuntimeException bug) {
        broken = true;
        thread.onBug(bug);
        end.run();
    }

    @Override
    public Platform platform() {
        return thread.platform();
    }

    @Override
    public Directory directory() {
        return thread.directory();
    }

    @Override
    public CompletableFuture<Boolean> isSurelyBad(String keyId, String secret) {
        return thread.isSurelyBad(keyId, secret);
    }

    @Override
    public ClientOptions clientOptions(Login login) {
        return thread.clientOptions(login);
    }

    @Override
    public Client connect(ClientOptions options, ReportListener listener) {
        return thread.connect(options, new ReportListener() {
            @Override
            public void onReport(Report report) {
                // As in run, without an object for each report.
                try {
                    if (!broken) {
                        listener.onReport(report);
                    }
                } catch (RuntimeException e) {
                    onBug(e);
                }
            }

            @Override
            public void onNotice(Notice notice) {
                run(() -> listener.onNotice(notice));
            }

            @Override
            public void onCursor(ReportCursor cursor) {
                run(() -> listener.onCursor(cursor));
            }

            @Override
            public boolean onGap(Gap gap) {
                boolean[] goesOn = {false};
                run(() -> goesOn[0] = listener.onGap(gap));
                return goesOn[0];
            }

            @Override
            public void onFailure(ClientException failure) {
                run(() -> listener.onFailure(failure));
            }
        });
    }

    @Override
    public void atEndOfTurn(Runnable task) {
        thread.atEndOfTurn(() -> run(task));
    }

    @Override
    public void inTurn(FairTurns.Work work) {
        thread.inTurn(sliceNanos -> {
            try {
                return !broken && work.runFor(sliceNanos);
            } catch (RuntimeException e) {
                onBug(e);
                return false;
            }
        });
    }

    @Override
    public void after(Duration delay, Runnable task) {
        thread.after(delay, () -> run(task));
    }
}
