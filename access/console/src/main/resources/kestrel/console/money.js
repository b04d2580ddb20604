// Assets, one pair's market, and one account.
import {everySecond, get} from './api.js';
import {showCandles, showNoCandles} from './candles.js';
import {byId, hint, html, keepTablesWhole, problem, row, show, table, toned} from './dom.js';
import {sentence} from './errors.js';
import {amount, clock, count, plural} from './format.js';
import {isBlind, isServed} from './health.js';
import {PAIR_WORDS} from './restrictions.js';

const LEVELS = 6;
const TRADES = 2 * LEVELS;
const MOST_ORDERS = 200;
/** Following a pair makes the gateway keep its shard's books, which on a large venue should be a choice. */
const MOST_PAIRS_TO_PRESELECT = 8;

/** A book that takes longer to come is taken down, since the one shown is by then out of date. */
const STALE_MILLIS = 1500;
const LARGEST_ACCOUNT = 2n ** 63n - 1n;

let venue = null;
let pair = '';
let marketAsked = 0;
let accountAsked = 0;
/** Asks again for the account that is shown, if a new state makes that untrue. */
let renewAccount = () => {};

function showAssets(state) {
  if (!state.assets) {
    show(byId('assets-note'));
    show(byId('assets'), hint(state.sees_assets ? 'This gateway reaches no live settlement twin.' : 'Only a key for all accounts sees the totals.'));
    return;
  }
  const isOff = asset => asset.held !== asset.net_deposits;
  const off = state.assets.filter(isOff);
  show(byId('assets-note'),
    off.length ? toned('bad', `${count(off.length)} do not add up`) : toned('good', `all ${count(state.assets.length)} add up`),
    ` on ${state.assets_from}`);
  show(byId('assets'), table(['Asset', 'In accounts', 'Deposits − withdrawals', 'Difference'],
    [...off, ...state.assets.filter(asset => !isOff(asset))].map(asset => row({title: `fees held: ${amount(asset.fees)}`},
      asset.asset, amount(asset.held), amount(asset.net_deposits), toned(isOff(asset) ? 'bad' : 'good', amount(asset.difference))))));
}

/** Pads decimal text with zeros, so that a column's points line up. */
function column(texts) {
  const places = text => text.split('.')[1]?.length ?? 0;
  const most = Math.max(0, ...texts.map(places));
  return text => amount(text) + (most && !places(text) ? '.' : '') + '0'.repeat(most - places(text));
}

/** `found` is null if the trades could not be read. */
function marketTables(depth, found) {
  const trades = found ?? [];
  const levels = [...depth.asks, ...depth.bids];
  const largest = Math.max(...levels.map(level => Number(level.quantity)));
  const price = column([...levels, ...trades].map(each => each.price));
  const quantity = column([...levels, ...trades].map(each => each.quantity));
  const levelRow = side => level => row({class: `level ${side}`, '--share': Number(level.quantity) / largest},
    toned(side, price(level.price)), quantity(level.quantity), count(level.orders));
  const tradeRow = trade => row({title: `trade ${trade.trade_seq}, a ${trade.taker_side}`},
    trade.reversed ? toned('bad', 'reversed') : clock(trade.time_us / 1000), toned(trade.taker_side, price(trade.price)), quantity(trade.quantity));
  const noTrades = found ? 'No trades yet.' : 'Trades cannot be read without settlement.';
  return [
    levels.length
      ? table(['Price', 'Quantity', 'Orders'], [...depth.asks.toReversed().map(levelRow('sell')), ...depth.bids.map(levelRow('buy'))])
      : html('div', {}, hint('The book is empty.')),
    trades.length ? table(['Traded', 'Price', 'Quantity'], trades.map(tradeRow)) : html('div', {}, hint(noTrades)),
  ];
}

function describeAuction({ends_at_us, price, volume, imbalance, imbalance_side}) {
  const pause = ends_at_us ? ` Its breaker has paused it until ${clock(ends_at_us / 1000)}.` : '';
  const left = imbalance_side ? `, and leave ${imbalance} to ${imbalance_side}` : '';
  return pause + (price ? ` An uncross would trade ${volume} at ${price}${left}.` : ' Nothing crosses.');
}

/** Why the book cannot be asked for, if the state says. */
function obstacle(listed) {
  if (!listed) return `No pair named “${pair}” is listed.`;
  const shard = venue.shards[listed.shard];
  if (shard.aside) return `The book of ${pair} cannot be shown: shard ${listed.shard} is set aside.`;
  return !isServed(shard) && !isBlind(venue) && `The book of ${pair} cannot be shown: shard ${listed.shard} has no live twin.`;
}

/** Newest first, or null. The book is shown without them. */
const latestTrades = async () => isServed(venue.settlement)
  ? get('/v1/trades', {pair}, STALE_MILLIS).then(({trades}) => trades.slice(-TRADES).toReversed(), () => null)
  : null;

async function showChart() {
  if (!venue.pairs.some(each => each.name === pair)) return showNoCandles(hint('Choose a pair.'));
  return isServed(venue.settlement) ? showCandles(pair) : showNoCandles(problem('Candles cannot be read without settlement.'));
}

