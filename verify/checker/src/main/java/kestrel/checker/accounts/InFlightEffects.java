package kestrel.checker.accounts;

import java.util.LinkedHashSet;
import java.util.Set;

/**
 * The effects that may or may not have happened yet for an account with open {@link Question}s, as running sums. The
 * questions share those sums, since a stall leaves too many of both open to show each effect to each question.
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
