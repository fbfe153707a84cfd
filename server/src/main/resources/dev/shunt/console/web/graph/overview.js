import { h } from '../lib/dom.js';
import { facts, section } from '../lib/parts.js';
import { graphLink } from '../lib/route.js';
import { count, date, duration } from '../lib/words.js';
import { phasePill } from '../migration/labels.js';

const MOST_HUBS = 8;

/** The panel while nothing is selected. */
export function overviewPanel(cluster) {
  const { graph, status } = cluster;
  if (graph.relations.length === 0) {
    return [h('h2', {}, 'No graph yet'), h('p', {}, 'Create one with ', h('code', {}, 'shunt apply FOLDER'), '.')];
  }
  const last = cluster.migrations.at(-1);
  const row = ({ name }) => h('li', {},
    h('a', { href: graphLink({ view: name, scope: 'near' }) }, name),
    h('span.quiet', {}, count(graph.readersOf(name).length, 'reader')));
  const hubs = graph.relations
    .filter(({ name, view }) => view && graph.readersOf(name).length > 0)
    .sort((a, b) => graph.readersOf(b.name).length - graph.readersOf(a.name).length)
    .slice(0, MOST_HUBS);
  return [
    h('h2', {}, `Version ${status.live_version}`),
    h('p.quiet', {}, 'Select a folder to open it, or a view for its freshness, size, columns and SQL. Drag to pan, and scroll to zoom.'),
    facts(['Views', status.views], ['Tables', status.tables], ['Lag', duration(status.lag_seconds)]),
    section('Last change', h('ul.rows', {}, h('li', {},
      h('a', { href: graphLink({ migration: last.id, scope: undefined }) },
        `Migration ${last.id}, ${date(last.started_at_millis)}`),
      phasePill(last)))),
    hubs.length > 0 && section('Most read', h('ul.rows', {}, hubs.map(row))),
    section('Tables', h('ul.rows', {}, graph.relations.filter(({ view }) => !view).map(row))),
  ];
}
