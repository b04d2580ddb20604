package kestrel.funds.legacy;

import kestrel.funds.changes.Change;
import kestrel.funds.changes.Recorder;
import kestrel.funds.retries.Receipt;
import kestrel.funds.retries.Receipts;
import kestrel.protocol.Action;
import kestrel.protocol.Encoder;
import kestrel.protocol.Outcome;
import kestrel.protocol.Request;

/** The part of the {@link Recorder} that changes the {@link ReceiptTable}. A venue needs it until its upgrade has been finalized, and a window more. */
public final class ReceiptTableRecorder {
    /** On top of twice what was issued since the last filing, so that it gains ground however long the turns are. */
    private static final int FILED_PER_TURN = 512;

    /** Fewer than any full page holds, so that dropping keeps up with filing. */
    private static final int RECEIPTS_PER_PAGE = 24;

    private final Receipts receipts;
    private final ReceiptTable table;
    private final Encoder body;

    public ReceiptTableRecorder(Receipts receipts, Encoder body) {
        this.receipts = receipts;
        this.table = receipts.earlier;
        this.body = body;
    }

    /** Follows the acceptance of a request marked once. */
    public void onAccepted(Request request) {
        int receipt = table.find(request.account, request.clientOrderId);
        if (request.action == Action.QUOTE) {
            Receipt quote = receipts.pendingQuote(request.account, request.clientOrderId, request.pair);
            receipt = table.find(quote.account, quote.clientOrderId);
        }
        noteOrigin(receipt, request);
        if (request.nameCheck() != 0 && request.action == Action.NEW) {
            Change.NAME_NOTED.start(body).varint(receipt).varint(Integer.toUnsignedLong(request.nameCheck()));
            table.noteName(receipt, request.nameCheck());
        }
    }

    public void keep(long account, long id, long fingerprint, long kind, long total, Request request) {
        Change.RECEIPT_KEPT.start(body).varint(account).varint(id).varint(fingerprint);
        body.varint(kind).varint(request.price).varint(total).varint(request.target);
        table.addFinished(account, id, fingerprint, kind, request.price, total, request.target);
        noteOrigin(table.find(account, id), request);
    }

    public void finish(long account, long id, Outcome outcome) {
        int receipt = table.find(account, id);
        Change.REQUEST_FINISHED.start(body).varint(receipt).code(outcome);
        table.finish(receipt, outcome);
    }

    /** Files what has finished, and drops what is older than a date. Returns whether there is more to do at once. */
    public boolean work(int issued, long seconds, long oldestKept) {
        int most = FILED_PER_TURN + 2 * issued;
        int finished = table.countFinished(most);
        if (finished > 0) {
            Change.RECEIPTS_FILED.start(body).varint(finished).varint(seconds);
            receipts.fileEarlier(finished, seconds);
        }
        for (int left = most / RECEIPTS_PER_PAGE; left > 0 && table.startsBefore(oldestKept); left--) {
            Change.RECEIPT_PAGE_DROPPED.start(body);
            table.dropOldestPage(receipts.forgotten);
        }
        return finished == most || table.startsBefore(oldestKept);
    }

    private void noteOrigin(int receipt, Request request) {
        if (request.origin() < 0 && request.once()) {
            Change.ORIGIN_NOTED.start(body).varint(receipt).varint(Integer.toUnsignedLong(request.origin()));
            table.noteOrigin(receipt, request.origin());
        }
    }
}
