import { h } from '../lib/dom.js';
import { plain } from '../lib/words.js';
import { CLASSES, byClass } from '../model/progress.js';

const TONES = { done: 'good', rolled_back: 'idle', rolling_back: 'warn' };

export const phasePill = ({ phase }) => h(`span.pill.${TONES[phase] ?? 'busy'}`, {}, plain(phase));

export const classTag = (name, number) =>
  h(`span.tag.${name}`, { title: CLASSES[name] }, number === undefined ? name : `${number} ${name}`);

export const classTags = (tables) =>
  h('span.tags', {}, byClass(tables).map(([name, changes]) => classTag(name, changes.length)));
