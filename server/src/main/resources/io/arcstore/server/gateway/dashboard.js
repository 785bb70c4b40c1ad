// The read-only dashboard. Text from the cluster enters the page only as text nodes.

const MIN_POLL_INTERVAL_MILLIS = 2000;
const STALE_AFTER_MILLIS = 5000;
const REQUEST_TIMEOUT_MILLIS = 60000;
const MAX_HOT_ROWS = 20;
const MAX_MOVE_ROWS = 200;
const MAX_DOCUMENT_CHARACTERS = 20000;
const MIN_ARC_WIDTH = 0.003;
const STATES_BY_SEVERITY = ['unreachable', 'conflicted', 'stalled', 'damaged', 'leaderless', 'behind', 'recovering', 'leaving', 'disk-full', 'drained', 'up'];
const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';

const getElement = id => document.getElementById(id);
const compareText = new Intl.Collator('en', {numeric: true}).compare;
const countFormat = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const formatCount = count => (Number.isNaN(count) ? '–' : countFormat.format(count));
const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);
const formatState = node =>
  [...new Set([node.state, node.is_disk_full && 'disk-full', node.isDrained && 'drained'])].filter(Boolean).join(', ');
const getLoad = item => item.readRate + item.writeRate || 0;

const RATE_COLUMNS = [
  {title: 'Reads/s', getValue: item => item.readRate, format: formatCount},
  {title: 'Writes/s', getValue: item => item.writeRate, format: formatCount},
];
const SIZE_COLUMN = {title: 'Size', getValue: item => item.stored_bytes, format: formatBytes};
const ARC_COLUMNS = [{title: 'Arc', getValue: arc => arc.id}, {title: 'Leader', getValue: arc => arc.leader ?? '–'}];
const NODE_COLUMNS = [
  {title: 'Node', getValue: node => node.id},
  {title: 'Zone', getValue: node => node.zone},
  {
    title: 'State',
    getValue: node => -STATES_BY_SEVERITY.indexOf(node.state),
    render: node => createElement('span', node.state, formatState(node)),
  },
  {title: 'Epoch', getValue: node => (node.is_reachable ? node.epoch : NaN), format: formatCount},
  ...RATE_COLUMNS,
  SIZE_COLUMN,
  {title: 'Backlog', getValue: node => node.backlog_records, format: formatCount},
  {
    title: 'Ownership space (dark: leader, light: follower, amber: incoming)',
    getValue: node => sumValues(node.arcs, arc => arc.end - arc.start),
    render: createOwnershipStrip,
  },
];

let cluster = null;
let sortColumn = NODE_COLUMNS[2];
let pollTimer = null;
let lookupCount = 0;

