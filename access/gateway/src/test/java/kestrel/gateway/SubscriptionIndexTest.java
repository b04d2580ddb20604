package kestrel.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import kestrel.protocol.client.Accounts;
import kestrel.protocol.client.ReportCursor;
import org.junit.jupiter.api.Test;

class SubscriptionIndexTest {
    private static final ReportSink UNUSED = (ReportSink) Proxy.newProxyInstance(
            ReportSink.class.getClassLoader(), new Class<?>[] {ReportSink.class}, (_, method, _) -> {
                throw new AssertionError(method);
            });

    @Test
    void findsWhatAPlainSearchFinds() {
        Random random = new Random(1);
        Feed feed = liveFeed();
        SubscriptionIndex index = new SubscriptionIndex();
        SubscriptionIndex.Matches matches = new SubscriptionIndex.Matches();
        List<Subscription> open = new ArrayList<>();
        for (int round = 0; round < 1000; round++) {
            Subscription added = new Subscription(
                    slice(random).plus(slice(random)), new ReportCursor(1), true, UNUSED, new FanOut());
            added.feeds[0] = feed;
            index.add(added);
            open.add(added);
            while (!open.isEmpty() && random.nextInt(5) < 2) {
                open.remove(random.nextInt(open.size())).closed = true;
            }
            index.removeClosed();

            long account = random.nextInt(300);
            index.find(account, feed, matches);
            assertThat(Arrays.asList(matches.found).subList(0, matches.count))
                    .containsExactlyInAnyOrderElementsOf(open.stream()
                            .filter(subscription -> subscription.accounts.contains(account))
                            .toList());
        }
    }

    @Test
    void findsEachOfACrowdWhoseAccountsDoNotOverlap() {
        Feed feed = liveFeed();
        SubscriptionIndex index = new SubscriptionIndex();
        SubscriptionIndex.Matches matches = new SubscriptionIndex.Matches();
        List<Subscription> open = new ArrayList<>();
        for (int first = 200; first > 0; first -= 4) {
            open.add(new Subscription(
                    Accounts.range(first, first + 2), new ReportCursor(1), true, UNUSED, new FanOut()));
            open.getLast().feeds[0] = feed;
            index.add(open.getLast());
            LongStream.concat(LongStream.range(0, 210), LongStream.of(Long.MAX_VALUE))
                    .forEach(account -> {
                        index.find(account, feed, matches);
                        assertThat(Arrays.asList(matches.found).subList(0, matches.count))
                                .isEqualTo(open.stream()
                                        .filter(subscription -> subscription.accounts.contains(account))
                                        .toList());
                    });
        }
    }

    @Test
    void aLookupMeetsNoSliceThatLacksTheAccountAndNoneTwice() {
        Feed feed = liveFeed();
        SubscriptionIndex index = new SubscriptionIndex();
        Accounts overlapping = LongStream.range(0, Accounts.MAX_SLICES)
                .mapToObj(last -> Accounts.range(0, 7 + last))
                .reduce(Accounts.none(), Accounts::plus);
        Stream.concat(IntStream.range(11, 26).mapToObj(modulus -> Accounts.modulo(modulus, 0)), Stream.of(overlapping))
                .forEach(accounts -> {
                    Subscription added = new Subscription(accounts, new ReportCursor(1), true, UNUSED, new FanOut());
                    added.feeds[0] = feed;
                    index.add(added);
                });

        SubscriptionIndex.Matches matches = new SubscriptionIndex.Matches();
        index.find(7, feed, matches);

        assertThat(matches.count).isOne();
        assertThat(matches.considered).isOne();
    }

    @Test
    void lookupsSoonStopPassingOverACrowdThatIsElsewhereAndFindOneThatReturns() {
        Feed feed = liveFeed();
        SubscriptionIndex index = new SubscriptionIndex();
        List<Subscription> crowd = Stream.generate(
                        () -> new Subscription(Accounts.all(), new ReportCursor(1), true, UNUSED, new FanOut()))
                .limit(1000)
                .toList();
        crowd.forEach(index::add);
        crowd.forEach(each -> feed.advance(each.cursor));
        feed.join(crowd.getFirst());

        SubscriptionIndex.Matches matches = new SubscriptionIndex.Matches();
        LongStream.range(0, 20).forEach(account -> index.find(account, feed, matches));
        assertThat(matches.considered).isOne();
        assertThat(matches.count).isOne();

        feed.join(crowd.getLast());
        index.find(7, feed, matches);
        assertThat(matches.count).isEqualTo(2);
    }

    @Test
    void aCatchUpFeedLooksOnlyAmongItsOwnMembersWhileTheyAreFew() {
        Feed feed = new Feed(0, new FakeBackend(new FakeVenue()).openAt(0, 0, 0));
        SubscriptionIndex index = new SubscriptionIndex();
        List<Subscription> crowd = LongStream.range(0, 100)
                .mapToObj(account -> new Subscription(
                        Accounts.range(account, account), new ReportCursor(1), true, UNUSED, new FanOut()))
                .toList();
        crowd.forEach(index::add);
        SubscriptionIndex.Matches matches = new SubscriptionIndex.Matches();
        for (int account = 0; account < crowd.size(); account++) {
            index.find(account, feed, matches);
            assertThat(matches.count).isZero();
            assertThat(account > 16 || matches.considered == 0).isTrue();

            feed.advance(crowd.get(account).cursor);
            feed.join(crowd.get(account));
            for (int member = 0; member <= account; member++) {
                index.find(member, feed, matches);
                assertThat(Arrays.copyOf(matches.found, matches.count)).containsExactly(crowd.get(member));
            }
        }
    }

    private static Feed liveFeed() {
        return new Feed(0, new FakeBackend(new FakeVenue()).openAt(0, 0, 0), new Tail(1, 1 << 16, 1));
    }

    private static Accounts slice(Random random) {
        int first = random.nextInt(250);
        int modulus = random.nextBoolean() ? 1 : 1 + random.nextInt(20);
        return Accounts.modulo(modulus, random.nextInt(modulus)).within(first, first + random.nextLong(60));
    }
}
