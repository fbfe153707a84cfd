// Pieces that several pages use.
import { h, s } from './dom.js';

export const section = (title, ...content) => h('section', {}, h('h3', {}, title), content);

/** From pairs of a label and a value. */
export const facts = (...pairs) =>
  h('dl.facts', {}, pairs.filter(Boolean).map(([label, value]) => h('div', {}, h('dt', {}, label), h('dd', {}, value))));

/** Bars that start at the left and lie over each other, from pairs of a class and a share between 0 and 1. */
export const bar = (...layers) =>
  s('svg.bar', { 'aria-hidden': 'true' },
    layers.map(([name, share]) => s(`rect.${name}`, { width: `${(100 * share).toFixed(1)}%`, height: '100%' })));

/** A heading that ends in '#' is that of a column of numbers. */
export function table(headings, rows) {
  const cell = (tag, column) => (headings[column].endsWith('#') ? `${tag}.number` : tag);
  return h('table', {},
    h('thead', {}, h('tr', {}, headings.map((heading, column) => h(cell('th', column), {}, heading.replace('#', ''))))),
    h('tbody', {}, rows.map((row) => h('tr', {}, row.map((value, column) => h(cell('td', column), {}, value))))));
}
