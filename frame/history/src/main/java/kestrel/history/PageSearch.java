package kestrel.history;

/**
 * The search for one page, in steps that each wait for only a few reads. Its worker can so turn to another search, or give this one up,
 * between any two.
 */
interface PageSearch {
    /**
     * Takes one step, and returns false once the page is complete.
     *
     * @param isDue whether the page should end at the first place from which another can go on
     */
    boolean advance(boolean isDue);

    Page page();

    /** Takes all the steps. */
    default Page run() {
        while (advance(false)) {
            // Nothing else waits for the thread.
        }
        return page();
    }

    /** For a page that takes no search. */
    record Done(Page page) implements PageSearch {
        @Override
        public boolean advance(boolean isDue) {
            return false;
        }
    }
}
