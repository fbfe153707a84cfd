// Only for the eye: a token that is coloured wrongly does no harm.
import { h } from '../lib/dom.js';

const KEYWORDS = 'all and as asc between by case create cross desc distinct else end except exists filter from full group '
  + 'having in inner intersect is join key left like limit materialized not null on or order outer over partition primary '
  + 'right select table then union using view when where with';
const TOKEN = new RegExp(`(--.*|'[^']*'|\\b(?:\\d+(?:\\.\\d+)?|${KEYWORDS.replaceAll(' ', '|')})\\b)`, 'i');

function coloured(token) {
  if (token.startsWith('--')) return h('span.comment', {}, token);
  return h(/^['\d]/.test(token) ? 'span.literal' : 'span.keyword', {}, token);
}

export const sqlBlock = (sql) =>
  h('pre.sql', {}, sql.trim().split(TOKEN).map((part, at) => (at % 2 ? coloured(part) : part)));

/** From the lines of a unified diff. */
export const diffBlock = (lines) => h('pre.diff', {}, lines
  .filter((line, at) => at > 0 || !line.startsWith('@@'))
  .map((line) => h(`span.${{ '+': 'added', '-': 'removed' }[line[0]] ?? 'same'}`, {}, line.startsWith('@@') ? '…' : line)));
