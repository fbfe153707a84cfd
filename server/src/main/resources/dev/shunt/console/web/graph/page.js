import { h, patch } from '../lib/dom.js';
import { go, graphLink, route } from '../lib/route.js';
import { migrationPanel } from '../migration/panel.js';
import { CLASSES } from '../model/progress.js';
import { Canvas } from './canvas.js';
import { overviewPanel } from './overview.js';
import { relationPanel } from './relation.js';
import { sceneOf, scopesOf } from './scene.js';
import { searchBox } from './search.js';

const SEPARATOR = '|';
const openedAt = ({ open }) => open?.split(SEPARATOR) ?? [];

export function graphPage(cluster) {
  const canvas = new Canvas((name) => go(graphLink(name?.endsWith('/') && !cluster.graph.get(name)
    ? { open: [...openedAt(route()), name].join(SEPARATOR), scope: 'folders' }
    : { view: name, column: undefined })));
  const scopes = h('div.segments', { role: 'group', 'aria-label': 'What is drawn' });
  const legend = h('div.legend', {});
  const panel = h('aside', {});
  const element = h('div.graph', {},
    h('div.stage', {}, h('div.toolbar', {}, searchBox(() => cluster.graph), scopes), canvas.element, legend), panel);
  let followed;
  let subject;

  /** A migration that was being watched stays on the page when it ends, so that its outcome can be read. */
  function migrationAt(place) {
    const goesOn = cluster.status.migrations.some(({ id }) => id === followed);
    if (followed && !goesOn && place.migration === undefined) {
      history.replaceState(null, '', graphLink({ migration: followed }));
      place.migration = String(followed);
    }
    if (!goesOn) followed = cluster.status.migration?.id;
    return cluster.migrations.find(({ id }) => id === Number(place.migration ?? followed));
  }

  function render(place) {
    const relation = cluster.graph.get(place.view);
    const column = relation?.columns.find(({ name }) => name === place.column)?.name;
    const focus = { migration: migrationAt(place), relation, column, chosen: place.migration !== undefined, opened: openedAt(place) };
    const offered = scopesOf(cluster.graph, focus);
    const scope = offered.find(({ name }) => name === place.scope) ?? offered.find(({ usual }) => usual);
    patch(scopes, offered.map(({ name, title }) =>
      h('a', { href: graphLink({ scope: name, open: undefined }), 'aria-current': name === scope.name && 'true' }, title)));
    patch(legend, legendOf(focus));
    canvas.show(sceneOf(cluster, focus, scope.name));
    patch(panel, panelOf(cluster, focus));
    const shown = [relation?.name, focus.migration?.id].join();
    if (shown !== subject) panel.scrollTop = 0;
    subject = shown;
  }

  return { element, render };
}

function panelOf(cluster, focus) {
  if (focus.relation) return relationPanel(cluster, focus);
  return focus.migration ? migrationPanel(cluster, focus.migration) : overviewPanel(cluster);
}

function legendOf({ migration }) {
  const key = (name, label, title) => h('span', { title }, h(`i.swatch.${name}`, {}), label);
  return [
    key('table', 'table'),
    key('view', migration ? 'untouched view' : 'view'),
    migration && Object.entries(CLASSES).map(([name, meaning]) => key(name, name, meaning)),
    migration?.counts.dropped > 0 && key('dropped', 'dropped'),
  ];
}
