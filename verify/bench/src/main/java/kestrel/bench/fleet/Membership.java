package kestrel.bench.fleet;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.Socket;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import kestrel.cluster.CommandException;
import kestrel.cluster.Progress;
import kestrel.platform.Address;
import kestrel.protocol.Encoder;

/**
 * A generator's or a checker's two connections to the director of a distributed benchmark: one for commands, and one
 * for keeping its clock in step. {@link Member} is the other end.
 */
final class Membership implements AutoCloseable {
    private static final Duration REDIAL = Duration.ofMillis(200);

    private final Address director;
    private final Line control;
    private final Line clock;

    /** The director's clock less this machine's. */
    private volatile long offsetNanos;

    /** Waits for the director to listen. */
    Membership(Address director, String secret, Member.Job job) {
        this.director = director;
        Encoder name = new Encoder().text(UUID.randomUUID().toString()).code(job);
        control = dial(secret, name);
        try {
            clock = dial(secret, name);
        } catch (CommandException e) {
            control.close();
            throw e;
        }
        Progress.say("joined the run at " + director);
    }

    long offsetNanos() {
        return offsetNanos;
    }

    /** This machine's address on its way to the director. */
    String ownHost() {
        return control.ownHost();
    }

    /** Returns when the run ends. {@code health} is called many times a second, and what it throws ends the run. */
    void serve(Line.Handler handler, Runnable health) {
        try {
            control.patience(Duration.ZERO);
            clock.patience(Fleet.GATHERING.plus(Fleet.SILENCE));
            Thread.ofPlatform().name("clock").daemon().start(() -> serveClock(health));
            control.serve(handler);
        } catch (IOException e) {
            throw lost(e);
        }
    }

    @Override
    public void close() {
        control.close();
        clock.close();
    }

    private Line dial(String secret, Encoder name) {
        long deadline = System.nanoTime() + Fleet.GATHERING.toNanos();
        while (true) {
            try {
                Line line = Line.greet(new Socket(director.host(), director.port()), secret, false);
                line.send(name);
                return line;
            } catch (IOException e) {
                if (!(e instanceof ConnectException) || System.nanoTime() > deadline) {
                    throw lost(e);
                }
                LockSupport.parkNanos(REDIAL.toNanos());
            }
        }
    }

    private void serveClock(Runnable health) {
        try {
            clock.serve((_, question, answer) -> {
                offsetNanos = question.i64();
                answer.i64(System.nanoTime());
                shortenPatience();
                health.run();
            });
        } catch (IOException _) {
            control.close();
        }
    }

    private void shortenPatience() {
        try {
            clock.patience(Fleet.SILENCE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private CommandException lost(IOException cause) {
        return new CommandException("lost the bench at " + director + ": " + cause, cause);
    }
}
