// Text only ever becomes text nodes, so no name or SQL can turn into markup.

/** Makes an element from a name such as 'a.pill.good'. Attributes and children that are false or absent are left out. */
export const h = (name, attributes, ...children) => make('http://www.w3.org/1999/xhtml', name, attributes, children);

/** The same for SVG. */
export const s = (name, attributes, ...children) => make('http://www.w3.org/2000/svg', name, attributes, children);

const EVENTS = ['onclick', 'onsubmit'];
const isPresent = (value) => value !== false && value !== undefined && value !== null;

function make(namespace, name, attributes, children) {
  const [tag, ...classes] = name.split('.').filter(Boolean);
  const element = document.createElementNS(namespace, tag);
  element.classList.add(...classes);
  for (const [key, value] of Object.entries(attributes)) {
    if (EVENTS.includes(key)) element[key] = value;
    else if (isPresent(value)) element.setAttribute(key, value === true ? '' : value);
  }
  element.append(...nodes(children));
  return element;
}

function nodes(children) {
  return children.flat(Infinity).filter(isPresent).map((child) => (child instanceof Node ? child : new Text(child)));
}

/** Gives `parent` these children, changing only what differs, so that clicks, selections and scrolling survive a poll. */
export function patch(parent, ...children) {
  const wanted = nodes(children);
  wanted.forEach((next, index) => {
    const present = parent.childNodes[index];
    if (!present) parent.append(next);
    else if (present.nodeName !== next.nodeName) present.replaceWith(next);
    else if (next instanceof Element) update(present, next);
    else if (present.data !== next.data) present.data = next.data;
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
}

function update(element, like) {
  for (const name of element.getAttributeNames()) {
    if (!like.hasAttribute(name)) element.removeAttribute(name);
  }
  for (const { name, value } of like.attributes) {
    if (element.getAttribute(name) !== value) element.setAttribute(name, value);
  }
  for (const event of EVENTS) element[event] = like[event];
  patch(element, [...like.childNodes]);
}
