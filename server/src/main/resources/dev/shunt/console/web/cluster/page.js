import { h, patch } from '../lib/dom.js';
import { facts, table } from '../lib/parts.js';
import { amount, bytes, count, duration } from '../lib/words.js';
import { rate } from '../model/cluster.js';
import { chart } from './chart.js';

/** Writers come in bursts, so a rate is taken over this many samples. */
const SMOOTHING = 5;
const SOURCE_TONES = { streaming: 'good', retrying: 'warn', stopped: 'bad', removed: 'idle' };

export function clusterPage(cluster) {
  const element = h('div.page', {});
  const render = () => patch(element,
    h('h1', {}, 'Cluster'),
    summary(cluster),
    h('div.charts', {}, charts(cluster)),
    h('div.card', {}, h('h3', {}, 'Nodes'), nodes(cluster)),
    cluster.status.sources.length > 0 && h('div.card', {}, h('h3', {}, 'Sources'), sources(cluster.status.sources)));
  return { element, render };
}

function summary({ status, vitals, failures }) {
  return h('div.card', {},
    facts(
      ['Coordinator', `node ${status.coordinator}`],
      ['Term', status.term],
      ['Generation', status.generation],
      ['Checkpoint', status.checkpoint],
      ['An epoch takes', `${amount(1000 * vitals.flow.epoch_seconds)} ms`],
      ['Rows waiting', amount(vitals.flow.unpublished_rows)],
      ['Fenced steps', vitals.fenced_steps]),
    !vitals.serving && h('p.problem', {}, 'The shards are recovering. Reads wait until they have.'),
    failures.map(({ views, reason }) => h('p.problem', {}, `Every read of ${views.join(', ')} fails: ${reason}.`)));
}

function charts({ samples, vitals, migrations, ingest }) {
  const setting = {
    now: vitals.at_millis,
    spans: migrations.map(({ id, started_at_millis: from, elapsed_millis }) =>
      ({ from, to: from + elapsed_millis, title: `Migration ${id}` })),
  };
  const lags = samples.map((sample) => ({ at: sample.at_millis, value: sample.lag_seconds }));
  const rates = samples.slice(SMOOTHING).map((sample, at) => ({ at: sample.at_millis, value: rate(samples[at], sample) }));
  const card = (title, note, drawing) =>
    h('div.card', {}, h('div.spread', {}, h('h3', {}, title), h('span.quiet', {}, note)), drawing);
  return [
    card('Lag', `worst ${duration(Math.max(0, ...lags.map(({ value }) => value)))}; migrations are shaded`,
      chart(lags, { ...setting, least: 1, label: (value) => `${value} s` })),
    card('Ingest', `rows a second; now ${amount(ingest)}`, chart(rates, { ...setting, least: 10, label: amount })),
  ];
}

function nodes({ status, vitals, self }) {
  return table(
    ['Node', 'State', 'Role', 'SQL address', 'Host', 'Shards led#', 'Replicas#', 'Behind#', 'Free disk#'],
    status.nodes.map((node) => {
      const disk = vitals.disks.find((each) => each.node === node.node);
      return [
        [h('b', {}, node.node), node.node === self.node && h('span.quiet', {}, ' serves this page')],
        stateOf(node),
        node.node === status.coordinator ? h('b', {}, 'coordinator') : node.voter ? 'voter' : 'worker',
        node.endpoint,
        node.host,
        node.shards_led,
        node.replicas,
        node.replicas_behind,
        disk ? bytes(disk.free_bytes) : '',
      ];
    }));
}

function stateOf({ up, slow, membership_state, replicas_behind }) {
  if (!up) return h('span.pill.bad', {}, 'down');
  if (slow) return h('span.pill.warn', {}, `slow ${slow}`);
  if (membership_state !== 'member') return h('span.pill.busy', {}, membership_state);
  return replicas_behind > 0 ? h('span.pill.warn', {}, 'copying') : h('span.pill.good', {}, 'up');
}

const sources = (all) => table(
  ['Source', 'State', 'Kind', 'Detail', 'Changes#', 'Rejected#', 'Unread#'],
  all.map(({ name, state, kind, detail, changes, rejected, lag }) => [
    h('b', {}, name),
    h(`span.pill.${SOURCE_TONES[state] ?? 'busy'}`, {}, state),
    kind,
    detail,
    amount(changes),
    amount(rejected),
    lag === undefined ? '' : kind === 'kafka' ? count(lag, 'record') : bytes(lag),
  ]));
