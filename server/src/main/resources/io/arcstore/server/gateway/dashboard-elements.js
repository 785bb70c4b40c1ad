// Formats values and builds elements. Text from the cluster enters the page only as text nodes and attribute values.

const SVG_NAMESPACE = 'http://www.w3.org/2000/svg';
const SVG_TAG_NAMES = new Set(['svg', 'path', 'text']);
const UNKNOWN = '–';
const countFormat = new Intl.NumberFormat('en', {maximumFractionDigits: 0});
const fractionFormat = new Intl.NumberFormat('en', {maximumFractionDigits: 1});

export const getElement = id => document.getElementById(id);
export const compareText = new Intl.Collator('en', {numeric: true}).compare;
export const sumValues = (items, getValue) => items.reduce((total, item) => total + getValue(item), 0);

// A value that is null, undefined or NaN is unknown.
export const formatCount = count => (Number.isFinite(count) ? countFormat.format(count) : UNKNOWN);
export const formatNumber = value => (Number.isFinite(value) && value < 100 ? fractionFormat.format(value) : formatCount(value));
export const formatMillis = millis => (Number.isFinite(millis) ? `${formatNumber(millis)} ms` : UNKNOWN);

export function formatBytes(byteCount) {
  if (!Number.isFinite(byteCount)) return UNKNOWN;
  const exponent = Math.min(5, Math.floor(Math.log2(Math.max(1, byteCount)) / 10));
  return `${(byteCount / 1024 ** exponent).toFixed(exponent ? 1 : 0)} ${['B', 'KiB', 'MiB', 'GiB', 'TiB', 'PiB'][exponent]}`;
}

export function formatSeconds(seconds) {
  if (!Number.isFinite(seconds)) return UNKNOWN;
  const [divisor, unit] = seconds < 120 ? [1, 's'] : seconds < 7200 ? [60, 'min'] : [3600, 'h'];
  return `${formatCount(seconds / divisor)} ${unit}`;
}

export function createElement(tagName, attributes, ...children) {
  const element = SVG_TAG_NAMES.has(tagName) ? document.createElementNS(SVG_NAMESPACE, tagName) : document.createElement(tagName);
  Object.entries(attributes).forEach(([name, value]) => element.setAttribute(name, value));
  element.append(...children);
  return element;
}

/** Makes the content of the element `id` equal to `children`. Existing nodes stay, and so keep the focus and the selection. */
export function updateContent(id, ...children) {
  updateChildren(getElement(id), createElement('div', {}, ...children));
}

function updateChildren(target, source) {
  const sourceChildren = [...source.childNodes];
  sourceChildren.forEach((sourceChild, index) => {
    const child = target.childNodes[index];
    if (!child) {
      target.append(sourceChild);
    } else if (child.nodeName !== sourceChild.nodeName) {
      child.replaceWith(sourceChild);
    } else if (child.isEqualNode(sourceChild)) {
      // Unchanged.
    } else if (child instanceof Text) {
      child.data = sourceChild.data;
    } else {
      child.getAttributeNames().filter(name => !sourceChild.hasAttribute(name)).forEach(name => child.removeAttribute(name));
      [...sourceChild.attributes].forEach(({name, value}) => child.setAttribute(name, value));
      updateChildren(child, sourceChild);
    }
  });
  while (target.childNodes.length > sourceChildren.length) target.lastChild.remove();
}

/**
 * Fills a table. A column with `format` is numeric, `render` replaces the text of a cell with an element, and a narrow screen
 * omits a column that `isOptional`.
 */
export function renderTable(id, columns, items, emptyText, createHeader = column => column.title) {
  if (items.length === 0) {
    updateContent(id, createElement('caption', {}, emptyText));
    return;
  }
  const formatClasses = column => `${column.format ? 'number' : ''} ${column.isOptional ? 'optional' : ''}`;
  const createRow = (tagName, getContent) =>
    createElement('tr', {}, ...columns.map(column => createElement(tagName, {class: formatClasses(column)}, getContent(column))));
  const rows = items.map(item =>
    createRow('td', column => column.render?.(item) ?? (column.format ?? String)(column.getValue(item))));
  updateContent(id, createElement('thead', {}, createRow('th', createHeader)), createElement('tbody', {}, ...rows));
}
