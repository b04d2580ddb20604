package kestrel.pipeline;

import java.util.List;
import kestrel.log.Cursor;
import kestrel.log.Log;
import kestrel.log.Restored;
import kestrel.log.SnapshotHeader;
import kestrel.state.Memory;
import kestrel.state.StateMachine;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Store} needs from the service whose log and snapshots it keeps: how to make its state machine, what to
 * do once the files are open, and who its peers and consumers are. Funds members and twins both implement it.
 */
public interface StoreOwner<M extends StateMachine> {
    /** Runs on a worker. */
    M newMachine(Memory memory);

    int inputCount();

    /** The log is open, and reaches at least the state's position. */
    void onOpened(Log log, Restored<M> state);

    /**
     * Whether it has a use for its log while its state loads. It may then get {@link #onLogOpened} and later
     * {@link #onLoaded} in place of {@link #onOpened}.
     */
    default boolean opensLogFirst() {
        return false;
    }

    /** The log is open, and goes on from that snapshot. The state may yet come from an earlier one. */
    default void onLogOpened(Log log, SnapshotHeader from) {}

    /** The state for a log that was opened first. */
    default void onLoaded(Restored<M> state) {}

    /** Whether the log holds choices, which nothing upstream can regenerate. */
    default boolean holdsChoices() {
        return false;
    }

    /** A snapshot was found or fetched with none of its log. A new log, which looks whole, is begun once this returns. */
    default void onLogLost() {}

    /** Whether another replica's snapshot can be of this service's log, whatever it is wanted for. */
    default boolean mayTake(SnapshotHeader offered) {
        return true;
    }

    /** Whether its log reaches as far as any replica's final entries, as an elected leader's does. */
    default boolean holdsAllFinalEntries() {
        return false;
    }

    /** The log and the state are about to be replaced. */
    void onClosing();

    /** The state as of now, or null if it cannot be captured now. */
    @Nullable
    Restored<M> state();

    /** False while another thread may be changing the state. */
    default boolean isAtRest() {
        return true;
    }

    Store.Progress progress();

    /** Whether the state has caught up with its input. */
    default boolean isReady() {
        return true;
    }

    /** For a derived log: starts to make it again from a state of the past. */
    default @Nullable Regeneration regenerate(Restored<M> state) {
        return null;
    }

    /** Entries before this position will never change. */
    long finalPosition();

    /** Where an archive of the log starts, or null while that is not known. */
    default @Nullable Cursor origin() {
        return Cursor.START;
    }

    /** Null while that is not known, and nothing is trimmed. */
    default @Nullable ArchiveScope archiveScope() {
        return ArchiveScope.ALL;
    }

    /** The other processes that hold this service. */
    List<String> peers();

    /** Whether one of those is a retired twin. */
    default boolean isRetiredPeer(String peer) {
        return false;
    }

    /** Whether its site is a standby, where no twin is ever replaced. */
    default boolean isAtStandby() {
        return false;
    }

    /** Those whose pins hold back trimming, or null while that is not known. */
    @Nullable
    List<String> consumers();
}
