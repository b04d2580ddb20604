package kestrel.checker.accounts;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * What is in flight for an account that has been asked about. Its questions share running sums, since a stall leaves
 * too many of both questions and effects open to show each to each.
 */
final class InFlightEffects {
    final Swings possible = new Swings();

    /** Those of {@link #possible} that are in doubt no more. */
    final Swings certain = new Swings();

    /** The open questions that still need to see each effect. */
    final Set<Question> curious = new LinkedHashSet<>();

    int openQuestions;

    void becomePossible(Effect effect) {
        possible.add(effect);
        if (!curious.isEmpty()) {
            curious.removeIf(question -> {
                question.uncertain(effect);
                return !question.isCurious();
            });
        }
    }
}
