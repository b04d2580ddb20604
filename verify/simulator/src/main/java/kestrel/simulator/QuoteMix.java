package kestrel.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import kestrel.client.Markets;
import kestrel.protocol.Ladder;
import kestrel.protocol.OrderField;
import kestrel.protocol.Pair;
import kestrel.protocol.Quotes;
import kestrel.protocol.Reason;
import kestrel.protocol.Request;
import kestrel.protocol.Side;

/** Quotes, pulls and protects. Few prices and sizes make kept levels, crossing ones and trips common. */
final class QuoteMix {
    private QuoteMix() {}

    static Request next(RandomGenerator random, long account, long id, int pair, boolean limitsValue) {
        int roll = random.nextInt(100);
        if (roll < 2) {
            return new Request().protect(account, id, pair, 0, 0);
        } else if (roll < 8 && limitsValue && account % 2 == 0) {
            long units = random.nextInt(8) * RequestMix.MIDDLE_TICKS * RequestMix.MOST_LOTS / 2;
            return new Request()
                    .protectByValue(account, id, pair, units, random.nextBoolean() ? 60_000 : random.nextInt(1, 500));
        } else if (roll < 18) {
            return new Request()
                    .protect(account, id, pair, random.nextLong(1, 2 * RequestMix.MOST_LOTS), random.nextInt(1, 500));
        } else if (roll < 25) {
            return new Request().quote(account, id, pair, Ladder.EMPTY);
        }
        Ladder.Builder levels = levels(random);
        switch (roll) {
            case 25 -> levels.bid(1, 1L << 40);
            case 26 -> levels.bid(1, 1).bid(1, 2);
            default -> {}
        }
        Request quote = new Request().quote(account, id, pair, levels.build());
        return switch (roll) {
            case 27 -> Quotes.fail(quote, Reason.OFF_TICK);
            case 28, 29 -> quote.with(OrderField.QUOTE_NUMBER, random.nextLong(1, id + 1));
            default -> quote;
        };
    }

    /** A MassQuote, which may set either kind of protection, or a QuoteCancel. */
    static String nextOfFix(RandomGenerator random, long account, long id, int pair, Markets markets) {
        Pair terms = markets.pair(pair);
        String head = "|117=" + id + "|1=" + account;
        Ladder ladder = levels(random).build();
        List<String> entries = new ArrayList<>();
        for (Side side : Side.values()) {
            for (int i = 0; i < ladder.count(side); i++) {
                entries.add("|299=" + entries.size() + "|55=" + terms.name()
                        + (side == Side.BUY ? "|132=" : "|133=") + markets.priceText(pair, ladder.price(side, i))
                        + (side == Side.BUY ? "|134=" : "|135=") + markets.quantityText(pair, ladder.lots(side, i)));
            }
        }
        if (entries.isEmpty() || random.nextInt(12) == 0) {
            return "35=Z" + head + "|298=1|295=1|55=" + terms.name();
        }
        long lots = random.nextLong(1, RequestMix.MOST_LOTS);
        String window = "|9005=" + random.nextInt(1, 500);
        String protection = switch (random.nextInt(5)) {
            case 0 -> "|9004=" + markets.quantityText(pair, 2 * lots) + window;
            case 1 -> "|9006=" + markets.amountText(terms.quote(), terms.cost(RequestMix.MIDDLE_TICKS, lots)) + window;
            default -> "";
        };
        return "35=i" + head + protection + "|296=1|302=1|304=" + entries.size() + "|295=" + entries.size()
                + String.join("", entries);
    }

    private static Ladder.Builder levels(RandomGenerator random) {
        Ladder.Builder levels = Ladder.builder();
        long middle = RequestMix.MIDDLE_TICKS + random.nextInt(-2, 3);
        int depth = random.nextInt(30) == 0 ? Ladder.MAX_LEVELS : random.nextInt(1, 5);
        for (Side side : Side.values()) {
            for (int step = 1; step <= depth; step++) {
                if (random.nextInt(5) > 0) {
                    levels.add(side, side == Side.BUY ? middle - step : middle + step, random.nextInt(1, 5));
                }
            }
        }
        return levels;
    }
}
