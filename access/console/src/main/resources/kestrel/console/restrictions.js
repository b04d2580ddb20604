// What operators and breakers have stopped: the venue, pairs and accounts.
import {byId, html, show, toned} from './dom.js';
import {count, plural} from './format.js';

const MOST_NAMED = 30;
const MOST_SINGLE_CHANGES = 3;

export const PAIR_WORDS = {
  open: 'open', auction: 'in an auction', post_only: 'post-only', cancel_only: 'cancel-only', halted: 'halted', delisted: 'delisted', unknown: 'out of sight, and may be paused',
};

export const pairsIn = (state, wanted) => state.pairs.filter(pair => pair.state === wanted).map(pair => pair.name);

/** Names a few, and counts more. */
export const subject = (names, noun) =>
  names.length > MOST_SINGLE_CHANGES ? `${plural(names.length, noun)} are` : `${names.join(', ')} ${names.length > 1 ? 'are' : 'is'}`;

export function restrictionChanges(before, now) {
  const changes = [];
  if (now.halted !== before.halted) changes.push(now.halted ? ['bad', 'The venue is halted'] : ['good', 'The venue is open']);
  now.shards.forEach(({aside}, number) => {
    if (aside !== before.shards[number].aside) changes.push(aside ? ['bad', `Shard ${number} is set aside`] : ['good', `Shard ${number} is back`]);
  });
  for (const [state, word] of Object.entries(PAIR_WORDS)) {
    const old = new Set(pairsIn(before, state));
    const moved = pairsIn(now, state).filter(name => !old.has(name));
    if (moved.length) changes.push([state === 'open' ? 'good' : 'warn', `${subject(moved, 'pair')} ${word}`]);
  }
  for (const [from, to, tone, word] of [[before, now, 'warn', 'frozen'], [now, before, 'good', 'no longer frozen']]) {
    const others = new Set(from.frozen);
    const moved = to.frozen.filter(account => !others.has(account));
    if (moved.length) changes.push([tone, `${subject(moved.map(account => `Account ${account}`), 'account')} ${word}`]);
  }
  return changes;
}

const auctions = (state, paused) => state.pairs.filter(pair => pair.state === 'auction' && pair.paused === paused).map(pair => pair.name);

function line(title, names) {
  const more = names.length > MOST_NAMED ? `, and ${count(names.length - MOST_NAMED)} more` : '';
  return names.length > 0 && html('p', {}, toned('warn', `${title}: `), names.slice(0, MOST_NAMED).join(', ') + more);
}

export function showRestrictions(state) {
  const lines = [
    state.halted && html('p', {}, toned('bad', 'The venue is halted, and withdrawals are off.')),
    line('Halted', pairsIn(state, 'halted')),
    line('Cancels only', pairsIn(state, 'cancel_only')),
    line('Paused by the breaker', auctions(state, true)),
    line('In an auction', auctions(state, false)),
    line('Out of sight, and perhaps paused', pairsIn(state, 'unknown')),
    line('Post-only', pairsIn(state, 'post_only')),
    line('Frozen accounts', state.frozen),
  ].filter(Boolean);
  byId('restrictions').hidden = lines.length === 0;
  show(byId('restrictions'), lines);
}
