// The only way in which the console makes elements. Strings always become text nodes.

export const byId = id => document.getElementById(id);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    // The page's policy forbids style attributes.
    if (name.startsWith('--')) element.style.setProperty(name, value);
    else element.setAttribute(name, value);
  }
  element.append(...children.flat().filter(child => child !== false && child != null));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

/** Leaves alone the children that have not changed, so that selections and tooltips last. */
export function show(parent, ...children) {
  const wanted = [...fill(document.createDocumentFragment(), {}, children).childNodes];
  while (parent.childNodes.length > wanted.length) parent.lastChild.remove();
  wanted.forEach((node, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(node);
    else if (!old.isEqualNode(node)) old.replaceWith(node);
  });
}

export const hint = text => html('p', {class: 'hint'}, text);

export const problem = text => html('p', {class: 'error'}, text);

export const row = (attributes, ...cells) => html('tr', attributes, cells.map(cell => html('td', {}, cell)));

export const toned = (tone, text) => html('span', {class: `toned ${tone}`}, text);

export function table(headings, rows) {
  rows.forEach(({cells}) => headings.forEach((text, i) => cells[i].setAttribute('data-heading', text)));
  return html('table', {}, html('thead', {}, html('tr', {}, headings.map(text => html('th', {}, text)))), html('tbody', {}, rows));
}

/** A figure that its box cuts off reads as a smaller one. So while a table's columns do not fit, its rows wrap, and each cell has its heading. */
export function keepTablesWhole(box) {
  const fit = () => {
    const {scrollTop} = box;
    box.classList.remove('wrapped');
    box.classList.toggle('wrapped', box.scrollWidth > box.clientWidth);
    box.scrollTop = scrollTop;
  };
  new MutationObserver(fit).observe(box, {childList: true});
  // The parent, since scroll bars come and go with the fit, and change the size of the box itself.
  new ResizeObserver(fit).observe(box.parentElement);
}
