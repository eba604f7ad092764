// Builds elements. Strings only ever become text nodes, so traced names stay text.

/** @typedef {Node|string|number|null|undefined|false} Leaf */
/** @typedef {Leaf|Leaf[]} Child */

/**
 * @param {string} spec A tag and its classes, as in "div.card.wide".
 * @param {...Child} children
 */
export function el(spec, ...children) {
  const [tag, ...classes] = spec.split('.');
  const element = document.createElement(tag);
  element.classList.add(...classes);
  return fill(element, ...children);
}

/**
 * @param {HTMLElement} element
 * @param {...Child} children
 */
export function fill(element, ...children) {
  element.replaceChildren();
  for (const child of children.flat()) {
    if (child || child === 0) element.append(child instanceof Node ? child : String(child));
  }
  return element;
}

/**
 * @param {HTMLElement} element
 * @param {Record<string, unknown>} properties
 */
export function set(element, properties) {
  return Object.assign(element, properties);
}

/**
 * @param {HTMLElement} element
 * @param {Partial<CSSStyleDeclaration>} styles
 */
export function styled(element, styles) {
  Object.assign(element.style, styles);
  return element;
}

/** @type {(href: string, spec: string, ...children: Child[]) => HTMLElement} */
export const link = (href, spec, ...children) => set(el(spec, ...children), {href});

/** @type {(text: string, onclick: () => void) => HTMLElement} */
export const button = (text, onclick) => set(el('button', text), {onclick});

/** @type {(tone: 'good'|'warn'|'bad'|'plain', text: string, title?: string) => HTMLElement} */
export const chip = (tone, text, title = '') => set(el(`span.chip.${tone}`, text), {title});

/** @type {(title: string, ...children: Child[]) => HTMLElement} */
export const card = (title, ...children) => el('section.card', el('h2', title), ...children);

/** @type {(label: string, value: Child, detail?: Child) => HTMLElement} */
export const fact = (label, value, detail) =>
    el('div.fact', el('small', label), el('b', value), el('small', detail));

/** @type {(part: number) => string} */
export const cssPercent = (part) => `${Math.min(Math.max(100 * part, 0), 100)}%`;

/** @type {(part: number, tone?: string) => HTMLElement} */
export const meter = (part, tone = 'accent') =>
    el('span.meter', styled(el(`i.${tone}`), {width: cssPercent(part)}));

/**
 * @template T
 * @param {T[]} rows
 * @param {Record<string, (row: T) => Child>} columns A title that begins with ">" aligns right.
 */
export function table(rows, columns) {
  const cells = Object.entries(columns).map(([title, value]) => {
    return {title: title.replace('>', ''), align: title.startsWith('>') ? '.number' : '', value};
  });
  const head = el('tr', cells.map(({title, align}) => el(`th${align}`, title)));
  const body =
      rows.map(row => el('tr', cells.map(({align, value}) => el(`td${align}`, value(row)))));
  return el('div.scroll', el('table', el('thead', head), el('tbody', body)));
}

/**
 * @param {string} label
 * @param {string[][]} options Pairs of value and text.
 * @param {string} chosen
 * @param {(value: string) => void} choose
 */
export function menu(label, options, chosen, choose) {
  const select = document.createElement('select');
  for (const [value, text] of options)
    select.add(new Option(text, value, value === chosen, value === chosen));
  /** @param {Event} event */
  const onchange = (event) => choose(/** @type {HTMLSelectElement} */ (event.target).value);
  return el('label', label, set(select, {name: label, onchange}));
}

/** @type {(label: string, name: string, value?: string, placeholder?: string) => HTMLElement} */
export const field = (label, name, value = '', placeholder = '') =>
    el('label', label,
       set(el('input'), {name, value, placeholder, autocapitalize: 'off', spellcheck: false}));

/**
 * Each input's value, by its name.
 * @type {(form: HTMLElement) => Record<string, string>}
 */
export const typedIn = (form) => Object.fromEntries([...form.querySelectorAll('input')].map(
    input =>
        [input.name,
         input.type === 'checkbox' ? (input.checked ? 'true' : '') : input.value.trim()]));

/**
 * @param {string} spec
 * @param {(values: Record<string, string>) => void} submit
 * @param {...Child} children
 */
export function form(spec, submit, ...children) {
  const element = el(spec, ...children);
  element.onsubmit = (event) => {
    event.preventDefault();
    submit(typedIn(element));
  };
  return element;
}
