// The read-only dashboard: its token, its polling, the age of its data, and the look-up.

import {renderCharts} from './dashboard-charts.js';
import {formatCount, formatSeconds, getElement, renderTable, updateContent} from './dashboard-elements.js';
import {renderNodes} from './dashboard-nodes.js';
import {ARC_COLUMNS, renderPanels} from './dashboard-panels.js';

const MIN_POLL_INTERVAL_MILLIS = 2000;
const MAX_POLL_INTERVAL_MILLIS = 3000;
// A status waits 2 s for a silent node.
const LATE_ANSWER_MILLIS = 5000;
// Catches what no request shows, such as a suspended tab.
const MAX_AGE_MILLIS = 13000;
const REQUEST_TIMEOUT_MILLIS = 30000;
const AGE_INTERVAL_MILLIS = 250;
const MAX_DOCUMENT_CHARACTERS = 20000;

// The last status, with the time of its request.
let cluster = null;
// The status request in progress.
let pendingPoll = null;
// Why the last status request has failed, or has given outdated figures.
let lastFailure = null;
let pollTimer = null;
let lookupCount = 0;
// The coordinate whose look-up is complete and shown.
let shownCoordinate = null;

// The monotonic clock can stop while the device sleeps, and the other one can be set back.
const readClocks = () => ({monotonic: performance.now(), wall: Date.now()});
const getAgeMillis = start => Math.max(performance.now() - start.monotonic, Date.now() - start.wall);
const setText = (id, text) => updateContent(id, ...(text ? [text] : []));

/** Adds rates from two samples. They are NaN for a counter that is new, unknown or was reset. */
function addRates(items, previousItems, elapsedSeconds, getCounters) {
  // The counter of an arc combines the lifetime counts of its reporting nodes, so with other nodes it is a new counter.
  const getKey = item => `${item.id} ${item.reporting_nodes ?? ''}`;
  const previousByKey = new Map(previousItems?.map(item => [getKey(item), getCounters(item)]));
  for (const item of items) {
    const getRate = name => {
      const increase = getCounters(item)[name] - previousByKey.get(getKey(item))?.[name];
      return increase >= 0 ? increase / elapsedSeconds : NaN;
    };
    Object.assign(item, {readRate: getRate('reads'), writeRate: getRate('writes')});
  }
}

function describeStaleness() {
  if (pendingPoll && getAgeMillis(pendingPoll.start) > LATE_ANSWER_MILLIS) {
    return `The gateway has not answered for ${formatSeconds(getAgeMillis(cluster?.start ?? pendingPoll.start) / 1000)}`;
  }
  if (lastFailure) return lastFailure.message;
  return cluster && getAgeMillis(cluster.start) > MAX_AGE_MILLIS ? 'These figures are outdated' : '';
}

/** Runs on a timer of its own, so that the page changes although no request ends. */
function renderHeader() {
  const hasToken = sessionStorage.getItem('token') !== null;
  const staleness = describeStaleness();
  setText('error', staleness);
  // Until a token has worked, any refusal may be due to it.
  getElement('login').hidden = hasToken && (cluster !== null || !lastFailure?.status);
  getElement('sign-out').hidden = !hasToken;
  Object.assign(getElement('cluster'), {hidden: cluster === null, className: staleness ? 'stale' : ''});
  const warningCount = cluster?.problems.filter(problem => problem.severity === 'warning').length;
  const state = staleness || !cluster ? 'unknown' : cluster.health;
  const isWarned = state === 'healthy' && warningCount > 0;
  const label = state[0].toUpperCase() + state.slice(1) + (isWarned ? `, ${warningCount} warning${warningCount > 1 ? 's' : ''}` : '');
  Object.assign(getElement('health'), {hidden: !hasToken, className: isWarned ? 'warned' : state});
  setText('health', label);
  setText('reason', cluster && (staleness ? `Last known state: ${cluster.health}` : cluster.problems[0]?.message));
  setText('updated', cluster && `${formatSeconds(getAgeMillis(cluster.start) / 1000)} old`);
  document.title = hasToken ? `${label} – Arcstore` : 'Arcstore';
}

