package kestrel.audit;

import java.util.List;

/** Entries could not be read. Only their replicas can say whether that is damage, or an archive that is away. */
public final class Unreadable extends RuntimeException {
    final transient List<ClusterSurvey.Copy> copies;

    Unreadable(String message, List<ClusterSurvey.Copy> copies) {
        super(message);
        this.copies = copies;
    }
}
