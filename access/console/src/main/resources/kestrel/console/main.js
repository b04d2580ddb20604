import {everySecond, forgetKey, get, hasKey, isSignedOutElsewhere, keepKey, signOutOtherTabs} from './api.js';
import {showCharts} from './charts.js';
import {byId, html, show} from './dom.js';
import {sentence} from './errors.js';
import {clock} from './format.js';
import {changesBetween, isBlind, verdict, verdictOfOutline, verdictWithoutState} from './health.js';
import {showMoney, startMoney} from './money.js';
import {showOutline, showPipeline} from './pipeline.js';
import {ratesBetween} from './rates.js';
import {showRestrictions} from './restrictions.js';

const STATE_PATIENCE_MILLIS = 4000;
const MOST_CHANGES = 200;

/** After a longer gap between two looks, a change is dated by both, and no rate is made of them. */
const LONG_GAP_MILLIS = 5000;

/** The latest state, and the latest in which the gateway saw the cluster, each with when it came. */
let latest = null;
let before = null;
let inOutage = false;

function showVerdict(tone, text) {
  byId('verdict').className = tone;
  show(byId('verdict'), text);
  document.title = `${tone === 'good' ? '' : '⚠ '}Kestrel console`;
}

function showChanges(changes, when) {
  const list = byId('changes');
  for (const [tone, text] of changes) list.prepend(html('li', {class: tone}, html('time', {}, when), text));
  while (list.children.length > MOST_CHANGES) list.lastChild.remove();
}

/** The charts go on, with a gap, since what led up to an outage matters most during it. */
function showOutage(now) {
  if (!latest) return;
  if (!inOutage) showChanges([['bad', 'funds has no leader that this gateway can reach']], clock(now.at));
  showCharts(now.time, null, !inOutage && 'bad');
  inOutage = true;
}

/** They need no key, so that a page which was loaded in an outage has them too. */
async function showOthers() {
  const others = await fetch('/console/gateways').then(response => response.json()).catch(() => null);
  if (!others?.gateways) return setTimeout(showOthers, 1000);
  show(byId('others'), others.gateways.map(other => html('a', {href: other.console}, other.name)));
}

function showState(state, askedTime) {
  const now = {state, at: Date.now(), time: performance.now()};
  byId('lost').hidden = byId('sign-in').hidden = true;
  byId('sign-out').hidden = document.querySelector('main').hidden = false;
  show(byId('served-by'), `seen from ${state.gateway} at ${clock(now.at)}`);
  document.querySelector('main').classList.toggle('outline', Boolean(state.outline));
  if (state.outline) {
    showVerdict(...verdictOfOutline(state, latest?.state));
    showOutage(now);
    return showOutline(state);
  }
  if (inOutage) showChanges([['good', 'funds has a leader again']], clock(now.at));
  inOutage = false;
  showVerdict(...verdict(state));
  // Viewers share rounds, so the same one can come twice.
  if (state.asked_ms === latest?.state.asked_ms) return;
  if (!latest) startMoney(state);
  latest = now;
  const comparable = before && !isBlind(state);
  // A sleeping computer stops the page's own time, and not its clock.
  const watched = comparable && now.at - before.at < LONG_GAP_MILLIS;
  const rates = watched ? ratesBetween(before.state, state) : null;
  const changes = comparable ? changesBetween(before.state, state, askedTime - before.time) : [];
  showRestrictions(state);
  showPipeline(state, rates);
  if (comparable) showChanges(changes, watched ? clock(now.at) : `${clock(before.at)} to ${clock(now.at)}`);
  showCharts(now.time, rates, watched && changes.find(([tone]) => tone !== 'blue')?.[0]);
  showMoney(state);
  if (!isBlind(state)) before = now;
}

function showLost(error) {
  const others = before?.state.processes
    .filter(process => process.console && process.state === 'live' && process.name !== before.state.gateway) ?? [];
  showVerdict(...verdictWithoutState(error, latest?.state));
  if (latest) showPipeline(latest.state, null, true);
  Object.assign(document.querySelector('main'), {hidden: !latest, className: ''});
  byId('lost').hidden = false;
  show(byId('lost'),
    sentence(error),
    latest && ` What is shown is from ${clock(latest.at)}.`,
    ' Trying again every second.',
    others.length > 0 && ' Other consoles, live when last seen:',
    others.map(other => html('a', {href: other.console}, other.name)));
}

/** Loading the page again leaves nothing on it that the key had shown. */
function signOut() {
  forgetKey();
  location.reload();
}

async function refresh() {
  if (isSignedOutElsewhere()) return signOut();
  const asked = {at: Date.now(), time: performance.now()};
  let state;
  try {
    state = await get('/console/state', {}, STATE_PATIENCE_MILLIS);
  } catch (error) {
    if (error.status !== 401 && error.status !== 403) return showLost(error);
    if (latest) return signOut();
    forgetKey();
    byId('lost').hidden = true;
    byId('sign-in').hidden = false;
    show(byId('verdict'));
    return show(byId('sign-in-error'), error.status === 403 ? "That key is not an operator's." : 'The key is unknown or revoked, or the secret is wrong.');
  }
  // An answer that lay in a sleeping page is not of the present.
  if (Date.now() - asked.at <= STATE_PATIENCE_MILLIS) showState(state, asked.time);
}

/** The demo's link carries its key after the '#', which a browser never sends. */
function takeKeyFromLink() {
  const key = new URLSearchParams(location.hash.slice(1)).get('key');
  if (key) {
    keepKey(key);
    history.replaceState(null, '', location.pathname);
  }
}

byId('sign-in').addEventListener('submit', event => {
  event.preventDefault();
  keepKey(`${byId('key-id').value.trim()}:${byId('key-secret').value.trim()}`);
  byId('key-secret').value = '';
  show(byId('sign-in-error'));
});
byId('sign-out').addEventListener('click', () => {
  signOutOtherTabs();
  signOut();
});
addEventListener('storage', () => isSignedOutElsewhere() && signOut());
addEventListener('hashchange', takeKeyFromLink);
// Each gateway has a store of its own, which signing out at another cannot reach. So a key outlasts only a reload.
if (performance.getEntriesByType('navigation')[0]?.type !== 'reload' || isSignedOutElsewhere()) forgetKey();
addEventListener('pageshow', event => event.persisted && signOut());
addEventListener('click', event => event.target.closest('a') && !event.ctrlKey && !event.metaKey && forgetKey());
takeKeyFromLink();
showOthers();
byId('sign-in').hidden = hasKey();
everySecond(refresh);
