package kestrel.cli.operate;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import kestrel.cli.options.Clients;
import kestrel.cli.options.DirOption;
import kestrel.cli.options.KeyOption;
import kestrel.client.BlockingClient;
import kestrel.client.ClientException;
import kestrel.cluster.ClusterFolder;
import kestrel.cluster.CommandException;
import kestrel.cluster.Credential;
import kestrel.protocol.AccountTerms;
import kestrel.protocol.Key;
import kestrel.protocol.Reason;
import kestrel.protocol.Venue;
import kestrel.protocol.operate.Declined;
import kestrel.protocol.operate.Operation;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that works through an operator's key. */
abstract class OperatorCommand implements Runnable {
    private static final String NOTHING_DONE = "Nothing was done now; run it again to do it anew";
    private static final String NOTHING_SEEN = "This run sent it again and got no answer either, so kestrel operations"
            + " shows whether that took effect late. If not, run it again to do it anew";
    private static final Duration STANDBY_PATIENCE = Duration.ofSeconds(2);

    @Mixin
    DirOption dir = new DirOption();

    @Mixin
    KeyOption keyFile = new KeyOption();

    @Spec
    @Nullable
    CommandSpec spec;

    private Path pendingFile = Path.of("");
    private boolean saved;

    @Override
    public final void run() {
        ClusterFolder folder = dir.open();
        Credential key = keyFile.or(folder::operator);
        pendingFile = PendingAction.fileOf(folder, key.id() + " " + arguments());
        PendingAction earlier = PendingAction.read(pendingFile);
        saved = earlier != null;
        try {
            Clients.run(folder, key, earlier == null ? this::run : client -> finish(client, earlier));
        } catch (Declined e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
        } catch (ClientException e) {
            if (e.reason() == Reason.FORBIDDEN) {
                throw new CommandException(
                        "key " + key.id()
                                + " may not do that (forbidden): it takes an operator's key that covers the accounts concerned, and no key revokes itself",
                        e);
            }
            if (e.inDoubt()) {
                String advice = saved
                        ? "; it may have taken effect. Run the same command again to find out: it acts only once"
                        : "; kestrel operations shows whether it took effect";
                throw new CommandException(e.getMessage() + advice, e);
            }
            throw e;
        }
    }

    abstract void run(BlockingClient client);

    /** For a command that does more than its action, once the action of an interrupted run has been finished. */
    void goOn(BlockingClient client, Operation earlier) {}

    /** Whether an interrupted run never finished the preparation that comes before its action is sent. */
    boolean isUnprepared(BlockingClient client, Operation earlier) {
        return false;
    }

    final void operate(BlockingClient client, Operation operation) {
        operate(client, operation, () -> {});
    }

    /** The action is saved first, so that a rerun knows of whatever {@code prepare} has left. */
    final void operate(BlockingClient client, Operation operation, Runnable prepare) {
        refuseIfHeldUp(client, operation);
        PendingAction action = new PendingAction(operation);
        saved = action.save(pendingFile);
        try {
            prepare.run();
        } catch (CommandException e) {
            PendingAction.forget(pendingFile);
            throw e;
        }
        Venue venue = decide(client, action);
        PendingAction.forget(pendingFile);
        System.out.println("done: " + operation.describe(venue.listing()));
    }

    final AccountTerms terms(BlockingClient client) {
        Venue venue = client.venue();
        Key own = venue.key(keyFile.or(dir.open()::operator).id());
        if (own == null || !own.isVenues()) {
            throw new CommandException("only the venue's operator may list fee classes and firms");
        }
        return venue.terms();
    }

    private void finish(BlockingClient client, PendingAction earlier) {
        if (isUnprepared(client, earlier.operation())) {
            run(client);
            return;
        }
        if (earlier.isOpposedBeside(pendingFile)) {
            refuseIfUndone(client, earlier.operation(), NOTHING_DONE);
        } else if (waitsForStandby(client, earlier)) {
            refuseIfUndone(client, earlier.operation(), NOTHING_SEEN);
        }
        Venue venue = decide(client, earlier);
        String action = earlier.operation().describe(venue.listing());
        // If the check fails, the next run must still be a rerun.
        boolean holds = new Aftermath(dir.open(), client, venue).holds(earlier.operation());
        PendingAction.forget(pendingFile);
        if (!holds) {
            throw new CommandException("an earlier run that got no answer had done this (" + action
                    + "), and it has been changed since. " + NOTHING_DONE);
        }
        System.out.println("done: " + action);
        goOn(client, earlier.operation());
    }

