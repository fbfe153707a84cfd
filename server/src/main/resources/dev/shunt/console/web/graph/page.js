import { h, patch } from '../lib/dom.js';
import { go, graphLink } from '../lib/route.js';
import { migrationPanel } from '../migration/panel.js';
import { CLASSES } from '../model/progress.js';
import { Canvas } from './canvas.js';
import { overviewPanel } from './overview.js';
import { relationPanel } from './relation.js';
import { sceneOf, scopesOf } from './scene.js';
import { searchBox } from './search.js';

export function graphPage(cluster) {
  const canvas = new Canvas((view) => go(graphLink({ view, column: undefined })));
  const scopes = h('div.segments', { role: 'group', 'aria-label': 'What is drawn' });
  const legend = h('div.legend', {});
  const panel = h('aside', {});
  const element = h('div.graph', {},
    h('div.stage', {}, h('div.toolbar', {}, searchBox(() => cluster.graph), scopes), canvas.element, legend), panel);
  let followed;
  let subject;

  /** A migration that was being watched stays on the page when it ends, so that its outcome can be read. */
  function migrationAt(place) {
    if (followed && !cluster.status.migration && place.migration === undefined) {
      history.replaceState(null, '', graphLink({ migration: followed }));
      place.migration = String(followed);
    }
    followed = cluster.status.migration?.id;
    return cluster.migrations.find(({ id }) => id === Number(place.migration ?? followed));
  }

  function render(place) {
    const relation = cluster.graph.get(place.view);
    const column = relation?.columns.find(({ name }) => name === place.column)?.name;
    const focus = { migration: migrationAt(place), relation, column };
    const offered = scopesOf(focus);
    const scope = offered.find(({ name }) => name === place.scope) ?? offered.find(({ usual }) => usual);
    patch(scopes, offered.map(({ name, title }) =>
      h('a', { href: graphLink({ scope: name }), 'aria-current': name === scope.name && 'true' }, title)));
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
  ];
}
