// Redraws without disturbing the reader. Elements are changed in place and not replaced, so the
// focus, a click under way, an open menu and a table's scrolling all outlast a refresh.
import {el} from './dom.js';

const CLICK_MS = 300;  // On a touch screen the click comes a little after the finger lifts.
let pressedUntil = 0;
addEventListener('pointerdown', () => pressedUntil = Date.now() + 10 * CLICK_MS, true);
for (const end of ['pointerup', 'pointercancel']) {
  addEventListener(end, () => pressedUntil = Date.now() + CLICK_MS, true);
}

export const textIsSelected = () => getSelection()?.isCollapsed === false;

/** Waits while new data would move what is being clicked, or change what is being copied. */
export async function undisturbed() {
  while (Date.now() < pressedUntil || textIsSelected())
    await new Promise(wake => setTimeout(wake, 50));
}

/** @type {(node: Node) => string} */
const sortOf = (node) => `${node.nodeName}.${node instanceof Element ? node.classList[0] : ''}`;

/** @type {(shown: HTMLElement, wanted: HTMLElement) => void} */
function copyAttributes(shown, wanted) {
  for (const name of new Set([...shown.getAttributeNames(), ...wanted.getAttributeNames()])) {
    const value = wanted.getAttribute(name);
    // Whether a section is open is the reader's choice.
    if (name === 'open' || value === shown.getAttribute(name)) continue;
    if (name === 'style') {
      shown.style.cssText = wanted.style.cssText;  // The security policy forbids the attribute.
    } else if (value === null) {
      shown.removeAttribute(name);
    } else {
      shown.setAttribute(name, value);
    }
  }
  Object.assign(shown, {onclick: wanted.onclick, onchange: wanted.onchange});
}

/** @type {(shown: Node, wanted: Node) => void} */
function patchChildren(shown, wanted) {
  const old = [...shown.childNodes];
  let next = 0;
  for (const child of [...wanted.childNodes]) {
    let match = next;
    while (match < old.length && sortOf(old[match]) !== sortOf(child)) ++match;
    if (match === old.length) {
      shown.insertBefore(child, old[next] ?? null);
      continue;
    }
    while (next < match) old[next++].remove();
    const kept = old[next++];
    if (kept instanceof Element) {
      copyAttributes(/** @type {HTMLElement} */ (kept), /** @type {HTMLElement} */ (child));
      patchChildren(kept, child);
    } else if (kept.nodeValue !== child.nodeValue) {
      kept.nodeValue = child.nodeValue;
    }
  }
  for (const rest of old.slice(next)) rest.remove();
}

/**
 * A place that shows what `draw` makes of the latest data. The elements that `draw` returns may be
 * only a pattern for those on the page, so their handlers must not refer to them.
 * @template {unknown[]} T
 * @param {HTMLElement} element
 * @param {(...data: T) => import('./dom.js').Child} draw
 */
export function slot(element, draw) {
  /** @param {T} data */
  const show = (...data) => patchChildren(element, el('div', draw(...data)));
  return {element, show};
}
