package kestrel.funds.reads;

import kestrel.funds.FundsState;
import kestrel.funds.results.Barriers;
import kestrel.protocol.funds.Reply;
import org.jspecify.annotations.Nullable;

/** Lists the breakers' pauses, once funds has every result that a client could have had. A shard that is down holds nothing up. */
record PauseRead(FundsState state, Barriers.Wait results, long callId) implements ReadQueues.Answer {
    @Override
    public @Nullable Reply get() {
        if (!results.isOver() && !results.isOnDeadShard()) {
            return null;
        }
        return new Reply.Pauses(
                callId,
                state.listing().pairs().stream()
                        .filter(pair -> !pair.state().hasEnded())
                        .map(pair -> new Reply.Pauses.Pause(pair.id(), state.phases.pauseEndMicros(pair.id())))
                        .filter(pause -> state.phases.runningPauseEndMicros(pause.pair()) != 0)
                        .toList());
    }
}