async function showMarket() {
  const asked = ++marketAsked;
  const showIfWanted = content => asked === marketAsked && show(byId('market'), content);
  const listed = venue.pairs.find(each => each.name === pair);
  if (!pair) return showIfWanted(hint('Choose a pair.'));
  if (obstacle(listed)) return showIfWanted(problem(obstacle(listed)));
  const stale = setTimeout(() => showIfWanted(hint(`Waiting for the book of ${pair}.`)), STALE_MILLIS);
  const caption = ({auction}) => hint(`${pair} is ${PAIR_WORDS[listed.state]}.${auction ? describeAuction(auction) : ''}`);
  const content = await Promise.all([get('/v1/depth', {pair, limit: LEVELS}), latestTrades()])
    .then(([depth, trades]) => [caption(depth), ...marketTables(depth, trades)], error => problem(sentence(error)));
  clearTimeout(stale);
  showIfWanted(content);
}

function accountTables(account, balances, orders) {
  const frozen = venue.frozen.includes(account) && html('p', {}, toned('warn', `Account ${account} is frozen.`));
  if (!balances.length && !orders.length) {
    return [hint(account === '0' ? 'Account 0 has collected no fees.' : `There is no account ${account}. A deposit would open it.`), frozen];
  }
  const more = orders.length > MOST_ORDERS ? `; the first ${MOST_ORDERS} are shown` : '';
  return [
    hint(`Account ${account} had ${plural(orders.length, 'open order')} at ${clock(Date.now())}${more}.`),
    frozen,
    balances.length > 0 && table(['Asset', 'Available', 'Locked', 'Unsettled'], balances.map(balance =>
      row({}, balance.asset, amount(balance.available), amount(balance.locked), amount(balance.unsettled)))),
    orders.length > 0 && table(['Order', 'Pair', 'Side', 'Price', 'Conditions', 'Open', 'Label'], orders.slice(0, MOST_ORDERS).map(order =>
      row({}, order.client_order_id, order.pair, toned(order.side, order.side), order.price ? amount(order.price) : 'market', html('span', {class: 'words'}, conditionsOf(order)), amount(order.quantity), html('span', {class: 'label'}, order.label)))),
  ];
}

function conditionsOf(order) {
  if (order.display_quantity) return `shows ${order.display_quantity}`;
  if (order.trail || order.trail_bps) return `trails by ${order.trail ?? order.trail_bps + ' bps'}`;
  if (!order.stop_price) return '';
  const then = order.type === 'oco' ? `, then ${order.stop_limit_price ?? 'market'}` : '';
  return `stop at ${order.stop_price}${then}`;
}

/** When it asks `again`, the last answer stays until the next has come. */
async function showAccount(typed, again = false) {
  const asked = ++accountAsked;
  renewAccount = () => {};
  if (!/^\d+$/.test(typed) || BigInt(typed) > LARGEST_ACCOUNT) {
    return show(byId('holdings'), problem('An account is a whole number, such as 7.'));
  }
  const account = String(BigInt(typed));
  if (!again) show(byId('holdings'), hint(`Waiting for account ${account}.`));
  const answers = await Promise.all([get('/v1/balances', {account}), get('/v1/orders', {account})]).catch(error => error);
  if (asked !== accountAsked) return;
  const failed = !Array.isArray(answers);
  const frozen = venue.frozen.includes(account);
  const mayPass = failed && answers.code !== 'forbidden';
  renewAccount = () => (mayPass || frozen !== venue.frozen.includes(account)) && showAccount(account, true);
  show(byId('holdings'), failed ? problem(sentence(answers)) : accountTables(account, answers[0].balances, answers[1].orders));
}

function onSubmit(id, action) {
  byId(id).addEventListener('submit', event => {
    event.preventDefault();
    action();
  });
}

function choosePair() {
  const typed = byId('pair').value.trim();
  const named = test => venue.pairs.find(each => test(each.name))?.name;
  const chosen = named(name => name === typed) ?? named(name => name.toUpperCase() === typed.toUpperCase()) ?? typed;
  if (chosen === pair) return;
  pair = chosen;
  show(byId('market'), hint(`Waiting for the book of ${pair}.`));
  showNoCandles(hint(`Waiting for the candles of ${pair}.`));
  showMarket();
  showChart();
}

export function showMoney(state) {
  venue = state;
  showAssets(state);
  renewAccount();
  show(byId('pairs'), state.pairs.map(each => html('option', {value: each.name})));
}

export function startMoney(state) {
  venue = state;
  ['assets', 'market', 'holdings'].map(byId).forEach(keepTablesWhole);
  onSubmit('pair-form', choosePair);
  onSubmit('account-form', () => showAccount(byId('account').value.trim()));
  byId('pair').addEventListener('change', choosePair);
  byId('interval').addEventListener('change', showChart);
  show(byId('holdings'), hint("Enter an account's number. Account 0 collects the fees."));
  if (state.pairs.length <= MOST_PAIRS_TO_PRESELECT) pair = byId('pair').value = state.pairs[0]?.name ?? '';
  [showMarket, showChart].forEach(task => everySecond(async () => document.hidden || task()));
}
