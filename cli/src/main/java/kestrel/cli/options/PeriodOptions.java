package kestrel.cli.options;

import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeParseException;
import java.time.temporal.ChronoUnit;
import kestrel.cluster.CommandException;
import kestrel.history.Search;
import kestrel.protocol.Stamp;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --from} and {@code --to} options, for commands to take as a {@code @Mixin}. */
public final class PeriodOptions {
    /** Fewer would be in the first days of 1970, and are more likely seconds, milliseconds or a date without dashes. */
    private static final String MICROS = "[0-9]{15,16}";

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description =
                    "The period's start: 2026-03-01 (midnight UTC), 2026-03-01T09:30:00Z, or a time_us. Default: the beginning.")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "Its end, which is not part of it. Default: now.")
    @Nullable
    String to;

    public boolean isGiven() {
        return from != null || to != null;
    }

    public Search limit(Search search) {
        long first = from == null ? 0 : stamp("--from", from);
        long end = to == null ? Long.MAX_VALUE : stamp("--to", to);
        if (first >= end) {
            throw new CommandException("--to must be later than --from; for one day, give the next day as --to");
        }
        return search.between(first, end);
    }

    public static long stamp(String option, String text) {
        try {
            if (text.matches(MICROS)) {
                return Stamp.at(Long.parseLong(text));
            }
            Instant time = text.contains("T")
                    ? OffsetDateTime.parse(text).toInstant()
                    : LocalDate.parse(text).atStartOfDay().toInstant(ZoneOffset.UTC);
            // People write 9999-12-31 for "no end".
            Instant last = Instant.EPOCH.plus(Stamp.micros(Long.MAX_VALUE), ChronoUnit.MICROS);
            return Stamp.at(
                    time.isBefore(Instant.EPOCH)
                            ? 0
                            : ChronoUnit.MICROS.between(Instant.EPOCH, time.isAfter(last) ? last : time));
        } catch (DateTimeParseException | ArithmeticException e) {
            throw new CommandException(
                    option
                            + " takes a date such as 2026-03-01, a time with its zone such as 2026-03-01T09:30:00Z, or microseconds since 1970, not "
                            + text,
                    e);
        }
    }
}
