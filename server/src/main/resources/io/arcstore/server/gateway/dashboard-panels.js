// The panels about the whole cluster. They show the judgements of the status, and make none of their own.

import {
  createElement, formatBytes, formatCount, formatMillis, formatSeconds, getElement, renderTable, sumValues, updateContent,
} from './dashboard-elements.js';

const MAX_HOT_ROWS = 20;
const MAX_MOVE_ROWS = 200;
const SIZE_COLUMN = {title: 'Size', getValue: item => item.stored_bytes, format: formatBytes};
export const ARC_COLUMNS = [{title: 'Arc', getValue: arc => arc.id}, {title: 'Leader', getValue: arc => arc.leader ?? '–'}];

// The largest size that this page has seen of the current migration. No node remembers the arcs that have moved.
let totalRecords = 0;

const findSeverity = (cluster, kind) => cluster.problems.find(problem => problem.kind === kind)?.severity;

function renderProblems(cluster) {
  const items = cluster.problems.map(problem =>
    createElement('li', {class: problem.severity, 'data-kind': problem.kind}, createElement('b', {}, problem.severity), ' ', problem.message));
  updateContent('problems', ...(items.length > 0 ? items : [createElement('li', {}, 'Every node answers, and every arc has all its copies.')]));
}

function renderSummary(cluster) {
  const reachable = cluster.nodes.filter(node => node.is_reachable);
  const size = formatBytes(reachable.length > 0 ? sumValues(reachable, node => node.stored_bytes) : NaN);
  // The title, the value, and the kind of problem that colors it.
  const figures = [
    ['Reachable nodes', `${reachable.length} of ${cluster.nodes.length}`, 'node_unreachable'],
    ['Unavailable arcs', formatCount(cluster.unavailable_arc_count), 'unavailable_arcs'],
    ['Arcs lacking a copy', `${formatCount(cluster.underreplicated_arc_count)} of ${formatCount(cluster.arc_count)}`, 'underreplicated_arcs'],
    ['Majority in one zone', formatCount(cluster.unseparated_arc_count), 'unseparated_arcs'],
    ['Controller', cluster.is_controller_available ? 'Available' : 'Down', 'controller_unavailable'],
    ['Page p99', formatMillis(cluster.traffic?.page_p99_ms), 'pages_over_budget'],
    ['Size of all replicas', reachable.length < cluster.nodes.length ? `≥ ${size}` : size],
    ['Epoch', formatCount(cluster.epoch)],
  ];
  updateContent('summary', ...figures.map(([title, value, kind]) => {
    const severity = findSeverity(cluster, kind);
    const className = severity === 'unavailable' ? 'is-error' : severity ? 'is-warning' : '';
    return createElement('div', {}, createElement('dt', {}, title), createElement('dd', {class: className}, value));
  }));
}

function renderMigration(cluster) {
  const {migration, backlog_records: backlogRecords} = cluster;
  const isActive = migration.is_pending || backlogRecords > 0;
  totalRecords = isActive ? Math.max(totalRecords, backlogRecords + migration.copied_records, 1) : 0;
  const lines = [];
  if (migration.blockers.length > 0) {
    lines.push(createElement('p', {class: 'is-error'}, cluster.problems.find(problem => problem.kind === 'migration_blocked').message));
  }
  if (isActive) {
    const moving = `${formatCount(migration.moving_arc_count)} arcs are moving.`;
    lines.push(...(migration.is_backlog_exact
      ? [
        createElement('p', {}, `${formatCount(backlogRecords)} of ${formatCount(totalRecords)} records remain. ${moving}`),
        createElement('progress', {value: 1 - backlogRecords / totalRecords, 'aria-label': 'Overall progress'}),
      ]
      : [createElement('p', {}, `At least ${formatCount(backlogRecords)} records remain; unreachable nodes hide the rest. ${moving}`)]));
  }
  updateContent('migration', ...lines);

  const getProgress = arc => arc.copied_bytes / Math.max(1, arc.stored_bytes);
  const formatDifference = (nodeIds, excludedIds) => nodeIds.filter(id => !excludedIds.includes(id)).join(', ');
  const columns = [
    {title: 'Arc', getValue: arc => arc.id},
    {title: 'From', getValue: arc => formatDifference(arc.owners, arc.target_owners)},
    {title: 'To', getValue: arc => formatDifference(arc.target_owners, arc.owners)},
    {...SIZE_COLUMN, getValue: arc => (arc.reporting_nodes.length > 0 ? arc.stored_bytes : NaN)},
    {title: 'Copied', render: arc => createElement('progress', {value: getProgress(arc)})},
  ];
  // Copies in progress come first, then those that wait, then the complete ones.
  const getRank = arc => (getProgress(arc) >= 1 ? -1 : getProgress(arc));
  const moves = cluster.arcs.filter(arc => arc.target_owners).sort((first, second) => getRank(second) - getRank(first));
  renderTable('moves', columns, moves.slice(0, MAX_MOVE_ROWS), isActive ? '' : 'No migration is pending.');
}

