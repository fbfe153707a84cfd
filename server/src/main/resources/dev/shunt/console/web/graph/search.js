import { h, patch } from '../lib/dom.js';
import { go, graphLink } from '../lib/route.js';

const MOST_MATCHES = 12;

/** Finds tables, views and columns by a part of their name. The key / leads to it. */
export function searchBox(currentGraph) {
  const input = h('input', { type: 'search', placeholder: 'Find a view or a column', 'aria-label': 'Search' });
  const list = h('ul.matches', { role: 'listbox' });
  let matches = [];
  let active = 0;

  function show() {
    patch(list,
      matches.map((match, at) =>
        h('li', { role: 'option', 'aria-selected': String(at === active), onclick: () => choose(match) },
          h('span', {}, match.column ?? match.view), h('span.quiet', {}, match.note))),
      input.value.trim() !== '' && matches.length === 0 && h('li.quiet', {}, 'Nothing has that name.'));
  }

  function search() {
    matches = find(currentGraph(), input.value.trim().toLowerCase());
    active = 0;
    show();
  }

  function choose({ view, column }) {
    go(graphLink({ view, column, scope: column ? 'lineage' : 'near' }));
    input.value = '';
    input.blur();
    search();
  }

  input.addEventListener('input', search);
  input.addEventListener('keydown', (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (matches.length === 0 || !(step || event.key === 'Enter')) return;
    event.preventDefault();
    if (!step) return choose(matches[active]);
    active = (active + step + matches.length) % matches.length;
    show();
  });
  // The list shows only while the input has the focus, so a click on it must not take that away.
  list.addEventListener('mousedown', (event) => event.preventDefault());
  addEventListener('keydown', (event) => {
    if (event.key !== '/' || document.activeElement === input) return;
    event.preventDefault();
    input.focus();
  });
  return h('div.search', {}, input, h('kbd', {}, '/'), list);
}

/** Those whose own name starts with the text come first, then tables and views before columns, then the shortest. */
function find(graph, text) {
  if (!text) return [];
  const candidates = graph.relations.flatMap(({ name, view, columns }) => [
    { view: name, note: view ? 'view' : 'table', label: name },
    ...columns.map((column) => ({
      view: name,
      column: column.name,
      note: `column of ${name}`,
      label: text.includes('.') ? `${name}.${column.name}` : column.name,
    })),
  ]);
  const order = (rank) => (a, b) => rank(a) - rank(b);
  return candidates
    .filter(({ label }) => label.toLowerCase().includes(text))
    .sort(order(({ label }) => label.length))
    .sort(order(({ label, column }) => (label.toLowerCase().startsWith(text) ? 0 : 2) + (column ? 1 : 0)))
    .slice(0, MOST_MATCHES);
}
