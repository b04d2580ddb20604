// The headline figures, and the picture of the processes and shards.
import {byId, html, show} from './dom.js';
import {NONE, bytes, compact, count, micros, plural} from './format.js';
import {STATE_WORDS, isBlind} from './health.js';
import {sum} from './rates.js';

const MOST_FULL_CARDS = 6;
const SLOW_LAG_MICROS = 1e6;
const DISK_WARNING_SHARE = 0.6;

function fact(name, text, tone) {
  return html('div', {title: name}, html('dt', {}, name), html('dd', tone ? {class: `toned ${tone}`} : {}, text));
}

function facts(process, rates) {
  if (process.role === 'gateway') {
    const unreached = process.unreachable_partitions ? 'no funds' : process.unreachable_shards ? `${process.unreachable_shards} shards off` : null;
    return [
      fact('clients', count(process.connections)),
      fact('requests/s', count(rates?.sentBy.get(process.name))),
      fact('reaches', process.state === 'live' ? unreached ?? 'all' : NONE, unreached && 'bad'),
    ];
  }
  const filling = process.disk_bytes > DISK_WARNING_SHARE * process.disk_budget_bytes;
  return [
    fact('lag', micros(process.lag_us), process.lag_us > SLOW_LAG_MICROS && 'warn'),
    fact('disk', bytes(process.disk_bytes), process.disk_short ? 'bad' : filling && 'warn'),
    fact('snapshot age', micros(process.snapshot_age_us)),
  ];
}

function card(process, rates, unseen, partitioned) {
  const isOutline = process.address == null;
  const state = unseen ? 'unknown' : process.sick && process.state === 'live' ? 'degraded' : process.state;
  const budget = process.disk_budget_bytes ? `, disk budget ${bytes(process.disk_budget_bytes)}` : '';
  return html('div', {class: `card ${state}`, 'data-process': process.name, title: isOutline ? '' : process.address + budget},
    html('div', {class: 'name'},
      html('b', {}, process.name),
      process.leader === true && html('span', {class: 'tag'}, 'leader'),
      partitioned && process.role === 'funds' && html('span', {class: 'hint'}, process.partition < 0 ? 'order log' : `partition ${process.partition}`),
      process.shards > 0 && html('span', {class: 'hint'}, plural(process.shards, 'shard')),
      html('span', {class: 'state'}, STATE_WORDS[state] ?? state)),
    !isOutline && html('dl', {}, facts(process, rates)),
    process.disk_short === true && html('p', {class: 'why bad'}, 'short of disk'),
    process.archive_trouble === true && html('p', {class: 'why warn'}, 'its archive is failing or damaged'),
    process.sick && html('p', {class: 'why'}, process.sick));
}

function shardCell(shard, number, rates) {
  const share = rates ? (rates.shards[number] ?? 0) / Math.max(1, ...rates.shards) : 0;
  const twins = shard.twins.map(twin => `${twin.process}: ${STATE_WORDS[twin.state]}`);
  const title = [`shard ${number}${shard.aside ? ', set aside' : ''}`, ...twins].join('\n');
  return html('div', {class: shard.aside ? 'shard aside' : 'shard', title, '--share': share.toFixed(1)},
    number, html('span', {}, shard.twins.map(twin => html('i', {class: twin.state}))));
}

function showFlow(id, rate) {
  byId(id).classList.toggle('moving', rate > 0);
  byId(id).firstChild.textContent = rate == null ? NONE : `${compact(Math.round(rate))}/s`;
}

function showFigures(state, rates) {
  const ofShards = field => state.shards.some(shard => shard[field] == null) ? null : sum(state.shards.map(shard => shard[field]));
  const traded = ofShards('trades');
  const unsettled = traded == null || state.settlement.trades == null ? null : Math.max(0, traded - state.settlement.trades);
  const figure = (name, text, tone = '') => html('div', {class: `figure ${tone}`}, html('span', {class: 'hint'}, name), html('b', {}, text));
  show(byId('figures'),
    figure('Requests a second', count(rates?.matched)),
    figure('Trades a second', count(rates?.trades)),
    figure('Refused a second', count(rates?.refused), rates?.refused > 0 ? 'bad' : ''),
    figure('Median latency', micros(rates?.p50)),
    figure('99th percentile', micros(rates?.p99)),
    figure('Open orders', count(ofShards('open_orders'))),
    figure('Trades to settle', count(unsettled)));
}

function showCards(processes, rates, isUnseen) {
  const partitioned = processes.some(process => process.partition > 0);
  const cards = (...roles) => processes.filter(process => roles.includes(process.role))
    .map(process => card(process, rates, isUnseen(process), partitioned));
  const matching = cards('matching');
  byId('pipeline').classList.toggle('wide', matching.length > MOST_FULL_CARDS);
  show(byId('gateways'), cards('gateway'));
  show(byId('funds'), cards('funds'));
  show(byId('matching'), matching);
  show(byId('settlement'), cards('settlement', 'spare'));
}

export function showOutline({processes}) {
  showCards(processes, null, () => false);
  ['shards', 'figures'].forEach(id => show(byId(id)));
  ['flow-in', 'flow-matched', 'flow-settled'].forEach(id => showFlow(id, null));
}

/** From a state that is `outdated`, nothing is known of how any process is now. */
export function showPipeline(state, rates, outdated = false) {
  const blind = outdated || isBlind(state);
  showCards(state.processes, rates, process => outdated || blind && process.name !== state.gateway);
  show(byId('shards'), blind ? [] : state.shards.map((shard, number) => shardCell(shard, number, rates)));
  showFlow('flow-in', rates?.sent);
  showFlow('flow-matched', rates?.matched);
  showFlow('flow-settled', rates?.settled);
  showFigures(state, rates);
}
