package kestrel.web;

import java.util.Optional;
import kestrel.history.Page;
import kestrel.history.Search;

/** Searches the cluster's ledger. Calls block, come from any thread, and give nothing if it cannot be searched now. */
public interface LedgerSource {
    /** Of what is settled already. */
    Optional<Page> settledPage(Search search);

    /** Waits for settlement, so that the page reflects all that any client had been told before the call. */
    Optional<Page> currentPage(Search search);
}
