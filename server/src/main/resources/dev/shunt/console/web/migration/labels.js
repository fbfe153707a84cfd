import { h } from '../lib/dom.js';
import { plain } from '../lib/words.js';
import { CLASSES, byClass } from '../model/progress.js';

const TONES = { done: 'good', rolled_back: 'idle', rolling_back: 'warn', queued: 'warn', refused: 'idle' };
const NAMES_SHOWN = 2;

export const phasePill = ({ phase }) => h(`span.pill.${TONES[phase] ?? 'busy'}`, {}, plain(phase));

export const classTag = (name, number) =>
  h(`span.tag.${name}`, { title: CLASSES[name] }, number === undefined ? name : `${number} ${name}`);

export const classTags = (tables) =>
  h('span.tags', {}, byClass(tables).map(([name, changes]) => classTag(name, changes.length)));

/** Such as "2 created, 241 dropped". */
export const counted = ({ counts }) => ['created', 'changed', 'dropped']
  .filter((what) => counts[what] > 0).map((what) => `${counts[what]} ${what}`).join(', ');

export function subjects(tables) {
  const edited = tables.filter(({ action }) => action !== 'downstream').map(({ name }) => name);
  const more = edited.length - NAMES_SHOWN;
  return edited.slice(0, NAMES_SHOWN).join(', ') + (more > 0 ? ` and ${more} more` : '');
}
