// What a state means for trading, and what changed since the one before.
import {count, plural} from './format.js';
import {PAIR_WORDS, pairsIn, restrictionChanges, subject} from './restrictions.js';

export const STATE_WORDS = {live: 'live', recovering: 'recovering', silent: 'not answering', down: 'down'};

/** Processes answer at different moments of a round. */
const UPTIME_SLACK_MILLIS = 3000;

export const isServed = service => service.twins.some(twin => twin.state === 'live');
const names = processes => processes.length > 3 ? `${processes.length} processes` : processes.map(each => each.name).join(', ');

/** The fault may then be this gateway's own, so nothing is known of the others. */
export const isBlind = state => state.processes.every(process => process.name === state.gateway || process.uptime_ms == null);

/** Whether it belongs to a funds partition that has no accounts yet, so that nothing waits for it. */
const isBeingAdded = (process, state) => process.role === 'funds' && process.partition >= state.partitions;

const isSettling = state => [state.settlement, state.transfers].every(isServed);

/** What stops orders that the venue means to take. */
function outage(state) {
  const funds = state.processes.filter(process => process.role === 'funds' && !isBeingAdded(process, state));
  if (funds.some(member => !funds.some(other => other.partition === member.partition && other.leader))) {
    return 'Orders wait: funds has no leader that this gateway can reach';
  }
  const full = state.processes.filter(process => process.disk_short && !isBeingAdded(process, state));
  if (full.length) return `New orders are refused: short of disk on ${names(full)}`;
  const stopped = [...new Set(state.pairs.map(pair => pair.shard))].sort((a, b) => a - b)
    .filter(number => state.shards[number].aside || !isServed(state.shards[number]));
  const aside = stopped.filter(number => state.shards[number].aside).map(number => `shard ${number}`);
  const why = aside.length ? `: ${subject(aside, 'shard')} set aside` : '';
  return stopped.length > 0 && `Orders are refused on ${plural(stopped.length, 'shard')} of ${state.shards.length}${why}`;
}

function standbyTrouble({standby}) {
  if (!standby) return false;
  if (!standby.attached) return 'the standby site is detached, and cannot be promoted';
  const waiting = standby.lag_ms >= 1000;
  if (!standby.ready) {
    const why = standby.why ? ` (${standby.why})` : '';
    return `the standby site is not ready${waiting ? ', and transfers wait for it' : ''}: it is ${count(standby.lag_ms)} ms behind${why}`;
  }
  if (waiting) return `transfers wait for the standby site, which is ${count(standby.lag_ms)} ms behind`;
  return !standby.witness_reached && 'the witness is out of reach, so losing the standby site would stop trading';
}

/** What trading could go on in spite of. */
function weakness(state) {
  const those = test => state.processes.filter(process => test(process) && !isBeingAdded(process, state));
  if (!isSettling(state)) return 'Trading goes on, but nothing is being settled';
  if (standbyTrouble(state)) return `Trading goes on, but ${standbyTrouble(state)}`;
  const away = those(process => process.state !== 'live');
  if (away.length) return `Trading goes on without ${names(away)}`;
  const sick = those(process => process.sick);
  if (sick.length) return sick.length > 1 ? `${names(sick)} are degraded` : `${names(sick)} is degraded: ${sick[0].sick}`;
  const added = state.processes.find(process => isBeingAdded(process, state));
  if (added) return `Trading goes on while partition ${added.partition} is being added`;
  const cut = those(process => process.unreachable_partitions || process.unreachable_shards);
  if (cut.length) return `Part of the venue is out of reach from ${names(cut)}`;
  const unarchived = those(process => process.archive_trouble);
  return unarchived.length > 0 && `Trading goes on, but the archive needs attention: see the output of ${names(unarchived)}`;
}

const closedStates = state => ['halted', 'cancel_only', 'post_only', 'auction', 'unknown'].filter(each => pairsIn(state, each).length);