async function fetchResource(path) {
  const response = await fetch(path, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem('token')}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  }).catch(failure => {
    throw new Error(failure.name === 'TimeoutError' ? 'The gateway has not answered in time' : 'The gateway cannot be reached');
  });
  if (!response.ok) {
    // A proxy answers for a dead gateway with a page of its own.
    const {error, message} = await response.json().catch(() => ({error: response.status, message: 'no answer from the gateway'}));
    throw Object.assign(new Error(`${error}: ${message}`), {status: response.status});
  }
  return response;
}

function showStatus(status, start) {
  const elapsedSeconds = (start.monotonic - cluster?.start.monotonic) / 1000;
  addRates(status.nodes, cluster?.nodes, elapsedSeconds, node => node.counters);
  addRates(status.arcs, cluster?.arcs, elapsedSeconds, arc => (arc.reporting_nodes.length > 0 ? arc : {}));
  cluster = {...status, start};
  [renderPanels, renderCharts, renderNodes].forEach(render => render(cluster));
  if (shownCoordinate !== null) lookUpCoordinate(shownCoordinate);
}

async function pollStatus() {
  const poll = {start: readClocks()};
  pendingPoll = poll;
  try {
    const status = await (await fetchResource('v1/status?arcs=true&history=true')).json();
    if (pendingPoll !== poll) return;
    const durationMillis = getAgeMillis(poll.start);
    lastFailure = durationMillis > LATE_ANSWER_MILLIS
      ? new Error(`The status request took ${formatCount(durationMillis / 1000)} s, so these figures may be that old`)
      : null;
    showStatus(status, poll.start);
  } catch (failure) {
    if (pendingPoll !== poll) return;
    if (failure.status === 401 || failure.status === 403) {
      replaceToken(null, failure);
      return;
    }
    lastFailure = failure;
  }
  pendingPoll = null;
  // A status request reaches every node, so a slow one lowers the polling rate.
  pollTimer = setTimeout(pollStatus, Math.min(Math.max(MIN_POLL_INTERVAL_MILLIS, getAgeMillis(poll.start)), MAX_POLL_INTERVAL_MILLIS));
  renderHeader();
}

/** Discards what the previous token has shown, and its requests in progress. `token` is null to sign out. */
function replaceToken(token, failure = null) {
  clearTimeout(pollTimer);
  cluster = pendingPoll = shownCoordinate = null;
  lastFailure = failure;
  lookupCount++;
  document.querySelectorAll('#problems, #summary, #charts, #zones, #migration, #document, table').forEach(panel => panel.replaceChildren());
  if (token === null) {
    sessionStorage.removeItem('token');
  } else {
    sessionStorage.setItem('token', token);
    pollStatus();
  }
  renderHeader();
}

function clearLookup() {
  updateContent('location');
  setText('document', 'Loading…');
}

/** Keeps the previous result until there is a new one, or it is stale. */
async function lookUpCoordinate(coordinate) {
  const lookupNumber = ++lookupCount;
  shownCoordinate = null;
  const staleTimer = setTimeout(() => lookupNumber === lookupCount && clearLookup(), LATE_ANSWER_MILLIS);
  const segments = coordinate.split('/');
  let arcs = [];
  let text;
  try {
    // The browser would resolve these segments and request a different coordinate.
    if (segments.includes('.') || segments.includes('..')) {
      throw new Error("INVALID_COORDINATE: the segments '.' and '..' are reserved");
    }
    const path = segments.map(encodeURIComponent).join('/');
    arcs = (await (await fetchResource(`v1/locate/${path}`)).json()).arcs;
    text = await (await fetchResource(`v1/documents/${path}`)).text();
  } catch (failure) {
    text = failure.message;
  }
  clearTimeout(staleTimer);
  if (lookupNumber !== lookupCount) return;
  shownCoordinate = coordinate;
  renderTable('location', [...ARC_COLUMNS, {title: 'Owners', getValue: arc => arc.owners.join(', ')}], arcs, '');
  setText('document', text.length > MAX_DOCUMENT_CHARACTERS ? `${text.slice(0, MAX_DOCUMENT_CHARACTERS)}… (truncated)` : text);
}

getElement('login').onsubmit = event => {
  event.preventDefault();
  replaceToken(getElement('token').value.trim());
  event.target.reset();
};
getElement('sign-out').onclick = () => replaceToken(null);
getElement('lookup').onsubmit = event => {
  event.preventDefault();
  clearLookup();
  lookUpCoordinate(getElement('coordinate').value);
};
setInterval(renderHeader, AGE_INTERVAL_MILLIS);
replaceToken(sessionStorage.getItem('token'));
