// The tiles and the table of the nodes.

import {
  compareText, createElement, formatBytes, formatCount, formatNumber, getElement, renderTable, sumValues, updateContent,
} from './dashboard-elements.js';

const MIN_ARC_WIDTH = 0.003;
const LOAD_LEVEL_COUNT = 4;
const STATES_BY_SEVERITY = [
  'unreachable', 'conflicted', 'stalled', 'damaged', 'leaderless', 'behind', 'recovering', 'leaving', 'disk-full', 'slow',
  'maintenance', 'drained', 'up',
];

const getLoad = node => node.readRate + node.writeRate;
const getIfReachable = getValue => node => (node.is_reachable ? getValue(node) : NaN);
const formatStates = node => node.states.map(state => (state === 'slow' ? `slow (${node.slow_cause})` : state)).join(', ');

const COLUMNS = [
  {title: 'Node', getValue: node => node.id},
  {title: 'Zone', getValue: node => node.zone},
  {
    title: 'State',
    getValue: node => -STATES_BY_SEVERITY.indexOf(node.states[0]),
    render: node =>
      createElement('span', {class: {up: '', unreachable: 'is-error'}[node.states[0]] ?? 'is-warning'}, formatStates(node)),
  },
  {title: 'Reads/s', getValue: node => node.readRate, format: formatCount},
  {title: 'Write requests/s', getValue: node => node.writeRate, format: formatCount, isOptional: true},
  {title: 'Read p99 ms', getValue: node => node.read_p99_ms, format: formatNumber},
  {title: 'Write p99 ms', getValue: node => node.write_p99_ms, format: formatNumber},
  {title: 'Size', getValue: getIfReachable(node => node.stored_bytes), format: formatBytes, isOptional: true},
  {title: 'Backlog', getValue: getIfReachable(node => node.backlog_records), format: formatCount, isOptional: true},
  {title: 'Epoch', getValue: getIfReachable(node => node.epoch), format: formatCount, isOptional: true},
  {
    title: 'Arcs (dark: leader, amber: incoming)',
    getValue: node => sumValues(node.arcs, arc => arc.end - arc.start),
    render: createOwnershipStrip,
    isOptional: true,
  },
];

let nodes = [];
let sortColumn = COLUMNS[2];

/** Returns the conditions of `node`, the most severe first. */
function listStates(node, cluster) {
  const states = [
    node.state !== 'up' && node.state,
    node.is_reachable && node.epoch < cluster.epoch && 'behind',
    node.is_disk_full && 'disk-full',
    node.is_slow && 'slow',
    cluster.maintenance_nodes.includes(node.id) && 'maintenance',
    cluster.drained_nodes.includes(node.id) && 'drained',
  ];
  return states.some(Boolean) ? STATES_BY_SEVERITY.filter(state => states.includes(state)) : ['up'];
}

function createOwnershipStrip(node) {
  const getRole = arc => (arc.leader === node.id ? 'leader' : arc.owners.includes(node.id) ? 'follower' : 'incoming');
  // Leaders fill the upper half and the others the lower half, so that adjacent narrow arcs do not hide each other.
  const formatOutline = arc =>
    `M${arc.start} ${arc.leader === node.id ? 0 : 0.5}h${Math.max(MIN_ARC_WIDTH, arc.end - arc.start)}v.5H${arc.start}z`;
  return createElement(
    'svg',
    {viewBox: '0 0 1 1', preserveAspectRatio: 'none', role: 'img', 'aria-label': `${node.arcs.length} arcs`},
    ...[...Map.groupBy(node.arcs, getRole)].map(([role, arcs]) => createElement('path', {class: role, d: arcs.map(formatOutline).join('')})));
}

function renderZones() {
  const maxLoad = Math.max(1, ...nodes.map(node => getLoad(node) || 0));
  const createTile = node => {
    const isFaulty = node.states.some(state => !['up', 'drained', 'slow'].includes(state));
    const loadLevel = Math.round((LOAD_LEVEL_COUNT * getLoad(node)) / maxLoad) || 0;
    return createElement(
      'button',
      {
        class: `tile load-${loadLevel} ${node.states.join(' ')} ${isFaulty ? 'is-faulty' : ''}`,
        title: `${node.address}: ${formatStates(node)}, ${formatCount(getLoad(node))} requests/s`,
      },
      node.id);
  };
  const zones = [...Map.groupBy(nodes, node => node.zone)].sort(([first], [second]) => compareText(first, second));
  updateContent('zones', ...zones.flatMap(([zone, members]) =>
    [createElement('span', {class: 'hint'}, zone), createElement('div', {class: 'tiles'}, ...members.map(createTile))]));
}

function renderNodeTable() {
  const filter = getElement('filter').value.trim().toLowerCase();
  const namedNodes = nodes.filter(node => node.id.toLowerCase() === filter);
  const matches = namedNodes.length > 0
    ? namedNodes
    : nodes.filter(node => `${node.id} ${node.zone} ${formatStates(node)}`.toLowerCase().includes(filter));
  matches.sort((...pair) => {
    const [first, second] = pair.map(sortColumn.getValue);
    return typeof first === 'string' ? compareText(first, second) : (second || 0) - (first || 0);
  });
  renderTable('nodes', COLUMNS, matches, 'No node matches the filter.', column =>
    createElement('button', {value: COLUMNS.indexOf(column)}, column.title + (column === sortColumn ? ' ▾' : '')));
}

export function renderNodes(cluster) {
  const nodesById = new Map(cluster.nodes.map(node => [node.id, {...node, states: listStates(node, cluster), arcs: []}]));
  for (const arc of cluster.arcs) {
    new Set(arc.owners.concat(arc.target_owners ?? [])).forEach(id => nodesById.get(id)?.arcs.push(arc));
  }
  nodes = [...nodesById.values()].sort((first, second) => compareText(first.id, second.id));
  renderZones();
  renderNodeTable();
}

getElement('filter').oninput = renderNodeTable;
getElement('zones').onclick = ({target}) => {
  if (!target.matches('.tile')) return;
  getElement('filter').value = target.textContent;
  renderNodeTable();
  getElement('filter').focus();
};
getElement('nodes').onclick = ({target}) => {
  if (!target.matches('button')) return;
  sortColumn = COLUMNS[target.value];
  renderNodeTable();
};
