package kestrel.cli.options;

import java.time.Duration;
import kestrel.cluster.CommandException;
import kestrel.operations.Growth;
import kestrel.platform.Address;
import kestrel.protocol.Listing;
import kestrel.protocol.Pair;

/** Checks the kinds of argument that several commands take. */
public final class Arguments {
    private static final double MAX_SECONDS = 1e7;

    private Arguments() {}

    public static Duration seconds(String option, double seconds) {
        if (!(seconds >= 0 && seconds <= MAX_SECONDS)) {
            throw new CommandException(option + " must be from 0 to " + (long) MAX_SECONDS);
        }
        return Duration.ofNanos((long) (seconds * 1e9));
    }

    public static Address address(String option, String text) {
        try {
            return Address.parse(text);
        } catch (IllegalArgumentException e) {
            throw new CommandException(option + ": " + e.getMessage(), e);
        }
    }

    /** Reads {@code HOST[/ZONE]}. A host without a zone is one of its own. */
    public static Growth.Place place(String text, int basePort) {
        String[] parts = text.split("/", 2);
        if (parts[0].isBlank()) {
            throw new CommandException("'" + text + "' names no host");
        }
        if (basePort < 0 || basePort > 65_000) {
            throw new CommandException("the port must be from 1 to 65000");
        }
        return new Growth.Place(parts[0], parts[parts.length - 1], basePort);
    }

    /** Names are in any case, as in files. */
    public static Pair pair(Listing listing, String name) {
        return listing.latestPairs().stream()
                .filter(pair -> pair.name().equalsIgnoreCase(name))
                .findFirst()
                .orElseThrow(() -> new CommandException("there is no pair " + name + "; see kestrel pair list"));
    }
}
