package kestrel.replication.watch;

import kestrel.protocol.Decoder;
import kestrel.protocol.Encoder;

/** The archives of the cluster that a restored venue takes the place of, as one host reaches them. */
@FunctionalInterface
public interface OldArchives {
    OldArchives UNKNOWN = () -> Posting.failed("this process knows of no old archive");

    /** Puts the notice in every one, and blocks until that is durable. */
    Posting post();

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
