package kestrel.fix;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class UndecidedTest {
    @Property(tries = 100)
    void itAgreesWithASortedMapWhateverTheOrderOfTheAnswers(@ForAll long seed) {
        Random random = new Random(seed);
        Undecided undecided = new Undecided();
        TreeMap<Long, Optional<Ticket>> model = new TreeMap<>();
        long last = 0;
        for (int step = 0; step < 2000; step++) {
            long near = last - random.nextInt(30);
            switch (random.nextInt(step % 500 < 250 ? 4 : 8)) {
                case 0, 1 -> {
                    last += 1 + random.nextInt(2);
                    undecided.add(last);
                    model.put(last, Optional.empty());
                }
                case 2 -> {
                    Ticket ticket = new Ticket(model.containsKey(near) ? near : ++last, "D", false);
                    undecided.add(ticket);
                    model.put(ticket.seq, Optional.of(ticket));
                }
                default -> {
                    long seq = model.isEmpty() || random.nextInt(3) == 0 ? near : model.firstKey();
                    undecided.remove(seq);
                    model.remove(seq);
                }
            }

            assertThat(undecided.size()).isEqualTo(model.size());
            assertThat(undecided.firstSeq(-1)).isEqualTo(model.isEmpty() ? -1 : model.firstKey());
            assertThat(undecided.contains(near)).isEqualTo(model.containsKey(near));
            assertThat(Optional.ofNullable(undecided.ticketOf(near)))
                    .isEqualTo(model.getOrDefault(near, Optional.empty()));
        }
    }
}
