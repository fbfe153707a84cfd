import { call } from '../lib/api.js';
import { h, patch, s } from '../lib/dom.js';
import { Viewport } from './viewport.js';

const PADDING = 9;
const CORNER = 6;
const HEIGHT = { roomy: 44, tight: 22 };
const ROOMY_WIDTH = { least: 126, most: 300 };

const ruler = document.createElement('canvas').getContext('2d');

/** Draws scenes. The node lays them out, and is asked again only when boxes or links have changed. */
export class Canvas {
  #layer = s('g', {});
  #notice = h('p.notice', {});
  #viewport;
  #scene;
  #wanted;
  #drawn;
  #selected;

  constructor(select) {
    const surface = s('svg', { 'aria-label': 'The graph' }, this.#layer);
    this.#viewport = new Viewport(surface, this.#layer, (target) => select(target.closest('.box')?.dataset.name));
    this.element = h('div.canvas', {}, surface, this.#notice, this.#viewport.controls);
  }

  show(scene) {
    this.#scene = scene;
    const sketch = {
      widths: scene.boxes.map((box) => widthOf(box, scene.roomy)),
      height: scene.roomy ? HEIGHT.roomy : HEIGHT.tight,
      links: scene.links.map(({ from, to }) => ({ from, to })),
    };
    const key = JSON.stringify(sketch);
    if (key !== this.#wanted && key !== this.#drawn?.key) this.#layOut(sketch, key);
    this.#wanted = key;
    if (key === this.#drawn?.key) this.#paint();
  }

  async #layOut(sketch, key) {
    if (!this.#drawn) patch(this.#notice, 'Laying out the graph…');
    try {
      const drawing = await call('draw', sketch);
      if (key !== this.#wanted) return;
      this.#drawn = { key, sketch, drawing };
      this.#viewport.frame(drawing);
      this.#selected = undefined;
      this.#paint();
    } catch (error) {
      if (key !== this.#wanted) return;
      this.#drawn = this.#wanted = undefined;
      patch(this.#layer);
      patch(this.#notice, `This cannot be drawn. ${error.message} Search for a view, and show its neighbours.`);
    }
  }

  #paint() {
    const { boxes, links, roomy } = this.#scene;
    const { sketch, drawing } = this.#drawn;
    const frames = drawing.boxes.map((corner, at) => ({ ...corner, width: sketch.widths[at], height: sketch.height }));
    const lines = (lit) => drawing.links.filter((_, at) => links[at].lit === lit).map(pathThrough).join('');
    patch(this.#notice, boxes.length === 0 && 'There is nothing to draw.');
    patch(this.#layer,
      s('path.links', { d: lines(false) }),
      s('path.links.lit', { d: lines(true) }),
      boxes.map((box, at) => boxOf(box, frames[at], roomy)));
    this.#viewport.outline(boxes.map((box, at) => s(`rect.${box.kind}.${box.faded ? 'faded' : ''}`, frames[at])));
    const selected = boxes.findIndex((box) => box.selected);
    if (selected >= 0 && boxes[selected].name !== this.#selected) this.#viewport.reveal(frames[selected]);
    this.#selected = boxes[selected]?.name;
  }
}

function textWidth(text, font) {
  ruler.font = `${font} ${getComputedStyle(document.body).fontFamily}`;
  return Math.ceil(ruler.measureText(text).width) + 2 * PADDING;
}

/** A caption that changes as work goes on must not change the layout, so only a `wide` box is made to fit its own. */
function widthOf({ name, caption, wide }, roomy) {
  const forName = textWidth(name, '500 12px');
  if (!roomy) return forName;
  return Math.max(forName, ROOMY_WIDTH.least, wide ? Math.min(ROOMY_WIDTH.most, textWidth(caption, '11px')) : 0);
}

function shortened(caption, width) {
  let text = caption;
  while (textWidth(text, '11px') > width + PADDING / 2 && text.length > 1) text = `${text.slice(0, -2)}…`;
  return text;
}

function boxOf(box, { x, y, width, height }, roomy) {
  const states = ['selected', 'faded', 'edited', 'folder'].filter((state) => box[state]);
  return s(['g.box', box.kind, ...states].join('.'), { transform: `translate(${x} ${y})`, 'data-name': box.name },
    s('title', {}, `${box.name}: ${box.caption}`),
    s('rect.body', { width, height, rx: 5 }),
    s('rect.done', { x: 1, y: 1, width: (width - 2) * (box.done ?? 0), height: height - 2, rx: 4 }),
    s('text.name', { x: PADDING, y: roomy ? 18 : 15 }, box.name),
    roomy && s('text.caption', { x: PADDING, y: 34 }, shortened(box.caption, width)));
}

/** Straight from corner to corner, with the corners rounded. */
function pathThrough(points) {
  const towards = (from, to) => {
    const length = Math.hypot(to.x - from.x, to.y - from.y) || 1;
    const share = Math.min(CORNER / length, 0.5);
    return `${from.x + (to.x - from.x) * share} ${from.y + (to.y - from.y) * share}`;
  };
  const corners = points.slice(1, -1).map((corner, at) =>
    `L${towards(corner, points[at])}Q${corner.x} ${corner.y} ${towards(corner, points[at + 2])}`);
  return `M${points[0].x} ${points[0].y}${corners.join('')}L${points.at(-1).x} ${points.at(-1).y}`;
}
