import { call } from '../lib/api.js';
import { h, patch } from '../lib/dom.js';
import { go, link } from '../lib/route.js';
import { duration } from '../lib/words.js';
import { kindOf } from '../model/progress.js';
import { classTag, classTags } from './labels.js';

/** The buttons that make sense for this migration now. The node checks the role again. */
export function actionsFor(cluster, migration) {
  const { id, phase } = migration;
  const button = (name, title, action) => h(name, {
    disabled: !cluster.mayMigrate,
    title: !cluster.mayMigrate && 'This needs the role migrate',
    onclick: () => new Question(cluster).ask(action),
  }, title);
  return [
    phase === 'held' && button('button.primary', 'Promote', () => promote(id)),
    ['queued', 'filling', 'held'].includes(phase) && button('button', 'Cancel', () => cancel(id)),
    phase === 'done' && migration.tables.length > 0 && button('button', 'Revert', () => revert(id)),
  ];
}

// An action gives its question, and if there is anything to agree to, a `verb` and `run`, which gives the migration.

const promote = (migration) => ({
  title: `Promote migration ${migration}?`,
  text: h('p', {}, 'Every read turns to the new definitions at once.'),
  verb: 'Make it live',
  run: async () => migrationIn(await call('promote', { migration })),
});

const cancel = (migration) => ({
  title: `Cancel migration ${migration}?`,
  text: h('p', {}, 'The live version stays, and the work that was done is thrown away.'),
  verb: 'Roll it back',
  async run() {
    const report = await call('cancel', { migration });
    if (report.phase === 'done' || report.phase === 'swapping') throw new Error('It had already been swapped in.');
    return report;
  },
});

async function revert(migration) {
  const { plan, token } = await call('plan_revert', { migration });
  if (plan.problem) throw new Error(plan.problem.message);
  if (plan.tables.length === 0) {
    return { title: 'There is nothing to revert', text: h('p', {}, 'It has been undone already.') };
  }
  return {
    title: `Undo migration ${migration}, and keep all others?`,
    text: [
      h('p', {}, classTags(plan.tables), ` in about ${duration(plan.estimated_seconds)}`),
      h('ul.rows', {}, plan.tables.map((table) => h('li', { title: table.reason }, table.name, classTag(kindOf(table))))),
    ],
    verb: 'Go back',
    run: async () => migrationIn(await call('revert', { token })),
  };
}

function migrationIn({ problem, migration }) {
  if (problem) throw new Error(problem.message);
  return migration;
}

/** A dialog that asks before an action, and says why if it could not be done. */
class Question {
  #dialog = h('dialog.card', {});
  #cluster;

  constructor(cluster) {
    this.#cluster = cluster;
    this.#dialog.addEventListener('close', () => this.#dialog.remove());
    document.body.append(this.#dialog);
  }

  async ask(action) {
    this.#show({ title: 'Planning…' });
    this.#dialog.showModal();
    try {
      this.#show(await action());
    } catch (error) {
      this.#show({ title: 'That cannot be done' }, { problem: error.message });
    }
  }

  #show(question, { problem, busy } = {}) {
    const { title, text, verb } = question;
    patch(this.#dialog,
      h('h2', {}, title),
      h('div', {}, text, problem && h('p.problem', { role: 'alert' }, problem)),
      h('div.actions', {},
        h('button', { onclick: () => this.#dialog.close() }, verb ? 'Not now' : 'Close'),
        verb && h('button.primary', { disabled: busy, onclick: () => this.#run(question) }, verb)));
  }

  async #run(question) {
    this.#show(question, { busy: true });
    try {
      const migration = await question.run();
      this.#dialog.close();
      go(link({ page: 'graph', migration: migration?.id }));
    } catch (error) {
      this.#show(question, { problem: error.message });
    }
    this.#cluster.pollNow();
  }
}
