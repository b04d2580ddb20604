package kestrel.replication.watch;

import java.util.List;
import java.util.OptionalLong;
import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** The archives of the cluster that a restored venue takes the place of, as one host reaches them. */
@FunctionalInterface
public interface OldArchives {
    OldArchives UNKNOWN = () -> Posting.failed("this process knows of no old archive");

    /** Puts the notice in every one, and blocks until that is durable. */
    Posting post();

    /** One for each old archive, also those that the restore did not reach. */
    default List<Debt> debts() {
        return List.of();
    }

    /** The signature and the notice that an open venue owes to one old archive. */
    @FunctionalInterface
    interface Debt {
        /** One try. It blocks, and may throw {@code UncheckedIOException}. Safe from any thread. */
        Outcome pay();
    }

    /** A successor is a later history that has opened without learning of this one. */
    record Outcome(boolean isPaid, OptionalLong successor) {
        public static final Outcome PAID = new Outcome(true, OptionalLong.empty());
        public static final Outcome OWED = new Outcome(false, OptionalLong.empty());
    }

    /** The failure is empty if all have the notice. The old cluster then stops within the given time. */
    record Posting(long stopsWithinNanos, String failure) {
        public static Posting failed(String why) {
            return new Posting(0, why);
        }

        Encoder encode() {
            return new Encoder().varint(stopsWithinNanos).text(failure);
        }

        static Posting read(Decoder in) {
            return new Posting(in.varint(), in.text());
        }
    }
}