/** What operators have done that stops all trading, or false. */
const haltOf = state => state.halted ? 'the venue is halted'
  : closedStates(state).length > 0 && !pairsIn(state, 'open').length && `every pair is ${closedStates(state).map(each => PAIR_WORDS[each]).join(' or ')}`;

/** The verdict of an outage in which the venue cannot be seen. A halt will outlast it, so any in the `last` state that was seen stays. */
const unseen = (text, last) => ['bad', last && haltOf(last) ? `${text}. As last seen, ${haltOf(last)}` : text];

/** What is true of trading, as a tone and sentences. An outage does not hide a halt, which will outlast it. */
export function verdict(state) {
  if (isBlind(state)) return unseen('This gateway reaches no other process: they are down, or it is cut off', state);
  const closed = closedStates(state);
  const open = pairsIn(state, 'open').length;
  const some = `${count(open)} of ${count(state.pairs.length)} pairs can trade`;
  const stoppages = [
    state.assets?.some(asset => asset.held !== asset.net_deposits) && 'The assets do not add up',
    haltOf(state) && (open ? `The venue is halted, but ${some}` : `Nothing trades: ${haltOf(state)}`),
    outage(state),
  ].filter(Boolean);
  const besides = [!isSettling(state) && 'Nothing is being settled', standbyTrouble(state) && `Also, ${standbyTrouble(state)}`].filter(Boolean);
  if (stoppages.length) return ['bad', [...stoppages, ...besides].join('. ')];
  const trouble = weakness(state);
  if (trouble) return ['warn', closed.length ? `Only ${some}. ${trouble}` : trouble];
  const standby = state.standby ? `, with the standby site ${count(state.standby.lag_ms)} ms behind` : '';
  const live = `All ${state.processes.length} processes are live${standby}`;
  return closed.length ? ['warn', `${live}, and ${some}`] : ['good', live];
}

/** With no funds leader, as at a standby site, a gateway tells only which processes run. */
export function verdictOfOutline({outline, processes, live_site_silent}, last) {
  const away = processes.filter(process => process.state !== 'live');
  if (outline !== 'standby') return unseen('Trading has stopped, unless funds has a leader that this gateway cannot reach', last);
  const health = away.length ? `${names(away)} ${away.length > 1 ? 'are' : 'is'} not live` : `All ${processes.length} processes are live`;
  const own = `This is a standby site, which takes no orders. ${health}`;
  return live_site_silent ? ['bad', `The live site is silent: it is down, or cut off from here. ${own}`]
    : ['warn', `${own}. For the venue, see the live site's console`];
}

/** A gateway that cannot reach funds cannot check a key, so its refusal is all that it tells. */
export const verdictWithoutState = (error, last) => unseen(
  error.code === 'not_ready' ? 'Trading has stopped, unless this gateway alone is cut off from funds'
    : error.status ? 'This gateway cannot show the cluster' : 'No news from the gateway',
  last);

export function changesBetween(before, now, passedMillis) {
  const changes = [];
  const elections = [];
  for (const process of now.processes) {
    const old = before.processes.find(other => other.name === process.name);
    const restarted = process.uptime_ms < old?.uptime_ms + Math.max(0, passedMillis - UPTIME_SLACK_MILLIS);
    if (old?.state !== process.state) changes.push([process.state, `${process.name} is ${STATE_WORDS[process.state]}`]);
    else if (restarted) changes.push(['warn', `${process.name} has restarted`]);
    if (process.sick && process.sick !== old?.sick) changes.push(['warn', `${process.name} is degraded: ${process.sick}`]);
    else if (old?.sick && !process.sick && process.state === 'live') changes.push(['good', `${process.name} is no longer degraded`]);
    if (process.leader && !old?.leader) elections.push(['blue', `${process.name} leads`]);
  }
  return [...changes, ...restrictionChanges(before, now), ...elections];
}
