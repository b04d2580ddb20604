// One pair's candles, with their volumes beneath.
import {get} from './api.js';
import {byId, hint, problem, show, svg} from './dom.js';
import {sentence} from './errors.js';
import {amount, clock, plural} from './format.js';

const MINUTES = {'1m': 1, '5m': 5, '15m': 15, '1h': 60, '4h': 240, '1d': 1440};
const SLOT_PIXELS = 10;
const LABEL_SLOTS = 10;
const CHARACTER_PIXELS = 6.6;
const PLOT = {top: 8, bottom: 196, volumeTop: 208, volumeBottom: 256};

let asked = 0;

/** Round prices that span the candles. Floats only place things: every figure of a candle is shown as its own text. */
function priceScale(candles) {
  const low = Math.min(...candles.map(candle => Number(candle.low)));
  const high = Math.max(...candles.map(candle => Number(candle.high)));
  const spread = Math.max(high - low, high / 1e12) || 1;
  const rough = (high > low ? spread : high / 100) / 4;
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = [1, 2, 5, 10].map(factor => factor * power).find(size => size >= rough);
  const first = Math.max(0, Math.ceil(low / step) - 1);
  const steps = Math.floor(high / step) + 1 - first;
  const places = Math.min(20, Math.max(0, -Math.floor(Math.log10(step) + 1e-9)));
  return {
    ticks: Array.from({length: steps + 1}, (_, i) => (first + i) * step).map(price => ({price, text: amount(price.toFixed(places))})),
    y: price => PLOT.bottom - (PLOT.bottom - PLOT.top) * (Number(price) / step - first) / steps,
  };
}

/** Days are those of UTC. */
function timeText(millis, minutes) {
  const day = timeZone => new Date(millis).toLocaleDateString('en-GB', {day: 'numeric', month: 'short', timeZone});
  const time = clock(millis).slice(0, 5);
  return minutes === MINUTES['1d'] ? day('UTC') : minutes >= MINUTES['1h'] ? `${day()} ${time}` : time;
}

function draw({pair, interval, as_of, candles}, width) {
  const minutes = MINUTES[interval];
  const period = micros => Math.floor(micros / 60e6 / minutes);
  // A pair that has been quiet for long is shown up to its last trade.
  const lastTraded = period(candles.at(-1).start_us);
  const last = period(as_of) - lastTraded < width / SLOT_PIXELS / 2 ? period(as_of) : lastTraded;
  const within = slots => candles.filter(candle => last - period(candle.start_us) < slots);
  const left = 8 + CHARACTER_PIXELS * Math.max(...priceScale(within(width / SLOT_PIXELS)).ticks.map(tick => tick.text.length));
  const slots = Math.max(1, Math.floor((width - left) / SLOT_PIXELS));
  const shown = within(slots).length ? within(slots) : candles.slice(-1);
  const {ticks, y} = priceScale(shown);
  const x = each => width - (last - each + 0.5) * SLOT_PIXELS;
  const mostVolume = Math.max(...shown.map(candle => Number(candle.volume)));

  const drawCandle = candle => {
    const middle = x(period(candle.start_us));
    const bar = (top, bottom, name) => svg('rect', {class: name, x: middle - 3.5, width: 7, y: top, height: Math.max(1, bottom - top)});
    const figures = ['open', 'high', 'low', 'close', 'volume'].map(name => `${name} ${amount(candle[name])}`);
    return svg('g', {class: `candle ${Number(candle.close) < Number(candle.open) ? 'sell' : 'buy'}`},
      svg('title', {}, [timeText(candle.start_us / 1000, minutes), ...figures, plural(candle.trades, 'trade')].join('\n')),
      svg('line', {x1: middle, x2: middle, y1: y(candle.high), y2: y(candle.low)}),
      bar(Math.min(y(candle.open), y(candle.close)), Math.max(y(candle.open), y(candle.close)), 'body'),
      bar(PLOT.volumeBottom - Math.max(1, (PLOT.volumeBottom - PLOT.volumeTop) * Number(candle.volume) / mostVolume), PLOT.volumeBottom, 'volume'));
  };
  const labelled = Array.from({length: slots}, (_, i) => last - i).filter(each => each % LABEL_SLOTS === 0 && width - x(each) > 36);
  return svg('svg', {role: 'img', 'aria-label': `${plural(shown.length, 'candle')} of ${pair}, the last closing at ${shown.at(-1).close}`},
    ticks.flatMap(({price, text}) => [
      svg('line', {class: 'grid', x1: left, x2: width, y1: y(price), y2: y(price)}),
      svg('text', {x: left - 6, y: y(price), dy: 4, 'text-anchor': 'end'}, text),
    ]),
    svg('line', {class: 'grid', x1: left, x2: width, y1: PLOT.volumeBottom, y2: PLOT.volumeBottom}),
    labelled.flatMap(each => [
      svg('line', {class: 'grid', x1: x(each), x2: x(each), y1: PLOT.top, y2: PLOT.volumeBottom + 4}),
      svg('text', {x: x(each), y: PLOT.volumeBottom + 16, 'text-anchor': 'middle'}, timeText(each * minutes * 60e3, minutes)),
    ]),
    shown.map(drawCandle));
}

function describe({last_price, volume, trades}) {
  return last_price ? `last ${amount(last_price)}; in 24 h ${amount(volume)} in ${plural(trades, 'trade')}` : '';
}

/** Says why there is no chart. */
export function showNoCandles(content) {
  asked++;
  show(byId('ticker'));
  show(byId('candles'), content);
}

export async function showCandles(pair) {
  const mine = ++asked;
  const box = byId('candles');
  const limit = Math.min(1000, Math.ceil(box.clientWidth / SLOT_PIXELS) || 1);
  const answers = await Promise.all([get('/v1/candles', {pair, interval: byId('interval').value, limit}), get('/v1/tickers', {pair})]).catch(error => error);
  if (mine !== asked) return;
  if (!Array.isArray(answers)) return showNoCandles(problem(sentence(answers)));
  const [page, {tickers}] = answers;
  show(byId('ticker'), describe(tickers[0]));
  // A box that is hidden, as in an outage, has no width to draw in.
  if (box.clientWidth === 0) return;
  show(box, page.candles.length ? draw(page, box.clientWidth) : hint(`${pair} has not traded.`));
}