function renderRoots(cluster) {
  const entries = cluster.hottest_roots.concat(cluster.most_read_roots, cluster.largest_roots);
  const getRate = root => (root.reads_per_second ?? 0) + (root.writes_per_second ?? 0);
  const roots = [...Map.groupBy(entries, entry => entry.root).values()]
    .map(parts => Object.assign({}, ...parts))
    .sort((first, second) => getRate(second) - getRate(first));
  const columns = [
    {title: 'Root', getValue: root => root.root},
    {title: 'Arcs', getValue: root => root.arc_count, format: formatCount, isOptional: true},
    {title: 'Reads/s', getValue: root => root.reads_per_second, format: formatCount},
    {title: 'Documents written/s', getValue: root => root.writes_per_second, format: formatCount},
    SIZE_COLUMN,
  ];
  renderTable('roots', columns, roots, cluster.is_controller_available ? 'No root stands out.' : '');
  updateContent('roots-note', ...(cluster.is_controller_available ? [] : ['Without the controller, the writes and sizes of roots are unknown.']));
}

function renderLags({feeds, archive}) {
  const rows = feeds.map(feed => ({...feed, name: `Feed ${feed.name}`}));
  if (archive) rows.unshift({name: archive.is_failing ? 'Archive (failing)' : 'Archive', lag_seconds: archive.lag_seconds});
  const columns = [
    {title: 'Name', getValue: row => row.name},
    {title: 'Lag', getValue: row => row.lag_seconds, format: formatSeconds},
    {title: 'Retention', getValue: row => row.retention_seconds, format: formatSeconds},
  ];
  renderTable('lags', columns, rows, 'No reachable node has an archive, or has served a feed.');
}

function renderHotArcs(cluster) {
  const getLoad = arc => arc.readRate + arc.writeRate;
  const columns = [
    ...ARC_COLUMNS,
    {title: 'Reads/s', getValue: arc => arc.readRate, format: formatCount},
    {title: 'Documents written/s', getValue: arc => arc.writeRate, format: formatCount},
  ];
  const arcs = cluster.arcs.filter(getLoad).sort((first, second) => getLoad(second) - getLoad(first));
  const isMeasured = cluster.arcs.some(arc => Number.isFinite(getLoad(arc)));
  renderTable('arcs', columns, arcs.slice(0, MAX_HOT_ROWS), isMeasured ? 'No arc has requests.' : 'The rates are not known yet.');
}

function renderBlockers(cluster) {
  getElement('resume').hidden = !cluster.is_draining;
  const columns = [{title: 'Node', getValue: blocker => blocker.node}, {title: 'Reason', getValue: blocker => blocker.reason}];
  renderTable('blockers', columns, cluster.resume_blockers, 'No node blocks resume.');
}

export function renderPanels(cluster) {
  [renderProblems, renderSummary, renderMigration, renderRoots, renderLags, renderHotArcs, renderBlockers]
    .forEach(render => render(cluster));
}
