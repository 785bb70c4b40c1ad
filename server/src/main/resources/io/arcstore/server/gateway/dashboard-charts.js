// The charts of the last five minutes. The nodes keep that history, so it is complete when the page opens.

import {createElement, formatMillis, formatNumber, updateContent} from './dashboard-elements.js';

const HISTORY_MILLIS = 300000;
const MIN_LATENCY_MILLIS = 0.1;
// The position of the plot within a chart, in percent.
const PLOT = {left: 13, width: 87, height: 84};

const CHARTS = [
  {title: 'Requests per second', series: {reads_per_second: 'reads', writes_per_second: 'writes'}},
  {title: 'Errors per second', series: {failures_per_second: 'failed calls', refusals_per_second: 'refused attempts'}},
  {title: 'Page latency in ms', series: {page_p99_ms: 'p99', page_p50_ms: 'median'}, isLatency: true},
  {title: 'Write latency in ms', series: {write_p99_ms: 'p99', write_p50_ms: 'median'}, isLatency: true},
];

/** A scale has the values of its grid lines, and maps a value to its share of the height. */
function createLinearScale(maxValue) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(1, maxValue)));
  const top = magnitude * [1, 2, 4, 6, 10].find(factor => factor * magnitude >= maxValue);
  return {ticks: [0, top / 2, top], getShare: value => value / top};
}

/** On a linear scale, one stall would hide the distance to the budget. */
function createLogarithmicScale(maxValue) {
  const decadeCount = Math.ceil(Math.log10(maxValue / MIN_LATENCY_MILLIS));
  return {
    ticks: Array.from({length: decadeCount + 1}, (_, decade) => MIN_LATENCY_MILLIS * 10 ** decade),
    getShare: value => Math.max(0, Math.log10(value / MIN_LATENCY_MILLIS)) / decadeCount,
  };
}

/** An unknown value leaves a gap. */
function formatLine(periods, fieldName, scale) {
  let ageMillis = 0;
  return periods.map((period, index) => {
    const point = `${1 - ageMillis / HISTORY_MILLIS} ${1 - scale.getShare(period[fieldName])}`;
    ageMillis += period.duration_ms;
    if (period[fieldName] === null) return '';
    return Number.isFinite(periods[index - 1]?.[fieldName]) ? `L${point}` : `M${point}h0`;
  }).join('');
}

function createChart({title, series, isLatency}, periods, budgetMillis) {
  const fieldNames = Object.keys(series);
  const maxValue = Math.max(0, ...periods.flatMap(period => fieldNames.map(name => period[name] ?? 0)));
  const scale = isLatency ? createLogarithmicScale(Math.max(maxValue, budgetMillis)) : createLinearScale(maxValue);
  const createRule = (className, value) => createElement('path', {class: className, d: `M0 ${1 - scale.getShare(value)}h1`});
  const createLabel = (text, x, y, anchor) => createElement('text', {x: `${x}%`, y: `${y}%`, dy: 4, 'text-anchor': anchor}, text);
  const formatTick = new Intl.NumberFormat('en', {notation: 'compact'}).format;
  const plot = createElement(
    'svg',
    {x: `${PLOT.left}%`, width: `${PLOT.width}%`, height: `${PLOT.height}%`, viewBox: '0 0 1 1', preserveAspectRatio: 'none'},
    ...scale.ticks.map(tick => createRule('grid', tick)),
    ...(isLatency ? [createRule('budget', budgetMillis)] : []),
    ...fieldNames.map((name, index) => createElement('path', {class: `series-${index}`, d: formatLine(periods, name, scale)})).reverse());
  const legend = fieldNames.map((name, index) =>
    createElement('span', {class: `series-${index}`}, `${series[name]} ${(isLatency ? formatMillis : formatNumber)(periods[0]?.[name])}`));
  if (isLatency) legend.push(createElement('span', {class: 'budget'}, `page budget ${budgetMillis} ms`));
  return createElement(
    'figure',
    {},
    createElement('h2', {}, title),
    createElement('div', {class: 'legend'}, ...legend),
    createElement(
      'svg',
      {role: 'img', 'aria-label': `${title} in the last five minutes`},
      plot,
      ...scale.ticks.map(tick => createLabel(formatTick(tick), PLOT.left - 2, PLOT.height * (1 - scale.getShare(tick)), 'end')),
      createLabel('5 min ago', PLOT.left, 95, 'start'),
      createLabel('now', 100, 95, 'end')));
}

export function renderCharts(cluster) {
  updateContent('charts', ...CHARTS.map(chart => createChart(chart, cluster.traffic_history, cluster.page_budget_ms)));
}
