package kestrel.web;

import kestrel.client.Client;
import kestrel.client.ClientException;
import kestrel.client.Report;
import kestrel.client.ReportListener;
import kestrel.doors.DoorLoop;
import kestrel.doors.Login;
import kestrel.protocol.client.Accounts;

/** The one session through which a thread's HTTP requests of one key go. It takes no reports, only answers. */
final class KeySession implements ReportListener {
    private final Client client;
    private long usedNanos;

    KeySession(DoorLoop loop, Login login) {
        client = loop.connect(loop.doors().clientOptions(login).accounts(Accounts.none()), this);
    }

    Client client() {
        return client;
    }

    void touch(long nowNanos) {
        usedNanos = nowNanos;
    }

    boolean endIfIdle(long nowNanos) {
        if (nowNanos - usedNanos > Limits.IDLE_NANOS) {
            client.endSession();
        }
        return client.failure() != null;
    }

    @Override
    public void onReport(Report report) {}

    @Override
    public void onFailure(ClientException failure) {}
}
