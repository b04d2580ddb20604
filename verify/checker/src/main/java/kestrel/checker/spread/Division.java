package kestrel.checker.spread;

import java.util.stream.IntStream;
import kestrel.checker.accounts.AccountStage;
import kestrel.checker.recording.Recorder;

/**
 * How a check is divided. A share is what one machine checks. The stages of each kind are numbered across all shares, and dealt to
 * them in turn. Each stage has a thread.
 *
 * @param recordings how many threads record, on all machines together
 */
public record Division(int recordings, int shares, int pairStages, int accountStages) {
    public Division {
        if (recordings < 1 || shares < 1 || pairStages < shares || accountStages < shares) {
            throw new IllegalArgumentException("a check needs a recording, and a stage of each kind in every share");
        }
    }

    /** Uses at least two threads in each share. */
    public static Division of(int recordings, int shares, int threadsEach) {
        return new Division(
                recordings, shares, shares * Math.max(1, (threadsEach + 1) / 2), shares * Math.max(1, threadsEach / 2));
    }

    public IntStream pairStagesOf(int share) {
        return IntStream.range(0, pairStages).filter(stage -> shareOfStage(stage) == share);
    }

    public IntStream accountStagesOf(int share) {
        return IntStream.range(0, accountStages).filter(stage -> shareOfStage(stage) == share);
    }

    /** The share that reads a stream. */
    public int readerOf(Route route) {
        return shareOfStage(route.to());
    }

    int shareOfPair(int pair) {
        return shareOfStage(Recorder.stageOf(pair, pairStages));
    }

    int shareOfAccount(long account) {
        return shareOfStage(AccountStage.indexOf(account, accountStages));
    }

    private int shareOfStage(int stage) {
        return stage % shares;
    }
}
