// All that a view shows is named in the address, after the #, so any view can be shared.

/** @typedef {Record<string, string|undefined>} Route */

// Another value for one of these is no longer about the incident that was opened.
const NAMES_AN_INCIDENT = ['range', 'at', 'entry', 'endpoint', 'against', 'front'];

/** @returns {Route} */
export function currentRoute() {
  return Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
}

/** @type {(route: Route) => string} */
export function query(route) {
  const fields = Object.entries(route).filter(([, value]) => value);
  return fields.map(field => field.map(text => encodeURIComponent(text ?? '')).join('=')).join('&');
}

/**
 * The present address, with some fields changed. Another range ends a permalink's hold on the time.
 * @type {(changes: Route) => string}
 */
export function changed(changes) {
  const route = currentRoute();
  if ('range' in changes) route.at = '';
  const narrows = !route.view && (changes.tier || changes.host) ? ['tier', 'host'] : [];
  if ([...NAMES_AN_INCIDENT, ...narrows].some(
          name => name in changes && (changes[name] ?? '') !== (route[name] ?? '')))
    route.incident = '';
  return `#${query({...route, ...changes})}`;
}

/**
 * Shows the view anew, even if nothing has changed.
 * @param {Route} changes
 */
export function go(changes) {
  const before = location.hash;
  location.hash = changed(changes);
  if (location.hash === before) dispatchEvent(new HashChangeEvent('hashchange'));
}

/**
 * Changes the address without a new view or a step in the history.
 * @param {Route} changes
 */
export function remember(changes) {
  history.replaceState(history.state, '', changed(changes));
}