    /** The action is sent, in case the earlier run never reached funds. With no answer, it may still be on its way. */
    private boolean waitsForStandby(BlockingClient client, PendingAction earlier) {
        return client.venue().sites().isBound() && !isAnsweredWithin(STANDBY_PATIENCE, earlier);
    }

    /** No decision comes while the standby is away, and an operator must still be able to go back to an earlier setting. */
    private void refuseIfUndone(BlockingClient client, Operation earlier, String advice) {
        Venue now = client.venue();
        if (!new Aftermath(dir.open(), client, now).holds(earlier)) {
            PendingAction.forget(pendingFile);
            throw new CommandException("an earlier run of this (" + earlier.describe(now.listing())
                    + ") got no answer, and it does not hold. "
                    + advice);
        }
    }

    /** It would take effect whenever that partition returned, long after its operator had stopped watching. */
    private void refuseIfHeldUp(BlockingClient client, Operation operation) {
        List<Integer> away =
                operation.onlyStops() ? List.of() : awayFor(client, operation, AbsenceCheck.awayNow(client));
        away = AbsenceCheck.stayingAway(client, away);
        if (!away.isEmpty()) {
            throw new CommandException(AbsenceCheck.describe(away)
                    + ", and this cannot be done without; nothing has changed. See kestrel status");
        }
    }

    /** Those of the absent partitions without which the action is not done. */
    private static List<Integer> awayFor(BlockingClient client, Operation operation, List<Integer> away) {
        if (away.isEmpty()) {
            return away;
        }
        Venue venue = client.venue();
        return away.stream()
                .filter(partition -> operation.needs(partition, venue) || (partition == 0 && !operation.onlyStops()))
                .toList();
    }

    /** A stop is always sent, and the operator is told at once whom it has not reached. */
    private Venue stop(BlockingClient client, PendingAction action) {
        List<Integer> away = AbsenceCheck.awayNow(client);
        List<Integer> needed = awayFor(client, action.operation(), away);
        if (!needed.isEmpty() && !isAnsweredWithin(AbsenceCheck.PATIENCE, action)) {
            throw new CommandException(
                    AbsenceCheck.describe(needed)
                            + ", so the account's resting orders can still trade. If another partition runs, the freeze takes effect"
                            + " before that one takes a request. Run the same command again then, to be sure: it acts only once");
        }
        Venue after = client.operate(action.id(), action.operation());
        if (!away.isEmpty() && needed.isEmpty()) {
            System.err.println(
                    AbsenceCheck.describe(away) + ". The rest obey this now, and all will before they take a request");
        }
        return after;
    }

    private boolean isAnsweredWithin(Duration patience, PendingAction action) {
        ClusterFolder folder = dir.open();
        return Clients.isAnsweredWithin(
                folder,
                keyFile.or(folder::operator),
                patience,
                brief -> brief.operate(action.id(), action.operation()));
    }

    private Venue decide(BlockingClient client, PendingAction action) {
        try {
            return action.operation().onlyStops()
                    ? stop(client, action)
                    : client.operate(action.id(), action.operation());
        } catch (ClientException e) {
            if (e.wasDeclined() || e.reason() == Reason.FORBIDDEN) {
                PendingAction.forget(pendingFile);
            }
            throw e;
        }
    }

    /** The same however the options are ordered, and however the folder and the key's file are named. */
    private String arguments() {
        CommandSpec command = Objects.requireNonNull(spec);
        return command.qualifiedName()
                + command.args().stream()
                        .filter(argument -> argument.type() != Path.class)
                        .map(ArgSpec::stringValues)
                        .toList();
    }
}