function formatBytes(byteCount) {
  if (Number.isNaN(byteCount)) return '–';
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][exponent]}`;
}

function createElement(tagName, className, ...children) {
  const element = Object.assign(document.createElement(tagName), {className});
  element.append(...children);
  return element;
}

/** Fills a table. A column with `format` is numeric; `render` replaces the text of a cell with an element. */
function renderTable(id, columns, items, emptyText, createHeader = column => column.title) {
  if (items.length === 0) {
    getElement(id).replaceChildren(createElement('caption', '', emptyText));
    return;
  }
  const createRow = (tagName, getContent) =>
    createElement('tr', '', ...columns.map(column => createElement(tagName, column.format ? 'number' : '', getContent(column))));
  const rows = items.map(item =>
    createRow('td', column => column.render?.(item) ?? (column.format ?? String)(column.getValue(item))));
  getElement(id).replaceChildren(createElement('thead', '', createRow('th', createHeader)), createElement('tbody', '', ...rows));
}

function createOwnershipStrip(node) {
  const strip = document.createElementNS(SVG_NAMESPACE, 'svg');
  strip.setAttribute('viewBox', '0 0 1 1');
  strip.setAttribute('preserveAspectRatio', 'none');
  strip.setAttribute('aria-label', `${node.replica_count} replicas, ${node.leader_count} leaders`);
  const getRole = arc => (arc.leader === node.id ? 'leader' : arc.owners.includes(node.id) ? 'follower' : 'incoming');
  // Leaders fill the upper half and the others the lower half, so that adjacent narrow arcs do not hide each other.
  const formatOutline = arc =>
    `M${arc.start} ${arc.leader === node.id ? 0 : 0.5}h${Math.max(MIN_ARC_WIDTH, arc.end - arc.start)}v.5H${arc.start}z`;
  for (const [role, arcs] of Map.groupBy(node.arcs, getRole)) {
    const path = strip.appendChild(document.createElementNS(SVG_NAMESPACE, 'path'));
    path.setAttribute('class', role);
    path.setAttribute('d', arcs.map(formatOutline).join(''));
  }
  return strip;
}

function getNodeState(node, status) {
  if (node.is_reachable && node.epoch < status.epoch && node.state !== 'stalled') return 'behind';
  if (node.state === 'up' && node.is_disk_full) return 'disk-full';
  return node.state === 'up' && node.isDrained ? 'drained' : node.state;
}

/** Adds rates from two samples. They are NaN in the first sample, and 0 for a counter that is new or was reset. */
function addRates(items, previousItems, elapsedSeconds, getCounters) {
  // The counter of an arc combines the lifetime counts of its reporting nodes, so with other nodes it is a new counter.
  const getKey = item => `${item.id} ${item.reporting_nodes ?? ''}`;
  const previousByKey = new Map(previousItems?.map(item => [getKey(item), getCounters(item)]));
  for (const item of items) {
    const getRate = name => Math.max(0, getCounters(item)[name] - previousByKey.get(getKey(item))?.[name] || 0) / elapsedSeconds;
    Object.assign(item, {readRate: getRate('reads'), writeRate: getRate('writes')});
  }
}

function addDerivedFields(status, previous) {
  status.sampleMillis = performance.now();
  const elapsedSeconds = (status.sampleMillis - previous?.sampleMillis) / 1000;
  addRates(status.nodes, previous?.nodes, elapsedSeconds, node => node.counters);
  addRates(status.arcs, previous?.arcs, elapsedSeconds, arc => arc);
  const nodesById = new Map(status.nodes.map(node => [node.id, node]));
  for (const node of status.nodes) {
    node.isDrained = status.drained_nodes.includes(node.id);
    node.state = getNodeState(node, status);
    node.arcs = [];
  }
  for (const arc of status.arcs) {
    new Set(arc.owners.concat(arc.target_owners ?? [])).forEach(id => nodesById.get(id)?.arcs.push(arc));
  }
  status.nodes.sort((first, second) => compareText(first.id, second.id));
  status.moves = status.arcs.filter(arc => arc.target_owners);
  return status;
}

function renderSummary() {
  const {nodes} = cluster;
  const figures = {
    'Drain': cluster.is_draining ? createElement('span', 'drained', `${cluster.drained_nodes.length} nodes`) : 'None',
    'Epoch': formatCount(cluster.epoch),
    'Reachable nodes': `${nodes.filter(node => node.is_reachable).length} of ${nodes.length}`,
    'Moving arcs': `${formatCount(cluster.moves.length)} of ${formatCount(cluster.arcs.length)}`,
    'Backlog records': formatCount(cluster.backlog_records),
    'Size of all replicas': formatBytes(sumValues(nodes, node => node.stored_bytes)),
    'Reads/s': formatCount(sumValues(nodes, node => node.readRate)),
    'Writes/s': formatCount(sumValues(nodes, node => node.writeRate)),
  };
  getElement('summary').replaceChildren(...Object.entries(figures).map(([name, value]) =>
    createElement('div', '', createElement('dt', '', name), createElement('dd', '', value))));
}

function renderZones() {
  const maxLoad = Math.max(1, ...cluster.nodes.map(getLoad));
  const createTile = node => {
    const tile = createElement('button', `tile ${node.state} ${node.isDrained ? 'drained' : ''}`, node.id);
    tile.style.setProperty('--load', `${(100 * getLoad(node)) / maxLoad}%`);
    tile.title = `${node.address}: ${formatState(node)}, ${formatCount(getLoad(node))} requests/s`;
    tile.onclick = () => {
      getElement('filter').value = node.id;
      renderNodes();
      getElement('filter').focus();
    };
    return tile;
  };
  getElement('zones').replaceChildren(...[...Map.groupBy(cluster.nodes, node => node.zone)].flatMap(([zone, nodes]) =>
    [createElement('span', 'hint', zone), createElement('div', 'tiles', ...nodes.map(createTile))]));
}

function renderBlockers() {
  const awaitedNodes = [...Map.groupBy(cluster.waiting_arcs, arc => arc.awaited_nodes.join(', '))]
    .map(([node, arcs]) => ({node, reason: `needed by ${arcs.length} arcs that cannot elect a leader`}));
  const restartedArcCount = cluster.arcs_awaiting_controller.length;
  if (restartedArcCount > 0) {
    awaitedNodes.push({node: 'controller', reason: `has no leader, and is needed by ${restartedArcCount} restarted arcs`});
  }
  if (cluster.arcs_with_log_loss.length > 0) {
    awaitedNodes.push({node: 'owners', reason: `have lost log entries of ${cluster.arcs_with_log_loss.length} arcs`});
  }
  renderTable(
    'blockers',
    [{title: 'Node', getValue: blocker => blocker.node}, {title: 'Reason', getValue: blocker => blocker.reason}],
    awaitedNodes.concat(cluster.resume_blockers),
    cluster.is_draining ? 'No node blocks resume.' : 'The cluster is not draining, and no arc waits for a node.');
}

function renderMoves() {
  const getProgress = arc => arc.copied_bytes / Math.max(1, arc.stored_bytes);
  const formatDifference = (nodeIds, excludedIds) => nodeIds.filter(id => !excludedIds.includes(id)).join(', ');
  const columns = [
    {title: 'Arc', getValue: arc => arc.id},
    {title: 'From', getValue: arc => formatDifference(arc.owners, arc.target_owners)},
    {title: 'To', getValue: arc => formatDifference(arc.target_owners, arc.owners)},
    SIZE_COLUMN,
    {title: 'Copied', render: arc => Object.assign(createElement('progress', ''), {value: getProgress(arc)})},
  ];
  const moves = cluster.moves.toSorted((first, second) => getProgress(second) - getProgress(first));
  renderTable('moves', columns, moves.slice(0, MAX_MOVE_ROWS), 'No arc is moving.');
}

function renderRoots() {
  const roots = [...Map.groupBy(cluster.hottest_roots.concat(cluster.largest_roots), entry => entry.root).values()]
    .map(entries => Object.assign({writes_per_second: NaN, stored_bytes: NaN}, ...entries));
  const columns = [
    {title: 'Root', getValue: entry => entry.root},
    {title: 'Arcs', getValue: entry => entry.arc_count, format: formatCount},
    {title: 'Writes/s', getValue: entry => entry.writes_per_second, format: formatCount},
    SIZE_COLUMN,
  ];
  renderTable('roots', columns, roots, 'No root stands out.');
}

function renderHotArcs() {
  const arcs = cluster.arcs.filter(getLoad).sort((first, second) => getLoad(second) - getLoad(first));
  renderTable('arcs', [...ARC_COLUMNS, ...RATE_COLUMNS], arcs.slice(0, MAX_HOT_ROWS), 'No arc has requests.');
}

function renderNodes() {
  const filter = getElement('filter').value.trim();
  const namedNode = cluster.nodes.find(node => node.id === filter);
  const nodes = namedNode ? [namedNode] : cluster.nodes.filter(node => `${node.id} ${node.zone} ${formatState(node)}`.includes(filter));
  nodes.sort((...pair) => {
    const [first, second] = pair.map(sortColumn.getValue);
    return typeof first === 'string' ? compareText(first, second) : (second || 0) - (first || 0);
  });
  renderTable('nodes', NODE_COLUMNS, nodes, 'No node matches the filter.', column => {
    const button = createElement('button', '', column.title, column === sortColumn ? ' ▾' : '');
    button.onclick = () => {
      sortColumn = column;
      renderNodes();
    };
    return button;
  });
}

async function fetchResource(path) {
  const response = await fetch(path, {
    headers: {Authorization: `Bearer ${sessionStorage.getItem('token')}`},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  if (!response.ok) {
    const {error, message} = await response.json();
    throw Object.assign(new Error(`${error}: ${message}`), {status: response.status});
  }
  return response;
}

function markStale(reason) {
  getElement('error').textContent = reason;
  getElement('cluster').className = 'stale';
}

async function pollStatus() {
  const staleTimer = setTimeout(markStale, STALE_AFTER_MILLIS, 'The gateway has not answered the status request yet');
  const startMillis = performance.now();
  const token = sessionStorage.getItem('token');
  try {
    cluster = addDerivedFields(await (await fetchResource('v1/status?arcs=true')).json(), cluster);
    [renderSummary, renderZones, renderBlockers, renderMoves, renderRoots, renderHotArcs, renderNodes]
      .forEach(render => render());
    getElement('error').textContent = '';
    getElement('updated').textContent = `Updated ${new Date().toLocaleTimeString()}`;
    Object.assign(getElement('cluster'), {hidden: false, className: ''});
  } catch (failure) {
    markStale(failure.message);
    if ((failure.status === 401 || failure.status === 403) && token === sessionStorage.getItem('token')) {
      sessionStorage.removeItem('token');
    }
  }
  clearTimeout(staleTimer);
  // A status request reaches every node, so a slow one lowers the polling rate.
  schedulePoll(Math.max(MIN_POLL_INTERVAL_MILLIS, 3 * (performance.now() - startMillis)));
}

/** Polls after `delayMillis` if there is a token. Any error also shows the login form, because the token may be its cause. */
function schedulePoll(delayMillis) {
  clearTimeout(pollTimer);
  const hasToken = sessionStorage.getItem('token') !== null;
  getElement('login').hidden = hasToken && !getElement('error').textContent;
  if (hasToken) {
    pollTimer = setTimeout(pollStatus, delayMillis);
  } else {
    getElement('cluster').hidden = true;
  }
}

async function lookUpCoordinate(coordinate) {
  const lookupNumber = ++lookupCount;
  getElement('location').replaceChildren();
  getElement('document').textContent = 'Loading…';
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
  if (lookupNumber !== lookupCount) return;
  renderTable('location', [...ARC_COLUMNS, {title: 'Owners', getValue: arc => arc.owners.join(', ')}], arcs, '');
  getElement('document').textContent =
    text.length > MAX_DOCUMENT_CHARACTERS ? `${text.slice(0, MAX_DOCUMENT_CHARACTERS)}… (truncated)` : text;
}

getElement('login').onsubmit = event => {
  event.preventDefault();
  sessionStorage.setItem('token', getElement('token').value.trim());
  event.target.reset();
  schedulePoll(0);
};
getElement('lookup').onsubmit = event => {
  event.preventDefault();
  lookUpCoordinate(getElement('coordinate').value);
};
getElement('filter').oninput = renderNodes;
schedulePoll(0);
