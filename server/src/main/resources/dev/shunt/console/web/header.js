import { logOut } from './lib/api.js';
import { h } from './lib/dom.js';
import { link } from './lib/route.js';
import { amount, duration, plain } from './lib/words.js';

const PAGES = { graph: 'Graph', history: 'Migrations', cluster: 'Cluster' };

export function header(cluster, current) {
  const { user, role, logged_in } = cluster.self;
  return [
    h('span.brand', {}, h('img', { src: 'icon.svg', alt: '' }), 'Shunt'),
    h('nav', {}, Object.entries(PAGES).map(([page, title]) =>
      h('a', { href: link({ page }), 'aria-current': page === current && 'page' }, title))),
    h('div.vitals', {}, cluster.isKnown && vitals(cluster)),
    logged_in && h('div.user', {}, `${user} (${role})`, h('button', { onclick: logOut }, 'Log out')),
  ];
}

function vitals(cluster) {
  const { migration, migrations, lag_seconds, live_version, healthy } = cluster.status;
  const [tone, health] = cluster.trouble ? ['bad', 'Out of touch']
    : cluster.failures.length > 0 ? ['bad', 'Views have failed']
    : healthy ? ['good', 'Healthy'] : ['warn', 'Degraded'];
  const queued = migrations.filter(({ phase }) => phase === 'queued').length;
  const figure = (label, value) => h('span', {}, `${label} `, h('b', {}, value));
  return [
    migration && h('a.pill.busy', { href: link({ page: 'graph' }) }, migrations.length === 1
      ? `Migration ${migration.id}: ${plain(migration.phase)}`
      : `${migrations.length - queued} running${queued > 0 ? `, ${queued} queued` : ''}`),
    figure('Version', live_version),
    figure('Ingest', `${amount(cluster.ingest)}/s`),
    figure('Lag', duration(lag_seconds)),
    h(`a.pill.${tone}`, { href: link({ page: 'cluster' }) }, health),
  ];
}
