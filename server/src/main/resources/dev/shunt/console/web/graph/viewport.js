import { h, s } from '../lib/dom.js';

const MARGIN = 16;
const SCALE = { least: 0.05, legible: 0.62, comfortable: 0.85, fitted: 1.15, most: 2.5 };
const STEP = 1.4;
const DRAG_PIXELS = 4;

/** Pans and zooms a layer of an SVG: by dragging, the wheel, buttons, and a small map of the whole. */
export class Viewport {
  #surface;
  #layer;
  #map = s('svg.map', { 'aria-hidden': 'true' });
  #window = s('rect.window', {});
  #size = { width: 1, height: 1 };
  #view = { x: 0, y: 0, scale: 1 };

  /** `clicked` is given what was pressed, unless that was the start of a drag. */
  constructor(surface, layer, clicked) {
    this.#surface = surface;
    this.#layer = layer;
    surface.addEventListener('pointerdown', (event) => event.button === 0 && this.#press(event, clicked));
    surface.addEventListener('wheel', (event) => this.#wheel(event), { passive: false });
    for (const name of ['pointerdown', 'pointermove']) {
      this.#map.addEventListener(name, (event) => event.buttons === 1 && this.#jump(event));
    }
    this.controls = [this.#map, h('div.segments.zoom', {},
      h('button', { onclick: () => this.#zoom(1 / STEP), 'aria-label': 'Zoom out' }, '−'),
      h('button', { onclick: () => this.#zoom(STEP), 'aria-label': 'Zoom in' }, '+'),
      h('button', { onclick: () => this.#fit() }, 'Fit'))];
  }

  /** Shows all of a new drawing if it can then be read, and otherwise its left end. */
  frame(size) {
    this.#size = size;
    this.#map.setAttribute('viewBox', `0 0 ${size.width} ${size.height}`);
    this.#fit();
    if (this.#view.scale < SCALE.legible) {
      this.#centre(0, size.height / 2, SCALE.comfortable);
    }
  }

  /** What the small map is to show. */
  outline(shapes) {
    this.#map.replaceChildren(...shapes, this.#window);
  }

  /** Brings a box into sight, large enough to read. */
  reveal(box) {
    const { width, height } = this.#surface.getBoundingClientRect();
    const { x, y, scale } = this.#view;
    const inSight = x + box.x * scale > 0 && x + (box.x + box.width) * scale < width
      && y + box.y * scale > 0 && y + (box.y + box.height) * scale < height;
    if (!inSight || scale < SCALE.legible) {
      this.#centre(box.x + box.width / 2, box.y + box.height / 2, scale < SCALE.legible ? SCALE.comfortable : scale);
    }
  }

  #fit() {
    const { width, height } = this.#surface.getBoundingClientRect();
    const scale = Math.min((width - MARGIN) / this.#size.width, (height - MARGIN) / this.#size.height, SCALE.fitted);
    this.#centre(this.#size.width / 2, this.#size.height / 2, Math.max(SCALE.least, scale));
  }

  /** As nearly as leaves no empty space at the drawing's edge. */
  #centre(x, y, scale) {
    const { width, height } = this.#surface.getBoundingClientRect();
    const offset = (centre, room, length) => (length * scale <= room
      ? (room - length * scale) / 2
      : Math.max(room - length * scale, Math.min(0, room / 2 - centre * scale)));
    this.#move({ x: offset(x, width, this.#size.width), y: offset(y, height, this.#size.height), scale });
  }

  #jump({ clientX, clientY }) {
    const { x, y } = new DOMPoint(clientX, clientY).matrixTransform(this.#map.getScreenCTM().inverse());
    this.#centre(x, y, this.#view.scale);
  }

  #press(start, clicked) {
    const from = this.#view;
    const gesture = new AbortController();
    let dragged = false;
    addEventListener('pointermove', (event) => {
      const [dx, dy] = [event.clientX - start.clientX, event.clientY - start.clientY];
      dragged ||= Math.hypot(dx, dy) > DRAG_PIXELS;
      if (dragged) this.#move({ ...from, x: from.x + dx, y: from.y + dy });
    }, { signal: gesture.signal });
    addEventListener('pointercancel', () => gesture.abort(), { signal: gesture.signal });
    addEventListener('pointerup', () => {
      gesture.abort();
      if (!dragged) clicked(start.target);
    }, { signal: gesture.signal });
  }

  #wheel(event) {
    event.preventDefault();
    const { left, top } = this.#surface.getBoundingClientRect();
    // A pinch on a trackpad comes as a wheel with the control key, in much smaller steps.
    this.#zoom(Math.exp(-event.deltaY * (event.ctrlKey ? 0.01 : 0.002)), event.clientX - left, event.clientY - top);
  }

  #zoom(factor, aroundX = this.#surface.clientWidth / 2, aroundY = this.#surface.clientHeight / 2) {
    const { x, y, scale } = this.#view;
    const next = Math.min(SCALE.most, Math.max(SCALE.least, scale * factor));
    const ratio = next / scale;
    this.#move({ x: aroundX - (aroundX - x) * ratio, y: aroundY - (aroundY - y) * ratio, scale: next });
  }

  #move(view) {
    this.#view = view;
    this.#layer.setAttribute('transform', `translate(${view.x} ${view.y}) scale(${view.scale})`);
    const { width, height } = this.#surface.getBoundingClientRect();
    const seen = { x: -view.x, y: -view.y, width, height };
    Object.entries(seen).forEach(([name, pixels]) => this.#window.setAttribute(name, pixels / view.scale));
    const fits = this.#size.width * view.scale <= width && this.#size.height * view.scale <= height;
    this.#map.classList.toggle('needed', !fits);
  }
}
